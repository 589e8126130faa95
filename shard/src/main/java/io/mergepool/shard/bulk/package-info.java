/**
 * Commits of any size, whose rows are staged in the bucket and sorted by the pool. {@link io.mergepool.shard.bulk.BulkCommit} is the
 * coordinator's side, and {@link io.mergepool.shard.bulk.BulkApplier} and {@link io.mergepool.shard.bulk.BulkSorter} are an owner's.
 */
package io.mergepool.shard.bulk;
