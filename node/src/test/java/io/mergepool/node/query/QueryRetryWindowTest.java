package io.mergepool.node.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueryRetryWindowTest {
    private final QueryRetryWindow window = new QueryRetryWindow(Duration.ofSeconds(300));

    private boolean allowsRetry(int startSeconds, int failureSeconds) {
        return window.allowsRetry(
                Duration.ofSeconds(startSeconds),
                Duration.ofSeconds(failureSeconds),
                new MergepoolException(ErrorCode.NOT_OWNER, "The shard has moved"));
    }

    @Test
    void repeatsShortAttemptsFor30Seconds() {
        assertThat(allowsRetry(0, 4)).isTrue();
        assertThat(allowsRetry(29, 30)).isTrue();
        assertThat(allowsRetry(30, 31)).isFalse();
    }

    @Test
    void repeatsQueryWhoseShardMovesAfter30Seconds() {
        assertThat(allowsRetry(0, 55)).isTrue();
        assertThat(allowsRetry(55, 100)).isTrue();
        assertThat(allowsRetry(129, 130)).isTrue();
        assertThat(allowsRetry(130, 131)).isFalse();
    }

    @Test
    void countsOnlyLongAttemptsTowardQueryTimeout() {
        assertThat(allowsRetry(0, 4)).isTrue();
        assertThat(window.getUsedTime()).isZero();
        assertThat(allowsRetry(5, 105)).isTrue();
        assertThat(allowsRetry(106, 107)).isTrue();
        assertThat(allowsRetry(120, 170)).isTrue();
        assertThat(window.getUsedTime()).hasSeconds(150);
    }

    @Test
    void startsNoWindowAfterQueryTimeout() {
        assertThat(allowsRetry(0, 200)).isTrue();
        assertThat(allowsRetry(200, 301)).isFalse();
    }

    @Test
    void countsWaitForLogAsUnavailability() {
        MergepoolException error =
                new MergepoolException(ErrorCode.UNAVAILABLE, ErrorReason.LOG_TIMEOUT, "The log has no leader");

        assertThat(window.allowsRetry(Duration.ZERO, Duration.ofSeconds(31), error))
                .isFalse();
        assertThat(window.getUsedTime()).isZero();
    }
}
