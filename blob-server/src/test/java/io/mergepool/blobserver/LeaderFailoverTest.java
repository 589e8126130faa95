package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.encodeText;
import static io.mergepool.blobserver.raft.LeaderFailover.shouldStartElection;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.blob.RaftStatus;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@SlowTest
final class LeaderFailoverTest {
    private static RaftStatus createStatus(long term, long lastEntryIndex, String unresponsiveLeaderName) {
        return RaftStatus.newBuilder()
                .setTerm(term)
                .setLastEntryTerm(1)
                .setLastEntryIndex(lastEntryIndex)
                .setUnresponsiveLeaderName(unresponsiveLeaderName)
                .build();
    }

    @Test
    void selectsOneCandidateWithTheBestLog() {
        RaftStatus shortLog = createStatus(1, 5, "c");
        RaftStatus longLog = createStatus(1, 6, "c");

        assertThat(shouldStartElection("a", longLog, Map.of("b", shortLog), 3)).isTrue();
        assertThat(shouldStartElection("b", shortLog, Map.of("a", longLog), 3)).isFalse();
        assertThat(shouldStartElection("a", longLog, Map.of("b", longLog), 3)).isFalse();
        assertThat(shouldStartElection("b", longLog, Map.of("a", longLog), 3)).isTrue();
    }

    @Test
    void keepsLeaderUnlessMajorityHasLostIt() {
        RaftStatus status = createStatus(1, 6, "c");

        assertThat(shouldStartElection("b", status, Map.of(), 3)).isFalse();
        assertThat(shouldStartElection("b", status, Map.of("a", createStatus(1, 5, "")), 3))
                .isFalse();
        assertThat(shouldStartElection("b", status, Map.of("a", createStatus(2, 5, "c")), 3))
                .isFalse();
        assertThat(shouldStartElection("b", status, Map.of("a", status), 5)).isFalse();
    }

    @Test
    void replacesStoppedLeaderWithoutElectionTimeout(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            // Only server 0 can win an election through its timeout.
            cluster.startServer(0);
            cluster.timing = TestCluster.TIMING.withElectionTimeout(Duration.ofHours(1));
            ObjectStore store = cluster.startAll().createClient();
            store.put("key", encodeText("old")).join();
            assertThat(cluster.waitForLeader()).isZero();

            cluster.stopServer(0);

            assertThat(cluster.waitForLeader()).isNotZero();
            assertThat(ObjectStoreContract.readText(store, "key")).isEqualTo("old");
        }
    }

    @Test
    @Timeout(120)
    void refusesRequestsWithoutWaitingForALeaderIfNoMajorityResponds(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.startServer(0);
            cluster.timing = TestCluster.TIMING.withElectionTimeout(Duration.ofHours(1));
            cluster.startAll();

            cluster.stopServer(1);
            cluster.stopServer(0);

            assertThatThrownBy(cluster.createClient(Duration.ZERO, 2).getAttributes("key")::join)
                    .hasStackTraceContaining("503");
        }
    }
}
