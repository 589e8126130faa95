package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.encodeText;
import static io.mergepool.blobserver.ObjectStoreContract.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A single server answers a lookup without a log entry, but only from entries that are durable. */
@Timeout(60)
@Isolated("Ratis's code injection is global")
@SlowTest
final class SingleServerLookupTest {
    private static final String APPEND_TRANSACTION = "RaftServerImpl.appendTransaction";

    private final CompletableFuture<Boolean> logRecovery = new CompletableFuture<>();
    private TestCluster cluster;
    private ObjectStore store;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1);
        // A repair pass that finds an uncommitted body adds a log entry, which could be the one that stalls.
        cluster.timing = new BlobServerConfig.Timing(
                TestCluster.TIMING.electionTimeout(),
                TestCluster.TIMING.uploadTimeout(),
                Duration.ofHours(1),
                Duration.ofHours(1),
                Duration.ofHours(1),
                TestCluster.TIMING.snapshotEntryCount());
        store = cluster.startAll().createClient().withoutRetries();
        store.put("key", encodeText("old")).join();
        store.put("other", encodeText("value")).join();
    }

    @AfterEach
    void stopServer() throws IOException {
        logRecovery.complete(true);
        CodeInjectionForTesting.remove(APPEND_TRANSACTION);
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stalledEntryDelaysOnlyLookupsOfItsKey(boolean isDeletion) {
        CompletableFuture<Boolean> stall = new CompletableFuture<>();
        CodeInjectionForTesting.put(APPEND_TRANSACTION, (_, _, _) -> {
            stall.complete(true);
            return logRecovery.join();
        });
        CompletableFuture<Void> write =
                isDeletion ? store.delete(List.of("key")) : store.put("key", encodeText("new value"));
        stall.join();

        CompletableFuture<Optional<ObjectStore.ObjectAttributes>> lookup = store.getAttributes("key");
        for (int index = 0; index < 10; index++) {
            assertThat(readText(store, "other")).isEqualTo("value");
        }
        assertThat(lookup).isNotDone();

        logRecovery.complete(true);
        write.join();
        assertThat(lookup.join().map(ObjectStore.ObjectAttributes::sizeBytes))
                .isEqualTo(isDeletion ? Optional.empty() : Optional.of((long) "new value".length()));
    }

    @Test
    void lookupDoesNotReturnEntryWhoseCommitFailed() throws IOException {
        Path commitIndexFile = cluster.getDataDirectory(0).resolve("commit-index");
        Files.delete(commitIndexFile);
        Files.createDirectory(commitIndexFile);

        assertThatThrownBy(store.put("key", encodeText("new value"))::join).hasMessageContaining("could not confirm");
        assertThatThrownBy(store.get("key")::join).hasMessageContaining("reaches no leader");

        Files.delete(commitIndexFile);
        assertThat(readText(store, "key")).isEqualTo("new value");
    }
}
