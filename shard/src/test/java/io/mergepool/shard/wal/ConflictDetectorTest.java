package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.AccessHistory;
import io.mergepool.protocol.KeyAccess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ConflictDetectorTest {
    private static final long MAX_BYTES = 1 << 20;

    @Test
    void snapshotsExpireAcrossShortTerms() {
        long termNanos = Duration.ofHours(6).toNanos();
        AccessHistory history = new ConflictDetector(0, 0, MAX_BYTES).createHistory(0);
        for (long firstSlot = 100; firstSlot <= 400; firstSlot += 100) {
            // Each leader has its own clock.
            ConflictDetector detector = new ConflictDetector(firstSlot, 0, MAX_BYTES);
            detector.restoreHistory(history);
            detector.expireSnapshots(firstSlot + 50, termNanos);
            history = detector.createHistory(termNanos);
        }

        assertThat(history.getFirstPosition()).isZero();
        assertThat(history.getPreviousPeriodStartSlot()).isEqualTo(250);
    }

    @Test
    void forgetsAccessesOfFencedSlots() {
        ConflictDetector previous = new ConflictDetector(0, 0, MAX_BYTES);
        previous.recordTableChange(1, 9);
        previous.recordTableChange(1, 10);
        ConflictDetector next = new ConflictDetector(10, 0, MAX_BYTES);

        next.restoreHistory(previous.createHistory(0));

        assertThat(next.createHistory(0).getWindows(0).getTables(0).getAccessesList())
                .extracting(KeyAccess::getSlot)
                .containsExactly(9L);
    }
}
