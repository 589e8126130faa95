package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.frontend.statement.Fingerprints;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.protocol.LedgerState;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.value.Batches;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Repeats of the requests that a release before format version 4 has left in the shards' ledgers and in statement records. */
@Timeout(120)
@SlowTest
class LegacyRepeatTest {
    private static final String INCREMENT = "UPDATE t SET n = n + 1";

    @AutoClose
    private TestGroup group;

    private StorageNode node;
    private String token;
    private long tenantId;
    private CatalogSnapshot.Table table;
    private MergepoolClient client;

    /** A key of each of the two shards. Both rows have n = 0. */
    private final long[] keys = new long[2];

    @BeforeEach
    void createTableAndStopNode(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        node = group.startNode("old");
        token = group.createTenant("shop");
        client = group.connect(node, token);
        client.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT) WITH (shard_count = 2)");
        CatalogSnapshot snapshot = node.getCatalogLog().readTenant("shop");
        table = snapshot.listTables().getFirst();
        tenantId = snapshot.findTenant("shop").orElseThrow().getTenantId();
        for (long key = 1; key < 20; key++) {
            keys[table.keyCodec().computeShardIndexes(createRows(key), 2)[0]] = key;
        }
        client.execute("INSERT INTO t VALUES (?, 0), (?, 0)", keys[0], keys[1]);
        stopNode();
        try (ThreadEventLoop loop = new ThreadEventLoop("catalog", Throwable::printStackTrace);
                Catalog catalog = new Catalog("default", group.store, loop)) {
            catalog.applyUpdate(
                    null, (_, builder) -> builder.getTenantsBuilder(0).setLegacyStatementExpiryMillis(Long.MAX_VALUE));
        }
    }

    private static RowBatch createRows(long key) {
        return new RowBatch(1, List.of(Batches.computeColumn(ColumnType.BIGINT, 1, _ -> key)), null);
    }

    private void startNode() throws IOException {
        startNode("new");
    }

    private void startNode(String name) throws IOException {
        node = group.startNode(name);
        client = group.connect(node, token).withRetryTimeout(Duration.ofSeconds(30));
    }

    private void stopNode() throws Exception {
        node.stopGracefully(Duration.ofSeconds(10));
        node.close();
    }

    private static RequestId identifyStatement(long batchNumber, String sql) {
        return Fingerprints.identifyStatement(
                RequestId.newBuilder()
                        .setProducerId("p")
                        .setBatchNumber(batchNumber)
                        .build(),
                sql,
                Collections.singletonList(new Object[0]),
                new BitSet());
    }

    private void addToLedger(int shardIndex, RequestId requestId, UnaryOperator<ProducerState.Builder> edit) {
        ProducerState request =
                edit.apply(LedgerStates.createRequest(requestId).toBuilder()).build();
        editLedger(shardIndex, ledger -> LedgerStates.addRequests(ledger, List.of(request)));
    }

    private void editLedger(int shardIndex, UnaryOperator<LedgerState> edit) {
        String key = BucketLayout.getManifestKey(table.listShards().get(shardIndex));
        Manifest manifest = StoredMessages.decodeMessage(
                key, group.store.get(key).join().orElseThrow().body(), Manifest.parser());
        Manifest changed = LedgerStates.setLedger(manifest, edit.apply(manifest.getLedger()));
        group.store
                .put(key, ByteBuffer.wrap(StoredMessages.encodeMessage(key, changed)))
                .join();
    }

    private void addStatement(int shardIndex, long batchNumber, String sql, long changedRowCount) {
        addToLedger(
                shardIndex,
                identifyStatement(batchNumber, sql),
                request -> request.setChangedRowCount(changedRowCount));
    }

    private void storeRecord(long batchNumber, String sql, StatementRecord.Builder record) {
        String hash = Hashing.sha256()
                .hashString(
                        "shop/%d/%d/p"
                                .formatted(
                                        batchNumber,
                                        identifyStatement(batchNumber, sql).getFingerprint()),
                        StandardCharsets.UTF_8)
                .toString();
        String key = "%s%s/tenant-shop/%s/%s"
                .formatted(
                        BucketLayout.getStatementPrefix("default"),
                        hash.substring(0, 2),
                        HexFormat.of().toHexDigits(tenantId),
                        hash);
        record.setExpiryMillis(Long.MAX_VALUE).setTableName("t");
        if (record.getTableId() == 0) {
            record.setTableId(table.definition().tableId());
        }
        group.store
                .put(key, ByteBuffer.wrap(StoredMessages.encodeVersion4Message(record.build())))
                .join();
    }

    /** Returns n for each of {@link #keys}. */
    private List<Object> queryValues() {
        return IntStream.range(0, keys.length)
                .mapToObj(index -> client.queryRows("SELECT n FROM t WHERE k = ?", keys[index])
                        .getFirst()
                        .getFirst())
                .toList();
    }

    @Test
    void repeatsOfPointUpdateJoinNoChain() throws IOException {
        String sql = INCREMENT + " WHERE k = " + keys[0];
        IntStream.range(0, 30).forEach(index -> addStatement(0, 2L * index, sql, 1));
        startNode();

        List<CompletableFuture<Long>> rowCounts = IntStream.range(0, 60)
                .mapToObj(batchNumber -> CompletableFuture.supplyAsync(
                        () -> client.executeWithId("p", batchNumber, sql), Thread::startVirtualThread))
                .toList();

        assertThat(rowCounts.stream().map(CompletableFuture::join)).containsOnly(1L);
        assertThat(queryValues()).containsExactly(30L, 0L);
    }

    @Test
    void mutationReturnsStoredCountsAndChangesOnlyOtherShards() throws IOException {
        addStatement(0, 1, "DELETE FROM t", 0);
        addStatement(1, 1, "DELETE FROM t", 0);
        addStatement(0, 2, "UPDATE t SET n = 5", 7);
        addToLedger(0, identifyStatement(3, INCREMENT), request -> request.setResumeKey(ByteString.copyFromUtf8("k")));
        startNode();

        assertThat(client.executeWithId("p", 1, "DELETE FROM t")).isZero();
        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertThat(client.executeWithId("p", 2, "UPDATE t SET n = 5")).isEqualTo(8);
        }
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("p", 3, INCREMENT));
        assertThat(queryValues()).containsExactly(0L, 5L);
    }

    @Test
    void insertThatReadsTableMatchesOnlyFormatVersion1() throws IOException {
        String sql = "INSERT INTO t SELECT k, n + 1 FROM t";
        RequestId interrupted = identifyStatement(2, sql).toBuilder()
                .setProducerId("interrupted")
                .build();
        RequestId expired =
                identifyStatement(1, sql).toBuilder().setProducerId("expired").build();
        for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
            addToLedger(shardIndex, identifyStatement(2, sql), ProducerState.Builder::clearRequestHash);
            addToLedger(shardIndex, expired, request -> request);
        }
        addToLedger(0, interrupted, ProducerState.Builder::clearRequestHash);
        startNode();

        assertThat(client.executeWithId("p", 2, sql)).isEqualTo(2);
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("p", 1, sql));
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("interrupted", 2, sql));
        assertThat(queryValues()).containsExactly(0L, 0L);
        assertThat(client.executeWithId("expired", 1, sql)).isEqualTo(2);
        assertThat(queryValues()).containsExactly(1L, 1L);
    }

    /** An entry of format version 1 matches any content. The group has no pool, so no bulk commit can end. */
    @Test
    void ingestCommitsOnlyRowsOfOtherShardsAtAnySize() throws IOException {
        addToLedger(0, identifyStatement(1, ""), ProducerState.Builder::clearRequestHash);
        startNode();

        ingestRows(1, keys[0], keys[1]);
        assertThat(queryValues()).containsExactly(0L, 9L);
        ingestRows(5_000, keys[0]);
        assertThat(queryValues()).containsExactly(0L, 9L);
        assertThat(group.listKeys()).noneMatch(key -> key.endsWith(".parquet"));
    }

    @Test
    void ingestWithNumberOfFormatVersion1IsStoredOnlyAfterRetention() throws Exception {
        addToLedger(0, identifyStatement(1, ""), ProducerState.Builder::clearRequestHash);
        editLedger(
                0,
                ledger -> ledger.toBuilder()
                        .setVersion1ExpiryMillis(
                                ledger.getClockMillis() + Duration.ofHours(1).toMillis())
                        .build());
        startNode();
        ingestRows(1, keys[0]);
        assertThat(queryValues()).containsExactly(0L, 0L);

        stopNode();
        editLedger(
                0,
                ledger -> ledger.toBuilder()
                        .setClockMillis(ledger.getVersion1ExpiryMillis())
                        .build());
        startNode("later");

        // The content differs, because the leader may have indexed the repeat.
        ingestRows(2, keys[0]);
        assertThat(queryValues()).containsExactly(9L, 0L);
    }

    @Test
    @ExpectedFailure(
            "Format version 1 stored only the last number, so a repeat cannot be told from a restarted producer")
    void acknowledgesRepeatOfEarlierBatchOfFormatVersion1() throws IOException {
        addToLedger(0, identifyStatement(2, ""), ProducerState.Builder::clearRequestHash);
        startNode();

        assertThatCode(() -> ingestRows(1, keys[0])).doesNotThrowAnyException();
        assertThat(queryValues()).containsExactly(0L, 0L);
    }

    @Test
    void refusedRepeatOfEarlierBatchOfFormatVersion1StoresNothing() throws IOException {
        addToLedger(0, identifyStatement(2, ""), ProducerState.Builder::clearRequestHash);
        startNode();

        assertFails(ErrorCode.INVALID_ARGUMENT, () -> ingestRows(1, keys[0], keys[1]));
        assertThat(queryValues()).containsExactly(0L, 0L);
    }

    @Test
    void refusesRowsThatCannotRepeatLastBatchOfFormatVersion1() throws IOException {
        for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
            addToLedger(shardIndex, identifyStatement(1, ""), ProducerState.Builder::clearRequestHash);
        }
        RequestId update =
                identifyStatement(1, "").toBuilder().setProducerId("update").build();
        addToLedger(0, update, request -> request.clearRequestHash().setChangedRowCount(1));
        startNode();

        assertFails(ErrorCode.INVALID_ARGUMENT, () -> ingestRows(1, keys[0]));
        assertFails(
                ErrorCode.INVALID_ARGUMENT,
                () -> client.executeWithId("update", 1, "INSERT INTO t VALUES (%d, 5)".formatted(keys[0])));
        assertThat(queryValues()).containsExactly(0L, 0L);
        ingestRows(1, keys[0], keys[1]);
        client.executeWithId("update", 1, "INSERT INTO t VALUES (%d, 5)".formatted(keys[1]));
        assertThat(queryValues()).containsExactly(0L, 5L);
    }

    @Test
    @ExpectedFailure("Format version 1 stored no content, so other rows cannot be told from a repeat")
    void storesOtherRowsUnderLastBatchNumberOfFormatVersion1() throws IOException {
        addToLedger(0, identifyStatement(1, ""), ProducerState.Builder::clearRequestHash);
        startNode();

        ingestRows(1, keys[0]);

        assertThat(queryValues()).containsExactly(9L, 0L);
    }

    @Test
    void searchFindsCommittedPrefixOrUsedNumberAndStoresNothing() throws IOException {
        addStatement(0, 2, INCREMENT, 0);
        startNode();

        try (VectorSchemaRoot rows = createBatch(keys[0])) {
            List<VectorSchemaRoot> batches = Collections.nCopies(3, rows);
            assertThat(client.findRepeatedRowCount("t", rows.getSchema(), batches, "p", 2))
                    .isEqualTo(-1);
            assertThat(client.findRepeatedRowCount("t", rows.getSchema(), batches, "p", 3))
                    .isZero();
            assertThat(queryValues()).containsExactly(0L, 0L);

            client.ingestBatches("t", rows.getSchema(), batches.subList(0, 2), "p", 2);
            assertThat(client.findRepeatedRowCount("t", rows.getSchema(), batches, "p", 2))
                    .isEqualTo(2000);
        }
    }

    private void ingestRows(int batchCount, long... rowKeys) {
        try (VectorSchemaRoot rows = createBatch(rowKeys)) {
            client.ingestBatches("t", rows.getSchema(), Collections.nCopies(batchCount, rows), "p", 1);
        }
    }

    /** Returns 1,000 rows with n = 9. */
    private VectorSchemaRoot createBatch(long... rowKeys) {
        BigIntVector keyColumn = new BigIntVector("k", client.getAllocator());
        BigIntVector valueColumn = new BigIntVector("n", client.getAllocator());
        VectorSchemaRoot rows = VectorSchemaRoot.of(keyColumn, valueColumn);
        for (int index = 0; index < 1000; index++) {
            keyColumn.setSafe(index, rowKeys[index % rowKeys.length]);
            valueColumn.setSafe(index, 9);
        }
        rows.setRowCount(1000);
        return rows;
    }

    @Test
    void recordWithoutRowCountIsCompleteIfShardsAndCatalogShowIt() throws IOException {
        StatementRecord.Builder mutation = StatementRecord.newBuilder();
        mutation.getChangesBuilder()
                .setIsMutation(true)
                .setInlinePart(StatementRecord.MutationKeys.newBuilder()
                        .addEntries(StatementRecord.MutationKeys.Entry.getDefaultInstance())
                        .build()
                        .toByteString());
        storeRecord(1, INCREMENT, mutation);
        addStatement(0, 1, INCREMENT, 3);
        addStatement(1, 1, INCREMENT, 4);
        storeRecord(2, INCREMENT, mutation);
        addStatement(0, 2, INCREMENT, 3);

        String insertSql = "INSERT INTO t SELECT k + 100, n FROM t";
        StatementRecord.Builder insertion = StatementRecord.newBuilder();
        insertion
                .getChangesBuilder()
                .setRowCount(1)
                .setInlinePart(ByteString.copyFrom(BatchCodec.encode(createRows(keys[1]))));
        storeRecord(3, insertSql, insertion);
        addStatement(1, 3, insertSql, 0);

        storeRecord(4, "TRUNCATE t", StatementRecord.newBuilder().setDroppedPartitions(ByteString.EMPTY));
        addStatement(0, 4, "TRUNCATE t", 0);
        addStatement(1, 4, "TRUNCATE t", 0);

        String createSql = "CREATE TABLE t (k BIGINT PRIMARY KEY)";
        StatementRecord.Builder creation =
                StatementRecord.newBuilder().setCreateTable(StatementRecord.CreateTable.getDefaultInstance());
        storeRecord(5, createSql, creation);
        storeRecord(6, createSql, creation.setTableId(1));
        storeRecord(
                7,
                "DROP TABLE t",
                StatementRecord.newBuilder().setDropsTable(true).setTableId(1));
        storeRecord(8, "DROP TABLE t", StatementRecord.newBuilder().setDropsTable(true));
        startNode();

        assertThat(client.executeWithId("p", 1, INCREMENT)).isEqualTo(7);
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("p", 2, INCREMENT));
        assertThat(client.executeWithId("p", 3, insertSql)).isOne();
        assertThat(client.executeWithId("p", 4, "TRUNCATE t")).isZero();
        assertThat(client.executeWithId("p", 5, createSql)).isZero();
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("p", 6, createSql));
        assertThat(client.executeWithId("p", 7, "DROP TABLE t")).isZero();
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.executeWithId("p", 8, "DROP TABLE t"));
        assertThat(client.queryRows("SELECT count(*), max(n) FROM t")).containsExactly(List.of(2L, 0L));

        client.execute("DROP TABLE t");
        assertThat(client.executeWithId("p", 5, createSql)).isZero();
        assertThat(client.executeWithId("p", 3, insertSql)).isOne();
        assertThat(client.queryRows("SHOW TABLES")).isEmpty();
    }
}
