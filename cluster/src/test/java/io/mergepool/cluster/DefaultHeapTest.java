package io.mergepool.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class DefaultHeapTest {
    private static final long OWN_PID = ProcessHandle.current().pid();

    @TempDir
    private Path directory;

    private long claimFirstHeap(Role role, long totalMib, long availableMib) throws IOException {
        return DefaultHeap.claimHeap(
                directory.resolve(role + "-" + totalMib + "-" + availableMib), role, OWN_PID, totalMib, availableMib);
    }

    @Test
    void takesShareOfAvailableMemoryWithinBounds() throws IOException {
        assertThat(claimFirstHeap(Role.STORAGE_NODE, 16_000, 6000)).isEqualTo(3000);
        assertThat(claimFirstHeap(Role.STORAGE_NODE, 4000, 100_000))
                .as("a container on a large host")
                .isEqualTo(2000);
        assertThat(claimFirstHeap(Role.STORAGE_NODE, 128_000, 120_000)).isEqualTo(16_384);
        assertThat(claimFirstHeap(Role.STORAGE_NODE, 128_000, 20_000)).isEqualTo(4000);
        assertThat(claimFirstHeap(Role.STORAGE_NODE, 1000, 700)).isEqualTo(512);
        assertThat(claimFirstHeap(Role.BLOB_SERVER, 4000, 4000)).isEqualTo(1000);
        assertThat(claimFirstHeap(Role.BLOB_SERVER, 64_000, 60_000)).isEqualTo(2048);
    }

    @Test
    void leavesRoomForServerThatIsStartingUntilItEnds() throws IOException, InterruptedException {
        Path claimFile = directory.resolve("claims");
        Process server = new ProcessBuilder("cat").start();
        try {
            assertThat(DefaultHeap.claimHeap(claimFile, Role.STORAGE_NODE, server.pid(), 32_000, 16_000))
                    .isEqualTo(8000);
            assertThat(DefaultHeap.claimHeap(claimFile, Role.STORAGE_NODE, server.pid(), 32_000, 16_000))
                    .isBetween(4000L, 4100L);
            assertThat(DefaultHeap.claimHeap(claimFile, Role.STORAGE_NODE, server.pid(), 16_000, 100_000))
                    .as("in a container")
                    .isBetween(1900L, 2000L);
        } finally {
            server.destroyForcibly().waitFor();
        }

        assertThat(DefaultHeap.claimHeap(claimFile, Role.STORAGE_NODE, OWN_PID, 32_000, 16_000))
                .isEqualTo(8000);
    }
}
