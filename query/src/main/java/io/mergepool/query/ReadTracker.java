package io.mergepool.query;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.mergepool.format.key.Keys;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableRead;
import io.mergepool.protocol.TableWrite;
import io.mergepool.query.scan.ScanPlan;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects what the queries of one evaluation have read. For one thread at a time. */
public final class ReadTracker {
    /** A scan of more keys counts as a read of their shards. */
    private static final int MAX_KEY_COUNT = 1024;

    private final @Nullable TableDefinition sequenceTable;
    private final Set<TableRead> tableReads = new LinkedHashSet<>();
    private List<TableWrite> snapshotSequences = List.of();
    private long position = Long.MAX_VALUE;

    /** @param sequenceTable the table whose shards' last sequences at the position are needed, if any */
    public ReadTracker(@Nullable TableDefinition sequenceTable) {
        this.sequenceTable = sequenceTable;
    }

    /** Returns the table whose sequences the next query has to pass to {@link #setSequences}. */
    public Optional<TableDefinition> findSequenceTable() {
        return hasReads() ? Optional.empty() : Optional.ofNullable(sequenceTable);
    }

    public void addScan(TableDefinition table, ScanPlan scan) {
        if (scan.isEmpty()) {
            return;
        }
        TableRead.Builder read = TableRead.newBuilder()
                .setTableId(table.tableId())
                .setTableVersion(table.version())
                .addAllShardIndexes(scan.selectShards(table.shardCount()));
        if (scan.request().getKeysCount() <= MAX_KEY_COUNT) {
            scan.request()
                    .getKeysList()
                    .forEach(key -> read.addKeyHashes(Keys.computeFingerprint(key.toByteArray(), 0, key.size())));
        }
        tableReads.add(read.build());
    }

    /** @param sequences the last sequence of each of {@code shards} */
    public void setSequences(List<ShardId> shards, long[] sequences) {
        TableWrite.Builder write =
                TableWrite.newBuilder().setTableId(requireNonNull(sequenceTable).tableId());
        for (int index = 0; index < shards.size(); index++) {
            if (shards.get(index).getTableId() == write.getTableId()) {
                write.addBatchesBuilder()
                        .setShardIndex(shards.get(index).getShardIndex())
                        .setSnapshotSequence(sequences[index]);
            }
        }
        snapshotSequences = List.of(write.build());
    }

    public void addPosition(long queryPosition) {
        checkState(
                !hasReads() || position == queryPosition,
                "An evaluation has read at position=%s and %s",
                position,
                queryPosition);
        position = queryPosition;
    }

    public boolean hasReads() {
        return position != Long.MAX_VALUE;
    }

    /** Returns the position of the first query, at which all later ones read. */
    public long getPosition() {
        return position;
    }

    public ReadSet toReadSet() {
        return ReadSet.newBuilder()
                .setPosition(position)
                .addAllTables(tableReads)
                .build();
    }

    /** Returns the writes for the header of {@link ChangeSet#commitChanges}. */
    public List<TableWrite> listSnapshotSequences() {
        return snapshotSequences;
    }
}
