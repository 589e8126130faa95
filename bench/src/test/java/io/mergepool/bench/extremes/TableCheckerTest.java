package io.mergepool.bench.extremes;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableCheckerTest {
    private final List<String> outcomes = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"9, WRONG_RESULT", "10, OK", "15, OK", "16, WRONG_RESULT"})
    void expectsTheAcknowledgedRowsAndAtMostTheSentOnes(long rowCount, String expectedPrefix)
            throws InterruptedException {
        TableChecker checker = new TableChecker(_ -> List.of(List.of(rowCount)), Duration.ZERO, outcomes::add);
        checker.addTable("orders");
        checker.recordWrite("orders", 10, () -> true);
        checker.recordWrite("orders", 5, () -> false);

        checker.checkTables();

        assertThat(outcomes).singleElement().asString().startsWith(expectedPrefix);
    }

    @Test
    void reportsATableWhoseQueriesAreRefusedUntilTheTimeout() throws InterruptedException {
        TableChecker checker = new TableChecker(
                _ -> {
                    throw new MergepoolException(ErrorCode.RETRY_LATER, "The shard is unloaded");
                },
                Duration.ZERO,
                outcomes::add);
        checker.addTable("orders");

        checker.checkTables();

        assertThat(outcomes).containsExactly("UNREADABLE_TABLE: RETRY_LATER: The shard is unloaded");
    }
}
