package io.mergepool.storage;

import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.visibility.SnapshotStart;
import io.mergepool.storage.visibility.VisibilityState;

/** A shard after one publication, install or table edit. */
record ShardState(FileSet fileSet, Memtable memoryRows, SnapshotStart snapshotStart, VisibilityState visibility) {}
