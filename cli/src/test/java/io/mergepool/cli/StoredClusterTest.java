package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.TableReference;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.S3ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

/**
 * Opens the committed bucket of a cluster that wrote format version 1 and then crashed. It holds a catalog, leases,
 * manifests, base files, delta files with tombstones, and rows that are only in the WAL.
 */
class StoredClusterTest {
    private static final Path ARCHIVE = Path.of("src/test/resources/stored-cluster-v1.zip");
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

    @Test
    void opensBucketOfFormatVersion1() throws Exception {
        if (Boolean.getBoolean("mergepool.createStoredCluster")) {
            writeArchive(createEntries());
        }
        Map<String, byte[]> entries = readArchive();
        try (TestCluster cluster = createCluster()) {
            uploadBucket(cluster, entries);
            cluster.getLocalCluster()
                    .saveTenantToken(TENANT_NAME, new String(entries.get(TOKEN_ENTRY), StandardCharsets.UTF_8));
            cluster.runCommand("cluster", "start").requireOutput();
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

    private static long countUnindexedFiles(TestCluster cluster) throws IOException {
        LocalCluster processes = cluster.getLocalCluster();
        TableReference table = TableReference.newBuilder()
                .setTenantName(TENANT_NAME)
                .setTableName("orders")
                .build();
        try (MergepoolClient client = processes.connect(processes.loadTenantToken(TENANT_NAME))) {
            return client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table).getManifestsList().stream()
                    .flatMap(manifest -> manifest.getFilesList().stream())
                    .filter(file -> file.getKind() == FileKind.BASE && file.getKeyIndexOffset() == 0)
                    .count();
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
            cluster.runCommand("tenant", "pause-compaction", TENANT_NAME).requireOutput();
            writeRows(cluster, model, "delta");
            processes.stop();
            processes.start();
            writeRows(cluster, model, "wal");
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

    private static void writeArchive(Map<String, byte[]> entries) throws IOException {
        try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(ARCHIVE))) {
            for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
                archive.putNextEntry(new ZipEntry(entry.getKey()));
                archive.write(entry.getValue());
            }
        }
    }

    private static Map<String, byte[]> readArchive() throws IOException {
        Map<String, byte[]> entries = new TreeMap<>();
        try (ZipInputStream archive = new ZipInputStream(Files.newInputStream(ARCHIVE))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                entries.put(entry.getName(), archive.readAllBytes());
            }
        }
        return entries;
    }
}
