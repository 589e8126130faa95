package io.mergepool.storage.cache;

import static io.mergepool.storage.cache.PacedWriteback.MAX_BATCH_SLOT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class PacedWritebackTest {
    private static final int MAX_DIRTY_SLOT_COUNT = 28;

    private final List<RangeSet<Integer>> batches = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private final PacedWriteback writeback = new PacedWriteback(MAX_DIRTY_SLOT_COUNT, batches::add, tasks::add);

    @Test
    void writesOnlyTheOldestSlotsAboveTheLimit() {
        writeback.addDirtySlots(0, MAX_DIRTY_SLOT_COUNT);
        writeback.addDirtySlots(0, 10);
        assertThat(tasks).isEmpty();

        for (int batchIndex = 0; batchIndex < 2; batchIndex++) {
            int firstSlot = MAX_DIRTY_SLOT_COUNT + batchIndex * MAX_BATCH_SLOT_COUNT;
            writeback.addDirtySlots(firstSlot, firstSlot + MAX_BATCH_SLOT_COUNT);
            tasks.removeFirst().run();
        }

        assertThat(batches)
                .containsExactly(
                        ImmutableRangeSet.of(Range.closedOpen(10, 26)),
                        ImmutableRangeSet.unionOf(List.of(Range.closedOpen(0, 10), Range.closedOpen(26, 32))));
    }

    @Test
    void boundsItsQueueWhileTheDiskIsSlow() {
        writeback.addDirtySlots(0, 10_000);
        writeback.addDirtySlots(10_000, 20_000);
        assertThat(tasks).hasSize(1);

        tasks.getFirst().run();

        assertThat(batches).hasSize(3);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void syncsSlotsBeyondTheEndAndOfDeletedFile(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("blocks"), new byte[2 * BlockFile.BLOCK_BYTES]);

        BlockFile.writeSlotsBack(file, ImmutableRangeSet.of(Range.closedOpen(1, 5)));
        BlockFile.writeSlotsBack(directory.resolve("deleted"), ImmutableRangeSet.of(Range.closedOpen(0, 1)));

        assertThat(file).hasSize(2 * BlockFile.BLOCK_BYTES);
    }
}
