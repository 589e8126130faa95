package io.mergepool.shard.compaction;

/**
 * The progress of one shard's requested compaction.
 *
 * @param targetSequence the request covers the rows up to this sequence
 * @param failureCause empty unless a quarantined job blocks the request
 */
public record ShardCompaction(long targetSequence, boolean isComplete, String failureCause) {}
