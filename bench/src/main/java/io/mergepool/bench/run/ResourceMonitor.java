package io.mergepool.bench.run;

import io.mergepool.bench.workload.ClusterShape;
import io.mergepool.bench.workload.Workload;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Follows the CPU time, resident memory and disk use of a local cluster's processes from the first sample on. A process
 * that has exited keeps the figures of its last sample. Thread-safe.
 */
final class ResourceMonitor {
    /** @param usage has the highest sample of the resident memory */
    private record TrackedProcess(String role, double initialCpuSeconds, ProcessUsage usage) {}

    private final LocalCluster cluster;
    private final Workload workload;
    private final Failures failures;
    private final Map<Long, TrackedProcess> processesByPid = new HashMap<>();
    private final AtomicLong peakDiskBytes = new AtomicLong();
    private boolean hasSample;

    ResourceMonitor(LocalCluster cluster, Workload workload, Failures failures) {
        this.cluster = cluster;
        this.workload = workload;
        this.failures = failures;
    }

    synchronized void sampleProcesses() {
        sampleProcess(ClusterShape.GENERATOR, ProcessHandle.current().pid());
        for (ProcessStatus process : cluster.listProcesses()) {
            if (!process.isRunning()) {
                continue;
            }
            long residentMib =
                    sampleProcess(process.role().getName(), process.pid()).residentBytes() >> 20;
            int limitMib = workload.cluster().memoryMib().getOrDefault(process.role(), Integer.MAX_VALUE);
            if (residentMib > limitMib) {
                failures.addFailure(
                        Failures.Kind.MEMORY,
                        process.name(),
                        "%s had %d MiB resident, above the limit of %d MiB"
                                .formatted(process.name(), residentMib, limitMib));
            }
        }
        hasSample = true;
    }

    private ProcessUsage sampleProcess(String role, long pid) {
        ProcessUsage.readUsage(pid)
                .ifPresent(usage -> processesByPid.merge(
                        pid,
                        new TrackedProcess(role, hasSample ? 0 : usage.cpuSeconds(), usage),
                        (previous, _) -> new TrackedProcess(
                                role,
                                previous.initialCpuSeconds(),
                                new ProcessUsage(
                                        usage.cpuSeconds(),
                                        Math.max(
                                                usage.residentBytes(),
                                                previous.usage().residentBytes())))));
        TrackedProcess process = processesByPid.get(pid);
        return process == null ? ProcessUsage.ZERO : process.usage();
    }

    /** Returns the current disk use of all roles. */
    long sampleDisk() {
        long diskBytes = measureDirectoryBytes(cluster.getDataDirectory());
        peakDiskBytes.accumulateAndGet(diskBytes, Math::max);
        if (diskBytes > workload.limits().maxDiskBytes()) {
            failures.addFailure(
                    Failures.Kind.DISK,
                    "",
                    "the cluster used %d bytes of disk, above the limit of %d"
                            .formatted(diskBytes, workload.limits().maxDiskBytes()));
        }
        return diskBytes;
    }

    long getPeakDiskBytes() {
        return peakDiskBytes.get();
    }

    /** Includes the generator. */
    synchronized Map<String, Double> getCpuSecondsByRole() {
        Map<String, Double> cpuSeconds = new TreeMap<>();
        for (Role role : Role.values()) {
            cpuSeconds.put(role.getName(), 0.0);
        }
        processesByPid
                .values()
                .forEach(process -> cpuSeconds.merge(
                        process.role(), process.usage().cpuSeconds() - process.initialCpuSeconds(), Double::sum));
        return cpuSeconds;
    }

    /** Returns the highest peak of any one process of each role. */
    synchronized Map<String, Long> getPeakResidentMibByRole() {
        Map<String, Long> peaks = new TreeMap<>();
        processesByPid
                .values()
                .forEach(process -> peaks.merge(process.role(), process.usage().residentBytes() >> 20, Math::max));
        return peaks;
    }

    /** Ignores files that are deleted during the walk. */
    static long measureDirectoryBytes(Path directory) {
        AtomicLong totalBytes = new AtomicLong();
        try {
            Files.walkFileTree(directory, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    totalBytes.addAndGet(attributes.size());
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException error) {
                    return FileVisitResult.CONTINUE;
                }
            });
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot measure the size of " + directory, error);
        }
        return totalBytes.get();
    }
}
