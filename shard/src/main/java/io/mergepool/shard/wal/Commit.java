package io.mergepool.shard.wal;

import io.mergepool.protocol.ProducerState;
import java.util.List;

/**
 * One shard's batches of one delivery from the log, once they are applied.
 *
 * @param encodedBatches leaves out the batches that changed nothing
 * @param expiredSequence the highest {@code expired_sequence} in the log so far
 * @param tombstoneHoldSequence the value of the manifest's {@code tombstone_hold_sequence} after these batches
 */
public record Commit(
        LogPosition position,
        long firstSequence,
        List<byte[]> encodedBatches,
        long rowCount,
        long expandedBytes,
        List<ProducerState> producers,
        long expiredSequence,
        long tombstoneHoldSequence,
        TableEdits edits) {}
