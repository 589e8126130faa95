package io.mergepool.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A process's CPU time since its start, and its resident memory.
 *
 * @param residentBytes anonymous and shared memory, which holds ZGC's heap, but no file-backed pages; 0 where /proc does not exist
 */
record ProcessUsage(double cpuSeconds, long residentBytes) {
    static final ProcessUsage ZERO = new ProcessUsage(0, 0);

    /** Returns empty once the process is gone. */
    static Optional<ProcessUsage> readUsage(long pid) {
        long residentBytes = Stream.of("RssAnon", "RssShmem")
                .flatMap(name -> readStatusField(pid, name).stream())
                .mapToLong(value -> Long.parseLong(value.replace("kB", "").strip()) * 1024)
                .sum();
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map((Duration cpuTime) -> new ProcessUsage(cpuTime.toMillis() / 1e3, residentBytes));
    }

    static Optional<String> readStatusField(long pid, String name) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                    .filter(line -> line.startsWith(name + ":"))
                    .map(line -> line.substring(name.length() + 1).strip())
                    .findFirst();
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
