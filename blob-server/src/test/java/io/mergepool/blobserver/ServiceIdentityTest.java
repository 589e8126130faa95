package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.assertFails;
import static io.mergepool.blobserver.ObjectStoreContract.encodeText;
import static io.mergepool.blobserver.ObjectStoreContract.readText;
import static io.mergepool.blobserver.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import io.mergepool.blobserver.disk.DataDirectory;
import io.mergepool.common.ErrorCode;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks and servers of another service that has the same names and secrets. */
@Timeout(180)
@SlowTest
final class ServiceIdentityTest {
    @TempDir
    private Path directory;

    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, 3).startAll();
        cluster.createClient().put("key", encodeText("value")).join();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    private Path getIdentityFile(int index) {
        return cluster.getDataDirectory(index).resolve("raft/service-identity");
    }

    private List<String> listKeys(int index) {
        return cluster.createClient(Duration.ofSeconds(30), index).list("").join().stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }

    /** Starts a second service whose log has a higher term than that of {@link #cluster}. */
    private TestCluster startForeignCluster() throws IOException {
        TestCluster foreign = new TestCluster(directory.resolve("foreign"), 3).startAll();
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            foreign.stopAll();
            foreign.startAll();
        }
        foreign.createClient().put("foreign", encodeText("value")).join();
        return foreign;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesDiskOfAnotherService(boolean isOfEarlierRelease) throws IOException {
        cluster.stopAll();
        TestCluster foreign = startForeignCluster();
        foreign.close();
        cluster.deleteDisk(2);
        Files.move(foreign.getDataDirectory(2), cluster.getDataDirectory(2));
        if (isOfEarlierRelease) {
            Files.delete(getIdentityFile(2));
        }

        for (int index = 0; index < 3; index++) {
            cluster.startServer(index);
        }

        assertThat(listKeys(0)).containsExactly("key");
        cluster.createClient(Duration.ofSeconds(30), 1)
                .put("later", encodeText("value"))
                .join();
        assertThat(cluster.isReady(2)).isFalse();
        assertFails(cluster.createClient(Duration.ZERO, 2).list(""), ErrorCode.UNAVAILABLE);

        cluster.stopServer(2);
        MoreFiles.deleteRecursively(cluster.getDataDirectory(2).resolve("raft"), RecursiveDeleteOption.ALLOW_INSECURE);
        cluster.startAll();
        cluster.stopServer(0);
        assertThat(listKeys(2)).containsExactly("key", "later");
    }

    @Test
    void refusesDiskOfServiceThatWasStartedFromCopy() throws IOException {
        try (TestCluster copy = copyService()) {
            cluster.startAll().createClient().put("later", encodeText("value")).join();
            cluster.stopAll();
            long maxTerm = Longs.max(readTerm(cluster, 0), readTerm(cluster, 1), readTerm(cluster, 2));
            // Each start adds an entry of a higher term than startTerm.
            for (long startTerm = 0; startTerm < maxTerm; ) {
                startTerm = readTerm(copy, 2);
                copy.startAll().stopAll();
            }
            cluster.deleteDisk(2);
            Files.move(copy.getDataDirectory(2), cluster.getDataDirectory(2));
        }

        for (int index = 0; index < 3; index++) {
            cluster.startServer(index);
        }

        assertThat(listKeys(0)).containsExactly("key", "later");
        assertThat(cluster.isReady(2)).isFalse();
    }

    /** Returns a stopped service on copies of the directories of {@link #cluster}, which is stopped too. */
    private TestCluster copyService() throws IOException {
        cluster.stopAll();
        TestCluster copy = new TestCluster(Files.createDirectory(directory.resolve("copy")), 3);
        for (int index = 0; index < 3; index++) {
            TestCluster.copyDirectory(cluster.getDataDirectory(index), copy.getDataDirectory(index));
        }
        return copy;
    }

    /** Commits {@code entryCount} log entries and then a second object, and waits until all servers have applied them. */
    private static void extendLog(TestCluster service, int entryCount, String key) throws IOException {
        ObjectStore store = service.startAll().createClient();
        IntStream.range(0, entryCount).forEach(_ -> store.getAttributes("key").join());
        store.put(key, encodeText("value")).join();
        waitUntil("all servers have all entries", () -> service.sumMetric("objects") == 6);
    }

    /** The service with 200 entries is ahead, and has the entries at the other's position only in a snapshot. */
    @ParameterizedTest
    @CsvSource({"200, 0", "0, 200"})
    void refusesDiskOfCopyAfterSnapshot(int originalEntryCount, int copyEntryCount) throws IOException {
        try (TestCluster copy = copyService()) {
            extendLog(cluster, originalEntryCount, "later");
            cluster.stopAll();
            extendLog(copy, copyEntryCount, "foreign");
            copy.stopAll();
            copy.startAll().stopAll();
            cluster.deleteDisk(2);
            Files.move(copy.getDataDirectory(2), cluster.getDataDirectory(2));
        }

        for (int index = 0; index < 3; index++) {
            cluster.startServer(index);
        }

        assertThat(listKeys(0)).containsExactly("key", "later");
        assertFails(cluster.createClient(Duration.ofSeconds(1), 2).list(""), ErrorCode.UNAVAILABLE);

        cluster.stopServer(2);
        cluster.deleteDisk(2);
        cluster.startAll().stopServer(0);
        assertThat(readText(cluster.createClient(), "later")).isEqualTo("value");
    }

    @Test
    void refusesServerOfCopyAtPeerAddress() throws IOException {
        try (TestCluster copy = copyService()) {
            extendLog(copy, 0, "foreign");
            cluster.startAll().stopAll();
            extendLog(cluster, 20, "later");
            cluster.stopServer(2);
            DroppingProxy proxy = cluster.redirectPeer(2, copy);
            waitUntil("the copy's server has been refused repeatedly", () -> proxy.getConnectionCount() > 20);
            proxy.close();

            cluster.startAll();

            assertThat(listKeys(2)).containsExactly("key", "later");
            assertThat(copy.createClient().list("").join())
                    .extracting(ObjectStore.ObjectSummary::key)
                    .containsExactly("foreign", "key");
        }
    }

    private static long readTerm(TestCluster service, int index) throws IOException {
        Properties properties = new Properties();
        properties.load(new StringReader(Files.readString(service.getDataDirectory(index)
                .resolve("raft/" + DataDirectory.RAFT_GROUP_UUID + "/current/raft-meta"))));
        return Long.parseLong(properties.getProperty("term"));
    }

    @Test
    void refusesServerOfAnotherServiceAtPeerAddress() throws IOException {
        try (TestCluster foreign = startForeignCluster()) {
            cluster.stopServer(2);
            DroppingProxy proxy = cluster.redirectPeer(2, foreign);
            waitUntil("the foreign server has been refused repeatedly", () -> proxy.getConnectionCount() > 20);
            proxy.close();

            cluster.startAll();

            assertThat(listKeys(2)).containsExactly("key");
            assertThat(foreign.createClient().list("").join())
                    .extracting(ObjectStore.ObjectSummary::key)
                    .containsExactly("foreign");
        }
    }

    @Test
    void acceptsOwnDiskFromBeforeUpgrade() throws IOException {
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            Files.delete(getIdentityFile(index));
        }
        TestCluster.copyDirectory(cluster.getDataDirectory(2), directory.resolve("copy"));
        cluster.startAll();
        cluster.createClient().put("later", encodeText("value")).join();
        cluster.stopServer(2);
        cluster.deleteDisk(2);
        Files.move(directory.resolve("copy"), cluster.getDataDirectory(2));

        cluster.startAll();

        cluster.stopServer(0);
        assertThat(readText(cluster.createClient(Duration.ofSeconds(30), 2), "later"))
                .isEqualTo("value");
    }

    @Test
    void acceptsNewDiskWithLostAndFoundInRaftDirectory() throws IOException {
        cluster.stopServer(2);
        cluster.deleteDisk(2);
        Files.createDirectories(cluster.getDataDirectory(2).resolve("raft/lost+found"));

        cluster.startAll();

        cluster.stopServer(0);
        assertThat(listKeys(2)).containsExactly("key");
    }

    @Test
    void refusesToStartWithDamagedIdentity() throws IOException {
        cluster.stopServer(0);
        byte[] bytes = Files.readAllBytes(getIdentityFile(0));
        bytes[3] ^= 1;
        Files.write(getIdentityFile(0), bytes);

        assertThatThrownBy(() -> cluster.startServer(0)).hasMessageContaining("service-identity is damaged");
    }
}
