package io.mergepool.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.mergepool.common.BearerTokens;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.IngestStreams;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ProducerPool;
import io.mergepool.common.RepeatSearches;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.CompactRequest;
import io.mergepool.protocol.CompactionProgress;
import io.mergepool.protocol.ProducerReference;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.VerificationResult;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A client of one node group. Thread-safe, and safe on virtual threads. Every statement and ingest is one round trip.
 *
 * <p>Requests rotate over the nodes. A request that fails with UNAVAILABLE or RETRY_LATER is repeated with the same
 * request id, on the next node and after the retry-after, until the retry timeout. Errors are MergepoolExceptions.
 *
 * <p>The {@code with} methods return views that share this client's connections. Closing any of them closes all.
 */
public final class MergepoolClient implements AutoCloseable {
    /** The name of the optional BOOLEAN ingest column that marks tombstones. */
    public static final String DELETED_COLUMN = "_deleted";

    private static final Pattern WRITE_KEYWORD =
            Pattern.compile("(?i)\\b(INSERT|UPDATE|DELETE|TRUNCATE|CREATE|ALTER|DROP)\\b");

    private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration COMPACTION_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Metadata.Key<String> PRODUCER_ID_HEADER =
            Metadata.Key.of(FlightMessages.PRODUCER_ID_KEY, Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> BATCH_NUMBER_HEADER =
            Metadata.Key.of(FlightMessages.BATCH_NUMBER_KEY, Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> ATTEMPT_NUMBER_HEADER =
            Metadata.Key.of("attempt_number", Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> ENDS_EARLIER_ATTEMPTS_HEADER =
            Metadata.Key.of("ends_earlier_attempts", Metadata.ASCII_STRING_MARSHALLER);

    /** The time in microseconds, so that the attempts of a later process have higher numbers too. */
    private static final AtomicLong LAST_ATTEMPT_NUMBER = new AtomicLong();

    /**
     * DoPut for a request whose messages are all at hand. The type is not sent; it makes gRPC write the headers, the
     * messages and the end of the stream with one flush instead of four.
     */
    private static final MethodDescriptor<Flight.FlightData, Flight.PutResult> BUFFERED_PUT_METHOD =
            FlightServiceGrpc.getDoPutMethod().toBuilder()
                    .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
                    .build();

    private final Retries retries;
    private final ProducerPool producers;
    private final String token;
    private final Duration responseTimeout;

    /** Loaded on first use, so that operator calls work without Arrow's JVM flags and start-up time. */
    private static final class SharedAllocator {
        static final BufferAllocator INSTANCE = new RootAllocator();
    }

    private MergepoolClient(Retries retries, ProducerPool producers, String token, Duration responseTimeout) {
        this.retries = retries;
        this.producers = producers;
        this.token = token;
        this.responseTimeout = responseTimeout;
    }

    /** Returns a client that connects to each HOST:PORT of {@code addresses} on first use. */
    public static MergepoolClient connect(List<String> addresses, String token, TlsSettings tls) {
        Retries retries = new Retries(new NodeConnections(addresses, tls), DEFAULT_RETRY_TIMEOUT, RetryListener.NONE);
        return new MergepoolClient(retries, new ProducerPool(), token, DEFAULT_RESPONSE_TIMEOUT);
    }

    public MergepoolClient withToken(String newToken) {
        return new MergepoolClient(retries, producers, newToken, responseTimeout);
    }

    public MergepoolClient withRetryListener(RetryListener listener) {
        return new MergepoolClient(
                new Retries(retries.connections(), retries.timeout(), listener), producers, token, responseTimeout);
    }

    /** Sets the time after which a request starts no further attempt. Zero disables retries. */
    public MergepoolClient withRetryTimeout(Duration timeout) {
        return new MergepoolClient(
                new Retries(retries.connections(), timeout, retries.listener()), producers, token, responseTimeout);
    }

    /** Sets how long an attempt waits for the next message from a node that still answers probes. */
    public MergepoolClient withResponseTimeout(Duration timeout) {
        return new MergepoolClient(retries, producers, token, timeout);
    }

    /** Returns an allocator for the rows to ingest. */
    public BufferAllocator getAllocator() {
        return SharedAllocator.INSTANCE;
    }

    /**
     * Runs any statement. DDL and DML return one row with the column row_count.
     *
     * @param parameters one value per "?", of the types in {@link JavaValues}
     */
    public QueryResult query(String sql, @Nullable Object... parameters) {
        return producers.runWithRequestId(
                requestId -> queryWithId(requestId.getProducerId(), requestId.getBatchNumber(), sql, parameters));
    }

    /**
     * Runs a statement under the caller's request id, so that the caller can repeat it too: after the retry timeout or its own
     * restart. The repeat completes what remains of the first evaluation, and returns the same row count.
     */
    public QueryResult queryWithId(String producerId, long batchNumber, String sql, @Nullable Object... parameters) {
        Metadata idHeaders = createIdHeaders(producerId, batchNumber);
        Flight.Ticket ticket = FlightMessages.createTicket(sql, Arrays.asList(parameters));
        return retries.runRequest(() -> mayWrite(sql), connection -> {
            Metadata headers = createAttemptHeaders();
            headers.merge(idHeaders);
            return new QueryResult(
                    BlockingCall.start(
                            connection.getMainChannel(),
                            FlightServiceGrpc.getDoGetMethod(),
                            headers,
                            List.of(ticket),
                            responseTimeout),
                    getAllocator());
        });
    }

    /** Changes nothing, and returns whether {@code sql}, without parameters, is committed under this request id. */
    public boolean isStatementCommitted(String producerId, long batchNumber, String sql) {
        Metadata idHeaders = createIdHeaders(producerId, batchNumber);
        Flight.Action action = Flight.Action.newBuilder()
                .setType("FindCommittedStatement")
                .setBody(StatementHandle.newBuilder().setSql(sql).build().toByteString())
                .build();
        return retries.runRequest(connection -> {
            Metadata headers = BearerTokens.createHeaders(token);
            headers.merge(idHeaders);
            BlockingCall<Flight.Action, Flight.Result> call = BlockingCall.start(
                    connection.getMainChannel(),
                    FlightServiceGrpc.getDoActionMethod(),
                    headers,
                    List.of(action),
                    responseTimeout);
            return call.readLastResponse() != null;
        });
    }

    private static Metadata createIdHeaders(String producerId, long batchNumber) {
        if (!CharMatcher.inRange('!', '~').matchesAllOf(producerId)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, "Expected visible ASCII characters: producerId=" + producerId);
        }
        Metadata headers = new Metadata();
        headers.put(PRODUCER_ID_HEADER, producerId);
        headers.put(BATCH_NUMBER_HEADER, Long.toString(batchNumber));
        return headers;
    }

    private Metadata createAttemptHeaders() {
        Metadata headers = BearerTokens.createHeaders(token);
        headers.put(ATTEMPT_NUMBER_HEADER, Long.toString(createAttemptNumber()));
        return headers;
    }

    private Metadata createIngestHeaders(boolean hasAbandonedAttempt) {
        Metadata headers = createAttemptHeaders();
        if (hasAbandonedAttempt) {
            headers.put(ENDS_EARLIER_ATTEMPTS_HEADER, "true");
        }
        return headers;
    }

    private static long createAttemptNumber() {
        long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        return LAST_ATTEMPT_NUMBER.updateAndGet(last -> Math.max(last + 1, nowMicros));
    }

    /** Returns true for every statement that is not a query, and for a few queries. */
    public static boolean mayWrite(String sql) {
        return WRITE_KEYWORD.matcher(sql).find();
    }

    /** Runs a query and returns its whole result. */
    public List<List<@Nullable Object>> queryRows(String sql, @Nullable Object... parameters) {
        try (QueryResult result = query(sql, parameters)) {
            return result.readRows();
        }
    }

    /** Runs DDL or DML and returns the number of changed rows. */
    public long execute(String sql, @Nullable Object... parameters) {
        return readRowCount(query(sql, parameters));
    }

    /** Like {@link #execute}, under the caller's request id; see {@link #queryWithId}. */
    public long executeWithId(String producerId, long batchNumber, String sql, @Nullable Object... parameters) {
        return readRowCount(queryWithId(producerId, batchNumber, sql, parameters));
    }

    /**
     * Returns the highest batch number of {@code producerId} in any of the tenant's tables. Unless that batch was acknowledged, it
     * may be applied on only some shards, so repeat it.
     */
    public OptionalLong findLastBatchNumber(String producerId) {
        return findLastBatchNumber(producerId, "");
    }

    /** Like {@link #findLastBatchNumber(String)}, for one table. */
    public OptionalLong findLastBatchNumber(String producerId, String tableName) {
        Flight.Action action = Flight.Action.newBuilder()
                .setType("GetLastBatchNumber")
                .setBody(ProducerReference.newBuilder()
                        .setProducerId(producerId)
                        .setTableName(tableName)
                        .build()
                        .toByteString())
                .build();
        return retries.runRequest(connection -> {
            Flight.Result result = startCall(connection, FlightServiceGrpc.getDoActionMethod(), List.of(action))
                    .readLastResponse();
            return result == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(Long.parseLong(result.getBody().toStringUtf8()));
        });
    }

    private static long readRowCount(QueryResult result) {
        try (result) {
            if (result.getRoot().getVector("row_count") != null
                    && result.loadNextBatch()
                    && result.getRow(0).getFirst() instanceof Long rowCount) {
                // The row count proves that the statement is durable, even if the stream fails before its end.
                return rowCount;
            }
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "execute() needs DDL or DML; use query()");
        }
    }

    /** Returns a table's columns. Unlike a query's result, it marks key and NOT NULL columns as not nullable. */
    public Schema getTableSchema(String tableName) {
        return readMetadataRows(FlightMessages.createTablesTicket(tableName)).stream()
                .filter(row ->
                        Identifiers.isSameName(tableName, String.valueOf(row.get(FlightMessages.TABLE_NAME_INDEX))))
                .findFirst()
                .map(row -> FlightMessages.parseTableSchema((byte[]) Objects.requireNonNull(row.getLast())))
                .orElseThrow(
                        () -> new MergepoolException(ErrorCode.NOT_FOUND, "Table " + tableName + " does not exist"));
    }

    /** Returns the names of a table's primary key columns, as {@link #getTableSchema} spells them. */
    public List<String> listKeyColumnNames(String tableName) {
        return readMetadataRows(FlightMessages.createPrimaryKeysTicket(tableName)).stream()
                .map(row -> (String) Objects.requireNonNull(row.get(FlightMessages.KEY_COLUMN_NAME_INDEX)))
                .toList();
    }

    private List<List<@Nullable Object>> readMetadataRows(Flight.Ticket ticket) {
        return retries.runRequest(connection -> {
            try (QueryResult result = new QueryResult(
                    startCall(connection, FlightServiceGrpc.getDoGetMethod(), List.of(ticket)), getAllocator())) {
                return result.readRows();
            }
        });
    }

    /** Upserts {@code rows}, whose columns match by name, and returns when they are durable and visible. */
    public void ingest(String tableName, VectorSchemaRoot rows) {
        producers.runWithRequestId(requestId -> sendRows(tableName, rows, requestId));
    }

    /**
     * Ingests under the caller's request id, so that the caller can repeat the batch too.
     *
     * @param batchNumber should rise. A batch is a repeat only if its number and its rows are the same
     */
    public void ingest(String tableName, VectorSchemaRoot rows, String producerId, long batchNumber) {
        sendRows(
                tableName,
                rows,
                RequestId.newBuilder()
                        .setProducerId(producerId)
                        .setBatchNumber(batchNumber)
                        .build());
    }

    /**
     * Ingests any number of rows as one commit, in bounded memory. The request id is as for {@link #ingest}.
     *
     * @param batches is iterated once for each attempt. A batch is copied before the next one is taken. One that lacks the
     *     column names, order and types of {@code schema} fails the call with INVALID_ARGUMENT
     */
    public void ingestBatches(
            String tableName, Schema schema, Iterable<VectorSchemaRoot> batches, String producerId, long batchNumber) {
        var _ = streamBatches(
                tableName, schema, batches, FlightMessages.createIdOptions(producerId, batchNumber), true);
    }

    /**
     * Stores nothing, and returns how many rows an ingest with this request id has committed: those of all {@code batches}, those of
     * up to 256 leading ones, or 0. Returns -1 instead of 0 if a release before 0.4.0 may have used the id for other rows.
     */
    public long findRepeatedRowCount(
            String tableName, Schema schema, Iterable<VectorSchemaRoot> batches, String producerId, long batchNumber) {
        Map<String, String> options = new HashMap<>(FlightMessages.createIdOptions(producerId, batchNumber));
        options.put(RepeatSearches.OPTION_NAME, "true");
        Flight.PutResult result = streamBatches(tableName, schema, batches, options, false);
        try {
            return FlightSql.DoPutUpdateResult.parseFrom(result.getAppMetadata())
                    .getRecordCount();
        } catch (InvalidProtocolBufferException error) {
            throw new UncheckedIOException("The server sent an invalid row count", error);
        }
    }

    private Flight.PutResult streamBatches(
            String tableName,
            Schema schema,
            Iterable<VectorSchemaRoot> batches,
            Map<String, String> options,
            boolean mayWrite) {
        Flight.FlightData schemaMessage = FlightMessages.createIngestCommand(tableName, schema, options);
        Iterable<Flight.FlightData> messages = Iterables.concat(
                List.of(schemaMessage),
                Iterables.transform(batches, batch -> FlightMessages.createBatchMessage(schema, batch)));
        return retries.runAttempts(() -> mayWrite, (connection, hasAbandonedAttempt) -> {
            try (BlockingCall<Flight.FlightData, Flight.PutResult> call = BlockingCall.open(
                    connection.getMainChannel(),
                    FlightServiceGrpc.getDoPutMethod(),
                    createIngestHeaders(hasAbandonedAttempt),
                    responseTimeout)) {
                return requireNonNull(call.streamRequests(messages.iterator()));
            }
        });
    }

    private int sendRows(String tableName, VectorSchemaRoot rows, RequestId requestId) {
        sendIngest(new IngestRequest(tableName, rows, requestId));
        return rows.getRowCount();
    }

    void sendIngest(IngestRequest request) {
        retries.runAttempts(() -> true, (connection, hasAbandonedAttempt) -> {
            if (request.batch().getSerializedSize() > IngestStreams.MAX_SMALL_MESSAGE_BYTES) {
                sendIngestCall(connection.getMainChannel(), request, hasAbandonedAttempt);
                return true;
            }
            NodeChannel channel = connection.acquireIngestChannel();
            try {
                if (hasAbandonedAttempt
                        || !channel.ingestStreams.trySendRequest(
                                request, token, createAttemptNumber(), responseTimeout)) {
                    sendIngestCall(channel, request, hasAbandonedAttempt);
                }
                return true;
            } finally {
                channel.ingestCount.decrementAndGet();
            }
        });
    }

    private void sendIngestCall(NodeChannel channel, IngestRequest request, boolean hasAbandonedAttempt) {
        BlockingCall.start(
                        channel,
                        BUFFERED_PUT_METHOD,
                        createIngestHeaders(hasAbandonedAttempt),
                        request.createCallMessages(),
                        responseTimeout)
                .readLastResponse();
    }

    /** Requests a merge of the rows acknowledged so far, without waiting for it. */
    public CompactionProgress requestCompaction(TableReference table, boolean isFull) {
        return callAdmin(
                AdminServiceGrpc.getCompactMethod(),
                CompactRequest.newBuilder().setTable(table).setIsFull(isFull).build());
    }

    /**
     * Merges the rows acknowledged so far and waits for the installs, however long the pool takes.
     *
     * @param progressListener receives every poll's result, and may throw to stop waiting
     */
    public void compactTable(TableReference table, boolean isFull, Consumer<CompactionProgress> progressListener)
            throws InterruptedException {
        CompactionProgress progress = requestCompaction(table, isFull);
        CompactRequest pollRequest = CompactRequest.newBuilder()
                .setTable(table)
                .setIsFull(isFull)
                .addAllTargetSequences(progress.getTargetSequencesList())
                .build();
        while (progress.getPendingShardCount() > 0) {
            if (!progress.getFailureCause().isEmpty()) {
                throw new MergepoolException(
                        ErrorCode.INTERNAL,
                        "A quarantined job blocks the merge of table %s: %s"
                                .formatted(table.getTableName(), progress.getFailureCause()));
            }
            progressListener.accept(progress);
            Thread.sleep(COMPACTION_POLL_INTERVAL);
            progress = callAdmin(AdminServiceGrpc.getCompactMethod(), pollRequest);
        }
    }

    /** Checks the files, bitmaps and key indexes of every shard, however long that takes. */
    public VerificationResult verifyTable(TableReference table) {
        return new TableVerifier(this, table).verifyShards();
    }

    /** Calls a unary method, such as {@code AdminServiceGrpc.getListTenantsMethod()}, on any server, with retries. */
    public <Q, R> R callAdmin(MethodDescriptor<Q, R> method, Q request) {
        return retries.runRequest(connection -> callUnary(connection, method, request));
    }

    /** Calls a unary method once, on the server at {@code address}, which is one of this client's addresses. */
    public <Q, R> R callServer(String address, MethodDescriptor<Q, R> method, Q request) {
        NodeConnection connection = retries.connections().getConnection(address);
        if (!connection.isResponsive()) {
            connection.requestProbe();
        }
        return callUnary(connection, method, request);
    }

    private <Q, R> R callUnary(NodeConnection connection, MethodDescriptor<Q, R> method, Q request) {
        R response = startCall(connection, method, List.of(request)).readLastResponse();
        if (response == null) {
            throw new MergepoolException(ErrorCode.INTERNAL, "No response to " + method.getFullMethodName());
        }
        return response;
    }

    private <Q, R> BlockingCall<Q, R> startCall(
            NodeConnection connection, MethodDescriptor<Q, R> method, List<Q> requests) {
        return BlockingCall.start(
                connection.getMainChannel(), method, BearerTokens.createHeaders(token), requests, responseTimeout);
    }

    @Override
    public void close() {
        retries.connections().close();
    }
}
