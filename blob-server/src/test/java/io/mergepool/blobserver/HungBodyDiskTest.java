package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.encodeText;
import static io.mergepool.blobserver.ObjectStoreContract.readText;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 answers heartbeats, but syncs no body. */
@Timeout(180)
@SlowTest
final class HungBodyDiskTest {
    private static final int OBJECT_COUNT = 4;

    /** Server 0 prefers server 1 as its peer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void storesBodiesOnOtherServers(int receivingIndex, @TempDir Path directory) throws IOException {
        CompletableFuture<Boolean> diskRecovery = new CompletableFuture<>();
        FakeDisk disk = new FakeDisk();
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.fileOpenersByIndex.put(1, disk);
            cluster.startAll();
            disk.syncListener = diskRecovery::join;
            try {
                ObjectStore store = cluster.createClient(Duration.ofSeconds(30), receivingIndex);
                for (int index = 0; index < OBJECT_COUNT; index++) {
                    store.put("key-" + index, encodeText("value")).join();
                }

                assertThat(cluster.getMetric(1, "replicas")).isZero();
                assertThat(cluster.getMetric(0, "replicas")).isGreaterThanOrEqualTo(OBJECT_COUNT);
                assertThat(cluster.getMetric(2, "replicas")).isGreaterThanOrEqualTo(OBJECT_COUNT);
            } finally {
                diskRecovery.complete(true);
            }
            cluster.stopServer(0);
            ObjectStore store = cluster.createClient(Duration.ofSeconds(30), 2);
            for (int index = 0; index < OBJECT_COUNT; index++) {
                assertThat(readText(store, "key-" + index)).isEqualTo("value");
            }
        }
    }
}
