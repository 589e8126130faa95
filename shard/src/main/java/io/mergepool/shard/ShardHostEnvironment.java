package io.mergepool.shard;

import io.mergepool.common.EventLoop;
import io.mergepool.common.JobQueue;
import io.mergepool.memory.MemoryManager;
import io.mergepool.shard.wal.LogTransport;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.store.ObjectStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything through which a shard host touches the outside.
 *
 * @param loop a task that throws there has found a broken invariant, and the process must end
 * @param leaderLoop runs the log streams that this node leads, so that its own shards do not delay the writes of others
 * @param random used only on {@code loop}
 * @param workers runs the short CPU work of the write path
 * @param background runs long or blocking work: opening shards, flushes and install preparation
 */
public record ShardHostEnvironment(
        EventLoop loop,
        EventLoop leaderLoop,
        LogTransport logTransport,
        RandomGenerator random,
        ObjectStore store,
        FileCache fileCache,
        ColumnPageCache pageCache,
        Executor workers,
        Executor background,
        JobQueue jobQueue,
        MemoryManager memory,
        MeterRegistry meterRegistry) {}
