package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.mergepool.cluster.ProcessStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the executors that exited without a drain. The scheduler starts each successor with the same name and log. */
final class ExecutorExits {
    private static final Pattern DRAIN_MESSAGE = Pattern.compile("Executor \\S+ drained");

    private final SetMultimap<Path, Long> pidsByLog = LinkedHashMultimap.create();

    synchronized void recordProcesses(List<ProcessStatus> executors) {
        executors.forEach(executor -> pidsByLog.put(executor.logFile(), executor.pid()));
    }

    /** Returns a description of each exit. */
    synchronized List<String> listUnplannedExits() throws IOException {
        List<String> exits = new ArrayList<>();
        for (Path log : pidsByLog.keySet()) {
            long exitCount = pidsByLog.get(log).stream()
                    .filter(pid -> ProcessHandle.of(pid).isEmpty())
                    .count();
            try (Stream<String> lines = Files.lines(log, ISO_8859_1)) {
                for (long number = lines.filter(DRAIN_MESSAGE.asPredicate()).count(); number < exitCount; number++) {
                    exits.add("An executor exited without a drain; see " + log);
                }
            }
        }
        return exits;
    }
}
