package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.storage.ShardSnapshot;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the keys of writes are searched in the base files without a query. */
final class KeySearchScheduleTest {
    private static final Duration SHORT_DELAY = Duration.ofMillis(50);

    private final ScriptedCluster script = new ScriptedCluster();

    @BeforeEach
    void createBaseFile() {
        script.owner.backgroundDelay = () -> Duration.ZERO;
        script.upsertRows(1, LongStream.range(0, 2500).toArray());
        script.beginDeltaMerge().installResult();
    }

    /** Reads no bitmap, and so searches no key. */
    private int countHiddenRows() {
        try (ShardSnapshot snapshot = script.owner.host.acquireSnapshot(ScriptedCluster.SHARD)) {
            return snapshot.fileSet.files.getFirst().getHiddenRowCount();
        }
    }

    private void scanRepeatedly() {
        for (int index = 0; index < 100; index++) {
            script.queryRows();
            script.simulator.advanceTime(SHORT_DELAY);
        }
    }

    @Test
    void searchesEachWriteAtOnceWhileTheShardIsScannedOften() {
        scanRepeatedly();

        for (int id = 1; id <= 5; id++) {
            script.upsertRows(2, id);
            script.simulator.advanceTime(SHORT_DELAY);

            assertThat(countHiddenRows()).isEqualTo(id);
        }
    }

    @Test
    void collectsWritesAgainAfterTheScansEnd() {
        scanRepeatedly();
        script.simulator.advanceTime(Duration.ofSeconds(40));
        script.upsertRows(2, 1);
        script.waitUntil(() -> countHiddenRows() == 1);

        script.upsertRows(2, 2);
        script.simulator.advanceTime(SHORT_DELAY);

        assertThat(countHiddenRows()).isEqualTo(1);
        script.waitUntil(() -> countHiddenRows() == 2);
    }
}
