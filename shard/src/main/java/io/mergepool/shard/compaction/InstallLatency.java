package io.mergepool.shard.compaction;

import com.google.common.collect.EvictingQueue;
import io.mergepool.protocol.NodeStatus;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** A node's distribution of the time from a row's arrival to its install, by step. Confined to the event loop. */
public final class InstallLatency {
    /** In the order in which a row passes them. docs/backpressure.md defines each. */
    enum Step {
        UNFLUSHED(0),
        FLUSH(3),
        THRESHOLD(0),
        QUEUE(0),
        DOWNLOAD(1),
        MERGE(0),
        UPLOAD(1),
        CHECK(1),
        PREPARE(1),
        SWAP(2),
        PUBLISH(0),
        TOTAL(9);

        /** The store requests that the step makes one after another, at least. */
        private final int roundTripCount;

        Step(int roundTripCount) {
            this.roundTripCount = roundTripCount;
        }

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final int RECENT_SAMPLE_COUNT = 500;
    private static final Duration[] BUCKET_LIMITS = LongStream.of(
                    10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 15_000, 60_000, 300_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final Map<Step, Timer> timers = new EnumMap<>(Step.class);
    /** Nanoseconds by the ordinal of a step. */
    private final Queue<long[]> recentSamples = EvictingQueue.create(RECENT_SAMPLE_COUNT);

    public InstallLatency(MeterRegistry registry) {
        for (Step step : Step.values()) {
            timers.put(
                    step,
                    Timer.builder("mergepool.install.step")
                            .tag("step", step.getLabel())
                            .serviceLevelObjectives(BUCKET_LIMITS)
                            .register(registry));
        }
    }

    /** @param stepNanos the duration of each step before TOTAL, in their order */
    void recordRow(long... stepNanos) {
        long[] sample = Arrays.copyOf(stepNanos, Step.values().length);
        sample[Step.TOTAL.ordinal()] = Arrays.stream(stepNanos).sum();
        timers.forEach((step, timer) -> timer.record(sample[step.ordinal()], TimeUnit.NANOSECONDS));
        recentSamples.add(sample);
    }

    /** The shortest recent check, which is one HEAD request, stands for the store's round trip. */
    public void fillStatus(NodeStatus.Builder status) {
        if (recentSamples.isEmpty()) {
            return;
        }
        long roundTripNanos = summarizeStep(Step.CHECK).getMin();
        for (Step step : Step.values()) {
            LongSummaryStatistics nanos = summarizeStep(step);
            status.addInstallStepsBuilder()
                    .setName(step.getLabel())
                    .setMeanMillis((float) (nanos.getAverage() / 1e6))
                    .setMaxMillis((float) (nanos.getMax() / 1e6))
                    .setFloorMillis((float) (step.roundTripCount * roundTripNanos / 1e6));
        }
    }

    private LongSummaryStatistics summarizeStep(Step step) {
        return recentSamples.stream()
                .mapToLong(sample -> sample[step.ordinal()])
                .summaryStatistics();
    }
}
