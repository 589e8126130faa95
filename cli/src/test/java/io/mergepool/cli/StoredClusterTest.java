package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.TableReference;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the committed bucket of a cluster of each released format version, which crashed. It holds a catalog, leases,
 * manifests, base files, delta files with tombstones, and rows that are only in the WAL. From version 2 on it also holds
 * an altered table with a version column, a dropped partition, and the ids of requests. From version 4 on it also holds the
 * files of two bulk commits, and edits of a table just before the crash.
 */
@SlowTest
class StoredClusterTest {
    private static final String BUCKET_PREFIX = "bucket/";
    private static final String TOKEN_ENTRY = "tenant-token.txt";
    private static final String ORDERS_ENTRY = "expected-orders.csv";
    private static final String TENANT_NAME = "stored";

    private static final String CREATE_SAMPLES = """
            CREATE TABLE samples (
              name VARCHAR, flag BOOLEAN, quantity INT, total BIGINT, rate DOUBLE, price DECIMAL(38, 10),
              sale_date DATE, seen_at TIMESTAMP, PRIMARY KEY (name)
            ) WITH (shard_count = 1)""";
    private static final String SAMPLES_HEADER = "name,flag,quantity,total,rate,price,sale_date,seen_at\n";
    private static final String SAMPLE_VALUES =
            ",true,-2147483648,9223372036854775807,NaN,-1234567890123456789012345678.0123456789,1969-12-31,2026-11-11T01:02:03.000004Z\n";

    private static final String CREATE_ACCOUNTS = """
            CREATE TABLE staging (day DATE, id INT, lsn BIGINT, note VARCHAR, amount BIGINT, PRIMARY KEY (day, id))
              PARTITION BY (day) WITH (version_column = lsn, shard_count = 2);
            INSERT INTO staging VALUES
              ('2026-01-01', 1, 5, 'a', 10), ('2026-01-02', 2, 5, 'b', 20), ('2026-01-02', 3, 5, 'c', 30);
            DELETE FROM staging WHERE id = 3;
            ALTER TABLE staging DROP COLUMN note;
            ALTER TABLE staging RENAME COLUMN amount TO balance;
            ALTER TABLE staging ADD COLUMN note VARCHAR;
            ALTER TABLE staging DROP PARTITION (day = DATE '2026-01-01');
            ALTER TABLE staging RENAME TO accounts""";

    /** A statement without a record, one with a record, and one with staged rows. Adds 3 to the balance of id 2. */
    private static final String CHANGE_ACCOUNTS = """
            UPDATE accounts SET balance = balance + 1 WHERE day = '2026-01-02' AND id = 2;
            UPDATE accounts SET balance = balance + (SELECT max(id) FROM accounts);
            INSERT INTO accounts (day, id, lsn, balance) SELECT day, id, lsn + 1, balance FROM accounts""";

    /** The last statement exceeds one commit record. Its rows have the ids 1 to 81. */
    private static final String CREATE_DOCUMENTS = """
            CREATE TABLE documents (id INT PRIMARY KEY, body VARCHAR) WITH (shard_count = 2);
            INSERT INTO documents VALUES (0, '%s');
            INSERT INTO documents WITH digits AS (SELECT * FROM (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8)) AS v (digit))
              SELECT 1 + 9 * a.digit + b.digit, body || a.digit || b.digit FROM documents, digits a, digits b""".formatted("x".repeat(1_000_000));

    private static final String CREATE_VISITS = """
            CREATE TABLE visits (day DATE, id INT, PRIMARY KEY (day, id)) PARTITION BY (day) WITH (shard_count = 2);
            INSERT INTO visits VALUES ('2026-01-01', 1), ('2026-01-01', 2), ('2026-01-02', 3)""";
    private static final String EDIT_VISITS = """
            ALTER TABLE visits DROP PARTITION (day = DATE '2026-01-01');
            ALTER TABLE visits ADD COLUMN page VARCHAR;
            INSERT INTO visits VALUES ('2026-01-01', 2, '0f8fad5b-d9cb-469f-a165-70867728950e')""";

    @Test
    @EnabledIfSystemProperty(named = "mergepool.createStoredCluster", matches = "true")
    void createsArchiveOfCurrentFormatVersion() throws Exception {
        assumeFalse(Files.exists(getArchivePath(StoredMessages.FORMAT_VERSION)), "The archive exists");
        writeArchive(createEntries());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void opensBucketOfFormatVersion(int formatVersion) throws Exception {
        Map<String, byte[]> entries = readArchive(formatVersion);
        try (TestCluster cluster = createCluster()) {
            startFromArchive(cluster, entries);
            String expectedOrders = new String(entries.get(ORDERS_ENTRY), StandardCharsets.UTF_8);
            String expectedAccounts = "day,id,lsn,balance,note\n2026-01-02,2,7,26,\n";

            assertTables(cluster, expectedOrders);
            assertThat(cluster.runSql(TENANT_NAME, "SELECT * FROM accounts")).isEqualTo(expectedAccounts);

            cluster.runSql(TENANT_NAME, "INSERT INTO accounts VALUES ('2026-01-02', 3, 4, 30, 'late')");
            cluster.runCommand("tenant", "resume-compaction", TENANT_NAME).requireOutput();
            cluster.compactOrders(TENANT_NAME);
            cluster.runCommand("compact", "--tenant", TENANT_NAME, "--table=accounts", "--wait")
                    .requireOutput();

            assertTables(cluster, expectedOrders);
            assertThat(cluster.runSql(TENANT_NAME, "SELECT * FROM accounts")).isEqualTo(expectedAccounts);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void keepsBulkCommitTableEditsAndRequestIds(int formatVersion) throws Exception {
        try (TestCluster cluster = createCluster()) {
            startFromArchive(cluster, readArchive(formatVersion));

            changeAccounts(cluster, "flushed");
            changeAccounts(cluster, "unflushed");

            assertThat(cluster.runSql(TENANT_NAME, "SELECT lsn, balance FROM accounts"))
                    .isEqualTo("lsn,balance\n7,26\n");
            assertThat(cluster.runSql(TENANT_NAME, "SELECT * FROM visits ORDER BY id"))
                    .isEqualTo("day,id,page\n2026-01-01,2,0f8fad5b-d9cb-469f-a165-70867728950e\n2026-01-02,3,\n");
            assertThat(listFiles(cluster, "documents")).anyMatch(file -> file.getSequenceOffset() > 0);
            assertThat(cluster.runSql(TENANT_NAME, """
                    SELECT left(body, 1) AS letter, count(*) AS row_count, max(id) AS id FROM documents
                    GROUP BY 1 ORDER BY 1""")).isEqualTo("letter,row_count,id\nx,70,70\ny,89,160\n");
            cluster.runCommand("table", "verify", "--tenant", TENANT_NAME, "--table=documents")
                    .requireOutput();
        }
    }

    @Test
    void opensBucketOfFormatVersion1() throws Exception {
        Map<String, byte[]> entries = readArchive(1);
        try (TestCluster cluster = createCluster()) {
            startFromArchive(cluster, entries);
            String expectedOrders = new String(entries.get(ORDERS_ENTRY), StandardCharsets.UTF_8);

            assertTables(cluster, expectedOrders);
            assertThat(cluster.fetchRows("table", "files", "--tenant", TENANT_NAME, "--table=orders")
                            .findValuesAsText("kind"))
                    .containsOnly("base", "delta");
            assertThat(countUnindexedFiles(cluster)).isPositive();

            cluster.runCommand("tenant", "resume-compaction", TENANT_NAME).requireOutput();
            TestCluster.waitUntil("the pool has added the key indexes", () -> countUnindexedFiles(cluster) == 0);
            assertTables(cluster, expectedOrders);
            cluster.compactOrders(TENANT_NAME);
            cluster.runCommand("compact", "--tenant", TENANT_NAME, "--table=samples", "--wait")
                    .requireOutput();
            assertTables(cluster, expectedOrders);
        }
    }

    private static void startFromArchive(TestCluster cluster, Map<String, byte[]> entries) throws Exception {
        uploadBucket(cluster, entries);
        cluster.getLocalCluster()
                .saveTenantToken(TENANT_NAME, new String(entries.get(TOKEN_ENTRY), StandardCharsets.UTF_8));
        cluster.runCommand("cluster", "start").requireOutput();
    }

    private static void changeAccounts(TestCluster cluster, String producerId) {
        cluster.runCommand("sql", "--tenant", TENANT_NAME, "--producer-id", producerId, CHANGE_ACCOUNTS)
                .requireOutput();
    }

    private static long countUnindexedFiles(TestCluster cluster) throws IOException {
        return listFiles(cluster, "orders").stream()
                .filter(file -> file.getKind() == FileKind.BASE && file.getKeyIndexOffset() == 0)
                .count();
    }

    private static List<FileMetadata> listFiles(TestCluster cluster, String tableName) throws IOException {
        LocalCluster processes = cluster.getLocalCluster();
        TableReference table = TableReference.newBuilder()
                .setTenantName(TENANT_NAME)
                .setTableName(tableName)
                .build();
        try (MergepoolClient client = processes.connect(processes.loadTenantToken(TENANT_NAME))) {
            return client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table).getManifestsList().stream()
                    .flatMap(manifest -> manifest.getFilesList().stream())
                    .toList();
        }
    }

    private static void assertTables(TestCluster cluster, String expectedOrders) {
        assertThat(cluster.readOrders(TENANT_NAME)).isEqualTo(expectedOrders);
        assertThat(cluster.runSql(TENANT_NAME, "SELECT * FROM samples ORDER BY name"))
                .isEqualTo(SAMPLES_HEADER + formatSamples("base") + formatSamples("delta") + formatSamples("wal"));
        cluster.runCommand("table", "verify", "--tenant", TENANT_NAME, "--table=orders")
                .requireOutput();
    }

    private static Map<String, byte[]> createEntries() throws Exception {
        try (TestCluster cluster = createCluster()) {
            LocalCluster processes = cluster.getLocalCluster();
            OrdersModel model = new OrdersModel();
            processes.start();
            String token = processes.createTenant(TENANT_NAME);
            cluster.runSql(TENANT_NAME, TestCluster.CREATE_ORDERS + ";" + CREATE_SAMPLES);

            writeRows(cluster, model, "base");
            cluster.compactOrders(TENANT_NAME);
            cluster.runCommand("compact", "--tenant", TENANT_NAME, "--table=samples", "--wait")
                    .requireOutput();
            cluster.runSql(TENANT_NAME, CREATE_DOCUMENTS);
            loadDocuments(cluster);
            cluster.runCommand("tenant", "pause-compaction", TENANT_NAME).requireOutput();
            cluster.runSql(TENANT_NAME, "DELETE FROM documents WHERE id IN (7, 77)");
            cluster.runSql(TENANT_NAME, CREATE_ACCOUNTS + ";" + CREATE_VISITS);
            changeAccounts(cluster, "flushed");
            writeRows(cluster, model, "delta");
            processes.stop();
            processes.start();
            changeAccounts(cluster, "unflushed");
            writeRows(cluster, model, "wal");
            cluster.runSql(TENANT_NAME, EDIT_VISITS);
            for (ProcessStatus process : processes.listProcesses()) {
                if (process.role() != Role.BLOB_SERVER) {
                    processes.signalProcess(process.name(), Signal.KILL);
                }
            }

            Map<String, byte[]> entries = new TreeMap<>();
            entries.put(TOKEN_ENTRY, token.getBytes(StandardCharsets.UTF_8));
            entries.put(ORDERS_ENTRY, model.formatCsv().getBytes(StandardCharsets.UTF_8));
            try (S3ObjectStore store = cluster.openStore()) {
                for (ObjectSummary object : store.list("").join()) {
                    entries.put(
                            BUCKET_PREFIX + object.key(),
                            store.get(object.key()).join().orElseThrow().body());
                }
            }
            return entries;
        }
    }

    /** Writes the ids 71 to 160 in a blind bulk commit. A row that is written while it waits gives its files a sequence_offset. */
    private static void loadDocuments(TestCluster cluster) throws Exception {
        Path file = Files.writeString(
                cluster.getLocalCluster().getDataDirectory().resolve("documents.csv"),
                IntStream.rangeClosed(71, 160)
                        .mapToObj(id -> id + "," + "y".repeat(1_000_000) + id + "\n")
                        .collect(Collectors.joining("", "id,body\n", "")));
        cluster.runCommand("tenant", "pause-compaction", TENANT_NAME).requireOutput();
        CompletableFuture<CommandResult> load = CompletableFuture.supplyAsync(
                () -> cluster.runCommand("load", "--tenant", TENANT_NAME, "--table=documents", file.toString()),
                Thread::startVirtualThread);
        TestCluster.waitUntil("both shards have the begin record", () -> countOpenBulkCommits(cluster) == 2);
        cluster.runSql(TENANT_NAME, "INSERT INTO documents VALUES (160, 'replaced')");
        cluster.runCommand("tenant", "resume-compaction", TENANT_NAME).requireOutput();
        load.join().requireOutput();
    }

    private static long countOpenBulkCommits(TestCluster cluster) {
        try (S3ObjectStore store = cluster.openStore()) {
            return store.list("").join().stream()
                    .map(ObjectSummary::key)
                    .filter(key -> key.endsWith("/manifest"))
                    .map(key -> StoredMessages.decodeMessage(
                            key, store.get(key).join().orElseThrow().body(), Manifest.parser()))
                    .filter(Manifest::hasBulk)
                    .count();
        }
    }

    private static void writeRows(TestCluster cluster, OrdersModel model, String stageName) throws IOException {
        model.applyOperations(cluster, TENANT_NAME, 500);
        Path file = Files.writeString(
                cluster.getLocalCluster().getDataDirectory().resolve("samples.csv"),
                SAMPLES_HEADER + formatSamples(stageName));
        cluster.runCommand("load", "--tenant", TENANT_NAME, "--table=samples", file.toString())
                .requireOutput();
    }

    private static String formatSamples(String stageName) {
        return stageName + "-null,,,,,,,\n" + stageName + "-表" + SAMPLE_VALUES;
    }

    private static TestCluster createCluster() throws IOException {
        return new TestCluster(
                TestCluster.createDirectory("stored"),
                TestCluster.createConfiguration()
                        .setStorageNodeCount(1)
                        .setBlobServerCount(1)
                        .build());
    }

    private static void uploadBucket(TestCluster cluster, Map<String, byte[]> entries) throws Exception {
        cluster.getLocalCluster().startProcess("blob-1");
        cluster.getLocalCluster().awaitReady("blob-1");
        try (S3ObjectStore store = cluster.openStore()) {
            entries.forEach((name, content) -> {
                if (name.startsWith(BUCKET_PREFIX)) {
                    store.put(name.substring(BUCKET_PREFIX.length()), ByteBuffer.wrap(content))
                            .join();
                }
            });
        }
    }

    private static Path getArchivePath(int formatVersion) {
        return Path.of("src/test/resources/stored-cluster-v" + formatVersion + ".zip");
    }

    private static void writeArchive(Map<String, byte[]> entries) throws IOException {
        try (ZipOutputStream archive =
                new ZipOutputStream(Files.newOutputStream(getArchivePath(StoredMessages.FORMAT_VERSION)))) {
            for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
                archive.putNextEntry(new ZipEntry(entry.getKey()));
                archive.write(entry.getValue());
            }
        }
    }

    private static Map<String, byte[]> readArchive(int formatVersion) throws IOException {
        Map<String, byte[]> entries = new TreeMap<>();
        try (ZipInputStream archive = new ZipInputStream(Files.newInputStream(getArchivePath(formatVersion)))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                entries.put(entry.getName(), archive.readAllBytes());
            }
        }
        return entries;
    }
}
