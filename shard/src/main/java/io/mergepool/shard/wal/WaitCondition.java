package io.mergepool.shard.wal;

import io.mergepool.protocol.ShardId;

/** An event after which a waiting record is checked again; see {@link CommitRetries}. */
sealed interface WaitCondition {
    /** The shard is opened, gets credit, or its position becomes known. */
    record ShardChange(ShardId shard) implements WaitCondition {}

    /** The priority with this order ends or is replaced. The blind writes and the other records that wait for it have one each. */
    record PriorityChange(long order, boolean isForBlindWrite) implements WaitCondition {}

    /** The begin record in this slot is committed or aborted, or can no longer be committed. */
    record BeginEnd(long slot) implements WaitCondition {}

    /** The record before {@code chainIndex} is logged. */
    record ChainProgress(long chainId, int chainIndex) implements WaitCondition {}

    record ChainEnd(long chainId) implements WaitCondition {}
}
