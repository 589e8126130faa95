package io.mergepool.bench.isolation;

import io.mergepool.bench.workload.RequestClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.distribution.TDistribution;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;

/** The result of {@code bench isolation}; docs/internals/latency.md defines the statistic. */
record IsolationReport(
        boolean passed,
        double worstP99RatioUpperLimit,
        int pairCount,
        long checkedAnswerCount,
        Setup setup,
        List<String> failures,
        List<Comparison> comparisons,
        List<PairResult> pairs) {
    static final int FIRST_EVALUATION_PAIR_COUNT = 10;
    static final int MIN_SAMPLE_COUNT = 2000;
    static final int MIN_PRELOAD_FACTOR = 20;

    private static final double MAX_RATIO = 1.10;

    /** What all pairs of a report have in common. */
    record Setup(
            long maxBacklogRows,
            long preloadedRowCount,
            int blobLatencyMs,
            int nodeCoreCount,
            Map<RequestClass, Double> maxP99Ms) {}

    enum Verdict {
        PASS,
        FAIL,
        INCONCLUSIVE
    }

    /** One class under one condition, over all pairs. The latencies and the ratio are geometric means. */
    record Comparison(
            Condition condition,
            double backlogFraction,
            RequestClass requestClass,
            double baselineP50Ms,
            double treatmentP50Ms,
            double baselineP99Ms,
            double treatmentP99Ms,
            double ratio,
            double ratioLowerLimit,
            double ratioUpperLimit,
            Verdict verdict) {
        String formatSummary() {
            return "%s at %.0f%% backlog, %s: p99 %.2f ms against %.2f ms, ratio %.3f in [%.3f, %.3f], %s"
                    .formatted(
                            condition,
                            100 * backlogFraction,
                            requestClass,
                            treatmentP99Ms,
                            baselineP99Ms,
                            ratio,
                            ratioLowerLimit,
                            ratioUpperLimit,
                            verdict);
        }
    }

    static IsolationReport evaluatePairs(Setup setup, List<PairResult> pairs) {
        List<Comparison> comparisons = new ArrayList<>();
        Map<Condition, Map<Double, List<PairResult.Measurement>>> measurements = pairs.stream()
                .flatMap(pair -> pair.measurements().stream())
                .collect(Collectors.groupingBy(
                        PairResult.Measurement::condition,
                        TreeMap::new,
                        Collectors.groupingBy(
                                PairResult.Measurement::backlogFraction, TreeMap::new, Collectors.toList())));
        measurements.values().stream()
                .flatMap(byBacklog -> byBacklog.values().stream())
                .forEach(group -> group.getFirst()
                        .baseline()
                        .classes()
                        .keySet()
                        .forEach(requestClass -> comparisons.add(compareArms(group, requestClass))));

        List<String> failures = new ArrayList<>();
        for (PairResult pair : pairs) {
            Stream.concat(
                            pair.violations().stream(),
                            pair.measurements().stream()
                                    .flatMap(measurement -> findViolations(setup, measurement).stream()))
                    .forEach(violation -> failures.add("Pair %d: %s".formatted(pair.pairIndex(), violation)));
        }
        comparisons.stream()
                .filter(comparison ->
                        (comparison.verdict == Verdict.PASS) == (comparison.condition == Condition.CONTROL_SLOWDOWN))
                .forEach(comparison -> failures.add(comparison.formatSummary()));
        if (pairs.size() < FIRST_EVALUATION_PAIR_COUNT
                || measurements.size() < Condition.values().length
                || setup.preloadedRowCount < MIN_PRELOAD_FACTOR * setup.maxBacklogRows) {
            failures.add(
                    "A pass needs %d pairs, every condition and %d times the bound preloaded: pairCount=%d, conditions=%s, preloadedRowCount=%d"
                            .formatted(
                                    FIRST_EVALUATION_PAIR_COUNT,
                                    MIN_PRELOAD_FACTOR,
                                    pairs.size(),
                                    measurements.keySet(),
                                    setup.preloadedRowCount));
        }
        double worstUpperLimit = comparisons.stream()
                .filter(comparison -> !comparison.condition.isControl())
                .mapToDouble(Comparison::ratioUpperLimit)
                .max()
                .orElse(Double.NaN);
        return new IsolationReport(
                failures.isEmpty(),
                worstUpperLimit,
                pairs.size(),
                pairs.stream().mapToLong(PairResult::checkedAnswerCount).sum(),
                setup,
                failures,
                comparisons,
                pairs);
    }

    /** Returns whether more pairs could still turn the result into a pass. */
    boolean needsMorePairs() {
        List<Verdict> verdicts = comparisons.stream()
                .filter(comparison -> comparison.condition != Condition.CONTROL_SLOWDOWN)
                .map(Comparison::verdict)
                .toList();
        return verdicts.contains(Verdict.INCONCLUSIVE) && !verdicts.contains(Verdict.FAIL);
    }

    private static Comparison compareArms(List<PairResult.Measurement> measurements, RequestClass requestClass) {
        List<PairResult.ClassResult> baselines = measurements.stream()
                .map(measurement -> getClassResult(measurement.baseline(), requestClass))
                .toList();
        List<PairResult.ClassResult> treatments = measurements.stream()
                .map(measurement -> getClassResult(measurement.treatment(), requestClass))
                .toList();
        int pairCount = measurements.size();
        DescriptiveStatistics logRatios = new DescriptiveStatistics(IntStream.range(0, pairCount)
                .mapToDouble(index -> Math.log(
                        treatments.get(index).p99Ms() / baselines.get(index).p99Ms()))
                .toArray());
        boolean hasInterval = pairCount > 1 && Double.isFinite(logRatios.getMean());
        double halfWidth = hasInterval
                ? new TDistribution(pairCount - 1).inverseCumulativeProbability(0.975)
                        * logRatios.getStandardDeviation()
                        / Math.sqrt(pairCount)
                : 0;
        double lowerLimit = hasInterval ? Math.exp(logRatios.getMean() - halfWidth) : 0;
        double upperLimit = hasInterval ? Math.exp(logRatios.getMean() + halfWidth) : Double.POSITIVE_INFINITY;
        return new Comparison(
                measurements.getFirst().condition(),
                measurements.getFirst().backlogFraction(),
                requestClass,
                computeGeometricMean(baselines, PairResult.ClassResult::p50Ms),
                computeGeometricMean(treatments, PairResult.ClassResult::p50Ms),
                computeGeometricMean(baselines, PairResult.ClassResult::p99Ms),
                computeGeometricMean(treatments, PairResult.ClassResult::p99Ms),
                Math.exp(logRatios.getMean()),
                lowerLimit,
                upperLimit,
                upperLimit <= MAX_RATIO ? Verdict.PASS : lowerLimit > MAX_RATIO ? Verdict.FAIL : Verdict.INCONCLUSIVE);
    }

    private static PairResult.ClassResult getClassResult(PairResult.ArmResult arm, RequestClass requestClass) {
        return arm.classes().getOrDefault(requestClass, new PairResult.ClassResult(0, Double.NaN, Double.NaN));
    }

    private static double computeGeometricMean(
            List<PairResult.ClassResult> results, ToDoubleFunction<PairResult.ClassResult> getValue) {
        return new DescriptiveStatistics(results.stream().mapToDouble(getValue).toArray()).getGeometricMean();
    }

    private static List<String> findViolations(Setup setup, PairResult.Measurement measurement) {
        List<String> violations = new ArrayList<>();
        Condition condition = measurement.condition();
        for (PairResult.ArmResult arm : List.of(measurement.baseline(), measurement.treatment())) {
            arm.classes().forEach((requestClass, result) -> {
                if (result.sampleCount() < MIN_SAMPLE_COUNT
                        || result.p99Ms() > setup.maxP99Ms.getOrDefault(requestClass, Double.MAX_VALUE)) {
                    violations.add("%s, %s has too few samples or exceeds its p99 limit: %s"
                            .formatted(condition, requestClass, result));
                }
            });
        }
        PairResult.ArmResult treatment = measurement.treatment();
        double baselineLimit = PairRun.MAX_BASELINE_BACKLOG_FRACTION * setup.maxBacklogRows;
        boolean isTreatmentInBand = condition.isControl()
                ? treatment.maxBacklogRowCount() <= baselineLimit
                : treatment.minBacklogRowCount() >= PairRun.MIN_TREATMENT_BACKLOG_FRACTION * setup.maxBacklogRows
                        && treatment.maxBacklogRowCount() <= setup.maxBacklogRows;
        if (!isTreatmentInBand || measurement.baseline().maxBacklogRowCount() > baselineLimit) {
            violations.add("%s left a backlog band: the treatment had %d to %d rows and the baseline up to %d"
                    .formatted(
                            condition,
                            treatment.minBacklogRowCount(),
                            treatment.maxBacklogRowCount(),
                            measurement.baseline().maxBacklogRowCount()));
        }
        if (measurement.baseline().installedJobCount() > 0
                || (condition == Condition.CONTINUOUS_INSTALLS && treatment.installedJobCount() == 0)) {
            violations.add("%s had %d installs in the baseline and %d in the treatment"
                    .formatted(condition, measurement.baseline().installedJobCount(), treatment.installedJobCount()));
        }
        return violations;
    }
}
