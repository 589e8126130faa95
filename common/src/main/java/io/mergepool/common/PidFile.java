package io.mergepool.common;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A file with "PID START_ID DIRECTORY_ID". The start id keeps a reused process id from naming another process, and the
 * directory id keeps a copy of the directory from naming the original's processes.
 */
public final class PidFile {
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    // Up to 0.2.0 the file had "PID START_EPOCH_MILLIS". Linux derives that from a boot time that it rounds to seconds.
    private static final int LEGACY_FIELD_COUNT = 2;
    private static final long LEGACY_START_TIME_TOLERANCE_MILLIS = 2_000;

    private static final int THREAD_COUNT_FIELD_INDEX = 17;
    private static final int START_TICKS_FIELD_INDEX = 19;

    private PidFile() {}

    public static void write(Path file, ProcessHandle process) throws IOException {
        Files.createDirectories(getDirectory(file));
        PrivateFiles.writeText(file, formatContent(file, process) + "\n");
    }

    /** Returns the process that {@code file} names, if the file exists and the process is running. */
    public static Optional<ProcessHandle> findProcess(Path file) {
        try {
            String content = Files.readString(file).strip();
            List<String> fields = Splitter.on(' ').splitToList(content);
            ProcessHandle process =
                    ProcessHandle.of(Long.parseLong(fields.getFirst())).orElse(null);
            if (process == null) {
                return Optional.empty();
            }
            boolean isSameProcess = fields.size() == LEGACY_FIELD_COUNT
                    ? Math.abs(getStartMillis(process) - Long.parseLong(fields.getLast()))
                            <= LEGACY_START_TIME_TOLERANCE_MILLIS
                    : content.equals(formatContent(file, process));
            return isSameProcess && isRunning(process) ? Optional.of(process) : Optional.empty();
        } catch (NoSuchFileException | NumberFormatException _) {
            return Optional.empty();
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot read " + file, error);
        }
    }

    /** Unlike {@link ProcessHandle#isAlive}, returns false for a zombie, which a container's init may never reap. */
    public static boolean isRunning(ProcessHandle process) {
        try {
            List<String> fields = readStatFields(process);
            // The process keeps its ports and locks until its last thread has exited.
            boolean isZombie =
                    fields.getFirst().equals("Z") && Integer.parseInt(fields.get(THREAD_COUNT_FIELD_INDEX)) <= 1;
            return !isZombie && process.isAlive();
        } catch (IOException _) {
            return process.isAlive();
        }
    }

    private static String formatContent(Path file, ProcessHandle process) throws IOException {
        // The device and inode of a directory stay the same when it is renamed.
        Map<String, Object> directory = Files.readAttributes(getDirectory(file), "unix:dev,ino");
        return "%d %s %s/%s".formatted(process.pid(), readStartId(process), directory.get("dev"), directory.get("ino"));
    }

    private static Path getDirectory(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().getParent());
    }

    /** On Linux, a step of the wall clock changes the start time of a running process, but not its ticks since the boot. */
    private static String readStartId(ProcessHandle process) {
        try {
            return Files.readString(BOOT_ID_FILE).strip() + "/"
                    + readStatFields(process).get(START_TICKS_FIELD_INDEX);
        } catch (IOException _) {
            return Long.toString(getStartMillis(process));
        }
    }

    /** Returns the fields of /proc/PID/stat that follow the command name. */
    private static List<String> readStatFields(ProcessHandle process) throws IOException {
        String stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
        return Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
    }

    private static long getStartMillis(ProcessHandle process) {
        return process.info().startInstant().map(Instant::toEpochMilli).orElse(0L);
    }
}
