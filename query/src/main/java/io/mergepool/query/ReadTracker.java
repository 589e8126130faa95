package io.mergepool.query;

import static com.google.common.base.Preconditions.checkState;

import io.mergepool.format.key.Keys;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableRead;
import io.mergepool.protocol.TableWrite;
import io.mergepool.query.scan.ScanPlan;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects what the queries of one evaluation have read. For one thread at a time. */
public final class ReadTracker {
    /** A scan of more keys counts as a read of their shards. */
    private static final int MAX_KEY_COUNT = 1024;

    private final List<TableDefinition> sequenceTables;
    private final Map<Long, TableDefinition> tablesById = new LinkedHashMap<>();
    private final Set<TableRead> tableReads = new LinkedHashSet<>();
    private List<TableWrite> snapshotSequences = List.of();
    private long position = Long.MAX_VALUE;

    /** @param sequenceTables the tables whose shards' last sequences at the position are needed */
    public ReadTracker(List<TableDefinition> sequenceTables) {
        this.sequenceTables = sequenceTables;
    }

    /** Returns the tables whose sequences the next query has to pass to {@link #setSequences}. */
    public List<TableDefinition> listSequenceTables() {
        return hasReads() ? List.of() : sequenceTables;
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
        tablesById.putIfAbsent(table.tableId(), table);
    }

    /** Returns the tables of the read set. */
    public List<TableDefinition> listTables() {
        return List.copyOf(tablesById.values());
    }

    /** @param sequences the last sequence of each of {@code shards} */
    public void setSequences(List<ShardId> shards, long[] sequences) {
        Map<Long, TableWrite.Builder> writesByTableId = new LinkedHashMap<>();
        sequenceTables.forEach(table ->
                writesByTableId.put(table.tableId(), TableWrite.newBuilder().setTableId(table.tableId())));
        for (int index = 0; index < shards.size(); index++) {
            TableWrite.Builder write = writesByTableId.get(shards.get(index).getTableId());
            if (write != null) {
                write.addBatchesBuilder()
                        .setShardIndex(shards.get(index).getShardIndex())
                        .setSnapshotSequence(sequences[index]);
            }
        }
        snapshotSequences =
                writesByTableId.values().stream().map(TableWrite.Builder::build).toList();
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
