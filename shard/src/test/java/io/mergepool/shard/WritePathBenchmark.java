package io.mergepool.shard;

import io.mergepool.common.EventLoop;
import io.mergepool.common.JobQueue;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.shard.wal.LogConfiguration;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.storage.cache.BlockCache;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Offers small batches to one host on real threads, over an in-memory store with 20 ms of latency and no pool. The
 * argument is the slot interval in milliseconds. journal/group-commit.md has the results.
 */
final class WritePathBenchmark {
    private static final int SHARD_COUNT = 7;
    private static final int BATCH_ROW_COUNT = 40;
    private static final int BATCHES_PER_SECOND = 5000;
    private static final int PHASE_SECONDS = 8;
    private static final long STORE_LATENCY_MILLIS = 20;
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.BIGINT, false), new Column("value", ColumnType.BIGINT, true)),
            List.of(0),
            OptionalInt.empty());

    private WritePathBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        MeterRegistry registry = new SimpleMeterRegistry();
        ObjectStore store = createDelayedStore();
        EventLoop loop = new ThreadEventLoop("loop", Throwable::printStackTrace);
        ShardHost host = new StorageShardHost(
                ShardHostConfiguration.createDefault(
                                "group",
                                "node",
                                "node:1",
                                StoreLocation.getDefaultInstance(),
                                new BacklogBound(1L << 30, 1L << 40, 1 << 20))
                        .withLog(LogConfiguration.DEFAULT.withSlotInterval(
                                Duration.ofMillis(Long.parseLong(arguments[0])))),
                new ShardHostEnvironment(
                        loop,
                        new SplittableRandom(1),
                        store,
                        new BlockCache(store, Files.createTempDirectory("write-path"), 1 << 20, 1 << 30),
                        Executors.newFixedThreadPool(2),
                        Executors.newCachedThreadPool(),
                        createProxy(JobQueue.class, (_, _, _) -> null),
                        MemoryManager.createUnlimited(),
                        registry));
        host.start().join();
        List<ShardId> shards = IntStream.range(0, SHARD_COUNT)
                .mapToObj(index ->
                        ShardId.newBuilder().setTableId(1).setShardIndex(index).build())
                .toList();
        shards.forEach(shard -> host.createShard(shard, "tenant", "table", SCHEMA)
                .thenCompose(_ -> host.acquireShard(shard))
                .join());
        offerBatches(host, shards);
        offerBatches(host, shards);
        long startSlotCount = registry.timer("mergepool.wal.append").count();
        Duration startCpuTime = getCpuTime();
        long startLoopNanos = getLoopCpuNanos(loop);
        long[] latencyNanos = offerBatches(host, shards);
        System.out.printf(
                "slot interval %s ms: %d PUTs/s, p50 %.1f ms, p99 %.1f ms, %.1f CPU us per batch, %.1f of them on the event loop%n",
                arguments[0],
                (registry.timer("mergepool.wal.append").count() - startSlotCount) / PHASE_SECONDS,
                latencyNanos[latencyNanos.length / 2] / 1e6,
                latencyNanos[latencyNanos.length * 99 / 100] / 1e6,
                getCpuTime().minus(startCpuTime).toNanos() / 1e3 / latencyNanos.length,
                (getLoopCpuNanos(loop) - startLoopNanos) / 1e3 / latencyNanos.length);
        System.exit(0);
    }

    private static long getLoopCpuNanos(EventLoop loop) {
        return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, loop)
                .join();
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    /** Returns the sorted latencies, from each batch's due time. */
    private static long[] offerBatches(ShardHost host, List<ShardId> shards) {
        RandomGenerator random = new SplittableRandom(2);
        List<CompletableFuture<Long>> latencies = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (long index = 0; index < (long) PHASE_SECONDS * BATCHES_PER_SECOND; index++) {
            long dueNanos = startNanos + index * 1_000_000_000 / BATCHES_PER_SECOND;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            LongVector values =
                    new LongVector(random.longs(BATCH_ROW_COUNT, 0, 10_000).toArray(), null);
            latencies.add(host.write(
                            shards.get(random.nextInt(SHARD_COUNT)),
                            BatchCodec.encode(new RowBatch(BATCH_ROW_COUNT, List.of(values, values), null)),
                            null)
                    .thenApply(_ -> System.nanoTime() - dueNanos));
        }
        return latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
    }

    private static ObjectStore createDelayedStore() {
        ObjectStore contents = new InMemoryObjectStore();
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        Executor delayedExecutor = task -> {
            var _ = timer.schedule(task, STORE_LATENCY_MILLIS, TimeUnit.MILLISECONDS);
        };
        return createProxy(
                ObjectStore.class,
                (_, method, arguments) -> ((CompletableFuture<?>) method.invoke(contents, arguments))
                        .thenApplyAsync(Function.identity(), delayedExecutor));
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
