package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CancelOutcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunningStatementTest {
    @ParameterizedTest
    @CsvSource({"QUERY_LIMIT_EXCEEDED, CANCEL_STOPPED", "UNAVAILABLE, CANCEL_UNCONFIRMED"})
    void confirmsCancellationOnlyByFinalError(ErrorCode code, CancelOutcome expectedOutcome) {
        RunningStatement statement =
                new RunningStatement(1, QueryCaller.createInternal("shop"), "DELETE FROM t", _ -> {});
        MergepoolException error = new MergepoolException(code, "The statement has ended");
        AtomicReference<CompletableFuture<CancelOutcome>> outcome = new AtomicReference<>();

        assertThatThrownBy(() -> statement.runChange(() -> {
                    outcome.set(statement.cancelStatement(error, Duration.ofHours(1)));
                    assertThat(outcome.get()).isNotDone();
                    throw error;
                }))
                .isSameAs(error);

        assertThat(outcome.get()).isCompletedWithValue(expectedOutcome);
    }
}
