package io.mergepool.node.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Estimates the reserve at which a node would reach its admission limit and its exposure limit together. */
final class ReserveDemand {
    static final int STEP_PERCENT = 5;

    /** A node whose backlog is below this fraction of its bound fits in any reserve, and asks for none. */
    private static final double MIN_BUSY_FRACTION = 0.15;

    private static final int MIN_PERCENT = 25;

    /** From this fraction of the exposure limit on, the current backlog counts beside the moving average. */
    private static final double URGENT_FRACTION = 0.8;

    /** Flushes and installs move each shard's backlog between none and twice its mean within about this time. */
    private static final Duration AVERAGING_DURATION = Duration.ofSeconds(4);

    /** Each change of the reserve takes a few updates of the catalog from every member. */
    private static final Duration HOLD_DURATION = Duration.ofSeconds(15);

    private final Map<String, Double> meanFractionsBySuccessor = new HashMap<>();
    private final NavigableMap<Integer, Long> lastNanosByNeededPercent = new TreeMap<>();
    private long lastSampleNanos;

    static boolean isBusy(double backlogFraction) {
        return backlogFraction >= MIN_BUSY_FRACTION;
    }

    /** Returns the highest recent need, or nothing if the node has not been busy. The fractions are of the bound. */
    OptionalInt computeNeededPercent(Map<String, Double> fractionsBySuccessor, int exposurePercent, long nowNanos) {
        double decay =
                Math.exp((double) -Math.max(0, nowNanos - lastSampleNanos) / (double) AVERAGING_DURATION.toNanos());
        lastSampleNanos = nowNanos;
        meanFractionsBySuccessor.keySet().retainAll(fractionsBySuccessor.keySet());
        fractionsBySuccessor.forEach((name, fraction) ->
                meanFractionsBySuccessor.merge(name, fraction, (mean, _) -> decay * mean + (1 - decay) * fraction));
        if (isBusy(sumFractions(fractionsBySuccessor.values()))) {
            lastNanosByNeededPercent.put(computePercent(meanFractionsBySuccessor.values()), nowNanos);
            if (100 * Collections.max(fractionsBySuccessor.values()) >= URGENT_FRACTION * exposurePercent) {
                lastNanosByNeededPercent.put(computeUrgentPercent(fractionsBySuccessor.values()), nowNanos);
            }
        }
        lastNanosByNeededPercent.values().removeIf(nanos -> nowNanos - nanos > HOLD_DURATION.toNanos());
        return lastNanosByNeededPercent.isEmpty()
                ? OptionalInt.empty()
                : OptionalInt.of(lastNanosByNeededPercent.lastKey());
    }

    /**
     * A backlog that a takeover has put above the limits gets the default reserve, whose shares leave room for other tenants. Rounding
     * and the rows in flight can put it less than a step above the admission limit.
     */
    private static int computeUrgentPercent(Collection<Double> fractions) {
        int exposedPercent = STEP_PERCENT * (int) Math.ceil(100 * Collections.max(fractions) / STEP_PERCENT);
        int percent = Math.max(computePercent(fractions), exposedPercent);
        return 100 * sumFractions(fractions) > 100 - percent + STEP_PERCENT
                ? ReserveClaims.DEFAULT_PERCENT
                : Math.min(percent, ReserveClaims.DEFAULT_PERCENT);
    }

    private static int computePercent(Collection<Double> fractions) {
        double largestFraction = Collections.max(fractions);
        double percent = 100 * largestFraction / (sumFractions(fractions) + largestFraction);
        return Math.clamp(
                STEP_PERCENT * Math.round(percent / STEP_PERCENT), MIN_PERCENT, ReserveClaims.DEFAULT_PERCENT);
    }

    private static double sumFractions(Collection<Double> fractions) {
        return fractions.stream().mapToDouble(Double::doubleValue).sum();
    }
}
