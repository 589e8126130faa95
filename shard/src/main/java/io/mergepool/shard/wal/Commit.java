package io.mergepool.shard.wal;

import io.mergepool.protocol.AppliedRows;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One shard's batches of one delivery from the log, once they are applied.
 *
 * @param encodedBatches leaves out the batches that changed nothing
 * @param expiredSequence the highest {@code expired_sequence} in the log so far
 * @param tombstoneHoldSequence the value of the manifest's {@code tombstone_hold_sequence} after these batches
 * @param bulkEdit stores the begin or abort record of a bulk commit, which is the delivery's only entry
 */
public record Commit(
        LogPosition position,
        long firstSequence,
        List<byte[]> encodedBatches,
        long rowCount,
        long expandedBytes,
        AppliedRows appliedRows,
        List<ProducerState> producers,
        long expiredSequence,
        long tombstoneHoldSequence,
        TableEdits edits,
        Optional<UnaryOperator<Manifest>> bulkEdit) {}
