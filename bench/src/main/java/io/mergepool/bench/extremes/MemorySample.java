package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.mergepool.cluster.ProcessStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
 * @param maxHeapBytes the heap limit
 * @param isSteady whether the reserved total changed by less than a tenth during the measurement
 */
record MemorySample(
        String time,
        String nodeName,
        Map<String, Long> reservedBytes,
        long liveHeapBytes,
        long directBytes,
        long maxHeapBytes,
        boolean isSteady) {
    private static final Pattern RESERVED_BYTES =
            Pattern.compile("mergepool_memory_reserved_bytes\\{.*use=\"(\\w+)\"} (\\S+)");
    private static final Pattern DIRECT_BYTES =
            Pattern.compile("jvm_buffer_total_capacity_bytes\\{id=\"direct\"} (\\S+)");
    private static final Pattern MAX_HEAP_BYTES =
            Pattern.compile("jvm_memory_max_bytes\\{area=\"heap\",id=\"ZGC Old Generation\"} (\\S+)");
    private static final Pattern LIVE_MEBIBYTES = Pattern.compile("([YO]): +Live: +- +(\\d+)M");
    private static final String OLD_GENERATION_START = "O: Old Generation\n";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /**
     * Has ZGC collect the whole heap and log the live size of both generations. A class histogram would pause the node
     * for seconds. Fails if the node is not running.
     */
    static MemorySample measureNode(ProcessStatus node) throws IOException, InterruptedException {
        Path log = Files.createTempFile(node.logFile().getParent(), "gc-", ".txt");
        startCommand(node, "VM.log", "output=" + log, "what=gc+heap,gc+phases", "output_options=filecount=0")
                .waitFor();
        String before = fetchMetrics(node);
        Process collection = startCommand(node, "GC.run");
        // The live size is that at the start of the old generation's marking.
        for (String metrics = before;
                collection.isAlive() && !Files.readString(log).contains(OLD_GENERATION_START);
                metrics = fetchMetrics(node)) {
            before = metrics;
            Thread.sleep(POLL_INTERVAL);
        }
        String after = fetchMetrics(node);
        collection.waitFor();
        startCommand(node, "VM.log", "output=" + log, "what=all=off").waitFor();
        long liveHeapBytes = parseLiveBytes(Files.readString(log));
        Files.delete(log);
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
                parseNumber(MAX_HEAP_BYTES, after),
                Math.abs(parseReservedTotal(after) / parseReservedTotal(before) - 1) < 0.1);
    }

    private static double parseReservedTotal(String metrics) {
        return RESERVED_BYTES
                .matcher(metrics)
                .results()
                .mapToDouble(match -> Double.parseDouble(match.group(2)))
                .sum();
    }

    private static Process startCommand(ProcessStatus node, String... arguments) throws IOException {
        return new ProcessBuilder(Lists.asList(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                        Long.toString(node.pid()),
                        arguments))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Returns the live size of the first old generation that starts in {@code log}, and of the young one before it. */
    private static long parseLiveBytes(String log) throws IOException {
        int oldStartIndex = log.indexOf(OLD_GENERATION_START);
        long youngMebibytes = 0;
        for (Matcher match = LIVE_MEBIBYTES.matcher(log); oldStartIndex >= 0 && match.find(); ) {
            if (match.group(1).equals("Y")) {
                youngMebibytes = Long.parseLong(match.group(2));
            } else if (match.start() > oldStartIndex) {
                return (youngMebibytes + Long.parseLong(match.group(2))) << 20;
            }
        }
        throw new IOException("The log has no major collection of ZGC");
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
        return (double) sumReservedHeapBytes() / liveHeapBytes;
    }

    /** Returns the part of the heap limit that live objects take beyond the reservations. */
    double computeUnreservedHeapFraction() {
        return (double) (liveHeapBytes - sumReservedHeapBytes()) / maxHeapBytes;
    }

    private long sumReservedHeapBytes() {
        return sumReservedBytes() - reservedBytes.getOrDefault("network", 0L);
    }
}
