package io.mergepool.bench.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.VirtualEventLoop;
import io.mergepool.scheduler.Scheduler;
import io.mergepool.scheduler.SchedulerConfig;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import io.mergepool.testsupport.SlowTest;
import java.time.Duration;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the production scheduler, node client and executor classes together in virtual time. */
@SlowTest
class PoolSimulationTest {
    private static final int SLOTS_PER_EXECUTOR = 8;

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final VirtualPoolNetwork network = new VirtualPoolNetwork(loop, VirtualPoolNetwork.DEFAULT_LATENCY);
    private final DispatchLog dispatchLog = new DispatchLog("executor-");
    private final SyntheticOwner owner = new SyntheticOwner(loop, dispatchLog);
    private final SyntheticPool pool = new SyntheticPool(network, List.of(loop), owner, 1);
    private final SplittableRandom random = new SplittableRandom(1);
    private int startedExecutorCount;
    private double loadMultiplier = 1;

    @ParameterizedTest
    @CsvSource({"500, 10000, 1", "500, 10000, 60", "1, 100, 1", "1, 100, 10", "1, 100, 60"})
    void givesAddedTenantsTheirShareDuringBurst(int executorCount, int burstJobCount, int addedTenantCount) {
        FairnessTrial.Result result = simulateTrial(
                SchedulerConfig.createDefault(0, 0, SLOTS_PER_EXECUTOR),
                VirtualPoolNetwork.DEFAULT_LATENCY,
                executorCount,
                burstJobCount,
                addedTenantCount);

        assertThat(result.listFailures()).isEmpty();
        assertThat(result.verdict().worstSecondsToFairShare()).isLessThan(15);
        assertThat(result.verdict().checkedWindowCount()).isPositive();
    }

    @Test
    void keepsLargeTenantAtItsShareOverSlowLinks() {
        FairnessTrial.Result result = simulateTrial(
                SchedulerConfig.createDefault(0, 0, SLOTS_PER_EXECUTOR), Duration.ofMillis(25), 500, 10_000, 1);

        assertThat(result.verdict().worstSampleFraction()).isGreaterThan(0.98);
    }

    @Test
    void failsFairnessCheckWithoutPreemption() {
        SchedulerConfig config = new SchedulerConfig(Duration.ofDays(1), 2000, 0, 0, 8, Duration.ofSeconds(60));

        assertThat(simulateTrial(config, VirtualPoolNetwork.DEFAULT_LATENCY, 20, 400, 1)
                        .listFailures())
                .anyMatch(failure -> failure.contains("Below its share at the deadline"));
    }

    @ParameterizedTest
    @CsvSource({"100, 80, 2, 3", "10, 8, 2, 3", "10, 40, 0.1, 10"})
    void servesTenantsWithShortJobsDuringBurst(
            int executorCount, int tenantCount, double jobsPerSecond, double jobSeconds) {
        startPool(executorCount);
        dispatchLog.setPhases(0, 20);
        IntStream.range(0, tenantCount).forEach(index -> startLoad("tenant-" + index, jobsPerSecond, jobSeconds));
        loop.advanceTime(Duration.ofSeconds(20));
        submitJobs(pool.addTenant("burst", 1, 0), 10_000, 180);
        loop.advanceTime(Duration.ofMinutes(5));

        long interruptedAttemptCount = owner.getTotals().interruptedAttemptCount();
        FairnessChecker.Verdict verdict = pool.finishRun();
        Latencies latencies = dispatchLog.getSummary(owner.getElapsedSeconds()).saturated();
        System.out.printf(
                "interruptedAttemptCount=%d, p50Millis=%.0f, p99Millis=%.0f, worstServiceFraction=%.3f%n",
                interruptedAttemptCount,
                latencies.computePercentileMillis(50),
                latencies.computePercentileMillis(99),
                verdict.worstServiceFraction());
        assertThat(verdict.failures()).isEmpty();
    }

    @Test
    void keepsSharesOfRegionThroughBurstAndFailover() {
        startPool(500);
        dispatchLog.setPhases(0, 30);
        IntStream.range(0, 400).forEach(index -> startLoad("tenant-" + index, index == 0 ? 160 : 1.6, 3));
        loop.advanceTime(Duration.ofSeconds(30));
        submitJobs(pool.addTenant("burst", 1, 0), 10_000, 180);
        loop.advanceTime(Duration.ofSeconds(40));
        network.stopScheduler();
        loop.advanceTime(Duration.ofSeconds(2));
        startScheduler();
        loop.advanceTime(Duration.ofSeconds(130));

        SyntheticOwner.Totals totals = owner.getTotals();
        FairnessChecker.Verdict verdict = pool.finishRun();
        assertThat(totals.fencedAttemptCount()).isZero();
        assertThat(verdict.failures()).isEmpty();
        assertThat(verdict.worstSampleFraction()).isGreaterThan(0.97);
    }

    @Test
    void keepsRunningWorkThroughSchedulerFailover() {
        startPool(50);
        TenantLog tenant = pool.addTenant("tenant", 1, 0);
        submitJobs(tenant, 1000, 60);
        loop.advanceTime(Duration.ofSeconds(20));

        network.stopScheduler();
        loop.advanceTime(Duration.ofSeconds(4));
        startScheduler();
        loop.advanceTime(Duration.ofSeconds(165));

        assertThat(tenant.completedJobCount).isEqualTo(1000);
        assertThat(owner.getTotals().fencedAttemptCount()).isZero();
        assertThat(owner.getTotals().interruptedAttemptCount()).isZero();
    }

    @Test
    void finishesRunningJobsWithoutScheduler() {
        startPool(2);
        TenantLog tenant = pool.addTenant("tenant", 1, 0);
        submitJobs(tenant, 20, 100);
        loop.advanceTime(Duration.ofSeconds(5));

        network.stopScheduler();
        loop.advanceTime(Duration.ofMinutes(5));

        assertThat(tenant.completedJobCount).isEqualTo(2 * SLOTS_PER_EXECUTOR);
    }

    @Test
    void resumesJobsOfDrainedExecutors() {
        startPool(500);
        TenantLog tenant = pool.addTenant("tenant", 1, 0);
        submitJobs(tenant, 4000, 180);
        loop.advanceTime(Duration.ofSeconds(90));

        CompletableFuture<Void> drain = pool.drainExecutors(100);
        assertThat(loop.runUntil(drain::isDone, Duration.ofSeconds(1))).isTrue();
        // 800 jobs wait 90 s for a slot. They need 90 s more, and would need 180 s without their checkpoints.
        loop.advanceTime(Duration.ofSeconds(185));

        assertThat(tenant.completedJobCount).isEqualTo(4000);
        assertThat(owner.getTotals().interruptedAttemptCount()).isEqualTo(100 * SLOTS_PER_EXECUTOR);
        assertThat(owner.getTotals().maxInterruptedLossSeconds()).isLessThan(0.1);
        assertThat(owner.getTotals().fencedAttemptCount()).isZero();
    }

    @Test
    void growsForSurgeAndReturnsToMinimumWithoutOscillation() {
        Scheduler scheduler = network.startScheduler(
                SchedulerConfig.createDefault(5, 1000, SLOTS_PER_EXECUTOR), new DelayedProvider());
        IntStream.range(0, 10).forEach(index -> startLoad("tenant-" + index, 0.5, 3));
        loop.advanceTime(Duration.ofMinutes(2));
        assertThat(scheduler.getSummary().getExecutorCount()).isEqualTo(5);

        loadMultiplier = 20;
        int neededExecutorCount = (int) Math.ceil(10 * 0.5 * 3 * 20 / SLOTS_PER_EXECUTOR);
        double surgeSeconds = owner.getElapsedSeconds();
        assertThat(loop.runUntil(
                        () -> scheduler.getSummary().getExecutorCount() >= neededExecutorCount, Duration.ofSeconds(30)))
                .isTrue();
        System.out.printf("secondsToNeededSize=%.1f%n", owner.getElapsedSeconds() - surgeSeconds);
        loop.advanceTime(Duration.ofMinutes(2));
        IntSummaryStatistics surgeSizes = samplePoolSizes(scheduler, 300);
        System.out.println(surgeSizes);
        assertThat(surgeSizes.getMin()).isGreaterThanOrEqualTo(neededExecutorCount);
        assertThat(surgeSizes.getMax()).isLessThanOrEqualTo((int) (1.2 * surgeSizes.getMin()));

        loadMultiplier = 1;
        loop.advanceTime(Duration.ofSeconds(90));
        assertThat(samplePoolSizes(scheduler, 120).getMax()).isEqualTo(5);
        assertThat(owner.getTotals().fencedAttemptCount()).isZero();
    }

    @Test
    void limitsGrowthToSlotLimitOfBurstingTenant() {
        Scheduler scheduler = network.startScheduler(
                SchedulerConfig.createDefault(1, 1000, SLOTS_PER_EXECUTOR), new DelayedProvider());
        submitJobs(pool.addTenant("burst", 1, 40), 10_000, 180);

        assertThat(samplePoolSizes(scheduler, 120).getMax()).isEqualTo(40 / SLOTS_PER_EXECUTOR);
        assertThat(scheduler.getSummary().getRunningJobCount()).isEqualTo(40);
    }

    private static FairnessTrial.Result simulateTrial(
            SchedulerConfig config, Duration latency, int executorCount, int burstJobCount, int addedTenantCount) {
        FairnessTrial.Settings settings = new FairnessTrial.Settings(
                executorCount,
                SLOTS_PER_EXECUTOR,
                burstJobCount,
                180,
                seconds -> new TimedWork(seconds, 300),
                TimedWork.NO_MERGES);
        return FairnessCommand.simulateTrial(config, latency, settings, addedTenantCount, 1);
    }

    private IntSummaryStatistics samplePoolSizes(Scheduler scheduler, int secondCount) {
        IntSummaryStatistics sizes = new IntSummaryStatistics();
        for (int second = 0; second < secondCount; second++) {
            loop.advanceTime(Duration.ofSeconds(1));
            sizes.accept(scheduler.getSummary().getExecutorCount());
        }
        return sizes;
    }

    private void startPool(int executorCount) {
        startScheduler();
        IntStream.range(0, executorCount).forEach(_ -> startExecutor("executor-" + startedExecutorCount++));
        loop.advanceTime(Duration.ofSeconds(1));
    }

    private void startScheduler() {
        network.startScheduler(SchedulerConfig.createDefault(0, 0, SLOTS_PER_EXECUTOR), ExecutorProvider.EXTERNAL);
    }

    private void startExecutor(String name) {
        pool.addExecutor(name, SLOTS_PER_EXECUTOR, _ -> owner, TimedWork.NO_MERGES);
    }

    private void submitJobs(TenantLog tenant, int jobCount, double jobSeconds) {
        SyntheticOwner.Node node = pool.addNode(tenant.getName() + "-node", "in-process");
        IntStream.range(0, jobCount).forEach(_ -> node.submitJob(tenant, new TimedWork(jobSeconds, 0)));
    }

    private void startLoad(String tenantName, double jobsPerSecond, double jobSeconds) {
        TenantLog tenant = pool.addTenant(tenantName, 1, 0);
        dispatchLog.addMeasuredTenant(tenant);
        scheduleArrival(pool.addNode(tenantName + "-node", "in-process"), tenant, jobsPerSecond, jobSeconds);
    }

    private void scheduleArrival(SyntheticOwner.Node node, TenantLog tenant, double jobsPerSecond, double jobSeconds) {
        double delaySeconds = random.nextExponential() / (jobsPerSecond * loadMultiplier);
        loop.schedule(Duration.ofNanos((long) (delaySeconds * 1e9)), () -> {
            node.submitJob(tenant, new TimedWork(jobSeconds * random.nextDouble(0.5, 1.5), 0));
            scheduleArrival(node, tenant, jobsPerSecond, jobSeconds);
        });
    }

    /** An executor connects 10 s after it is requested. */
    private final class DelayedProvider implements ExecutorProvider {
        private final Set<String> startingNames = new HashSet<>();

        @Override
        public void startMissingExecutors(int desiredCount, Set<String> activeNames, Set<String> drainingNames) {
            startingNames.removeAll(activeNames);
            startingNames.removeAll(drainingNames);
            while (activeNames.size() + startingNames.size() < desiredCount) {
                String name = "executor-" + startedExecutorCount++;
                startingNames.add(name);
                loop.schedule(Duration.ofSeconds(10), () -> startExecutor(name));
            }
        }

        @Override
        public boolean isExternal() {
            return false;
        }
    }
}
