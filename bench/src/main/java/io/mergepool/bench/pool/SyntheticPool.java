package io.mergepool.bench.pool;

import io.mergepool.common.EventLoop;
import io.mergepool.executor.ExecutorWorker;
import io.mergepool.executor.JobOwner;
import io.mergepool.executor.MergeRunner;
import io.mergepool.poolclient.PoolJobQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Creates the production node and executor clients of a benchmark, and logs its tenants and live slots. */
final class SyntheticPool {
    private record ExecutorEntry(ExecutorWorker worker, int slotCount, double startSeconds) {}

    private final PoolNetwork network;
    private final List<? extends EventLoop> loops;
    private final SyntheticOwner owner;
    private final SplittableRandom random;
    private final List<TenantLog> tenants = new ArrayList<>();
    private final Deque<ExecutorEntry> executors = new ArrayDeque<>();
    private final TimeSeries liveSlots = new TimeSeries();
    private int peerCount;

    /** @param loops the peers are spread over these */
    SyntheticPool(PoolNetwork network, List<? extends EventLoop> loops, SyntheticOwner owner, long seed) {
        this.network = network;
        this.loops = loops;
        this.owner = owner;
        this.random = new SplittableRandom(seed);
    }

    /** @param maxSlotCount 0 means no limit */
    TenantLog addTenant(String name, double weight, int maxSlotCount) {
        TenantLog tenant = new TenantLog(name, weight, maxSlotCount);
        tenants.add(tenant);
        return tenant;
    }

    /** @param ownerAddress where executors reach the owner */
    SyntheticOwner.Node addNode(String name, String ownerAddress) {
        return owner.addNode(
                name,
                statusSupplier -> new PoolJobQueue(
                        selectLoop(), random.split(), network.createNodeEndpoints(), ownerAddress, statusSupplier));
    }

    ExecutorWorker addExecutor(
            String name, int slotCount, Function<String, JobOwner> ownerResolver, MergeRunner runner) {
        ExecutorWorker worker = new ExecutorWorker(
                selectLoop(),
                random.split(),
                network.createExecutorEndpoints(),
                name,
                slotCount,
                4 * slotCount,
                ownerResolver,
                runner);
        executors.add(new ExecutorEntry(worker, slotCount, owner.getElapsedSeconds()));
        worker.start();
        return worker;
    }

    /** Drains the oldest executors, as SIGTERM does, and returns a future of their termination. */
    CompletableFuture<Void> drainExecutors(int executorCount) {
        List<CompletableFuture<Void>> terminations = new ArrayList<>();
        for (int index = 0; index < executorCount; index++) {
            ExecutorEntry executor = executors.removeFirst();
            liveSlots.addInterval(executor.startSeconds(), owner.getElapsedSeconds(), executor.slotCount());
            executor.worker().drain();
            terminations.add(executor.worker().getTermination());
        }
        return CompletableFuture.allOf(terminations.toArray(CompletableFuture<?>[]::new));
    }

    /** Stops every node and executor, and checks the logs. */
    FairnessChecker.Verdict finishRun() {
        return PoolLog.checkFairness(List.of(stopPeers()));
    }

    /** Stops every node and executor, and returns the logs. */
    PoolLog stopPeers() {
        int secondCount = (int) owner.getElapsedSeconds();
        owner.finishRun();
        var _ = drainExecutors(executors.size());
        return new PoolLog(
                owner.getStartEpochSecond(),
                liveSlots.listMeans(secondCount),
                tenants.stream()
                        .map(tenant -> PoolLog.TenantEntry.fromLog(tenant, secondCount))
                        .toList());
    }

    private EventLoop selectLoop() {
        return loops.get(peerCount++ % loops.size());
    }
}
