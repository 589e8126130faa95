package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.assertFails;
import static io.mergepool.blobserver.ObjectStoreContract.encodeText;
import static io.mergepool.blobserver.ObjectStoreContract.readText;
import static io.mergepool.blobserver.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorCode;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Servers that stop, are cut off, or return with an empty or old disk. */
@Timeout(180)
@SlowTest
final class RecoveryTest {
    enum DiskDamage {
        EMPTY,
        OLD_COPY
    }

    /** Long enough for the elections that must not succeed. */
    private static final Duration ELECTION_PERIOD = Duration.ofSeconds(2);

    @TempDir
    private Path directory;

    private TestCluster cluster;
    private ObjectStore store;
    private final List<String> acknowledgedKeys = new ArrayList<>();

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, 3).startAll();
        store = cluster.createClient();
        writeObjects(store, 5);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    private void writeObjects(ObjectStore client, int count) {
        for (int index = 0; index < count; index++) {
            String key = "key-" + acknowledgedKeys.size();
            client.put(key, encodeText(key)).join();
            acknowledgedKeys.add(key);
        }
    }

    private void assertNothingLost() {
        assertThat(store.list("").join())
                .extracting(ObjectStore.ObjectSummary::key)
                .containsExactlyInAnyOrderElementsOf(acknowledgedKeys);
        acknowledgedKeys.forEach(key -> assertThat(readText(store, key)).isEqualTo(key));
    }

    private void saveDisk(int index) throws IOException {
        cluster.stopServer(index);
        TestCluster.copyDirectory(cluster.getDataDirectory(index), directory.resolve("copy"));
        cluster.startAll();
    }

    private void damageDisk(int index, DiskDamage damage) throws IOException {
        cluster.stopServer(index);
        cluster.deleteDisk(index);
        if (damage == DiskDamage.OLD_COPY) {
            Files.move(directory.resolve("copy"), cluster.getDataDirectory(index));
        }
    }

    /** Leaves server 0 down, server 1 stopped with a damaged disk, and server 2 running without the last writes. */
    private void loseLastWritesOutsideServer0(DiskDamage damage) throws IOException {
        saveDisk(1);
        cluster.isolateServer(2);
        writeObjects(cluster.createClient(Duration.ofSeconds(30), 0, 1), 20);
        cluster.stopServer(0);
        damageDisk(1, damage);
        cluster.healNetwork();
    }

    @ParameterizedTest
    @EnumSource(DiskDamage.class)
    void damagedServerDoesNotElectLaggingServer(DiskDamage damage) throws IOException {
        loseLastWritesOutsideServer0(damage);
        cluster.startServer(1);

        assertFails(cluster.createClient(ELECTION_PERIOD.multipliedBy(2), 1, 2).list(""), ErrorCode.UNAVAILABLE);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(cluster.isReady(1)).isFalse();

        cluster.startAll();
        cluster.stopServer(0);
        assertNothingLost();
    }

    /** The control: Ratis alone loses the writes in the same scenario. */
    @Test
    void losesWritesWithoutRecoveryGate() throws IOException {
        loseLastWritesOutsideServer0(DiskDamage.OLD_COPY);
        cluster.isRecoveryGateDisabled = true;
        cluster.startServer(1);

        assertThat(store.list("").join()).hasSize(5);
    }

    @ParameterizedTest
    @EnumSource(DiskDamage.class)
    void damagedFollowerCatchesUpUnderUnchangedLeader(DiskDamage damage) throws IOException {
        saveDisk(1);
        if (cluster.waitForLeader() == 1) {
            cluster.stopServer(1);
            cluster.waitForLeader();
            cluster.startAll();
        }
        writeObjects(store, 20);
        damageDisk(1, damage);
        cluster.startAll();
        cluster.stopServer(0);

        writeObjects(store, 1);
        assertNothingLost();
    }

    @Test
    void restoresEveryServerFromSnapshotAfterLogPurge() throws IOException {
        // A new term closes the first log segment, so that a snapshot can replace it.
        cluster.stopAll();
        cluster.startAll();
        writeObjects(store, 2 * TestCluster.TIMING.snapshotEntryCount());
        for (int index = 0; index < 3; index++) {
            cluster.waitForRaftFiles(index, store, names -> names.noneMatch(name -> name.startsWith("log_0-")));
        }

        for (int index = 0; index < 3; index++) {
            damageDisk(index, DiskDamage.EMPTY);
            writeObjects(store, 2);
            cluster.startAll();
        }
        damageDisk(0, DiskDamage.EMPTY);
        cluster.stopAll();
        cluster.startAll();

        assertNothingLost();
    }

    @Test
    void startsAfterTornWriteAtEndOfEveryLog() throws IOException {
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            Path openSegment = cluster.listFiles(index, "raft").stream()
                    .filter(file -> file.getFileName().toString().startsWith("log_inprogress"))
                    .findFirst()
                    .orElseThrow();
            // The length and first bytes of an entry, then the zeros with which Ratis preallocates a segment.
            Files.write(openSegment, Arrays.copyOf(new byte[] {100, 8, 1, 16, 9}, 4096), StandardOpenOption.APPEND);
        }
        cluster.startAll();

        writeObjects(store, 1);
        assertNothingLost();
    }

    @Test
    void deposedLeaderServesNoStaleRead() {
        int oldLeader = cluster.waitForLeader();
        ObjectStore oldLeaderClient = cluster.createClient(Duration.ZERO, oldLeader);
        assertThat(readText(oldLeaderClient, "key-0")).isEqualTo("key-0");

        cluster.isolateServer(oldLeader);
        // The server still considers itself the leader, so the read must need a majority.
        assertFails(oldLeaderClient.getAttributes("key-0"), ErrorCode.UNAVAILABLE);
        store.put("key-0", encodeText("new")).join();
        assertFails(oldLeaderClient.get("key-0"), ErrorCode.UNAVAILABLE);

        cluster.healNetwork();
        waitUntil("the old leader has rejoined", () -> cluster.isReady(oldLeader));
        assertThat(readText(cluster.createClient(Duration.ofSeconds(30), oldLeader), "key-0"))
                .isEqualTo("new");
    }
}
