package io.mergepool.cluster;

import io.mergepool.common.PidFile;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Starts, signals and awaits operating system processes that outlive this one. */
final class Processes {
    static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final int LOG_TAIL_BYTES = 4096;

    private Processes() {}

    /** @param hasOwnSession whether to use setsid where it exists, so that a terminal's signals do not reach the process */
    static void startProcess(
            List<String> command, boolean hasOwnSession, Path workingDirectory, Path logFile, Path pidFile)
            throws IOException {
        List<String> fullCommand = new ArrayList<>(command);
        if (hasOwnSession && Files.isExecutable(SETSID)) {
            fullCommand.addFirst(SETSID.toString());
        }
        Files.createDirectories(Objects.requireNonNull(logFile.getParent()));
        ProcessBuilder builder = new ProcessBuilder(fullCommand)
                .directory(workingDirectory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
        builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
        // glibc otherwise keeps up to 8 arenas per core, which inflates resident memory.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        Process process = builder.start();
        try {
            PidFile.write(pidFile, process.toHandle());
        } catch (IOException error) {
            process.destroyForcibly();
            throw error;
        }
    }

    static void sendSignal(ProcessHandle process, Signal signal) throws IOException, InterruptedException {
        switch (signal) {
            case TERM -> process.destroy();
            case KILL -> process.destroyForcibly();
            case STOP, CONT ->
                new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.pid())
                        .redirectError(Redirect.DISCARD)
                        .start()
                        .waitFor();
        }
    }

    /** Sends SIGTERM, and SIGKILL to those that outlast {@code timeout}. Returns when all have exited. */
    static void terminateAll(List<ProcessHandle> processes, Duration timeout) throws IOException, InterruptedException {
        for (ProcessHandle process : processes) {
            sendSignal(process, Signal.TERM);
        }
        if (!awaitExit(processes, timeout)) {
            processes.forEach(ProcessHandle::destroyForcibly);
            if (!awaitExit(processes, Duration.ofMinutes(1))) {
                throw new IOException("Processes did not exit after SIGKILL: pids="
                        + processes.stream().filter(PidFile::isRunning).toList());
            }
        }
    }

    static boolean awaitExit(List<ProcessHandle> processes, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (processes.stream().anyMatch(PidFile::isRunning)) {
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    /** Returns the last line of {@code logFile} that is not part of a stack trace. */
    static String readLastLogLine(Path logFile) {
        try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
            file.seek(file.length() - tail.length);
            file.readFully(tail);
            return new String(tail, StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !Character.isWhitespace(line.charAt(0)))
                    .reduce("no output", (_, line) -> line);
        } catch (IOException _) {
            return "no output";
        }
    }
}
