package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.client.MergepoolClient;
import io.mergepool.client.QueryResult;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.Role;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantUpdate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** The random numbers, tables, threads and streams of one run of a {@link Scenario}. Closing it drops the tables. */
final class ScenarioContext implements AutoCloseable {
    static final String TENANT_NAME = "extreme";

    /** The tenants of the scenarios that exceed what one tenant may have. */
    static final List<String> FURTHER_TENANT_NAMES = List.of("extreme-2", "extreme-3", "extreme-4", "extreme-5");

    static final String WRONG_RESULT_PREFIX = "WRONG_RESULT";

    /** Below the limit of 64 MiB by enough for Arrow's headers and padding. */
    static final int MAX_BATCH_BYTES = 60 << 20;

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TABLE_CHECK_TIMEOUT = Duration.ofMinutes(2);
    private static final AtomicInteger LAST_TABLE_NUMBER = new AtomicInteger();

    /** A table with the BIGINT column k and the VARCHAR columns c0, c1 and so on. */
    record Table(String name, int textColumnCount) {}

    final MergepoolClient client;

    /** Sends every request to the same node. */
    final MergepoolClient singleNodeClient;

    /** Checks the tables that this context has created. */
    final TableChecker tableChecker;

    private final String tenantName;
    private final String nodeAddress;

    private final LocalCluster cluster;
    private final NodeKiller killer;
    private final MergepoolClient tableClient;
    private final MergepoolClient adminClient;
    private final @Nullable SplittableRandom random;
    private final Duration duration;
    private final Multiset<String> outcomes;
    private final Queue<Table> tables = new ConcurrentLinkedQueue<>();
    private final Deque<Runnable> cleanups = new ConcurrentLinkedDeque<>();
    private final List<ScenarioContext> furtherTenants = new ArrayList<>();
    private volatile long deadlineNanos;

    /**
     * @param random null to use the largest value of every size
     * @param duration the time for which the scenario starts requests
     * @param outcomes counts the outcomes of the requests; thread-safe
     */
    ScenarioContext(
            String tenantName,
            LocalCluster cluster,
            NodeKiller killer,
            @Nullable SplittableRandom random,
            Duration duration,
            Multiset<String> outcomes) {
        this.tenantName = tenantName;
        this.cluster = cluster;
        this.killer = killer;
        this.random = random;
        this.duration = duration;
        this.outcomes = outcomes;
        tableClient = cluster.connect(cluster.loadTenantToken(tenantName));
        tableChecker = new TableChecker(
                tableClient.withRetryTimeout(RETRY_TIMEOUT)::queryRows, TABLE_CHECK_TIMEOUT, outcomes::add);
        adminClient = tableClient.withToken(cluster.getSecrets().adminToken());
        List<String> addresses = cluster.listAddresses(Role.STORAGE_NODE);
        nodeAddress = addresses.get(random == null ? 0 : random.nextInt(addresses.size()));
        client = countRetries(tableClient);
        singleNodeClient = connectToSingleNode();
        resetDeadline();
    }

    /** Returns a client with a connection of its own, which stays open until the scenario ends. */
    MergepoolClient connectToSingleNode() {
        return connectToNode(nodeAddress);
    }

    List<MergepoolClient> connectToEachNode() {
        return cluster.listAddresses(Role.STORAGE_NODE).stream()
                .map(this::connectToNode)
                .toList();
    }

    /** Returns a new connection to the PostgreSQL port of the first running node. The caller closes it. */
    PostgresConnection connectToPostgres() {
        return new PostgresConnection(cluster.listPostgresUris().getFirst(), cluster.loadTenantToken(tenantName));
    }

    /** Returns the context of the next of {@link #FURTHER_TENANT_NAMES}, which is checked and closed with this one. */
    ScenarioContext addTenant() {
        furtherTenants.add(new ScenarioContext(
                FURTHER_TENANT_NAMES.get(furtherTenants.size()), cluster, killer, random, duration, outcomes));
        return furtherTenants.getLast();
    }

    /** Runs {@code cleanup} when the scenario ends. */
    void addCleanup(Runnable cleanup) {
        cleanups.push(cleanup);
    }

    private MergepoolClient connectToNode(String address) {
        MergepoolClient newClient = countRetries(
                MergepoolClient.connect(List.of(address), cluster.loadTenantToken(tenantName), TlsSettings.DISABLED));
        cleanups.push(newClient::close);
        return newClient;
    }

    private MergepoolClient countRetries(MergepoolClient original) {
        return original.withRetryTimeout(RETRY_TIMEOUT)
                .withRetryListener((error, _) -> outcomes.add(describeError(error)));
    }

    /** Returns the code and message of {@code error} without the numbers and names that differ between occurrences. */
    static String describeError(MergepoolException error) {
        String message = String.valueOf(error.getMessage()).replaceAll("[\\w-]*\\d[\\w-]*", "N");
        return error.getCode() + ": " + Ascii.truncate(message, 160, "...");
    }

    void resetDeadline() {
        deadlineNanos = System.nanoTime() + duration.toNanos();
    }

    boolean isRunning() {
        return System.nanoTime() - deadlineNanos < 0;
    }

    void sleepUntilDeadline() throws InterruptedException {
        Thread.sleep(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }

    /** Returns {@code max} half of the time, and otherwise a log-uniform value. For the scenario's own thread. */
    int drawSize(int min, int max) {
        return random == null || random.nextBoolean()
                ? max
                : (int) (min * Math.pow((double) max / min, random.nextDouble()));
    }

    /** Returns {@code defaultCount} unless sizes are random. */
    int drawShardCount(int defaultCount) {
        return random == null ? defaultCount : 1 << random.nextInt(7);
    }

    /** Runs {@code request}, counts its outcome, and returns whether it succeeded. */
    @CanIgnoreReturnValue
    boolean runRequest(String name, Runnable request) {
        try {
            request.run();
            outcomes.add("OK: " + name);
            return true;
        } catch (MergepoolException error) {
            outcomes.add(describeError(error));
            return false;
        }
    }

    /** Throws INVALID_ARGUMENT if the tenant is at a limit. */
    Table createTable(int textColumnCount, int shardCount) {
        return createTable(textColumnCount, shardCount, "k");
    }

    Table createTable(int textColumnCount, int shardCount, String keyColumns) {
        return createTable(textColumnCount, shardCount, keyColumns, "");
    }

    /** @param options further entries of the WITH clause, each after a comma */
    Table createTable(int textColumnCount, int shardCount, String keyColumns, String options) {
        return createTable(
                textColumnCount,
                "(k BIGINT%s, PRIMARY KEY (%s)) WITH (shard_count = %d%s)"
                        .formatted(formatList(textColumnCount, ", c%d VARCHAR", ""), keyColumns, shardCount, options));
    }

    /** Joins the results of {@code format} for the numbers below {@code count}. */
    static String formatList(int count, String format, String delimiter) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(delimiter));
    }

    /** @param definition the text of the CREATE TABLE statement after the name */
    Table createTable(int textColumnCount, String definition) {
        Table table = new Table("t" + LAST_TABLE_NUMBER.incrementAndGet(), textColumnCount);
        tables.add(table);
        tableClient.execute("CREATE TABLE IF NOT EXISTS " + table.name + " " + definition);
        tableChecker.addTable(table.name);
        return table;
    }

    /** Submits the merges of {@code table}'s delta files, or of all its files if {@code isFull}. */
    void requestCompaction(Table table, boolean isFull) {
        runRequest("compaction", () -> client.requestCompaction(createReference(table), isFull));
    }

    /** Waits until {@code table}'s delta files are merged. */
    void compactTable(Table table) throws InterruptedException {
        try {
            tableClient.compactTable(createReference(table), false, _ -> {});
            outcomes.add("OK: completed compaction");
        } catch (MergepoolException error) {
            outcomes.add(describeError(error));
        }
    }

    TableReference createReference(Table table) {
        return TableReference.newBuilder()
                .setTenantName(tenantName)
                .setTableName(table.name)
                .build();
    }

    /** Upserts the keys from {@code firstKey} on. Rows share their text unless {@code hasDistinctValues}. */
    @CanIgnoreReturnValue
    boolean ingestRows(Table table, long firstKey, int rowCount, int valueBytes, boolean hasDistinctValues) {
        try (VectorSchemaRoot rows = createRows(table, firstKey, rowCount, valueBytes, hasDistinctValues)) {
            return runRequest("ingest", () -> client.ingest(table.name, rows));
        }
    }

    VectorSchemaRoot createRows(Table table, long firstKey, int rowCount, int valueBytes, boolean hasDistinctValues) {
        return createRows(
                client.getAllocator(), table.textColumnCount, firstKey, rowCount, valueBytes, hasDistinctValues);
    }

    static VectorSchemaRoot createRows(
            BufferAllocator allocator,
            int textColumnCount,
            long firstKey,
            int rowCount,
            int valueBytes,
            boolean hasDistinctValues) {
        BigIntVector keys = new BigIntVector("k", allocator);
        keys.allocateNew(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            keys.set(rowIndex, firstKey + rowIndex);
        }
        List<FieldVector> vectors = new ArrayList<>(List.of(keys));
        byte[] value = "x".repeat(valueBytes).getBytes(UTF_8);
        for (int columnIndex = 0; columnIndex < textColumnCount; columnIndex++) {
            VarCharVector column = new VarCharVector("c" + columnIndex, allocator);
            column.allocateNew((long) rowCount * valueBytes, rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                for (int digit = 0; hasDistinctValues && digit < Math.min(valueBytes, 8); digit++) {
                    value[digit] = (byte) ('a' + (((firstKey + rowIndex) >> (4 * digit)) & 15));
                }
                column.set(rowIndex, value);
            }
            vectors.add(column);
        }
        VectorSchemaRoot rows = new VectorSchemaRoot(vectors);
        rows.setRowCount(rowCount);
        return rows;
    }

    /** Replaces every value of {@code column} with text that does not compress. */
    static void fillWithRandomText(VarCharVector column, int valueBytes) {
        int rowCount = column.getValueCount();
        column.allocateNew((long) rowCount * valueBytes, rowCount);
        SplittableRandom random = new SplittableRandom(rowCount);
        byte[] bytes = new byte[valueBytes / 4 * 3];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            random.nextBytes(bytes);
            column.set(rowIndex, Base64.getEncoder().encode(bytes));
        }
        column.setValueCount(rowCount);
    }

    /** Loads the keys below {@code rowCount}, as far as the deadline allows, and then resets the deadline. */
    void loadRows(Table table, int rowCount, int valueBytes) throws InterruptedException {
        int batchRowCount = Math.min(rowCount, (8 << 20) / (8 + table.textColumnCount * (valueBytes + 4)));
        AtomicLong nextKey = new AtomicLong();
        runThreads(4, () -> {
            for (long key = nextKey.getAndAdd(batchRowCount);
                    key < rowCount && isRunning();
                    key = nextKey.getAndAdd(batchRowCount)) {
                ingestRows(table, key, batchRowCount, valueBytes, true);
            }
        });
        resetDeadline();
    }

    /**
     * Upserts the columns k and c0 of the keys from {@code firstKey} on, and then resets the deadline. Throws unless the batch is
     * acknowledged within the client's default retry timeout, so that later checks know the table's content.
     */
    void loadAcknowledgedRows(Table table, long firstKey, int rowCount, int valueBytes) {
        try (VectorSchemaRoot rows = createRows(client.getAllocator(), 1, firstKey, rowCount, valueBytes, true)) {
            tableClient.ingest(table.name, rows);
        }
        resetDeadline();
    }

    /** Upserts the column k of the keys below {@code rowCount}. Throws as {@link #loadAcknowledgedRows} does. */
    void loadAcknowledgedKeys(Table table, int rowCount) {
        int batchRowCount = 250_000;
        for (int key = 0; key < rowCount; key += batchRowCount) {
            try (VectorSchemaRoot rows =
                    createRows(client.getAllocator(), 0, key, Math.min(batchRowCount, rowCount - key), 0, true)) {
                tableClient.ingest(table.name, rows);
            }
        }
    }

    void checkResult(String sql, long expected) {
        checkResult(sql, expected, expected);
    }

    /** Runs a statement that returns one integer. It may be refused, but a value outside the inclusive range fails the run. */
    void checkResult(String sql, long minExpected, long maxExpected) {
        runRequest("checked statement", () -> {
            List<List<@Nullable Object>> rows = client.queryRows(sql);
            boolean isExpected = rows.size() == 1
                    && rows.getFirst().getFirst() instanceof Number actual
                    && actual.longValue() >= minExpected
                    && actual.longValue() <= maxExpected;
            if (!isExpected) {
                outcomes.add("%s: expected %d to %d, actual=%s, sql=%s"
                        .formatted(
                                WRONG_RESULT_PREFIX, minExpected, maxExpected, rows, Ascii.truncate(sql, 160, "...")));
            }
        });
    }

    /** Runs a statement and reads its result until the deadline. */
    void readResult(String sql) {
        runRequest("statement", () -> {
            try (QueryResult result = client.query(sql)) {
                while (isRunning() && result.loadNextBatch()) {}
            }
        });
    }

    /** Reads the first batch of a query, and leaves the rest unread until the scenario ends. */
    void openQuery(String sql) {
        runRequest("open query", () -> cleanups.push(client.query(sql)::close));
    }

    /** Returns a source of ingests to one node that stay unfinished until the scenario ends. */
    UnfinishedIngests connectUnfinishedIngests() {
        UnfinishedIngests ingests = new UnfinishedIngests(
                nodeAddress, cluster.loadTenantToken(tenantName), error -> outcomes.add(describeError(error)));
        cleanups.push(ingests::close);
        return ingests;
    }

    /** Returns a channel to one node with the tenant's token, which stays open until the scenario ends. */
    ManagedChannel openChannel() {
        return openChannel(cluster.loadTenantToken(tenantName));
    }

    ManagedChannel openChannel(@Nullable String token) {
        ManagedChannel channel = new GrpcChannels(TlsSettings.DISABLED, token).createChannel(nodeAddress);
        cleanups.push(channel::shutdownNow);
        return channel;
    }

    void countOutcome(Status status, Metadata trailers) {
        outcomes.add(status.isOk() ? "OK: stream" : describeError(GrpcErrors.toMergepoolException(status, trailers)));
    }

    void countOutcome(String outcome) {
        outcomes.add(outcome);
    }

    String getBlobServerAddress() {
        return cluster.listAddresses(Role.BLOB_SERVER).getFirst();
    }

    /** Pauses the blob server, or the node of {@link #singleNodeClient}, and waits until all nodes are ready again. */
    void pauseProcess(Role role, Duration pause) throws IOException, InterruptedException {
        killer.pauseProcess(
                cluster.listProcesses(role).stream()
                        .filter(process -> role != Role.STORAGE_NODE || nodeAddress.equals(process.address()))
                        .findFirst()
                        .orElseThrow()
                        .name(),
                pause);
    }

    void pauseCompaction() {
        cleanups.push(() -> setCompactionPaused(false));
        setCompactionPaused(true);
    }

    void setCompactionPaused(boolean isPaused) {
        adminClient.callAdmin(
                AdminServiceGrpc.getUpdateTenantMethod(),
                TenantUpdate.newBuilder()
                        .setTenantName(tenantName)
                        .setIsCompactionPaused(isPaused)
                        .build());
    }

    /** Calls {@code step} with ascending numbers from {@code threadCount} threads until the deadline. */
    void repeatStep(int threadCount, LongConsumer step) throws InterruptedException {
        AtomicLong nextNumber = new AtomicLong();
        runThreads(threadCount, () -> {
            while (isRunning()) {
                step.accept(nextNumber.getAndIncrement());
            }
        });
    }

    /** Interrupts the threads that still run one retry timeout after the deadline, which cancels their requests. */
    void runThreads(int threadCount, TaskGroup.Task task) throws InterruptedException {
        try (TaskGroup tasks = new TaskGroup()) {
            for (int index = 0; index < threadCount; index++) {
                tasks.startPlatformThread("scenario", task);
            }
            var _ = tasks.awaitAll(RETRY_TIMEOUT.plusNanos(deadlineNanos - System.nanoTime()));
        }
    }

    /** Ends the open streams and the pause of compaction, and then checks the tables of all tenants of the scenario. */
    void checkTables() throws InterruptedException {
        runCleanups();
        tableChecker.checkTables();
        for (ScenarioContext tenant : furtherTenants) {
            tenant.tableChecker.checkTables();
        }
    }

    private void runCleanups() {
        furtherTenants.forEach(ScenarioContext::runCleanups);
        for (Runnable cleanup = cleanups.poll(); cleanup != null; cleanup = cleanups.poll()) {
            cleanup.run();
        }
    }

    @Override
    public void close() {
        try (tableClient) {
            furtherTenants.forEach(ScenarioContext::close);
            runCleanups();
            for (Table table : tables) {
                runRequest("drop", () -> tableClient.execute("DROP TABLE IF EXISTS " + table.name));
            }
        }
    }
}
