package io.mergepool.node.routing;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.storage.ShardSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The snapshots of this node's shards that running queries hold between their scans. Thread-safe. */
final class HeldSnapshots {
    private final Map<String, Map<Integer, ShardSnapshot>> snapshotsById = new HashMap<>();

    /** Takes ownership of one snapshot per shard index, and returns an id that no other incarnation uses. */
    synchronized String addSnapshots(List<Integer> shardIndexes, List<ShardSnapshot> snapshots) {
        Map<Integer, ShardSnapshot> snapshotsByShardIndex = new HashMap<>();
        for (int index = 0; index < shardIndexes.size(); index++) {
            snapshotsByShardIndex.put(shardIndexes.get(index), snapshots.get(index));
        }
        String snapshotId = UUID.randomUUID().toString();
        snapshotsById.put(snapshotId, snapshotsByShardIndex);
        return snapshotId;
    }

    /** Returns snapshots that the caller owns, or throws UNAVAILABLE if {@code snapshotId} is no longer held. */
    synchronized List<ShardSnapshot> duplicateSnapshots(String snapshotId, List<Integer> shardIndexes) {
        Map<Integer, ShardSnapshot> snapshots = snapshotsById.get(snapshotId);
        if (snapshots == null) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The shard owner lost the query's snapshot; run the query again: snapshot_id=" + snapshotId);
        }
        return shardIndexes.stream()
                .map(shardIndex -> requireNonNull(snapshots.get(shardIndex)).duplicate())
                .toList();
    }

    synchronized void releaseSnapshots(String snapshotId) {
        Map<Integer, ShardSnapshot> snapshots = snapshotsById.remove(snapshotId);
        if (snapshots != null) {
            snapshots.values().forEach(ShardSnapshot::close);
        }
    }
}
