package io.mergepool.shard.wal;

import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.SchemaMessage;
import java.util.List;
import java.util.OptionalLong;

/** Applied EXTEND_SCHEMA and DROP_PARTITIONS entries, each kind in log order. */
public record TableEdits(List<SchemaMessage> schemas, List<PartitionTombstone> tombstones) {
    public static TableEdits collectEdits(List<Commit> commits) {
        return new TableEdits(
                commits.stream()
                        .flatMap(commit -> commit.edits().schemas.stream())
                        .toList(),
                commits.stream()
                        .flatMap(commit -> commit.edits().tombstones.stream())
                        .toList());
    }

    public int getCount() {
        return schemas.size() + tombstones.size();
    }

    /** Returns the sequence up to which every row is deleted. */
    public OptionalLong findTruncatedSequence() {
        if (tombstones.isEmpty()) {
            return OptionalLong.empty();
        }
        return tombstones.stream()
                .filter(DroppedPartitions::isTruncation)
                .mapToLong(PartitionTombstone::getMaxSequence)
                .max();
    }
}
