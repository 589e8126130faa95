package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.mergepool.bench.ReportOptions;
import io.mergepool.bench.extremes.ScenarioSequence.Selection;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.run.BenchCluster;
import io.mergepool.bench.run.LocalClusterOptions;
import io.mergepool.cluster.ClusterConfiguration;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench extremes}. */
@Command(
        name = "extremes",
        description =
                "Lets one tenant send legal extremes while nodes are killed, and checks that another tenant is never refused.",
        mixinStandardHelpOptions = true)
public final class ExtremesCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration END_TIMEOUT = Duration.ofMinutes(10);
    private static final double MAX_MEMORY_ERROR = 0.2;

    /** Reservations may take the other 70%, so a node with more unreserved heap would exit when they are full. */
    private static final double MAX_UNRESERVED_HEAP_FRACTION = 0.3;

    /** Allows for the kill after a scenario, and for the check of its tables. */
    private static final int MAX_KILL_SECONDS = 60;

    private static final int MIN_NODE_COUNT = 3;
    private static final int PHASE_COUNT = 4;
    private static final List<String> FAILURE_PREFIXES = List.of(
            "INTERNAL",
            "CORRUPT_DATA",
            ScenarioContext.WRONG_RESULT_PREFIX,
            TableChecker.UNREADABLE_PREFIX,
            PostgresScenarios.STARVED_PREFIX);

    @Mixin
    private LocalClusterOptions localOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Option(names = "--seed", description = "Seeds the scenarios, their sizes and the kills. Default: a new seed.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--duration-seconds",
            paramLabel = "N",
            description =
                    "Start random scenarios for this long, and in each later phase for at most this long. Default: 120.")
    private int durationSeconds = 120;

    @Option(names = "--concurrent-scenarios", paramLabel = "N", description = "Random scenarios at a time. Default: 2.")
    private int concurrentScenarioCount = 2;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            split = ",",
            description =
                    "Run these in turn at their largest sizes, each followed by a kill, instead of random ones: ${COMPLETION-CANDIDATES}.")
    private List<Scenario> fixedScenarios = new ArrayList<>();

    @Option(names = "--scenario-seconds", paramLabel = "N", description = "Length of a scenario's load. Default: 30.")
    private int scenarioSeconds = 30;

    @Option(
            names = "--kill-interval-seconds",
            paramLabel = "N",
            description = "Time from the end of a takeover to the next kill. Default: 120.")
    private int killIntervalSeconds = 120;

    @Option(names = "--storage-nodes", paramLabel = "N", description = "The size of the group, at least 3. Default: 3.")
    private int storageNodeCount = MIN_NODE_COUNT;

    @Option(
            names = "--small-heaps",
            description = "Give each node a heap of 1 GiB, and each executor one slot and 1 GiB.")
    private boolean hasSmallHeaps;

    @Option(names = "--stop-early", description = "End the run at the first exit of a process.")
    private boolean stopsEarly;

    private final Map<Scenario, Multiset<String>> outcomes = new ConcurrentSkipListMap<>();
    private final List<MemorySample> memorySamples = new CopyOnWriteArrayList<>();

    /** The number of samples of the first phase, once it has ended. */
    private volatile int baseSampleCount = Integer.MAX_VALUE;

    /** The samples for the medians. Those of phase 4 and of a kill after a load are mostly of idle nodes, and are left out. */
    private final List<MemorySample> medianSamples = new CopyOnWriteArrayList<>();

    private volatile boolean isInLastPhase;
    private volatile boolean isCheckingTakeover;

    /** The ratios are those of reserved to measured memory, in the steady samples. */
    record MemoryComparison(
            int sampleCount, double minRatio, double medianRatio, double maxRatio, double accurateSampleFraction) {}

    /**
     * @param memory covers the first phase
     * @param wholeRunMemory covers the first three phases, as {@code heap} does
     * @param maxUnreservedHeapFraction the largest part of a node's heap limit that was live but not reserved, in a steady sample
     */
    record Report(
            boolean passed,
            List<String> failures,
            long seed,
            int killCount,
            double takeoverSeconds,
            int unplannedExitCount,
            Neighbor.Result neighbor,
            MemoryComparison memory,
            MemoryComparison wholeRunMemory,
            MemoryComparison heap,
            double maxUnreservedHeapFraction,
            Map<String, Map<String, Integer>> outcomes,
            List<MemorySample> memorySamples) {}

    @Override
    public Integer call() throws Exception {
        if (IntStream.of(durationSeconds, concurrentScenarioCount, scenarioSeconds, killIntervalSeconds)
                .anyMatch(value -> value < 1)) {
            throw new IllegalArgumentException(
                    "Expected positive values: --duration-seconds=%d, --concurrent-scenarios=%d, --scenario-seconds=%d, --kill-interval-seconds=%d"
                            .formatted(durationSeconds, concurrentScenarioCount, scenarioSeconds, killIntervalSeconds));
        }
        if (storageNodeCount < MIN_NODE_COUNT) {
            throw new IllegalArgumentException(
                    "Expected at least %d nodes: --storage-nodes=%d".formatted(MIN_NODE_COUNT, storageNodeCount));
        }
        System.err.println("Seed " + seed);
        try (BenchCluster benchCluster = localOptions.configureCluster(createConfiguration())) {
            LocalCluster cluster = benchCluster.findLocalCluster().orElseThrow();
            cluster.start();
            cluster.createTenant(ScenarioContext.TENANT_NAME);
            for (String tenantName : ScenarioContext.FURTHER_TENANT_NAMES) {
                cluster.createTenant(tenantName);
            }
            NodeKiller killer = new NodeKiller(cluster);
            try (Neighbor neighbor = new Neighbor(
                    cluster.listAddresses(Role.STORAGE_NODE),
                    cluster.listPostgresUris(),
                    cluster.createTenant("neighbor"),
                    killer)) {
                return reportOptions.publishReport(runTenants(cluster, killer, neighbor));
            }
        }
    }

    /** The nodes have the defaults of "cluster start". One replica keeps the bucket small enough for one disk. */
    private ClusterConfiguration.Builder createConfiguration() {
        ClusterConfiguration.Builder builder = ClusterConfiguration.createBuilder()
                .setStorageNodeCount(storageNodeCount)
                .setBlobServerCount(1)
                .setReplicaCount(1)
                .setSchedulerCount(1)
                .setMaxExecutorCount(2)
                // The memory samples need ZGC, which a local cluster replaces on four CPUs or fewer.
                .updateRole(Role.STORAGE_NODE, settings -> settings.addJvmOptions("-XX:+UseZGC"));
        if (hasSmallHeaps) {
            builder.setSlotsPerExecutor(1)
                    .updateRole(Role.STORAGE_NODE, settings -> settings.addJvmOptions("-Xmx1g"))
                    .updateRole(Role.EXECUTOR, settings -> settings.addJvmOptions("-Xmx1g"));
        }
        return builder;
    }

    private Report runTenants(LocalCluster cluster, NodeKiller killer, Neighbor neighbor)
            throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        List<Stream<Selection>> baseSequences =
                ScenarioSequence.drawBaseScenarios(random, fixedScenarios.isEmpty() ? concurrentScenarioCount : 1);
        AtomicBoolean isFinished = new AtomicBoolean();
        BooleanSupplier isRunning = () -> !isFinished.get();
        List<String> failures = new ArrayList<>();
        ExecutorExits executorExits = new ExecutorExits();
        try (TaskGroup tasks = new TaskGroup()) {
            tasks.startVirtualThread(() -> {
                while (isRunning.getAsBoolean()) {
                    executorExits.recordProcesses(cluster.listProcesses(Role.EXECUTOR));
                    if (stopsEarly && !listUnplannedExits(killer, executorExits).isEmpty()) {
                        throw new IllegalStateException("A process has exited, and --stop-early is set");
                    }
                    Thread.sleep(POLL_INTERVAL);
                }
            });
            tasks.startVirtualThread(() -> {
                runPhases(cluster, killer, baseSequences);
                isFinished.set(true);
            });
            tasks.startPlatformThread("neighbor", () -> neighbor.readOutcomes(isRunning));
            tasks.startVirtualThread(() -> sampleMemory(cluster, isRunning));
            tasks.startVirtualThread(() -> killNodes(killer, random, isRunning));
            // Each phase has a timeout of its own, so this one only ends a takeover or a sample that hangs.
            try {
                if (!tasks.awaitAll(getPhaseTimeout().multipliedBy(PHASE_COUNT))) {
                    failures.add("A takeover or a memory sample did not end");
                }
            } finally {
                // An interrupt does not end the thread that reads the neighbor's output.
                isFinished.set(true);
            }
        } catch (RuntimeException error) {
            failures.add("The run ended early: " + error);
        }
        failures.addAll(findOutOfMemoryErrors(cluster));
        return createReport(killer, listUnplannedExits(killer, executorExits), neighbor.createResult(), failures);
    }

    private static List<String> listUnplannedExits(NodeKiller killer, ExecutorExits executorExits) throws IOException {
        return Stream.concat(killer.unplannedExits.stream(), executorExits.listUnplannedExits().stream())
                .toList();
    }

    /** Covers every role, and executors that the scheduler has replaced. */
    private static List<String> findOutOfMemoryErrors(LocalCluster cluster) throws IOException {
        List<String> errors = new ArrayList<>();
        try (Stream<Path> files = Files.find(
                cluster.getDataDirectory(), 2, (file, _) -> file.toString().endsWith(".log"))) {
            for (Path log : files.toList()) {
                try (Stream<String> lines = Files.lines(log, ISO_8859_1)) {
                    lines.filter(line -> line.contains("OutOfMemoryError"))
                            .findFirst()
                            .ifPresent(line -> errors.add(log + ": " + line));
                }
            }
        }
        return errors;
    }

    private void runPhases(LocalCluster cluster, NodeKiller killer, List<Stream<Selection>> baseSequences)
            throws InterruptedException {
        if (!fixedScenarios.isEmpty()) {
            runThreads(List.of(() -> {
                for (Scenario scenario : fixedScenarios) {
                    runScenario(cluster, killer, scenario, null, true);
                }
            }));
            return;
        }
        runPhase(cluster, killer, baseSequences, false);
        baseSampleCount = medianSamples.size();
        SplittableRandom random = new SplittableRandom(seed);
        runEachOnce(
                cluster,
                killer,
                ScenarioSequence.shuffleScenarios(Scenario.ADDITIONAL, random),
                concurrentScenarioCount);
        runEachOnce(cluster, killer, ScenarioSequence.shuffleScenarios(Scenario.PAUSING, random), 1);
        isInLastPhase = true;
        runPhase(cluster, killer, List.of(ScenarioSequence.shuffleScenariosBeforeKills(random).stream()), true);
    }

    private void runEachOnce(LocalCluster cluster, NodeKiller killer, List<Selection> selections, int threadCount)
            throws InterruptedException {
        Queue<Selection> queue = new ConcurrentLinkedQueue<>(selections);
        runPhase(
                cluster,
                killer,
                Stream.generate(() -> Stream.generate(queue::poll).takeWhile(Objects::nonNull))
                        .limit(threadCount)
                        .toList(),
                false);
    }

    /** Runs each sequence on a thread, which starts scenarios for at most {@link #durationSeconds}. */
    private void runPhase(
            LocalCluster cluster, NodeKiller killer, List<Stream<Selection>> sequences, boolean killsAfterLoad)
            throws InterruptedException {
        runThreads(sequences.stream()
                .map(Stream::iterator)
                .<TaskGroup.Task>map(sequence -> () -> {
                    Stopwatch stopwatch = Stopwatch.createStarted();
                    while (stopwatch.elapsed().toSeconds() < durationSeconds && sequence.hasNext()) {
                        Selection selection = sequence.next();
                        runScenario(cluster, killer, selection.scenario(), selection.random(), killsAfterLoad);
                    }
                })
                .toList());
    }

    private void runThreads(List<TaskGroup.Task> threadTasks) throws InterruptedException {
        try (TaskGroup tasks = new TaskGroup()) {
            threadTasks.forEach(tasks::startVirtualThread);
            if (!tasks.awaitAll(getPhaseTimeout())) {
                throw new IllegalStateException(
                        "The scenarios did not end within " + END_TIMEOUT.toSeconds() + " s of their deadline");
            }
        }
    }

    private Duration getPhaseTimeout() {
        return END_TIMEOUT.plusSeconds(
                durationSeconds + (3L * scenarioSeconds + MAX_KILL_SECONDS) * fixedScenarios.size());
    }

    private void runScenario(
            LocalCluster cluster,
            NodeKiller killer,
            Scenario scenario,
            @Nullable SplittableRandom random,
            boolean killsAfterLoad)
            throws IOException, InterruptedException {
        System.err.println(LocalTime.now(ZoneOffset.UTC) + " Starting " + scenario);
        isCheckingTakeover = false;
        Multiset<String> counts = outcomes.computeIfAbsent(scenario, _ -> ConcurrentHashMultiset.create());
        try (ScenarioContext context = new ScenarioContext(
                ScenarioContext.TENANT_NAME, cluster, killer, random, Duration.ofSeconds(scenarioSeconds), counts)) {
            try {
                scenario.action.runScenario(context);
            } catch (MergepoolException error) {
                counts.add(ScenarioContext.describeError(error));
            }
            if (killsAfterLoad) {
                isCheckingTakeover = true;
                killer.killNodesAfterLoad();
                context.checkTables();
            }
        } catch (MergepoolException error) {
            counts.add(ScenarioContext.describeError(error));
        }
        // A run that is interrupted writes no report.
        System.err.println(LocalTime.now(ZoneOffset.UTC) + " Outcomes of " + scenario + ": " + toCounts(counts));
    }

    private void killNodes(NodeKiller killer, SplittableRandom random, BooleanSupplier isRunning)
            throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (isRunning.getAsBoolean()) {
            if (stopwatch.elapsed().toSeconds() >= killIntervalSeconds) {
                killer.killNodes(random);
                stopwatch.reset().start();
            }
            Thread.sleep(POLL_INTERVAL);
            killer.restartExitedNodes();
        }
    }

    private void sampleMemory(LocalCluster cluster, BooleanSupplier isRunning) throws InterruptedException {
        for (int sampleIndex = 0; isRunning.getAsBoolean(); sampleIndex++) {
            Thread.sleep(SAMPLE_INTERVAL);
            List<ProcessStatus> nodes = cluster.listProcesses(Role.STORAGE_NODE);
            ProcessStatus node = nodes.get(sampleIndex % nodes.size());
            try {
                if (node.isRunning()) {
                    MemorySample sample = MemorySample.measureNode(node);
                    memorySamples.add(sample);
                    if (!isInLastPhase && !isCheckingTakeover) {
                        medianSamples.add(sample);
                    }
                }
            } catch (IOException error) {
                System.err.println("No memory sample of " + node.name() + ": " + error.getMessage());
            }
        }
    }

    private Report createReport(
            NodeKiller killer, List<String> unplannedExits, Neighbor.Result neighbor, List<String> failures) {
        failures.addAll(unplannedExits);
        neighbor.failedAttempts()
                .forEach((error, count) ->
                        failures.add("%d requests of the neighbor failed with %s".formatted(count, error)));
        if (neighbor.wrongAnswerCount() > 0) {
            failures.add("The neighbor received " + neighbor.wrongAnswerCount() + " wrong answers");
        }
        Map<String, Map<String, Integer>> counts = new LinkedHashMap<>();
        outcomes.forEach((scenario, scenarioOutcomes) -> {
            counts.put(scenario.toString(), toCounts(scenarioOutcomes));
            scenarioOutcomes.elementSet().stream()
                    .filter(outcome -> FAILURE_PREFIXES.stream().anyMatch(outcome::startsWith))
                    .forEach(outcome -> failures.add(scenario + " failed with " + outcome));
        });
        List<MemorySample> baseSamples =
                medianSamples.stream().limit(baseSampleCount).toList();
        MemoryComparison memory = compareMemory(baseSamples, MemorySample::computeTotalRatio);
        MemoryComparison wholeRunMemory = compareMemory(medianSamples, MemorySample::computeTotalRatio);
        MemoryComparison heap = compareMemory(medianSamples, MemorySample::computeHeapRatio);
        checkMedianRatio(memory, "measured memory", failures);
        checkMedianRatio(wholeRunMemory, "measured memory in the whole run", failures);
        checkMedianRatio(heap, "live heap", failures);
        double maxUnreservedHeapFraction = compareMemory(memorySamples, MemorySample::computeUnreservedHeapFraction)
                .maxRatio();
        if (maxUnreservedHeapFraction > MAX_UNRESERVED_HEAP_FRACTION) {
            failures.add("A node's live heap exceeded its reservations by %.2f of the heap limit"
                    .formatted(maxUnreservedHeapFraction));
        }
        return new Report(
                failures.isEmpty(),
                failures,
                seed,
                killer.getKillCount(),
                killer.getTakeoverSeconds(),
                unplannedExits.size(),
                neighbor,
                memory,
                wholeRunMemory,
                heap,
                maxUnreservedHeapFraction,
                counts,
                memorySamples);
    }

    private static void checkMedianRatio(MemoryComparison comparison, String denominatorName, List<String> failures) {
        if (Math.abs(comparison.medianRatio() - 1) > MAX_MEMORY_ERROR) {
            failures.add(
                    "The median ratio of reserved to %s is %.2f".formatted(denominatorName, comparison.medianRatio()));
        }
    }

    private static MemoryComparison compareMemory(
            List<MemorySample> samples, ToDoubleFunction<MemorySample> computeRatio) {
        double[] ratios = samples.stream()
                .filter(MemorySample::isSteady)
                .mapToDouble(computeRatio)
                .sorted()
                .toArray();
        if (ratios.length == 0) {
            return new MemoryComparison(0, 0, 0, 0, 0);
        }
        long accurateCount = Arrays.stream(ratios)
                .filter(ratio -> Math.abs(ratio - 1) <= MAX_MEMORY_ERROR)
                .count();
        return new MemoryComparison(
                ratios.length,
                ratios[0],
                ratios[ratios.length / 2],
                ratios[ratios.length - 1],
                (double) accurateCount / ratios.length);
    }

    static Map<String, Integer> toCounts(Multiset<String> values) {
        return new TreeMap<>(Maps.toMap(values.elementSet(), values::count));
    }
}
