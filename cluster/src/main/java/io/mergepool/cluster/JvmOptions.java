package io.mergepool.cluster;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Builds the JVM options of each role in a local cluster: the files under jvm/, which bin/mergepool also reads, adjusted
 * for the role's share of the machine. See journal/local-cluster.md.
 */
final class JvmOptions {
    // Class metadata, compiled code, thread stacks and collector tables.
    private static final int JVM_OVERHEAD_MIB = 256;
    private static final int MIN_USABLE_MIB = 128;
    private static final int EXECUTOR_MIB_PER_SLOT = 1152;
    private static final int SMALL_MACHINE_CPU_COUNT = 4;

    private JvmOptions() {}

    static List<String> createOptions(ClusterConfiguration configuration, Role role) {
        RoleSettings settings = configuration.getRoleSettings(role);
        List<String> options = new ArrayList<>(readOptionsFile("common"));
        options.addAll(readOptionsFile(role.getCommandName()));
        if (!System.getProperty("os.name").equals("Linux")) {
            // Only Linux has -XX:+UseTransparentHugePages.
            options.add("-XX:+IgnoreUnrecognizedVMOptions");
        }
        options.addAll(createMemoryOptions(configuration, role));
        options.add("-XX:ActiveProcessorCount=" + computeProcessorCount(configuration, role));
        boolean isSmallMachine = settings.cpuIndexes().isEmpty()
                && Runtime.getRuntime().availableProcessors() <= SMALL_MACHINE_CPU_COUNT;
        boolean isMostlyIdle = isSmallMachine && (role == Role.SCHEDULER || role == Role.BLOB_SERVER);
        if (configuration.isShortLived() || isMostlyIdle) {
            overrideOptions(
                    options,
                    List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms128m", "-XX:-UseTransparentHugePages"));
            if (role == Role.STORAGE_NODE || role == Role.BLOB_SERVER) {
                // Most of their methods run once per request, and a short run would otherwise interpret them.
                options.addAll(List.of(
                        "-XX:Tier3InvocationThreshold=16",
                        "-XX:Tier3MinInvocationThreshold=8",
                        "-XX:Tier3CompileThreshold=200",
                        "-XX:Tier0InvokeNotifyFreqLog=3"));
            }
        } else if (isSmallMachine && role == Role.STORAGE_NODE) {
            // Ten processes on so few CPUs have none to spare for a concurrent collector.
            overrideOptions(options, List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"));
        } else if (!isSmallMachine && (role == Role.STORAGE_NODE || role == Role.BLOB_SERVER)) {
            // The heap starts at its limit, so that no request waits for it to grow.
            options.addAll(List.of("-XX:InitialRAMPercentage=100", "-XX:+AlwaysPreTouch"));
        }
        overrideOptions(options, settings.jvmOptions());
        options.addAll(List.of("-cp", getAbsoluteClassPath()));
        return options;
    }

    /** The last value of an option wins, except that the JVM refuses two collectors. */
    private static void overrideOptions(List<String> options, List<String> overrides) {
        if (overrides.stream().anyMatch(JvmOptions::isCollectorOption)) {
            options.removeIf(JvmOptions::isCollectorOption);
        }
        options.addAll(overrides);
    }

    private static boolean isCollectorOption(String option) {
        return option.matches("-XX:\\+Use\\w+GC");
    }

    private static List<String> readOptionsFile(String name) {
        URL file = Resources.getResource(JvmOptions.class, "jvm/" + name + ".options");
        try {
            return Resources.readLines(file, StandardCharsets.UTF_8).stream()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read JVM options: file=" + file, exception);
        }
    }

    private static List<String> createMemoryOptions(ClusterConfiguration configuration, Role role) {
        int limitMib = configuration.getRoleSettings(role).memoryMib();
        int usableMib = limitMib != 0
                ? Math.max(MIN_USABLE_MIB, limitMib - JVM_OVERHEAD_MIB)
                : switch (role) {
                    case STORAGE_NODE -> 6144;
                    case EXECUTOR -> 512 + EXECUTOR_MIB_PER_SLOT * configuration.slotsPerExecutor();
                    case SCHEDULER -> 1024;
                    case BLOB_SERVER -> 1536;
                };
        // What remains is for native codecs and the page cache.
        return switch (role) {
            case STORAGE_NODE -> formatMemoryOptions(usableMib, limitMib == 0 ? 50 : 65, 15);
            case EXECUTOR -> formatMemoryOptions(usableMib, 65, 20);
            case SCHEDULER -> formatMemoryOptions(usableMib, 70, 20);
            case BLOB_SERVER -> formatMemoryOptions(usableMib, 40, 50);
        };
    }

    private static List<String> formatMemoryOptions(int usableMib, int heapPercent, int directPercent) {
        return List.of(
                "-Xmx" + Math.max(MIN_USABLE_MIB, usableMib * heapPercent / 100) + "m",
                "-XX:MaxDirectMemorySize=" + Math.max(MIN_USABLE_MIB / 2, usableMib * directPercent / 100) + "m");
    }

    /** Sizes thread pools for twice a process's share of its CPU set, instead of the whole set. */
    private static int computeProcessorCount(ClusterConfiguration configuration, Role role) {
        List<Integer> cpuIndexes = configuration.getRoleSettings(role).cpuIndexes();
        int cpuCount = cpuIndexes.isEmpty() ? Runtime.getRuntime().availableProcessors() : cpuIndexes.size();
        int processCount = cpuIndexes.isEmpty()
                ? configuration.storageNodeCount() + configuration.blobServerCount() + configuration.minExecutorCount()
                : Math.max(1, configuration.getProcessCount(role));
        return Math.max(2, Math.min(cpuCount, Math.ceilDiv(2 * cpuCount, processCount)));
    }

    private static String getAbsoluteClassPath() {
        return Splitter.on(File.pathSeparator)
                .omitEmptyStrings()
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toAbsolutePath())
                // bin/mergepool adds the benchmarks with a wildcard, and servers do not need them.
                .filter(entry -> !entry.endsWith("*"))
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator));
    }
}
