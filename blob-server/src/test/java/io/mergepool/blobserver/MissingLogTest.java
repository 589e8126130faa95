package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.assertFails;
import static io.mergepool.blobserver.ObjectStoreContract.encodeText;
import static io.mergepool.blobserver.ObjectStoreContract.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergepool.blobserver.disk.DataDirectory;
import io.mergepool.common.ErrorCode;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that start without their Raft log, its end, or the bodies that it references. */
@Timeout(180)
@SlowTest
final class MissingLogTest {
    enum SegmentDamage {
        MISSING,
        TRUNCATED,
        ZEROED_HEADER
    }

    private static final String GROUP_DIRECTORY = "raft/" + DataDirectory.RAFT_GROUP_UUID;
    /** Long enough for the elections that must not succeed. */
    private static final Duration ELECTION_PERIOD = Duration.ofSeconds(5);

    @TempDir
    private Path directory;

    private TestCluster cluster;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    /** Leaves stopped servers that each hold a body. */
    private void createService(int serverCount) throws IOException {
        cluster = new TestCluster(directory, serverCount).startAll();
        writeObjectsAndStop(serverCount);
    }

    private void writeObjectsAndStop(int serverCount) throws IOException {
        for (int index = 0; index < serverCount; index++) {
            cluster.createClient(Duration.ofSeconds(30), index)
                    .put("key-" + index, encodeText("value"))
                    .join();
        }
        TestCluster.waitUntil(
                "all servers have all entries", () -> cluster.sumMetric("objects") == (long) serverCount * serverCount);
        cluster.stopAll();
    }

    private void unmountDirectory(int index, String relativePath) throws IOException {
        Path path = cluster.getDataDirectory(index).resolve(relativePath);
        Files.move(path, directory.resolve("volume-" + index));
        Files.createDirectory(path);
    }

    private void mountDirectory(int index, String relativePath) throws IOException {
        Path path = cluster.getDataDirectory(index).resolve(relativePath);
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(directory.resolve("volume-" + index), path);
    }

    private void startAndAssertUnavailable() throws IOException {
        for (int index = 0; index < 3; index++) {
            cluster.startServer(index);
        }
        assertFails(cluster.createClient(ELECTION_PERIOD, 0, 1, 2).list(""), ErrorCode.UNAVAILABLE);
        assertThat(cluster.findLeader()).isEmpty();
        cluster.stopAll();
    }

    private void startAndAssertObjects(int objectCount) throws IOException {
        cluster.startAll();
        for (int index = 0; index < objectCount; index++) {
            assertThat(readText(cluster.createClient(), "key-" + index)).isEqualTo("value");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void electsNoLeaderUntilLogsAreRestored(boolean hasServiceIdentity, boolean isDirectoryTrusted) throws IOException {
        String relativePath = hasServiceIdentity ? GROUP_DIRECTORY : "raft";
        createService(3);
        for (int index = 0; index < 3; index++) {
            unmountDirectory(index, relativePath);
        }
        cluster.isRecoveryGateDisabled = isDirectoryTrusted;

        startAndAssertUnavailable();

        for (int index = 0; index < 3; index++) {
            mountDirectory(index, relativePath);
        }
        startAndAssertObjects(3);
    }

    @Test
    void emptyServersDoNotOutvoteServerWithBodies() throws IOException {
        createService(3);
        unmountDirectory(0, "raft");
        cluster.deleteDisk(1);
        cluster.deleteDisk(2);

        startAndAssertUnavailable();
    }

    @Test
    void electsOnlyRemainingLogOnlyIfTrusted() throws IOException {
        createService(3);
        unmountDirectory(0, "raft");
        unmountDirectory(1, "raft");

        startAndAssertUnavailable();

        for (int index = 0; index < 2; index++) {
            MoreFiles.deleteRecursively(
                    cluster.getDataDirectory(index).resolve("raft"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        assertRecoveryFromLastServer();
    }

    /** Starts the majority without a log first, so that it has time to form a service or elect a leader. */
    private void assertRecoveryFromLastServer() throws IOException {
        cluster.isRecoveryGateDisabled = true;
        cluster.startServer(0);
        cluster.startServer(1);
        assertFails(cluster.createClient(ELECTION_PERIOD, 0, 1).list(""), ErrorCode.UNAVAILABLE);
        startAndAssertObjects(3);
    }

    @Test
    void electsRemainingLogThatHasSnapshot() throws IOException {
        createServiceWithSnapshots();
        unmountDirectory(0, "raft");
        unmountDirectory(1, "raft");

        assertRecoveryFromLastServer();
    }

    @Test
    void electsNoLogPrefixAfterInterruptedRecovery() throws IOException {
        createServiceWithLaterSegment();
        cluster.isRecoveryGateDisabled = true;
        for (int index = 0; index < 2; index++) {
            damageOpenSegment(index, SegmentDamage.MISSING);
            unmountDirectory(index, GROUP_DIRECTORY);
            cluster.startServer(index);
            cluster.stopServer(index);
            // Leaves the state of an interrupted catch-up: a start without a log, then a prefix.
            mountDirectory(index, GROUP_DIRECTORY);
        }

        assertRecoveryFromLastServer();

        assertThat(readText(cluster.createClient(), "later")).isEqualTo("value");
    }

    @Test
    void electsNoShortenedLogAtTrustedStart() throws IOException {
        createServiceWithLaterSegment();
        damageOpenSegment(0, SegmentDamage.MISSING);
        damageOpenSegment(1, SegmentDamage.MISSING);

        assertRecoveryFromLastServer();

        assertThat(readText(cluster.createClient(), "later")).isEqualTo("value");
    }

    @Test
    void startsTrustedMajorityWithoutThirdServerAfterCatchUp() throws IOException {
        cluster = new TestCluster(directory, 3);
        cluster.isRecoveryGateDisabled = true;
        cluster.startAll();
        TestCluster.waitUntil(
                "no server has a recovery marker",
                () -> IntStream.range(0, 3)
                        .noneMatch(index ->
                                Files.exists(cluster.getDataDirectory(index).resolve("raft/recovery-marker"))));
        writeObjectsAndStop(3);

        cluster.startServer(0);
        cluster.startServer(1);

        assertThat(cluster.createClient(Duration.ofSeconds(60), 0, 1).list("").join())
                .hasSize(3);
    }

    /** Like {@link #createService}, but each server also has a snapshot, which precedes the objects. */
    private void createServiceWithSnapshots() throws IOException {
        cluster = new TestCluster(directory, 3).startAll();
        waitForSnapshots();
        writeObjectsAndStop(3);
    }

    private void waitForSnapshots() {
        for (int index = 0; index < 3; index++) {
            cluster.waitForRaftFiles(
                    index, cluster.createClient(), names -> names.anyMatch(name -> name.matches("snapshot[.0-9_]+")));
        }
    }

    /** Keeps a copy of raft/ for {@link #mountDirectory}. */
    private void deleteLogSegments(int index) throws IOException {
        TestCluster.copyDirectory(
                cluster.getDataDirectory(index).resolve("raft"), directory.resolve("volume-" + index));
        for (Path file : cluster.listFiles(index, "raft")) {
            if (file.getFileName().toString().startsWith("log_")) {
                Files.delete(file);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electsNoLeaderFromSnapshotsWithoutLogSegments(boolean isDirectoryTrusted) throws IOException {
        createServiceWithSnapshots();
        for (int index = 0; index < 3; index++) {
            deleteLogSegments(index);
        }
        cluster.isRecoveryGateDisabled = isDirectoryTrusted;

        startAndAssertUnavailable();

        for (int index = 0; index < 3; index++) {
            mountDirectory(index, "raft");
        }
        startAndAssertObjects(3);
    }

    @Test
    void electsRemainingLogInsteadOfSnapshotsIfTrusted() throws IOException {
        createServiceWithSnapshots();
        deleteLogSegments(0);
        deleteLogSegments(1);

        assertRecoveryFromLastServer();
    }

    @Test
    void restoresLogSegmentsOfOneServer() throws IOException {
        createServiceWithSnapshots();
        deleteLogSegments(0);

        startAndAssertObjects(3);
    }

    @Test
    void restoresLogOfOneServer() throws IOException {
        createService(3);
        unmountDirectory(0, "raft");

        startAndAssertObjects(3);
    }

    @Test
    void refusesEveryStartOfSingleServerWithEmptyGroupDirectory() throws IOException {
        createService(1);
        unmountDirectory(0, GROUP_DIRECTORY);

        for (int startCount = 0; startCount < 2; startCount++) {
            assertThatThrownBy(() -> cluster.startServer(0)).hasMessageContaining("the log is empty");
        }

        mountDirectory(0, GROUP_DIRECTORY);
        startAndAssertObjects(1);
    }

    /** The first segment is intact, so the log is not empty. */
    @ParameterizedTest
    @EnumSource(SegmentDamage.class)
    void refusesSingleServerThatLacksAcknowledgedEntries(SegmentDamage damage) throws IOException {
        createService(1);
        cluster.startAll().createClient().put("later", encodeText("value")).join();
        cluster.stopAll();
        damageOpenSegment(0, damage);

        for (boolean isDirectoryTrusted : List.of(false, true)) {
            cluster.isRecoveryGateDisabled = isDirectoryTrusted;
            assertThatThrownBy(() -> cluster.startServer(0))
                    .hasMessageContaining("Acknowledged log entries are missing");
        }

        Files.delete(cluster.getDataDirectory(0).resolve("commit-index"));
        startAndAssertObjects(1);
    }

    private void damageOpenSegment(int index, SegmentDamage damage) throws IOException {
        Path segment = findOpenSegment(index);
        byte[] bytes = Files.readAllBytes(segment);
        switch (damage) {
            case MISSING -> Files.delete(segment);
            case TRUNCATED -> Files.write(segment, Arrays.copyOf(bytes, bytes.length - 10));
            case ZEROED_HEADER -> Files.write(segment, new byte[16], StandardOpenOption.WRITE);
        }
    }

    /** Like {@link #createService}, but the key "later" is in a later segment than the other keys. Returns the leader's index. */
    private int createServiceWithLaterSegment() throws IOException {
        createService(3);
        cluster.startAll().createClient().put("later", encodeText("value")).join();
        TestCluster.waitUntil("all servers have all entries", () -> cluster.sumMetric("objects") == 12);
        // The leader stops last, because an election would close the segment.
        int leaderIndex = cluster.waitForLeader();
        for (int offset = 1; offset <= 3; offset++) {
            cluster.stopServer((leaderIndex + offset) % 3);
        }
        return leaderIndex;
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSING", "ZEROED_HEADER"})
    void electsNoLeaderUntilLastSegmentIsRestored(SegmentDamage damage) throws IOException {
        createServiceWithLaterSegment();
        TestCluster.copyDirectory(cluster.getDataDirectory(0).resolve("raft"), directory.resolve("volume-0"));
        for (int index = 0; index < 3; index++) {
            damageOpenSegment(index, damage);
        }
        // The file of one server is sufficient.
        Files.deleteIfExists(cluster.getDataDirectory(0).resolve("commit-index"));
        Files.deleteIfExists(cluster.getDataDirectory(1).resolve("commit-index"));

        for (int startCount = 0; startCount < 2; startCount++) {
            startAndAssertUnavailable();
        }

        mountDirectory(0, "raft");
        startAndAssertObjects(3);
        assertThat(readText(cluster.createClient(), "later")).isEqualTo("value");
    }

    @Test
    void restoresLastSegmentsOfMajorityFromIntactServer() throws IOException {
        // Only the leader is certain to have every committed entry.
        int leaderIndex = createServiceWithLaterSegment();
        damageOpenSegment((leaderIndex + 1) % 3, SegmentDamage.MISSING);
        damageOpenSegment((leaderIndex + 2) % 3, SegmentDamage.TRUNCATED);

        assertThat(readText(cluster.startAll().createClient(), "later")).isEqualTo("value");
    }

    @Test
    void acceptsLossOfLastSegmentsAfterOneTrustedStart() throws IOException {
        createServiceWithLaterSegment();
        for (int index = 0; index < 3; index++) {
            damageOpenSegment(index, SegmentDamage.MISSING);
        }

        for (boolean isDirectoryTrusted : List.of(true, false)) {
            cluster.isRecoveryGateDisabled = isDirectoryTrusted;
            cluster.startAll().stopAll();
        }

        startAndAssertObjects(3);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "3, 2", "3, 3"})
    void refusesStartWithoutBodyVolume(int serverCount, int unmountedCount) throws IOException {
        createService(serverCount);
        for (int index : IntStream.range(0, unmountedCount).toArray()) {
            unmountDirectory(index, "bodies");
            for (int startCount = 0; startCount < 2; startCount++) {
                assertThatThrownBy(() -> cluster.startServer(index)).hasMessageContaining("Mount or restore it");
            }
        }

        for (int index = 0; index < unmountedCount; index++) {
            mountDirectory(index, "bodies");
        }
        startAndAssertObjects(serverCount);
    }

    /** Leaves the directories as a release without volume markers wrote them. */
    private void deleteVolumeMarkers(int serverCount) throws IOException {
        for (int index = 0; index < serverCount; index++) {
            Files.deleteIfExists(cluster.getDataDirectory(index).resolve("volume-marker-created"));
            Files.deleteIfExists(cluster.getDataDirectory(index).resolve("bodies/volume-marker"));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2", "3, 3"})
    void refusesWritesAfterUpgradeWithoutBodyVolume(int serverCount, int unmountedCount) throws IOException {
        createService(serverCount);
        deleteVolumeMarkers(serverCount);
        for (int index = 0; index < serverCount; index++) {
            if (index < unmountedCount) {
                unmountDirectory(index, "bodies");
            }
            cluster.startServer(index);
        }
        for (int index : IntStream.range(0, serverCount).toArray()) {
            TestCluster.waitUntil(
                    "the start has ended", () -> cluster.getFailure(index).isDone() || cluster.isReady(index));
        }

        for (int index = 0; index < serverCount; index++) {
            assertFails(
                    cluster.createClient(Duration.ZERO, index).put("later", encodeText("value")),
                    ErrorCode.UNAVAILABLE);
        }
        for (int index = 0; index < unmountedCount; index++) {
            assertThat(cluster.getFailure(index).getNow("")).contains("Mount or restore it");
            cluster.stopServer(index);
            assertThat(cluster.listFiles(index, "bodies")).isEmpty();
            mountDirectory(index, "bodies");
        }
        startAndAssertObjects(serverCount);
    }

    @Test
    void marksBodyVolumesAtUpgradeOfEmptyService() throws IOException {
        cluster = new TestCluster(directory, 3).startAll();
        cluster.stopAll();
        deleteVolumeMarkers(3);

        cluster.startAll();
        writeObjectsAndStop(3);

        unmountDirectory(0, "bodies");
        assertThatThrownBy(() -> cluster.startServer(0)).hasMessageContaining("Mount or restore it");
    }

    @Test
    void fetchesBodiesAfterReplacedVolumeIsMarked() throws IOException {
        createService(3);
        unmountDirectory(0, "bodies");
        Files.createFile(cluster.getDataDirectory(0).resolve("bodies/volume-marker"));

        startAndAssertObjects(3);

        TestCluster.waitUntil("server 0 has fetched a body", () -> cluster.getMetric(0, "fetched.replicas") > 0);
    }

    /** The last {@code snapshotCount} servers have a snapshot with the key "later" and no log, and the others an earlier log. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void electsSnapshotThatIsLaterThanRemainingLogsIfTrusted(int snapshotCount) throws IOException {
        createService(3);
        int logCount = 3 - snapshotCount;
        for (int index = 0; index < logCount; index++) {
            TestCluster.copyDirectory(
                    cluster.getDataDirectory(index).resolve("raft"), directory.resolve("volume-" + index));
        }
        cluster.startAll().createClient().put("later", encodeText("value")).join();
        waitForSnapshots();
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            if (index < logCount) {
                mountDirectory(index, "raft");
            } else {
                deleteLogSegments(index);
            }
        }
        cluster.isRecoveryGateDisabled = true;

        startAndAssertObjects(3);

        assertThat(cluster.createClient().list("later").join()).hasSize(1);
        assertThat(readText(cluster.createClient(), "later")).isEqualTo("value");
    }

    @Test
    @ExpectedFailure(
            "Without commit-index, a lost last segment cannot be distinguished from a crash before its creation")
    void servesNoEarlierStateWithoutLastSegmentsAndCommitIndexes() throws IOException {
        createServiceWithLaterSegment();
        for (int index = 0; index < 3; index++) {
            damageOpenSegment(index, SegmentDamage.MISSING);
            Files.delete(cluster.getDataDirectory(index).resolve("commit-index"));
            cluster.startServer(index);
        }

        boolean hasServedEarlierState = cluster.createClient()
                .list("later")
                .handle((objects, error) -> error == null && objects.isEmpty())
                .join();

        assertThat(hasServedEarlierState).isFalse();
    }

    @Test
    void startsSingleServerWithDamagedCommitIndex() throws IOException {
        createService(1);
        Files.write(cluster.getDataDirectory(0).resolve("commit-index"), new byte[] {1}, StandardOpenOption.WRITE);

        startAndAssertObjects(1);
    }

    @Test
    void truncatesTornEntryOfTrustedSingleServer() throws IOException {
        createService(1);
        Files.write(findOpenSegment(0), Arrays.copyOf(new byte[] {100, 8, 1, 16, 9}, 4096), StandardOpenOption.APPEND);
        cluster.isRecoveryGateDisabled = true;

        startAndAssertObjects(1);
    }

    private Path findOpenSegment(int index) throws IOException {
        return cluster.listFiles(index, "raft").stream()
                .filter(file -> file.getFileName().toString().startsWith("log_inprogress"))
                .findFirst()
                .orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void completesFirstStartThatStoredNoEntry(int serverCount) throws IOException {
        cluster = new TestCluster(directory, serverCount).startAll();
        cluster.stopAll();
        for (int index = 0; index < serverCount; index++) {
            for (Path file : cluster.listFiles(index, "")) {
                if (file.getFileName().toString().matches("log_.*|commit-index|raft-meta\\.conf")) {
                    Files.delete(file);
                }
            }
        }

        assertThat(cluster.startAll()
                        .createClient()
                        .putIfAbsent("key", encodeText("value"))
                        .join())
                .isPresent();
    }
}
