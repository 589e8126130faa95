package io.mergepool.simulation;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** The results of a range of seeds, which run on all cores. */
final class SeedRun {
    final Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();
    final NavigableMap<Long, Throwable> errorsBySeed = new ConcurrentSkipListMap<>();
    final AtomicLong traceHashSum = new AtomicLong();
    final AtomicLong passedSeedCount = new AtomicLong();

    private SeedRun() {}

    /** Starts no further seed after {@code maxFailureCount} have failed. */
    static SeedRun runSeeds(long firstSeed, long seedCount, long seedStep, int maxFailureCount) {
        SeedRun run = new SeedRun();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int index = 0; index < Runtime.getRuntime().availableProcessors(); index++) {
                threads.execute(() -> {
                    for (long seed = nextSeed.getAndAdd(seedStep);
                            seed < firstSeed + seedCount * seedStep && run.errorsBySeed.size() < maxFailureCount;
                            seed = nextSeed.getAndAdd(seedStep)) {
                        run.runSeed(seed);
                    }
                });
            }
        }
        return run;
    }

    private void runSeed(long seed) {
        try {
            Simulator simulator = new RandomScenario(seed).runScenario();
            traceHashSum.addAndGet(simulator.getTraceHash());
            simulator.getEventCounts().forEach((kind, count) -> eventCounts.merge(kind, count, Long::sum));
            passedSeedCount.incrementAndGet();
        } catch (RuntimeException | AssertionError error) {
            errorsBySeed.put(seed, error);
        }
    }
}
