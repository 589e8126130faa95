package io.mergepool.bench.queries;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Futures;
import io.mergepool.client.MergepoolClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Measures one tenant's lookups and writes, alternately on an idle group and beside another tenant's heavy queries. */
final class InterferenceTrial {
    private static final int HEAVY_QUERY_COUNT = 8;
    private static final int KEY_COUNT = 1000;
    private static final int WINDOW_PAIR_COUNT = 3;
    private static final long REQUEST_INTERVAL_NANOS = 5_000_000;

    /** Latency runs from the scheduled time of a request. */
    record Result(
            Map<String, Double> idleP99Ms,
            Map<String, Double> loadedP99Ms,
            Map<String, Double> idleP50Ms,
            Map<String, Double> loadedP50Ms,
            int heavyQueryCount) {}

    private final MergepoolClient neighbor;
    private final IntConsumer runHeavyQuery;
    private final AtomicInteger heavyQueryCount = new AtomicInteger();

    /** @param runHeavyQuery takes a number that differs for each run */
    InterferenceTrial(MergepoolClient neighbor, IntConsumer runHeavyQuery) {
        this.neighbor = neighbor;
        this.runHeavyQuery = runHeavyQuery;
    }

    Result runTrial(Duration window) throws InterruptedException {
        neighbor.execute("CREATE TABLE IF NOT EXISTS counters (id BIGINT PRIMARY KEY, amount BIGINT)");
        List<ListMultimap<String, Double>> samples = List.of(ArrayListMultimap.create(), ArrayListMultimap.create());
        runWindow(window, 0, ArrayListMultimap.create());
        for (int index = 0; index < 2 * WINDOW_PAIR_COUNT; index++) {
            runWindow(window, index % 2 * HEAVY_QUERY_COUNT, samples.get(index % 2));
        }
        return new Result(
                computePercentiles(samples.getFirst(), 99),
                computePercentiles(samples.getLast(), 99),
                computePercentiles(samples.getFirst(), 50),
                computePercentiles(samples.getLast(), 50),
                heavyQueryCount.get());
    }

    private static Map<String, Double> computePercentiles(ListMultimap<String, Double> samples, int percentile) {
        return new TreeMap<>(
                Maps.transformValues(samples.asMap(), Quantiles.percentiles().index(percentile)::compute));
    }

    private void runWindow(Duration window, int heavyClientCount, ListMultimap<String, Double> samples)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        long endNanos = startNanos + window.toNanos();
        List<Future<?>> requests = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int index = 0; index < heavyClientCount; index++) {
                requests.add(threads.submit(() -> {
                    while (System.nanoTime() - endNanos < 0) {
                        runHeavyQuery.accept(heavyQueryCount.getAndIncrement());
                    }
                }));
            }
            for (long index = 0; index < window.toNanos() / REQUEST_INTERVAL_NANOS; index++) {
                long scheduledNanos = startNanos + index * REQUEST_INTERVAL_NANOS;
                boolean isWrite = index % 2 == 0;
                long key = index / 2 % KEY_COUNT;
                TimeUnit.NANOSECONDS.sleep(scheduledNanos - System.nanoTime());
                requests.add(threads.submit(() -> {
                    if (isWrite) {
                        neighbor.execute("INSERT INTO counters VALUES (?, ?)", key, scheduledNanos);
                    } else {
                        neighbor.queryRows("SELECT * FROM counters WHERE id = ?", key);
                    }
                    synchronized (samples) {
                        samples.put(isWrite ? "write" : "point_lookup", (System.nanoTime() - scheduledNanos) / 1e6);
                    }
                }));
            }
        }
        requests.forEach(Futures::getUnchecked);
    }
}
