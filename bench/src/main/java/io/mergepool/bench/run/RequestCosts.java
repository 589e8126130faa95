package io.mergepool.bench.run;

import io.mergepool.bench.workload.Phase;
import io.mergepool.bench.workload.Workload;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Converts store requests to dollars at Amazon S3 Standard's list prices in us-east-1. Thread-safe. */
final class RequestCosts {
    private static final double SECONDS_PER_MONTH = 730 * 3600;
    /** DELETE is free, and so is POST, which the blob service accepts only as a batch delete. */
    private static final Map<String, Double> DOLLARS_PER_THOUSAND_REQUESTS =
            Map.of("PUT", 0.005, "LIST", 0.005, "GET", 0.0004, "HEAD", 0.0004);

    private final NavigableMap<Double, Map<String, Long>> requestCountsBySeconds = new TreeMap<>();

    /** @param requestCounts the totals by operation up to {@code seconds} */
    synchronized void addSample(double seconds, Map<String, Long> requestCounts) {
        requestCountsBySeconds.put(seconds, requestCounts);
    }

    /** Returns, for each phase that was sampled, the monthly cost of all roles' request rates, per storage node. */
    synchronized Map<String, Double> computeDollarsPerNodeMonth(Workload workload, int nodeCount) {
        Map<String, Double> dollarsByPhase = new LinkedHashMap<>();
        for (int index = 0; index < workload.phases().size() && !requestCountsBySeconds.isEmpty(); index++) {
            Phase phase = workload.phases().get(index);
            double startSeconds = workload.getPhaseStartSeconds(index);
            Map.Entry<Double, Map<String, Long>> first = findNearestSample(startSeconds);
            Map.Entry<Double, Map<String, Long>> last = findNearestSample(startSeconds + phase.durationSeconds());
            double seconds = last.getKey() - first.getKey();
            if (seconds > 0) {
                double dollars = computeDollars(last.getValue()) - computeDollars(first.getValue());
                dollarsByPhase.put(
                        phase.name(), TimeSeries.roundFigure(dollars / seconds * SECONDS_PER_MONTH / nodeCount));
            }
        }
        return dollarsByPhase;
    }

    private Map.Entry<Double, Map<String, Long>> findNearestSample(double seconds) {
        return Collections.min(
                requestCountsBySeconds.entrySet(),
                Comparator.comparingDouble(sample -> Math.abs(sample.getKey() - seconds)));
    }

    private static double computeDollars(Map<String, Long> requestCounts) {
        return DOLLARS_PER_THOUSAND_REQUESTS.entrySet().stream()
                .mapToDouble(price -> price.getValue() * requestCounts.getOrDefault(price.getKey(), 0L) / 1000)
                .sum();
    }
}
