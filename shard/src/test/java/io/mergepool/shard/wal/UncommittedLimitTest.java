package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class UncommittedLimitTest {
    private final UncommittedLimit limit = new UncommittedLimit(Duration.ofSeconds(1));

    private long recordCommit(long uncommittedBytes, long latencyMillis) {
        limit.recordCommit(uncommittedBytes, Duration.ofMillis(latencyMillis).toNanos());
        return limit.getLimitBytes();
    }

    @Test
    void followsTheRateOfASaturatedStore() {
        assertThat(recordCommit(8 << 20, 250)).isEqualTo(32 << 20);
        assertThat(recordCommit(32 << 20, 2000)).isEqualTo(16 << 20);
    }

    @Test
    void recoversFromAStallWithOneCommitAndKeepsThatWhileIdle() {
        assertThat(recordCommit(1 << 20, 5000)).isEqualTo(UncommittedLimit.MIN_BYTES);
        assertThat(recordCommit(8 << 20, 50)).isEqualTo(UncommittedLimit.MAX_BYTES);
        assertThat(recordCommit(100, 10)).isEqualTo(UncommittedLimit.MAX_BYTES);
    }
}
