package io.mergepool.bench.run;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Totals the client requests and bytes in the metrics of the blob servers. Thread-safe. */
final class BlobMonitor {
    private static final int TIMEOUT_MILLIS = 1000;
    private static final Pattern COUNTER_PATTERN = Pattern.compile(
            "mergepool_blob_(requests|bytes)_total\\{.*?(?:operation|direction)=\"([^\"]+)\".*} (\\S+)");

    private static final Pattern STORED_BYTES_PATTERN =
            Pattern.compile("(?m)^mergepool_blob_stored_bytes(?:\\{.*})? (\\S+)");

    private final List<String> statusUrls;
    /** The value of each series, by its name and labels, in each server's latest response. */
    private final Map<String, Map<String, Long>> lastValuesByUrl = new HashMap<>();

    private final Map<String, Long> requestCounts = new ConcurrentHashMap<>();
    private final Map<String, Long> byteCounts = new ConcurrentHashMap<>();
    private final RequestCosts costs = new RequestCosts();
    private volatile long storedBytes;

    BlobMonitor(List<String> statusUrls) {
        this.statusUrls = statusUrls;
    }

    /** The totals count from the first call, which every server must answer. */
    synchronized void sampleServers(double seconds) {
        storedBytes = statusUrls.stream().mapToLong(this::sampleServer).max().orElseThrow();
        costs.addSample(seconds, getRequestCountsByOperation());
    }

    /** Returns the server's stored bytes, or 0 while it is down. A counter that falls has restarted from 0. */
    private long sampleServer(String statusUrl) {
        String metrics = fetchMetrics(statusUrl);
        Map<String, Long> lastValues = lastValuesByUrl.get(statusUrl);
        Matcher gauge = STORED_BYTES_PATTERN.matcher(metrics);
        if (!gauge.find()) {
            if (lastValues == null) {
                throw new IllegalStateException("No blob server answers at statusUrl=" + statusUrl);
            }
            return 0;
        }
        Map<String, Long> values = new HashMap<>();
        for (Matcher counter = COUNTER_PATTERN.matcher(metrics); counter.find(); ) {
            String series = metrics.substring(counter.start(), counter.start(3));
            long value = (long) Double.parseDouble(counter.group(3));
            long lastValue = lastValues == null ? value : lastValues.getOrDefault(series, 0L);
            values.put(series, value);
            Map<String, Long> totals = counter.group(1).equals("requests") ? requestCounts : byteCounts;
            totals.merge(counter.group(2), value >= lastValue ? value - lastValue : value, Long::sum);
        }
        lastValuesByUrl.put(statusUrl, values);
        return (long) Double.parseDouble(gauge.group(1));
    }

    /** Returns the size of all objects at the last sample, without their replicas. */
    long getStoredBytes() {
        return storedBytes;
    }

    Map<String, Long> getRequestCountsByOperation() {
        return new TreeMap<>(requestCounts);
    }

    Map<String, Long> getBytesByDirection() {
        return new TreeMap<>(byteCounts);
    }

    RequestCosts getCosts() {
        return costs;
    }

    /** Returns an empty text while the server is down. */
    static String fetchMetrics(String statusUrl) {
        try {
            URLConnection connection =
                    URI.create(statusUrl + "/metrics").toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try (InputStream input = connection.getInputStream()) {
                return new String(input.readAllBytes(), StandardCharsets.UTF_8);
            }
        } catch (IOException _) {
            return "";
        }
    }
}
