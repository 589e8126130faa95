package io.mergepool.blobserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a data directory that an earlier build wrote: a Raft snapshot, log entries after it, a segment with a deleted
 * body, and a file with one body. bin/create-stored-cluster writes the archive of the current format.
 */
@Timeout(120)
@SlowTest
final class StoredDirectoryTest {
    private static final int CURRENT_FORMAT_VERSION = 3;
    private static final Map<String, Integer> SIZES_BY_KEY =
            new TreeMap<>(Map.of("empty", 0, "in-log", 70_000, "in-snapshot", 100, "large", 1_100_000));

    @TempDir
    private Path directory;

    /** Returns bytes that compress well and differ between pages. */
    private static ByteBuffer createBody(String key) {
        byte[] bytes = new byte[SIZES_BY_KEY.get(key)];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) (key.length() + index / 1_000);
        }
        return ByteBuffer.wrap(bytes);
    }

    private static Path getArchivePath(int formatVersion) {
        return Path.of("src/test/resources/data-directory-v" + formatVersion + ".zip");
    }

    private static void writeArchive(Path clusterDirectory) throws IOException {
        try (TestCluster cluster = new TestCluster(clusterDirectory, 1).startAll()) {
            ObjectStore store = cluster.createClient();
            store.put("deleted", createBody("in-snapshot")).join();
            List.of("empty", "in-snapshot", "large")
                    .forEach(key -> store.put(key, createBody(key)).join());
            cluster.waitForRaftFiles(0, store, names -> names.anyMatch(name -> name.matches("snapshot[.0-9_]+")));
            store.put("in-log", createBody("in-log")).join();
            store.delete(List.of("deleted")).join();
            cluster.stopAll();
            Path archivePath = getArchivePath(CURRENT_FORMAT_VERSION);
            try (FileSystem archive = FileSystems.newFileSystem(archivePath, Map.of("create", "true"))) {
                TestCluster.copyDirectory(cluster.getDataDirectory(0), archive.getPath("data"));
            }
        }
    }

    private TestCluster extractArchive(int formatVersion) throws IOException {
        TestCluster cluster = new TestCluster(directory, 1);
        try (FileSystem archive = FileSystems.newFileSystem(getArchivePath(formatVersion))) {
            TestCluster.copyDirectory(archive.getPath("data"), cluster.getDataDirectory(0));
        }
        return cluster;
    }

    @Test
    @EnabledIfSystemProperty(named = "mergepool.createStoredCluster", matches = "true")
    void createsArchiveOfCurrentFormatVersion() throws IOException {
        assumeFalse(Files.exists(getArchivePath(CURRENT_FORMAT_VERSION)), "The archive exists");
        writeArchive(directory);
    }

    @Test
    void refusesBodiesWithoutTheirHeaderKey() throws IOException {
        try (TestCluster cluster = extractArchive(2).startAll()) {
            cluster.stopAll();
            Path identity = cluster.getDataDirectory(0).resolve("identity");

            Files.writeString(identity, Files.readString(identity).replace("first_file=", "first_file=1"));
            assertThatThrownBy(cluster::startAll).hasMessageContainingAll("header_key", "damaged");
            Files.delete(identity);
            assertThatThrownBy(cluster::startAll).hasMessageContaining("identity is missing");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void opensDirectoryOfFormatVersion(int formatVersion) throws IOException {
        try (TestCluster cluster = extractArchive(formatVersion).startAll()) {
            ObjectStore store = cluster.createClient();
            store.put("new", createBody("in-log")).join();
            cluster.stopAll();
            cluster.startAll();
            assertThat(ByteBuffer.wrap(store.get("new").join().orElseThrow().body()))
                    .isEqualTo(createBody("in-log"));
            store.delete(List.of("new")).join();

            assertHasArchivedObjects(store);
        }
    }

    @Test
    void readsBodiesThatWereNotMountedDuringUpgrade() throws IOException {
        try (TestCluster cluster = extractArchive(2)) {
            Path bodyDirectory = cluster.getDataDirectory(0).resolve("bodies");
            Path volume = Files.move(bodyDirectory, directory.resolve("volume"));
            cluster.startServer(0);
            TestCluster.waitUntil("the start has failed", cluster.getFailure(0)::isDone);
            cluster.stopAll();
            Files.delete(bodyDirectory);
            Files.move(volume, bodyDirectory);

            cluster.startServer(0);

            assertThat(cluster.getMetric(0, "replicas")).isPositive();
            assertHasArchivedObjects(cluster.createClient());
        }
    }

    private static void assertHasArchivedObjects(ObjectStore store) {
        assertThat(store.list("").join())
                .extracting(ObjectStore.ObjectSummary::key)
                .containsExactlyElementsOf(SIZES_BY_KEY.keySet());
        for (String key : SIZES_BY_KEY.keySet()) {
            assertThat(ByteBuffer.wrap(store.get(key).join().orElseThrow().body()))
                    .isEqualTo(createBody(key));
        }
    }

    @Test
    void refusesOtherFormatVersion() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            Files.writeString(
                    Files.createDirectories(cluster.getDataDirectory(0)).resolve("identity"),
                    "format_version=4 name=blob-0 servers=blob-0");

            assertThatThrownBy(cluster::startAll).hasMessageContainingAll("format_version=4", "format_version=3");
        }
    }
}
