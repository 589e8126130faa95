package io.mergepool.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sizes the fixed heap of a server that bin/mergepool starts without a heap option. Servers that start together would
 * all see the same available memory, so each records a claim in a locked file. See docs/deployment.md.
 */
public final class DefaultHeap {
    private static final long MIN_HEAP_MIB = 512;

    /** Holds the default backlog bound. A larger heap would delay the start and shrink the page cache. */
    private static final long MAX_NODE_HEAP_MIB = 16 << 10;

    private static final long MAX_BLOB_SERVER_HEAP_MIB = 2 << 10;

    /** However many servers share a machine, their heaps leave an eighth of it for direct buffers and other processes. */
    private static final int UNCLAIMED_MEMORY_DIVISOR = 8;

    private static final Pattern CLAIM_LINE = Pattern.compile("(\\d{1,18}) (\\S+) (\\d{1,9})\n");

    /** @param startTime tells the process from a later one with the same {@code pid} */
    private record Claim(long pid, String startTime, long heapMib) {}

    private DefaultHeap() {}

    /** Takes the role's command name and the server's process id, and prints the heap size in MiB. */
    public static void main(String[] arguments) {
        Role role = arguments[0].equals(Role.STORAGE_NODE.getCommandName()) ? Role.STORAGE_NODE : Role.BLOB_SERVER;
        // In a container, this is its limit.
        long totalMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        long availableMib = readMebibytes("/proc/meminfo", "MemAvailable").orElse(totalMib);
        Path claimFile =
                Path.of(System.getProperty("java.io.tmpdir"), "mergepool-heaps-" + System.getProperty("user.name"));
        try {
            System.out.println(claimHeap(claimFile, role, Long.parseLong(arguments[1]), totalMib, availableMib));
        } catch (IOException error) {
            System.err.println("Sizing the heap without regard to other servers that are starting: " + error);
            System.out.println(computeHeapMib(role, totalMib, Math.min(totalMib, availableMib)));
        }
    }

    /** Returns the heap size of process {@code pid}, which later calls take into account for as long as it runs. */
    static long claimHeap(Path claimFile, Role role, long pid, long totalMib, long availableMib) throws IOException {
        try (FileChannel file = FileChannel.open(claimFile, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
            file.lock();
            List<Claim> claims = new ArrayList<>(CLAIM_LINE
                    .matcher(new String(Channels.newInputStream(file).readAllBytes(), ISO_8859_1))
                    .results()
                    .map(line -> new Claim(Long.parseLong(line.group(1)), line.group(2), Long.parseLong(line.group(3))))
                    .filter(claim -> claim.startTime.equals(getStartTime(claim.pid)))
                    .toList());
            long unclaimedMib =
                    totalMib - claims.stream().mapToLong(Claim::heapMib).sum();
            long untouchedMib =
                    claims.stream().mapToLong(DefaultHeap::computeUntouchedMib).sum();
            long heapMib = computeHeapMib(role, totalMib, Math.min(unclaimedMib, availableMib - untouchedMib));
            claims.add(new Claim(pid, getStartTime(pid), heapMib));
            file.truncate(0);
            for (Claim claim : claims) {
                file.write(ISO_8859_1.encode(claim.pid + " " + claim.startTime + " " + claim.heapMib + "\n"));
            }
            return heapMib;
        }
    }

    private static long computeHeapMib(Role role, long totalMib, long freeMib) {
        long claimableMib = freeMib - totalMib / UNCLAIMED_MEMORY_DIVISOR;
        return role == Role.STORAGE_NODE
                ? Math.clamp(Math.min(claimableMib, freeMib / 2), MIN_HEAP_MIB, MAX_NODE_HEAP_MIB)
                : Math.clamp(Math.min(claimableMib, freeMib / 4), MIN_HEAP_MIB, MAX_BLOB_SERVER_HEAP_MIB);
    }

    /** Returns the part of a heap that the operating system still reports as available. */
    private static long computeUntouchedMib(Claim claim) {
        long residentMib =
                readMebibytes("/proc/" + claim.pid + "/status", "VmRSS").orElse(0);
        return Math.max(0, claim.heapMib - residentMib);
    }

    /** Returns an empty string if no process has {@code pid}. */
    private static String getStartTime(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().startInstant())
                .map(Instant::toString)
                .orElse("");
    }

    private static OptionalLong readMebibytes(String fileName, String fieldName) {
        try {
            Matcher field = Pattern.compile(fieldName + ":\\s+(\\d+) kB")
                    .matcher(Files.readString(Path.of(fileName), ISO_8859_1));
            return field.find() ? OptionalLong.of(Long.parseLong(field.group(1)) >> 10) : OptionalLong.empty();
        } catch (IOException _) {
            // The process has ended, or this is not Linux.
            return OptionalLong.empty();
        }
    }
}
