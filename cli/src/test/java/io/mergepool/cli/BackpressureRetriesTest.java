package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackpressureRetriesTest {
    private final BackpressureRetries retries = new BackpressureRetries((_, _) -> {});
    private int callCount;

    /** Reports a refused attempt, and then fails with {@code code} as the client does at its retry timeout. */
    private void failAfterRefusal(ErrorCode code) {
        retries.handleRetry(
                new MergepoolException(ErrorCode.RETRY_LATER, "The backlog is at its bound"), Duration.ZERO);
        throw new MergepoolException(code, "after a refusal");
    }

    @Test
    void continuesIfOneAttemptAmongRefusalsWasUnavailable() {
        retries.runRequest(() -> {
            if (++callCount < 3) {
                failAfterRefusal(callCount == 1 ? ErrorCode.UNAVAILABLE : ErrorCode.RETRY_LATER);
            }
        });

        assertThat(callCount).isEqualTo(3);
    }

    @Test
    void stopsAfterRetryTimeoutWithoutRefusal() {
        assertThatThrownBy(() -> retries.runRequest(() -> {
                    if (++callCount == 1) {
                        failAfterRefusal(ErrorCode.UNAVAILABLE);
                    }
                    assertThat(callCount).isEqualTo(2);
                    throw new MergepoolException(ErrorCode.UNAVAILABLE, "without a refusal");
                }))
                .hasMessage("without a refusal");
    }

    @Test
    void stopsAtFinalErrorAfterRefusal() {
        assertThatThrownBy(() -> retries.runRequest(() -> {
                    assertThat(++callCount).isOne();
                    failAfterRefusal(ErrorCode.NOT_FOUND);
                }))
                .hasMessage("after a refusal");
    }

    @Test
    void finalErrorAfterUnknownOutcomeOfEarlierRoundIsUnavailable() {
        assertThatThrownBy(() -> retries.runRequest(() -> failAfterRefusal(
                        switch (++callCount) {
                            case 1 -> ErrorCode.UNAVAILABLE;
                            case 2 -> ErrorCode.RETRY_LATER;
                            default -> ErrorCode.UNAUTHENTICATED;
                        })))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE))
                .hasMessageContaining("UNAUTHENTICATED");
    }
}
