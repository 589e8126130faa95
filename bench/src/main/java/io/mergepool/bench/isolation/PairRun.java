package io.mergepool.bench.isolation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergepool.bench.check.CheckResult;
import io.mergepool.bench.load.LoadListener;
import io.mergepool.bench.load.RunClock;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.run.LocalClusterOptions;
import io.mergepool.bench.workload.Phase;
import io.mergepool.bench.workload.RequestClass;
import io.mergepool.bench.workload.Tenant;
import io.mergepool.bench.workload.Workload;
import io.mergepool.cluster.Signal;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.TableReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts one pair of fresh nodes and measures every condition on it. Both arms receive the same writes throughout. */
final class PairRun {
    static final double MAX_BASELINE_BACKLOG_FRACTION = 0.10;
    static final double MIN_TREATMENT_BACKLOG_FRACTION = 0.80;

    private static final Logger LOGGER = LoggerFactory.getLogger(PairRun.class);
    private static final double SLOWDOWN_FRACTION = 0.20;
    /** The writes between two resets of the backlogs, as a fraction of the bound. It keeps both arms in their bands. */
    private static final double PERIOD_BACKLOG_FRACTION = 0.09;
    /** The first part of a period and of a window, which is not sampled while cleanups end and caches fill. */
    private static final double SETTLING_FRACTION = 0.1;

    /** The load rises in steps, because interpreted code cannot sustain the full rate. */
    private static final List<Double> WARMUP_LOAD_FRACTIONS = List.of(0.2, 0.5, 1.0, 1.5, 1.5, 1.5);

    private static final Duration WARMUP_MERGE_INTERVAL = Duration.ofMillis(100);
    private static final double MAX_WINDOW_SECONDS = 45;
    private static final double FILL_ROWS_PER_SECOND = 60_000;
    private static final double START_DELAY_SECONDS = 0.5;
    private static final double MONITOR_INTERVAL_SECONDS = 0.5;
    private static final double MIN_BUSY_SLOT_FRACTION = 0.9;
    /** One in this many tenants is merged under CONTINUOUS_INSTALLS. */
    private static final int MERGED_TENANT_INTERVAL = 10;

    /** @param backlogFractions the treatment's backlog at the start of a window, for each measurement of a condition */
    record Settings(
            List<Condition> conditions, List<Double> backlogFractions, int minSampleCount, double warmupSeconds) {}

    private interface ArmStep {
        void runStep(Arm arm) throws Exception;
    }

    private final Workload workload;
    private final Settings settings;
    private final int pairIndex;
    private final Arm baseline;
    private final Arm treatment;
    private final RunClock clock = RunClock.startAfter(Duration.ZERO);
    private final List<String> violations = Collections.synchronizedList(new ArrayList<>());

    /** The longest load between two resets of the backlogs. It is one window at a bound of 1M rows. */
    private final double periodSeconds;

    private final double windowSeconds;

    /** The windows that still fit into the current period. */
    private int remainingWindowCount;

    /** The treatment's backlog at the start of the current period, as a fraction of the bound. */
    private double periodStartFraction;

    private PairRun(Workload workload, Settings settings, int pairIndex, Arm baseline, Arm treatment) {
        this.workload = workload;
        this.settings = settings;
        this.pairIndex = pairIndex;
        this.baseline = baseline;
        this.treatment = treatment;
        this.periodSeconds = PERIOD_BACKLOG_FRACTION
                * workload.limits().maxBacklogRowsPerNode()
                / IsolationWorkloads.computeWriteRate(workload);
        this.windowSeconds = Math.min(MAX_WINDOW_SECONDS, periodSeconds);
    }

    /** Consecutive pairs swap the CPU sets of their arms, and the order in which the arms start. */
    static PairResult runPair(
            Workload baseWorkload, Settings settings, LocalClusterOptions clusterOptions, PairCpus cpus, int pairIndex)
            throws Exception {
        Workload workload = baseWorkload.withSeed(baseWorkload.seed() + pairIndex);
        try (Arm first = Arm.startArm(
                        workload, clusterOptions, cpus, cpus.nodes().getFirst());
                Arm second = Arm.startArm(
                        workload, clusterOptions, cpus, cpus.nodes().getLast())) {
            boolean isSwapped = pairIndex % 2 == 1;
            return new PairRun(workload, settings, pairIndex, isSwapped ? second : first, isSwapped ? first : second)
                    .measureConditions();
        }
    }

    private void runOnBothArms(ArmStep step) throws InterruptedException {
        List<Arm> arms = pairIndex % 2 == 1 ? List.of(treatment, baseline) : List.of(baseline, treatment);
        TaskGroup.runAll(Lists.transform(arms, arm -> (TaskGroup.Task) () -> step.runStep(arm)), 2);
    }

    private PairResult measureConditions() throws Exception {
        runOnBothArms(Arm::preloadTables);
        LOGGER.info("Pair {}: preloaded after {} s", pairIndex, Math.round(clock.getSeconds()));
        warmUpArms();
        List<PairResult.Measurement> measurements = new ArrayList<>();
        List<Condition> conditions = new ArrayList<>(settings.conditions());
        // Rotating the order keeps the age of the processes from favoring a condition.
        Collections.rotate(conditions, pairIndex);
        for (Condition condition : conditions) {
            for (double backlogFraction : condition.isControl() ? List.of(0.0) : settings.backlogFractions()) {
                measurements.add(measureCondition(condition, backlogFraction));
                LOGGER.info(
                        "Pair {} after {} s: {}", pairIndex, Math.round(clock.getSeconds()), measurements.getLast());
            }
        }
        AtomicLong checkedAnswerCount = new AtomicLong();
        runOnBothArms(arm -> {
            CheckResult result = arm.checkAnswers();
            checkedAnswerCount.addAndGet(result.getCheckedAnswerCount());
            violations.addAll(result.listViolations());
        });
        return new PairResult(pairIndex, measurements, checkedAnswerCount.get(), violations);
    }

    /**
     * Runs with frequent merges and no backlog, so that a node's first backlog is sampled, as in a real outage.
     */
    private void warmUpArms() throws InterruptedException {
        try (TaskGroup mergeRequests = new TaskGroup()) {
            mergeRequests.startVirtualThread(() -> {
                for (TableReference table : Iterables.cycle(listAllTables())) {
                    baseline.requestMerge(table);
                    treatment.requestMerge(table);
                    Thread.sleep(WARMUP_MERGE_INTERVAL);
                }
            });
            for (double loadFraction : WARMUP_LOAD_FRACTIONS) {
                runUnmeasuredLoad(
                        settings.warmupSeconds() / WARMUP_LOAD_FRACTIONS.size(), 2 * loadFraction, loadFraction);
            }
            // Throws the failure of a request.
            mergeRequests.awaitAll(Duration.ZERO);
        }
    }

    private void runUnmeasuredLoad(double durationSeconds, double writeMultiplier, double queryMultiplier)
            throws InterruptedException {
        List<Phase> phases = IsolationWorkloads.createPhases(
                workload, clock.getSeconds() + START_DELAY_SECONDS, durationSeconds, writeMultiplier, queryMultiplier);
        runOnBothArms(arm -> arm.runLoad(phases, clock, _ -> {}));
    }

    private PairResult.Measurement measureCondition(Condition condition, double backlogFraction) throws Exception {
        ArmSamples baselineSamples = new ArmSamples();
        ArmSamples treatmentSamples = new ArmSamples();
        do {
            prepareBacklogs(condition, backlogFraction);
            try (Arm.Saturation saturation = treatment.new Saturation()) {
                switch (condition) {
                    case POOL_KILLED -> treatment.signalPool(Signal.KILL);
                    case POOL_UNRESPONSIVE -> treatment.signalPool(Signal.STOP);
                    case POOL_SATURATED -> saturation.startMerges(clock);
                    case CONTINUOUS_INSTALLS -> treatment.setCompactionPaused(listMergedTables(), false);
                    default -> {}
                }
                runWindow(condition, baselineSamples, treatmentSamples, saturation);
                if (condition == Condition.POOL_SATURATED && saturation.getBusyFraction() < MIN_BUSY_SLOT_FRACTION) {
                    violations.add("Only %.2f of the saturated pool's slots were busy"
                            .formatted(saturation.getBusyFraction()));
                }
            }
            treatment.killOtherNode();
            if (condition == Condition.POOL_KILLED || condition == Condition.POOL_UNRESPONSIVE) {
                treatment.restartPool();
            }
        } while (Math.min(baselineSamples.countSamples(), treatmentSamples.countSamples()) < settings.minSampleCount());
        // The next condition may continue this period.
        treatment.setCompactionPaused(listMergedTables(), true);
        return new PairResult.Measurement(
                condition, backlogFraction, baselineSamples.createResult(), treatmentSamples.createResult());
    }

    private List<TableReference> listAllTables() {
        return treatment.listTables();
    }

    private List<TableReference> listMergedTables() {
        return Lists.partition(listAllTables(), MERGED_TENANT_INTERVAL).stream()
                .map(List::getLast)
                .toList();
    }

    /** Starts a new period, unless the current one has the backlog of {@code condition} and room for a window. */
    private void prepareBacklogs(Condition condition, double backlogFraction) throws InterruptedException {
        double unmergedFraction =
                1 - (double) listMergedTables().size() / listAllTables().size();
        double startFraction = condition == Condition.CONTINUOUS_INSTALLS
                        && backlogFraction * unmergedFraction < MIN_TREATMENT_BACKLOG_FRACTION
                ? backlogFraction / unmergedFraction
                : backlogFraction;
        if (remainingWindowCount > 0 && startFraction == periodStartFraction) {
            return;
        }
        resetBacklogs(startFraction);
        LOGGER.info("Pair {}: reset the backlogs after {} s", pairIndex, Math.round(clock.getSeconds()));
        // The first window's own settling is the rest of the period's.
        double settlingSeconds = SETTLING_FRACTION * (periodSeconds - windowSeconds);
        if (settlingSeconds > 0) {
            runOnBothArms(arm -> arm.pinProcesses(true));
            runUnmeasuredLoad(settlingSeconds, 1, 1);
        }
        periodStartFraction = startFraction;
        remainingWindowCount = (int) ((periodSeconds - settlingSeconds) / windowSeconds);
    }

    /** Leaves the baseline fully compacted, and the treatment with {@code backlogFraction} of the bound un-compacted. */
    private void resetBacklogs(double backlogFraction) throws InterruptedException {
        runOnBothArms(arm -> {
            arm.pinProcesses(false);
            arm.compactFully();
        });
        if (backlogFraction > 0) {
            double rowCount = backlogFraction * workload.limits().maxBacklogRowsPerNode();
            runUnmeasuredLoad(
                    rowCount / FILL_ROWS_PER_SECOND,
                    FILL_ROWS_PER_SECOND / IsolationWorkloads.computeWriteRate(workload),
                    0);
            baseline.compactFully();
        }
    }

    private void runWindow(
            Condition condition, ArmSamples baselineSamples, ArmSamples treatmentSamples, Arm.Saturation saturation)
            throws InterruptedException {
        runOnBothArms(arm -> arm.pinProcesses(true));
        remainingWindowCount--;
        double startSeconds = clock.getSeconds() + START_DELAY_SECONDS;
        double samplingStartSeconds = startSeconds + SETTLING_FRACTION * windowSeconds;
        List<Phase> phases = IsolationWorkloads.createPhases(workload, startSeconds, windowSeconds, 1, 1);
        try (TaskGroup tasks = new TaskGroup()) {
            for (Arm arm : pairIndex % 2 == 1 ? List.of(treatment, baseline) : List.of(baseline, treatment)) {
                ArmSamples samples = arm.equals(baseline) ? baselineSamples : treatmentSamples;
                boolean isSlowed = arm.equals(treatment) && condition == Condition.CONTROL_SLOWDOWN;
                tasks.startVirtualThread(
                        () -> arm.runLoad(phases, clock, createListener(samples, samplingStartSeconds, isSlowed)));
                tasks.startVirtualThread(() -> {
                    clock.sleepUntil(samplingStartSeconds);
                    NodeStatus previous = arm.fetchStatus();
                    for (int tick = 1;
                            tick * MONITOR_INTERVAL_SECONDS < startSeconds + windowSeconds - samplingStartSeconds;
                            tick++) {
                        clock.sleepUntil(samplingStartSeconds + tick * MONITOR_INTERVAL_SECONDS);
                        NodeStatus current = arm.fetchStatus();
                        samples.addStatus(previous, current);
                        previous = current;
                        if (arm.equals(treatment) && condition == Condition.POOL_SATURATED) {
                            saturation.sampleSlots();
                        } else if (arm.equals(treatment) && condition == Condition.CONTINUOUS_INSTALLS) {
                            arm.requestMerge(listMergedTables()
                                    .get(tick % listMergedTables().size()));
                        }
                    }
                });
            }
            tasks.awaitAll();
        }
    }

    private LoadListener createListener(ArmSamples samples, double samplingStartSeconds, boolean isSlowed) {
        return new LoadListener() {
            @Override
            public void handleResponse(Response response) {
                long endNanos = response.endNanos();
                if (isSlowed) {
                    endNanos += (long) (SLOWDOWN_FRACTION * response.getLatencyNanos());
                    while (clock.getNanos() < endNanos) {
                        LockSupport.parkNanos(endNanos - clock.getNanos());
                    }
                }
                if (response.dueNanos() >= RunClock.toNanos(samplingStartSeconds)) {
                    samples.addLatency(response.requestClass(), (endNanos - response.dueNanos()) / 1e6);
                }
            }

            @Override
            public void handleError(Tenant tenant, RequestClass requestClass, MergepoolException error) {
                samples.addLatency(requestClass, Double.POSITIVE_INFINITY);
            }
        };
    }
}
