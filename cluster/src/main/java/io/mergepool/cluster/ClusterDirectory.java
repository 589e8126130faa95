package io.mergepool.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The paths in a local cluster's data directory. */
record ClusterDirectory(Path root) {
    private static final Pattern EXECUTOR_PID_FILE_NAME = Pattern.compile("executor-(\\d{1,9})\\.pid");

    Path getLayoutFile() {
        return root.resolve("cluster.json");
    }

    Path getLockFile() {
        return root.resolve("cluster.lock");
    }

    Path getSecretsFile() {
        return root.resolve("secrets.json");
    }

    Path getExecutorSecretsFile() {
        return root.resolve("executor-secrets.json");
    }

    Path getTokenFile(String tenantName) {
        return root.resolve("tokens", URLEncoder.encode(tenantName, StandardCharsets.UTF_8) + ".token");
    }

    /** Holds NAME.log and NAME.pid of every executor; the scheduler writes them. */
    Path getExecutorDirectory() {
        return root.resolve("executors");
    }

    /** Returns the name of each executor that has a pid file, in the order of their numbers. */
    List<String> listExecutorNames() {
        try (Stream<Path> files = Files.list(getExecutorDirectory())) {
            return files.map(file -> EXECUTOR_PID_FILE_NAME.matcher(String.valueOf(file.getFileName())))
                    .filter(Matcher::matches)
                    .map(fileName -> Integer.parseInt(fileName.group(1)))
                    .sorted()
                    .map(Role.EXECUTOR::createProcessName)
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot list " + getExecutorDirectory(), error);
        }
    }

    Path getExecutorCommandFile() {
        return root.resolve("executor-command.txt");
    }

    /** For an executor, which has no data, the directory of its log. */
    Path getDataDirectory(Role role, String processName) {
        return role == Role.EXECUTOR ? getExecutorDirectory() : root.resolve(processName);
    }

    Path getLogFile(Role role, String processName) {
        return (role == Role.EXECUTOR ? getExecutorDirectory() : root.resolve("logs")).resolve(processName + ".log");
    }

    Path getPidFile(Role role, String processName) {
        return (role == Role.EXECUTOR ? getExecutorDirectory() : root.resolve("pids")).resolve(processName + ".pid");
    }
}
