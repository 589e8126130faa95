package io.mergepool.simulation;

import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.store.StoredMessages;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares the delta files that a shard's owners send, also the refused ones: a replay must give each sequence to the same row. */
final class SequenceChecker implements SimulatedBucket.Listener {
    private static final Pattern FLUSHED_FILE_KEY = Pattern.compile("(.*/files/)\\d+/[^/]*\\.delta");

    private static final class ShardRows {
        /** The rows by sequence, by the first epoch of their numbering. A bulk overlap starts another. */
        final NavigableMap<Long, Map<Long, Map.Entry<Long, Optional<TestTable.Row>>>> numberings =
                new TreeMap<>(Map.of(0L, new HashMap<>()));

        long epoch;
        long overlapCommitSlot;
    }

    private final Simulator simulator;
    private final Map<String, ShardRows> rowsByFilePrefix = new HashMap<>();

    SequenceChecker(Simulator simulator) {
        this.simulator = simulator;
    }

    @Override
    public void handleUploadRequest(String key, ByteBuffer body) {
        Matcher matcher = FLUSHED_FILE_KEY.matcher(key);
        if (!matcher.matches()) {
            return;
        }
        byte[] data = new byte[body.remaining()];
        body.duplicate().get(data);
        DeltaFile file = DeltaFile.read(data);
        Map<Long, Map.Entry<Long, Optional<TestTable.Row>>> rows = getShardRows(matcher.group(1))
                .numberings
                .floorEntry(BucketLayout.parseEpoch(matcher.group(1), key))
                .getValue();
        long nextSequence = file.firstSequence();
        for (RowBatch block : file.blocks()) {
            for (Map.Entry<Long, Optional<TestTable.Row>> row : TestTable.listChanges(block)) {
                long sequence = nextSequence++;
                Map.Entry<Long, Optional<TestTable.Row>> earlierRow = rows.computeIfAbsent(sequence, _ -> row);
                simulator.checkInvariant(
                        earlierRow.equals(row),
                        Invariant.STABLE_SEQUENCES,
                        () -> "%s has %s at sequence=%d, where an earlier file has %s"
                                .formatted(key, row, sequence, earlierRow));
            }
        }
    }

    @Override
    public void handleWrite(String key, byte[] body) {
        if (!key.endsWith("/manifest")) {
            return;
        }
        Manifest manifest = StoredMessages.decodeMessage(key, body, Manifest.parser());
        ShardRows rows = getShardRows(BucketLayout.getFilePrefix(manifest.getShard()));
        if (manifest.hasBulkOverlap() && manifest.getBulkOverlap().getCommitSlot() != rows.overlapCommitSlot) {
            rows.overlapCommitSlot = manifest.getBulkOverlap().getCommitSlot();
            rows.numberings.put(rows.epoch + 1, new HashMap<>());
        }
        rows.epoch = manifest.getEpoch();
    }

    @Override
    public void handleDelete(String key) {}

    private ShardRows getShardRows(String filePrefix) {
        return rowsByFilePrefix.computeIfAbsent(filePrefix, _ -> new ShardRows());
    }
}
