package io.mergepool.storage.visibility;

/**
 * Where the new snapshots that end with one batch start in the change log. Until the next batch it advances past the entries of
 * deferred writes, which those snapshots contain, so that an idle shard retains no entry.
 */
public final class SnapshotStart {
    volatile ChangeLogPosition position;

    public SnapshotStart(ChangeLogPosition position) {
        this.position = position;
    }

    public ChangeLogPosition getPosition() {
        return position;
    }
}
