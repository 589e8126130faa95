package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.encodeText;
import static io.mergepool.blobserver.ObjectStoreContract.readText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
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

/** Damaged, slow and hung disks under one server's Raft state. */
@Timeout(180)
@Isolated("Ratis's code injection is global")
@SlowTest
final class RaftDiskFaultTest {
    private static final String RUN_LOG_WORKER = "SegmentedRaftLogWorker.runWorker";
    private static final String APPEND_ENTRIES = "RaftServerImpl.appendEntries";
    private static final String REQUEST_VOTE = "RaftServerImpl.requestVote";

    private final CompletableFuture<Boolean> diskRecovery = new CompletableFuture<>();
    private TestCluster cluster;
    private ObjectStore store;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 3).startAll();
        store = cluster.createClient();
        store.put("key", encodeText("value")).join();
    }

    @AfterEach
    void stopCluster() throws IOException {
        diskRecovery.complete(true);
        CodeInjectionForTesting.remove(RUN_LOG_WORKER);
        CodeInjectionForTesting.remove(APPEND_ENTRIES);
        CodeInjectionForTesting.remove(REQUEST_VOTE);
        cluster.close();
    }

    private List<Path> listRaftFiles(int serverIndex, String namePattern) throws IOException {
        return cluster.listFiles(serverIndex, "raft").stream()
                .filter(file -> file.getFileName().toString().matches(namePattern))
                .toList();
    }

    @Test
    void refusesToStartWithoutFirstLogSegment() throws IOException {
        // A new term closes the first segment.
        cluster.stopAll();
        cluster.startAll();
        cluster.stopServer(0);
        for (Path snapshotFile : listRaftFiles(0, "snapshot.*")) {
            Files.delete(snapshotFile);
        }
        for (Path segment : listRaftFiles(0, "log_0-.*")) {
            Files.write(segment, new byte[0]);
        }

        assertThatThrownBy(() -> cluster.startServer(0))
                .hasMessageContainingAll("Log entries are missing", "delete it");
    }

    /** Leaves server 0 stopped and empty, so that it needs a snapshot. */
    private void deleteDiskAfterLogPurge() throws IOException {
        cluster.stopAll();
        cluster.startAll();
        for (int index = 0; index < 3; index++) {
            cluster.waitForRaftFiles(index, store, names -> names.noneMatch(name -> name.startsWith("log_0-")));
        }
        cluster.stopServer(0);
        cluster.deleteDisk(0);
    }

    /** Ratis itself notices the damage only if the log still has an entry with the membership. */
    @Test
    void refusesToStartWithDamagedMembership() throws IOException {
        deleteDiskAfterLogPurge();
        cluster.waitForLeader();
        for (int index = 0; index < 2 * TestCluster.TIMING.snapshotEntryCount(); index++) {
            store.getAttributes("key").join();
        }
        cluster.startAll();
        cluster.stopServer(0);
        for (Path file : listRaftFiles(0, "raft-meta.conf")) {
            Files.writeString(file, Files.readString(file, ISO_8859_1).replace("blob-1", "blob-5"), ISO_8859_1);
        }

        assertThatThrownBy(() -> cluster.startServer(0))
                .hasMessageContainingAll("Cannot load the Raft state", "delete it");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesDamagedSnapshotForEmptyServer(boolean isDeleted) throws IOException {
        deleteDiskAfterLogPurge();
        for (int index : List.of(1, 2)) {
            for (Path snapshotFile : listRaftFiles(index, "snapshot[.0-9_]+")) {
                if (isDeleted) {
                    Files.delete(snapshotFile);
                } else {
                    Files.write(snapshotFile, new byte[] {-1}, StandardOpenOption.WRITE);
                }
            }
        }

        cluster.startAll();

        assertThat(readText(cluster.createClient(Duration.ofSeconds(30), 0), "key"))
                .isEqualTo("value");
        assertThat(cluster.listFiles(0, "raft"))
                .noneMatch(file -> file.getParent().getParent().endsWith("tmp"));
    }

    /** Three syncs, each within the election timeout, as the flag's description allows. */
    @Test
    void electsLeaderWhenVoteTakesSeveralSlowSyncs() throws IOException {
        int leaderIndex = cluster.waitForLeader();
        CodeInjectionForTesting.put(REQUEST_VOTE, (_, _, _) -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3 * 200));
            return true;
        });

        cluster.stopServer(leaderIndex);

        assertThat(cluster.waitForLeader()).isNotEqualTo(leaderIndex);
    }

    /** Ratis's log worker can be held only at its start, so all wait until the first leader is known. */
    @Test
    void replacesLeaderWhoseDiskHangs() throws Exception {
        cluster.stopAll();
        CompletableFuture<String> leaderName = new CompletableFuture<>();
        CodeInjectionForTesting.put(APPEND_ENTRIES, (_, leaderId, _) -> leaderName.complete(leaderId.toString()));
        CodeInjectionForTesting.put(
                RUN_LOG_WORKER,
                (serverId, _, _) -> !serverId.toString().equals(leaderName.join()) || diskRecovery.join());
        for (int index = 0; index < 3; index++) {
            cluster.startServer(index);
        }
        int leaderIndex = List.of(TestCluster.getName(0), TestCluster.getName(1), TestCluster.getName(2))
                .indexOf(leaderName.get());

        ObjectStore others = cluster.createClient(Duration.ofSeconds(60), (leaderIndex + 1) % 3, (leaderIndex + 2) % 3);

        assertThat(readText(others, "key")).isEqualTo("value");
        assertThat(cluster.isReady(leaderIndex)).isFalse();
    }
}
