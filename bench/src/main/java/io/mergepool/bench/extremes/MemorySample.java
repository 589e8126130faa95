package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergepool.cluster.ProcessStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a storage node has reserved, and what it holds.
 *
 * @param reservedBytes by use, as the mean of the values before and after the measurement
 * @param liveHeapBytes the size of the reachable objects
 * @param directBytes the direct memory that is allocated, with the unused parts of Netty's chunks
 * @param isSteady whether the reserved total changed by less than a tenth during the measurement
 */
record MemorySample(
        String time,
        String nodeName,
        Map<String, Long> reservedBytes,
        long liveHeapBytes,
        long directBytes,
        boolean isSteady) {
    private static final Pattern RESERVED_BYTES =
            Pattern.compile("mergepool_memory_reserved_bytes\\{.*use=\"(\\w+)\"} (\\S+)");
    private static final Pattern DIRECT_BYTES =
            Pattern.compile("jvm_buffer_total_capacity_bytes\\{id=\"direct\"} (\\S+)");
    private static final Pattern HISTOGRAM_BYTES = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

    /** Fails if the node is not running. The node pauses while the JVM visits its objects. */
    static MemorySample measureNode(ProcessStatus node) throws IOException {
        String before = fetchMetrics(node);
        Process histogram = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                        Long.toString(node.pid()),
                        "GC.class_histogram")
                .redirectErrorStream(true)
                .start();
        long liveHeapBytes = parseNumber(
                HISTOGRAM_BYTES, new String(histogram.getInputStream().readAllBytes(), UTF_8));
        String after = fetchMetrics(node);
        Map<String, Long> reservedBytes = new TreeMap<>();
        RESERVED_BYTES
                .matcher(before + after)
                .results()
                .forEach(match ->
                        reservedBytes.merge(match.group(1), (long) Double.parseDouble(match.group(2)) / 2, Long::sum));
        return new MemorySample(
                LocalTime.now(ZoneOffset.UTC).toString(),
                node.name(),
                reservedBytes,
                liveHeapBytes,
                (parseNumber(DIRECT_BYTES, before) + parseNumber(DIRECT_BYTES, after)) / 2,
                Math.abs(parseReservedTotal(after) / parseReservedTotal(before) - 1) < 0.1);
    }

    private static double parseReservedTotal(String metrics) {
        return RESERVED_BYTES
                .matcher(metrics)
                .results()
                .mapToDouble(match -> Double.parseDouble(match.group(2)))
                .sum();
    }

    private static String fetchMetrics(ProcessStatus node) throws IOException {
        try (InputStream metrics = URI.create(node.statusUrl() + "/metrics")
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()) {
            return new String(metrics.readAllBytes(), UTF_8);
        }
    }

    private static long parseNumber(Pattern pattern, String text) throws IOException {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.find()) {
            throw new IOException("Expected a match of pattern=" + pattern);
        }
        return (long) Double.parseDouble(matcher.group(1));
    }

    private long sumReservedBytes() {
        return reservedBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    double computeTotalRatio() {
        return (double) sumReservedBytes() / (liveHeapBytes + directBytes);
    }

    double computeHeapRatio() {
        return (double) (sumReservedBytes() - reservedBytes.getOrDefault("network", 0L)) / liveHeapBytes;
    }
}
