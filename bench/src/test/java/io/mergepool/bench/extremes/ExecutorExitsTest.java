package io.mergepool.bench.extremes;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExecutorExitsTest {
    /** Above the largest process id of Linux and macOS. */
    private static final long UNUSED_PID = 1 << 23;

    @Test
    void countsExitsWithoutADrain(@TempDir Path directory) throws IOException {
        Path log = Files.writeString(directory.resolve("executor-1.log"), "INFO Executor executor-1 drained\n");
        ExecutorExits exits = new ExecutorExits();
        for (long pid : List.of(UNUSED_PID, UNUSED_PID, ProcessHandle.current().pid())) {
            exits.recordProcesses(createExecutors(pid, log));
        }
        assertThat(exits.listUnplannedExits()).isEmpty();

        exits.recordProcesses(createExecutors(UNUSED_PID + 1, log));

        assertThat(exits.listUnplannedExits()).containsExactly("An executor exited without a drain; see " + log);
    }

    private static List<ProcessStatus> createExecutors(long pid, Path log) {
        return List.of(
                new ProcessStatus(Role.EXECUTOR, "executor-1", pid, log.resolveSibling("data"), log, null, null));
    }
}
