package io.mergepool.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.NodeStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShortLeasePolicyTest {
    private static final int CALLS_PER_SECOND = 5;

    private final ShortLeasePolicy policy = new ShortLeasePolicy(0);
    private final NodeStatus.Builder status = NodeStatus.newBuilder()
            .setAdmissionLimitRowCount(1_000_000)
            .setAdmissionLimitBytes(1L << 30)
            .setBacklogRowCount(1000)
            .setBacklogBytes(200_000);
    private long nowNanos;

    private boolean ingestRows(long rowsPerSecond, int seconds) {
        boolean isShort = false;
        for (int index = 0; index < seconds * CALLS_PER_SECOND; index++) {
            nowNanos += Duration.ofSeconds(1).toNanos() / CALLS_PER_SECOND;
            status.setAcknowledgedRowCount(status.getAcknowledgedRowCount() + rowsPerSecond / CALLS_PER_SECOND);
            isShort = policy.updateDecision(status.build(), nowNanos);
        }
        return isShort;
    }

    @ParameterizedTest
    @CsvSource({
        "0, 200, 1000000, false",
        "90000, 200, 1000000, false",
        "110000, 200, 1000000, true",
        "20000, 10000, 1000000, true",
        "500, 200, 1000, false"
    })
    void selectsShortLeaseOnlyIfTheRoomWouldNotLast(
            long rowsPerSecond, long rowBytes, long limitRowCount, boolean isShort) {
        status.setBacklogBytes(status.getBacklogRowCount() * rowBytes).setAdmissionLimitRowCount(limitRowCount);

        assertThat(ingestRows(rowsPerSecond, 30)).isEqualTo(isShort);
    }

    @Test
    void keepsShortLeaseThroughGapInTheLoad() {
        ingestRows(200_000, 30);

        assertThat(ingestRows(0, 5)).isTrue();
        assertThat(ingestRows(0, 10)).isFalse();
    }

    @Test
    void usesDefaultLeaseAfterItsStartAndAfterStall() {
        assertThat(ingestRows(200_000, 15)).isFalse();
        assertThat(ingestRows(200_000, 10)).isTrue();

        nowNanos += Duration.ofMillis(800).toNanos();

        assertThat(ingestRows(200_000, 15)).isFalse();
        assertThat(ingestRows(200_000, 10)).isTrue();
    }
}
