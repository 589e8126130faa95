package io.mergepool.shard.wal;

import io.mergepool.protocol.ProducerState;
import java.util.List;

/**
 * One shard's batches in one WAL slot, once they are committed.
 *
 * @param encodedBatches leaves out the batches that changed nothing
 */
public record Commit(
        WriteAheadLog.Position position,
        List<byte[]> encodedBatches,
        long rowCount,
        long expandedBytes,
        List<ProducerState> producers) {}
