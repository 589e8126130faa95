package io.mergepool.bench.run;

import io.mergepool.bench.load.LoadListener;
import io.mergepool.bench.load.RunClock;
import io.mergepool.bench.workload.Phase;
import io.mergepool.bench.workload.RequestClass;
import io.mergepool.bench.workload.Tenant;
import io.mergepool.bench.workload.TenantGroup;
import io.mergepool.bench.workload.Workload;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** Latencies, acknowledged rows and errors as the clients see them. Thread-safe. */
final class RequestStatistics implements LoadListener {
    private static final int MIN_SAMPLE_COUNT = 200;
    private static final long MIN_STALL_NANOS = 250_000_000;
    private static final int MAX_STALL_COUNT = 2_000_000;
    private static final int WINDOW_SECONDS = 300;
    private static final int MAX_ERROR_EXAMPLE_COUNT = 40;

    private record CellKey(String group, int phaseIndex, RequestClass requestClass) {}

    /** The requests of one group, phase and class. Guarded by its own monitor. */
    private static final class Cell {
        final Histogram micros = new Histogram(3);
        long overLimitCount;
    }

    /** The cells of one class that are compared with its limit together. */
    private record Pool(List<CellKey> keys, Histogram micros) {
        /** Counts the samples that are missing from {@link #MIN_SAMPLE_COUNT} as 0, which gives the lowest possible p99. */
        double computeP99Ms() {
            Histogram padded = micros.copy();
            padded.recordValueWithCount(0, Math.max(0, MIN_SAMPLE_COUNT - micros.getTotalCount()));
            return getPercentileMs(padded, 99);
        }
    }

    /** The responses and errors that arrived in one second. Guarded by its own monitor. */
    private static final class Second {
        final Map<RequestClass, Histogram> micros = new EnumMap<>(RequestClass.class);
        long operationCount;
        long errorCount;
        long refusalCount;
    }

    private record Stall(boolean isWrite, long sendNanos, long endNanos) {}

    private final Workload workload;
    private final RunOptions options;
    private final RunClock clock;
    private final Failures failures;
    private final Map<CellKey, Cell> cells = new ConcurrentHashMap<>();
    private final Map<Integer, Second> seconds = new ConcurrentHashMap<>();
    // Guarded by this.
    private final Map<String, Long> errorCounts = new TreeMap<>();
    private final Map<String, String> errorExamples = new LinkedHashMap<>();
    private final List<Stall> stalls = new ArrayList<>();
    private long operationCount;
    private long scoredOperationCount;
    private long queryCount;

    RequestStatistics(Workload workload, RunOptions options, RunClock clock, Failures failures) {
        this.workload = workload;
        this.options = options;
        this.clock = clock;
        this.failures = failures;
    }

    @Override
    public void handleResponse(Response response) {
        long micros = response.getLatencyNanos() / 1000;
        RequestClass requestClass = response.requestClass();
        TenantGroup group = response.tenant().group();
        CellKey key = new CellKey(group.name(), workload.findPhaseIndex(response.dueNanos() / 1e9), requestClass);
        Cell cell = cells.computeIfAbsent(key, _ -> new Cell());
        synchronized (cell) {
            cell.micros.recordValue(micros);
            if (micros > getLimitMs(key) * 1000
                    && ++cell.overLimitCount > 0.01 * computeMaxSampleCount(group, key)
                    && cell.micros.getTotalCount() >= MIN_SAMPLE_COUNT
                    && options.stopsEarly()) {
                addLatencyFailure(new Pool(List.of(key), cell.micros));
            }
        }
        double endSeconds = response.endNanos() / 1e9;
        Second second = seconds.computeIfAbsent((int) endSeconds, _ -> new Second());
        synchronized (second) {
            second.micros.computeIfAbsent(requestClass, _ -> new Histogram(2)).recordValue(micros);
            second.operationCount += response.operationCount();
        }
        boolean isScored = endSeconds < workload.getDurationSeconds()
                && workload.findPhase(endSeconds).isScored();
        synchronized (this) {
            operationCount += response.operationCount();
            scoredOperationCount += isScored ? response.operationCount() : 0;
            queryCount += requestClass == RequestClass.WRITE ? 0 : 1;
            if (requestClass != RequestClass.SLOW_SCAN
                    && response.endNanos() - response.sendNanos() > MIN_STALL_NANOS
                    && stalls.size() < MAX_STALL_COUNT) {
                stalls.add(new Stall(requestClass == RequestClass.WRITE, response.sendNanos(), response.endNanos()));
            }
        }
    }

    @Override
    public void handleError(Tenant tenant, RequestClass requestClass, MergepoolException error) {
        double nowSeconds = clock.getSeconds();
        boolean isRefusal = requestClass == RequestClass.WRITE && error.getCode() == ErrorCode.RETRY_LATER;
        String description = "%s of tenant %s at %.1f s: %s: %s"
                .formatted(requestClass, tenant.name(), nowSeconds, error.getCode(), error.getMessage());
        Phase phase = workload.findPhase(nowSeconds);
        if (isRefusal && !phase.allowBackpressure()) {
            failures.addFailure(
                    Failures.Kind.BACKPRESSURE, phase.name(), "phase " + phase.name() + " refused a " + description);
        }
        Second second = seconds.computeIfAbsent((int) nowSeconds, _ -> new Second());
        synchronized (second) {
            second.refusalCount += isRefusal ? 1 : 0;
            second.errorCount += isRefusal ? 0 : 1;
        }
        synchronized (this) {
            errorCounts.merge(requestClass + ":" + error.getCode(), 1L, Long::sum);
            if (errorExamples.size() < MAX_ERROR_EXAMPLE_COUNT) {
                errorExamples.putIfAbsent(
                        error.getCode() + String.valueOf(error.getMessage()).replaceAll("[\\w-]*\\d[\\w-]*", ""),
                        description);
            }
        }
    }

    synchronized long getOperationCount() {
        return operationCount;
    }

    synchronized long getQueryCount() {
        return queryCount;
    }

    synchronized Map<String, Long> getErrorCounts() {
        return new TreeMap<>(errorCounts);
    }

    synchronized List<String> listErrorExamples() {
        return List.copyOf(errorExamples.values());
    }

    /** Returns the rows acknowledged per second in the scored phases, or over the whole run if none is scored. */
    synchronized double computeRowsPerSecond(double loadSeconds) {
        double scoredSeconds = 0;
        for (int index = 0; index < workload.phases().size(); index++) {
            Phase phase = workload.phases().get(index);
            if (phase.isScored()) {
                scoredSeconds +=
                        Math.clamp(loadSeconds - workload.getPhaseStartSeconds(index), 0, phase.durationSeconds());
            }
        }
        return scoredSeconds > 0 ? scoredOperationCount / scoredSeconds : operationCount / loadSeconds;
    }

    /**
     * Returns the longest time from first attempt to response among the writes, or the queries, that were open in an
     * interval, except those that had been open for a second when it began. A result of 0 means at most 0.25 s.
     */
    synchronized double findLongestStallSeconds(boolean isWrite, double startSeconds, double endSeconds) {
        return stalls.stream()
                .filter(stall -> stall.isWrite() == isWrite
                        && stall.endNanos() / 1e9 >= startSeconds
                        && stall.sendNanos() / 1e9 >= startSeconds - 1
                        && stall.sendNanos() / 1e9 <= endSeconds)
                .mapToDouble(stall -> TimeSeries.roundFigure((stall.endNanos() - stall.sendNanos()) / 1e9))
                .max()
                .orElse(0);
    }

    // The methods below are called after the requests have ended.

    void checkLatencyLimits() {
        listPools().stream()
                .filter(pool -> pool.computeP99Ms() > getLimitMs(pool.keys().getFirst()))
                .forEach(this::addLatencyFailure);
    }

    /** Puts each cell that has a limit into one pool. Cells with too few samples are pooled over phases, then over groups. */
    private List<Pool> listPools() {
        List<CellKey> remainingKeys = new ArrayList<>(cells.keySet());
        remainingKeys.removeIf(key -> Double.isInfinite(getLimitMs(key)));
        List<Pool> pools = new ArrayList<>(removePools(remainingKeys, key -> key, MIN_SAMPLE_COUNT));
        pools.addAll(removePools(remainingKeys, key -> Map.entry(key.group(), key.requestClass()), MIN_SAMPLE_COUNT));
        pools.addAll(removePools(remainingKeys, CellKey::requestClass, 1));
        return pools;
    }

    /** Groups {@code keys} by {@code classifier}, and removes and returns the groups with {@code minSampleCount} samples. */
    private List<Pool> removePools(List<CellKey> keys, Function<CellKey, Object> classifier, int minSampleCount) {
        List<Pool> pools = new ArrayList<>();
        for (List<CellKey> pooledKeys :
                keys.stream().collect(Collectors.groupingBy(classifier)).values()) {
            Histogram micros = new Histogram(3);
            pooledKeys.forEach(key -> micros.add(Objects.requireNonNull(cells.get(key)).micros));
            if (micros.getTotalCount() >= minSampleCount) {
                pools.add(new Pool(pooledKeys, micros));
                keys.removeAll(pooledKeys);
            }
        }
        return pools;
    }

    /** Returns the p99 of each class over all groups, in the scored phases or in all phases if none is scored. */
    Map<String, Double> computeP99ByClass() {
        Predicate<CellKey> isScored =
                key -> workload.phases().get(key.phaseIndex()).isScored();
        boolean hasScoredCell = cells.keySet().stream().anyMatch(isScored);
        Map<RequestClass, Histogram> histograms = new EnumMap<>(RequestClass.class);
        cells.forEach((key, cell) -> {
            if (!hasScoredCell || isScored.test(key)) {
                histograms
                        .computeIfAbsent(key.requestClass(), _ -> new Histogram(3))
                        .add(cell.micros);
            }
        });
        return computeP99s(histograms);
    }

    /** Returns each class's highest p99 among the pools that are compared with a limit. */
    Map<String, Double> computeWorstP99ByClass() {
        Map<String, Double> worstP99s = new TreeMap<>();
        listPools()
                .forEach(pool -> worstP99s.merge(
                        pool.keys().getFirst().requestClass().toString(), pool.computeP99Ms(), Math::max));
        return worstP99s;
    }

    List<RunReport.Latency> listLatencies() {
        return cells.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(Comparator.comparingInt(CellKey::phaseIndex)
                        .thenComparing(CellKey::requestClass)
                        .thenComparing(CellKey::group)))
                .map(entry -> new RunReport.Latency(
                        entry.getKey().group(),
                        workload.phases().get(entry.getKey().phaseIndex()).name(),
                        entry.getKey().requestClass().toString(),
                        entry.getValue().micros.getTotalCount(),
                        getPercentileMs(entry.getValue().micros, 50),
                        getPercentileMs(entry.getValue().micros, 99),
                        getPercentileMs(entry.getValue().micros, 100)))
                .toList();
    }

    /** Returns each class's latencies over all groups, by the {@link #WINDOW_SECONDS} in which the responses arrived. */
    List<RunReport.LatencyWindow> listLatencyWindows() {
        Map<Integer, Map<RequestClass, Histogram>> windows = new TreeMap<>();
        seconds.forEach((index, second) -> second.micros.forEach((requestClass, micros) -> windows.computeIfAbsent(
                        index - index % WINDOW_SECONDS, _ -> new EnumMap<>(RequestClass.class))
                .computeIfAbsent(requestClass, _ -> new Histogram(2))
                .add(micros)));
        List<RunReport.LatencyWindow> latencies = new ArrayList<>();
        windows.forEach((startSeconds, histograms) ->
                histograms.forEach((requestClass, micros) -> latencies.add(new RunReport.LatencyWindow(
                        startSeconds,
                        requestClass.toString(),
                        micros.getTotalCount(),
                        getPercentileMs(micros, 50),
                        getPercentileMs(micros, 99),
                        getPercentileMs(micros, 100)))));
        return latencies;
    }

    void addToTimeSeries(TimeSeries series) {
        seconds.forEach((index, second) -> {
            series.putValue(index, "acknowledged_rows", second.operationCount);
            series.putValue(index, "refusal_count", second.refusalCount);
            series.putValue(index, "error_count", second.errorCount);
            series.putValue(index, "p99_ms", computeP99s(second.micros));
        });
    }

    private static Map<String, Double> computeP99s(Map<RequestClass, Histogram> histograms) {
        Map<String, Double> p99s = new LinkedHashMap<>();
        histograms.forEach((requestClass, micros) -> p99s.put(requestClass.toString(), getPercentileMs(micros, 99)));
        return p99s;
    }

    private static double getPercentileMs(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1000.0;
    }

    private double getLimitMs(CellKey key) {
        return workload.phases().get(key.phaseIndex()).checkLatency() && key.requestClass() != RequestClass.SLOW_SCAN
                ? workload.limits().maxP99Ms().getOrDefault(key.requestClass(), Double.POSITIVE_INFINITY)
                : Double.POSITIVE_INFINITY;
    }

    private void addLatencyFailure(Pool pool) {
        CellKey key = pool.keys().getFirst();
        failures.addFailure(
                Failures.Kind.LATENCY,
                key.toString(),
                "p99 of %s is %.1f ms, above the limit of %.0f ms (group=%s, phase=%s, sampleCount=%d)"
                        .formatted(
                                key.requestClass(),
                                pool.computeP99Ms(),
                                getLimitMs(key),
                                pool.keys().stream()
                                        .map(CellKey::group)
                                        .distinct()
                                        .sorted()
                                        .collect(Collectors.joining("+")),
                                pool.keys().stream()
                                        .map(CellKey::phaseIndex)
                                        .distinct()
                                        .sorted()
                                        .map(index ->
                                                workload.phases().get(index).name())
                                        .collect(Collectors.joining("+")),
                                pool.micros().getTotalCount()));
    }

    /** Returns the expected number of requests in a cell, plus eight standard deviations of a Poisson count. */
    private double computeMaxSampleCount(TenantGroup group, CellKey key) {
        Phase phase = workload.phases().get(key.phaseIndex());
        double rate = computeRequestRate(group, phase.getLoad(group), key.requestClass());
        if (phase.rampSeconds() > 0) {
            Phase.GroupLoad previousLoad = key.phaseIndex() == 0
                    ? new Phase.GroupLoad(1, 1, group.operationMix())
                    : workload.phases().get(key.phaseIndex() - 1).getLoad(group);
            rate = Math.max(rate, computeRequestRate(group, previousLoad, key.requestClass()));
        }
        double expectedCount = rate * group.tenantCount() * phase.durationSeconds();
        return expectedCount + 8 * Math.sqrt(expectedCount) + (double) group.tenantCount() * group.writerCount();
    }

    private double computeRequestRate(TenantGroup group, Phase.GroupLoad load, RequestClass requestClass) {
        if (requestClass == RequestClass.WRITE) {
            return group.writeRowsPerSecond()
                    * load.writeMultiplier()
                    * options.load().rateMultiplier()
                    / group.batchSize().computeMean();
        }
        return load.queryMultiplier()
                * group.table().queries().stream()
                        .filter(query -> query.kind() == requestClass)
                        .mapToDouble(group::getQueryRate)
                        .sum();
    }
}
