package io.mergepool.scheduler.autoscale;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures how long the threads of processes are runnable but have no core, from Linux's /proc/PID/task/TID/schedstat.
 * Where those files do not exist, it measures 0. Not thread-safe.
 */
public final class CpuWaitMonitor {
    private final Path procDirectory;
    private Map<Path, Long> waitNanosByThread = Map.of();

    public CpuWaitMonitor(Path procDirectory) {
        this.procDirectory = procDirectory;
    }

    /** Returns the total wait since the previous call, of the threads that existed at both calls. */
    public long takeWaitNanos(Collection<Long> pids) {
        Map<Path, Long> previous = waitNanosByThread;
        waitNanosByThread = new HashMap<>();
        pids.forEach(this::readProcess);
        return waitNanosByThread.entrySet().stream()
                .mapToLong(entry -> entry.getValue() - previous.getOrDefault(entry.getKey(), entry.getValue()))
                .sum();
    }

    private void readProcess(long pid) {
        try (DirectoryStream<Path> threads =
                Files.newDirectoryStream(procDirectory.resolve(Long.toString(pid), "task"))) {
            threads.forEach(this::readThread);
        } catch (IOException | DirectoryIteratorException _) {
            // The process has exited, or the system has no such files.
        }
    }

    private void readThread(Path thread) {
        try {
            // The fields are the time on a core, the time on a run queue, and the number of time slices.
            List<String> fields = Splitter.on(' ').splitToList(Files.readString(thread.resolve("schedstat")));
            waitNanosByThread.put(thread, Long.parseLong(fields.get(1)));
        } catch (IOException _) {
            // The thread has exited, or the kernel keeps no statistics.
        }
    }
}
