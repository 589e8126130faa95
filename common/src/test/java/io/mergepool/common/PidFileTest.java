package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
    @Test
    void findsProcessFromRenamedDirectoryButNotFromCopy(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("original/process.pid");
        PidFile.write(file, ProcessHandle.current());
        Path copy = Files.copy(
                file, Files.createDirectory(directory.resolve("copy")).resolve("process.pid"));
        Files.move(file.getParent(), directory.resolve("renamed"));

        assertThat(PidFile.findProcess(copy)).isEmpty();
        assertThat(PidFile.findProcess(directory.resolve("renamed/process.pid")))
                .contains(ProcessHandle.current());
    }

    @Test
    void findsProcessThatEarlierReleaseStarted(@TempDir Path directory) throws IOException {
        ProcessHandle process = ProcessHandle.current();
        long startMillis = process.info().startInstant().orElseThrow().toEpochMilli();
        Path file = Files.writeString(directory.resolve("process.pid"), process.pid() + " " + startMillis + "\n");

        assertThat(PidFile.findProcess(file)).contains(process);
    }

    @Test
    void findsProcessOnlyWithMatchingStartTime(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("process.pid");
        assertThat(PidFile.findProcess(file)).isEmpty();

        PidFile.write(file, ProcessHandle.current());
        assertThat(PidFile.findProcess(file)).contains(ProcessHandle.current());

        Files.writeString(file, ProcessHandle.current().pid() + " 1000");
        assertThat(PidFile.findProcess(file)).isEmpty();
    }
}
