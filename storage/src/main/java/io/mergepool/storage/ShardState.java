package io.mergepool.storage;

import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.visibility.SnapshotStart;

/** A shard after one publication or install. */
record ShardState(FileSet fileSet, Memtable memoryRows, SnapshotStart snapshotStart) {}
