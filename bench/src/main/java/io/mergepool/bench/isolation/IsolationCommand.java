package io.mergepool.bench.isolation;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.mergepool.bench.ReportOptions;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.run.CpuSets;
import io.mergepool.bench.run.LocalClusterOptions;
import io.mergepool.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench isolation}; see docs/internals/latency.md. */
@Command(
        name = "isolation",
        description = "Compares the p99 latency of a node near its backlog bound with that of a compacted node.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
public final class IsolationCommand implements Callable<Integer> {
    private static final int DEFAULT_CPUS_PER_PAIR = 8;

    /** With the required minimum, one pair's log ratio has a standard deviation of about 0.11, too much to resolve 10%. */
    private static final int DEFAULT_SAMPLE_COUNT = 3 * IsolationReport.MIN_SAMPLE_COUNT;

    @Mixin
    private ReportOptions reportOptions;

    @Mixin
    private LocalClusterOptions clusterOptions;

    @Option(names = "--pairs", description = "The number of pairs. Default: 10, and 20 if those are undecided.")
    private @Nullable Integer pairCount;

    @Option(names = "--first-pair", description = "The index of the first pair, which selects its seed and CPU roles.")
    private int firstPairIndex;

    @Option(
            names = "--combine",
            arity = "1..*",
            paramLabel = "REPORT",
            description = "Evaluate the pairs of earlier reports instead of running.")
    private @Nullable List<Path> reportFiles;

    @Option(names = "--cpus", paramLabel = "LIST", description = "The CPUs to use, such as 0-15. Default: all.")
    private @Nullable String cpuList;

    @Option(names = "--parallel-pairs", description = "Pairs that run at once. Default: one per 8 CPUs.")
    private @Nullable Integer parallelPairCount;

    @Option(names = "--node-cores", description = "CPUs of each measured node.")
    private int nodeCoreCount = 2;

    @Option(names = "--pool-cores", description = "CPUs of a pair's pools. The rest run its blob servers and load.")
    private int poolCoreCount = 1;

    @Option(names = "--conditions", split = ",", description = "The conditions and controls to measure.")
    private List<Condition> conditions = List.of(Condition.values());

    @Option(
            names = "--backlog-fractions",
            split = ",",
            description = "The treatment's backlog at the start of a window.")
    private List<Double> backlogFractions = List.of(0.84);

    @Option(names = "--samples", description = "The least number of samples per class, arm and pair.")
    private int minSampleCount = DEFAULT_SAMPLE_COUNT;

    @Option(names = "--warmup-seconds", description = "Unmeasured load on each fresh pair.")
    private double warmupSeconds = 60;

    @Option(
            names = "--workload",
            paramLabel = "FILE",
            description = "Tables, tenants, rates and limits. Default: built in.")
    private @Nullable Path workloadFile;

    @Option(names = "--max-backlog-rows", description = "The bound. Default: that of the workload.")
    private @Nullable Long maxBacklogRows;

    @Option(names = "--preload-factor", description = "Preloaded rows as a multiple of the bound.")
    private double preloadFactor = IsolationReport.MIN_PRELOAD_FACTOR;

    @Option(
            names = "--blob-latency-ms",
            description = "Delay added to each blob request. Default: that of the workload.")
    private @Nullable Integer blobLatencyMs;

    @Override
    public Integer call() throws IOException, InterruptedException {
        IsolationReport report = reportFiles == null ? runBenchmark() : combineReports(reportFiles);
        report.comparisons().forEach(comparison -> System.err.println(comparison.formatSummary()));
        return reportOptions.publishReport(report);
    }

    private static IsolationReport combineReports(List<Path> files) throws IOException {
        ObjectMapper mapper = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        Set<IsolationReport.Setup> setups = new HashSet<>();
        Map<Integer, PairResult> pairs = new TreeMap<>();
        for (Path file : files) {
            IsolationReport report = mapper.readValue(file.toFile(), IsolationReport.class);
            setups.add(report.setup());
            for (PairResult pair : report.pairs()) {
                Preconditions.checkArgument(
                        pairs.put(pair.pairIndex(), pair) == null,
                        "%s repeats pair %s; give each run its own --first-pair",
                        file,
                        pair.pairIndex());
            }
        }
        Preconditions.checkArgument(setups.size() == 1, "The reports have different setups: %s", setups);
        return IsolationReport.evaluatePairs(setups.iterator().next(), List.copyOf(pairs.values()));
    }

    private IsolationReport runBenchmark() throws IOException, InterruptedException {
        Preconditions.checkArgument(
                pairCount == null || pairCount > 0, "Expected a positive number: --pairs %s", pairCount);
        Preconditions.checkArgument(
                backlogFractions.stream().allMatch(fraction -> fraction >= 0 && fraction <= 0.89),
                "Expected values in [0, 0.89], since a window adds to them: --backlog-fractions %s",
                backlogFractions);
        Workload template =
                workloadFile == null ? Workload.readResource("isolation.json") : Workload.readFile(workloadFile);
        long bound =
                Objects.requireNonNullElse(maxBacklogRows, template.limits().maxBacklogRowsPerNode());
        int latencyMs =
                Objects.requireNonNullElse(blobLatencyMs, template.cluster().blobLatencyMs());
        Workload workload = IsolationWorkloads.resizeWorkload(
                template,
                bound,
                preloadFactor * bound / Math.max(1, IsolationWorkloads.countPreloadedRows(template)),
                latencyMs);
        IsolationReport.Setup setup = new IsolationReport.Setup(
                bound,
                IsolationWorkloads.countPreloadedRows(workload),
                latencyMs,
                nodeCoreCount,
                workload.limits().maxP99Ms());

        List<PairCpus> cpuSets = assignCpus();
        CpuSets.setAffinity(
                ProcessHandle.current(),
                cpuSets.stream().flatMap(cpus -> cpus.support().stream()).toList());
        List<PairResult> pairs = new ArrayList<>();
        int stageSize = Objects.requireNonNullElse(pairCount, IsolationReport.FIRST_EVALUATION_PAIR_COUNT);
        pairs.addAll(runPairs(workload, cpuSets, firstPairIndex, stageSize));
        if (pairCount == null && IsolationReport.evaluatePairs(setup, pairs).needsMorePairs()) {
            pairs.addAll(runPairs(workload, cpuSets, firstPairIndex + stageSize, stageSize));
        }
        return IsolationReport.evaluatePairs(setup, pairs);
    }

    private List<PairCpus> assignCpus() {
        List<Integer> cpus = cpuList == null ? CpuSets.listAllowedCpus() : CpuSets.parseCpuList(cpuList);
        int setCount = Objects.requireNonNullElse(
                parallelPairCount,
                Math.clamp(
                        cpus.size() / DEFAULT_CPUS_PER_PAIR,
                        1,
                        Objects.requireNonNullElse(pairCount, Integer.MAX_VALUE)));
        Preconditions.checkArgument(setCount > 0, "Expected a positive number: --parallel-pairs %s", setCount);
        int setSize = cpus.size() / setCount;
        return IntStream.range(0, setCount)
                .mapToObj(index -> PairCpus.splitCpus(
                        cpus.subList(index * setSize, (index + 1) * setSize), nodeCoreCount, poolCoreCount))
                .toList();
    }

    private List<PairResult> runPairs(Workload workload, List<PairCpus> cpuSets, int firstIndex, int count)
            throws InterruptedException {
        PairRun.Settings settings = new PairRun.Settings(conditions, backlogFractions, minSampleCount, warmupSeconds);
        AtomicInteger nextIndex = new AtomicInteger(firstIndex);
        List<PairResult> results = Collections.synchronizedList(new ArrayList<>());
        TaskGroup.runAll(
                Lists.transform(cpuSets, cpus -> (TaskGroup.Task) () -> {
                    for (int index = nextIndex.getAndIncrement();
                            index < firstIndex + count;
                            index = nextIndex.getAndIncrement()) {
                        results.add(PairRun.runPair(workload, settings, clusterOptions, cpus, index));
                    }
                }),
                cpuSets.size());
        results.sort(Comparator.comparingInt(PairResult::pairIndex));
        return results;
    }
}
