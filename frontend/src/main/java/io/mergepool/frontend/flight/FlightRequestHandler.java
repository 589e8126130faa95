package io.mergepool.frontend.flight;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.frontend.arrow.ArrowResultEncoder;
import io.mergepool.frontend.arrow.ArrowSchemas;
import io.mergepool.frontend.migration.LegacyStatements;
import io.mergepool.frontend.statement.Fingerprints;
import io.mergepool.frontend.statement.RequestCatalog;
import io.mergepool.frontend.statement.StatementCache;
import io.mergepool.protocol.ProducerReference;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.query.CatalogView;
import io.mergepool.query.Session;
import io.mergepool.query.StartedQuery;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.Batches;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.bind.StatementPlanner;
import io.mergepool.sql.plan.StatementPlan;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementRequest;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementQuery;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Flight RPCs. They are implemented on Arrow's gRPC stubs and not on FlightProducer, which builds Arrow vectors and
 * holds a thread for every DoPut; see journal/sql-protocol.md. No handle or ticket refers to state on a node.
 */
public final class FlightRequestHandler extends FlightServiceGrpc.FlightServiceImplBase {
    /** The FlightInfo of an update, without the descriptor that it repeats. */
    private static final long MAX_UPDATE_INFO_BYTES = 1024;

    private static final Logger LOGGER = LoggerFactory.getLogger(FlightRequestHandler.class);
    private static final String CREATE_ACTION = "CreatePreparedStatement";
    private static final String CLOSE_ACTION = "ClosePreparedStatement";
    private static final String LAST_BATCH_NUMBER_ACTION = "GetLastBatchNumber";
    private static final String FIND_STATEMENT_ACTION = "FindCommittedStatement";

    private record PlannedQuery(
            Session session, RequestCatalog catalog, StatementHandle handle, StatementPlan.Query plan) {}

    private final Supplier<Session> sessionFactory;
    private final StatementCache statements;
    private final EncoderCache encoders = new EncoderCache();
    private final LegacyStatements legacyStatements;
    private final IdleStreamMonitor idleMonitor;

    /** @param sessionFactory returns a session for the call that the thread is handling */
    public FlightRequestHandler(
            Supplier<Session> sessionFactory,
            StatementCache statements,
            LegacyStatements legacyStatements,
            IdleStreamMonitor idleMonitor) {
        this.sessionFactory = sessionFactory;
        this.statements = statements;
        this.legacyStatements = legacyStatements;
        this.idleMonitor = idleMonitor;
    }

    private Session createSession() {
        return sessionFactory.get();
    }

    @Override
    public StreamObserver<Flight.HandshakeRequest> handshake(StreamObserver<Flight.HandshakeResponse> responses) {
        // The interceptor has authenticated the call.
        responses.onNext(Flight.HandshakeResponse.getDefaultInstance());
        return new StreamObserver<>() {
            @Override
            public void onNext(Flight.HandshakeRequest request) {}

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {
                responses.onCompleted();
            }
        };
    }

    @Override
    public void getFlightInfo(Flight.FlightDescriptor descriptor, StreamObserver<Flight.FlightInfo> responses) {
        CallThreads threads = CallThreads.getThreads(descriptor);
        Optional<PlannedQuery> query = tryPlanQuery(() -> FlightMessages.parseCommand(descriptor), threads);
        Runnable fullPlanning = () -> threads.blockingExecutor()
                .execute(() -> sendResponses(responses, () -> List.of(describeCommand(descriptor))));
        if (query.isEmpty()) {
            fullPlanning.run();
            return;
        }
        PlannedQuery planned = query.get();
        Runnable response = () -> sendResponses(
                responses,
                () -> List.of(describeQuery(
                        descriptor, planned.handle(), planned.plan().columns())));
        if (AnnouncedColumns.readsSchemaFromStream(CallAuthenticator.getCaller().headers())) {
            // Such a client uses only the ticket, which repeats its request.
            response.run();
            return;
        }
        var _ = planned.catalog()
                .startConfirmation()
                .whenCompleteAsync(
                        (isCurrent, error) -> {
                            if (error != null) {
                                sendError(responses, error);
                            } else {
                                (isCurrent ? response : fullPlanning).run();
                            }
                        },
                        threads.networkThread());
    }

    /** May block. */
    private Flight.FlightInfo describeCommand(Flight.FlightDescriptor descriptor) {
        Any command = FlightMessages.parseCommand(descriptor);
        StatementHandle handle = findHandle(command);
        if (handle == null) {
            return createFlightInfo(descriptor, MetadataQueries.getEncodedSchema(command), command);
        }
        Session session = createSession();
        if (isQuery(session, handle)) {
            return describeQuery(descriptor, handle, listResultColumns(session, handle));
        }
        // An update runs now: a client that needs no result may never use the ticket.
        return createFlightInfo(
                descriptor,
                encoders.getEncoder(List.of()).getSchemaMessage(),
                RowCountTickets.createTicket(
                        executeUpdate(session, handle, descriptor.getSerializedSize() + MAX_UPDATE_INFO_BYTES)));
    }

    private Flight.FlightInfo describeQuery(
            Flight.FlightDescriptor descriptor, StatementHandle handle, List<Column> columns) {
        return createFlightInfo(
                descriptor,
                encoders.getEncoder(columns).getSchemaMessage(),
                Any.pack(AnnouncedColumns.addToHandle(
                        handle, columns, CallAuthenticator.getCaller().headers())));
    }

    private static Flight.FlightInfo createFlightInfo(
            Flight.FlightDescriptor descriptor, ByteString schema, Any ticket) {
        Flight.FlightInfo.Builder info = Flight.FlightInfo.newBuilder()
                .setFlightDescriptor(descriptor)
                .setTotalRecords(-1)
                .setTotalBytes(-1)
                .setOrdered(true)
                .setSchema(schema);
        info.addEndpointBuilder().getTicketBuilder().setTicket(ticket.toByteString());
        return info.build();
    }

    /** Returns nothing unless this is a network thread, and {@code command} is a query that can be planned on it. Does not block. */
    private Optional<PlannedQuery> tryPlanQuery(Supplier<Any> command, CallThreads threads) {
        try {
            StatementHandle handle = threads.equals(CallThreads.BLOCKING) ? null : findHandle(command.get());
            if (handle == null || handle.hasParameterRows()) {
                return Optional.empty();
            }
            Session session = createSession();
            RequestCatalog catalog = new RequestCatalog(session);
            Optional<StatementPlan.Query> plan = statements.tryPlanQuery(
                    session,
                    catalog,
                    handle.getSql(),
                    SqlValues.fromMessages(handle.getParametersList()),
                    threads.isTableCached());
            plan.ifPresent(query -> AnnouncedColumns.checkColumns(handle, query.columns()));
            return plan.map(query -> new PlannedQuery(session, catalog, handle, query));
        } catch (RuntimeException _) {
            // Full planning reports the error, unless a current catalog resolves it.
            return Optional.empty();
        }
    }

    private boolean isQuery(Session session, StatementHandle handle) {
        return statements.parseStatement(session, handle.getSql()).isQuery();
    }

    private long executeUpdate(Session session, StatementHandle handle, long responseBytes) {
        CallMemory.startWrite(responseBytes);
        return statements.executeUpdate(
                session,
                CallAuthenticator.getCaller(),
                handle.getSql(),
                listParameterRows(handle),
                BitSet.valueOf(handle.getUint64ParameterBitmap().asReadOnlyByteBuffer()),
                CallAuthenticator.getCaller().findRequestId(Map.of()));
    }

    /** Uses neither the query engine nor a memory reservation, whose errors would claim that the update changed nothing. */
    private List<Flight.FlightData> encodeRowCount(long rowCount) {
        ArrowResultEncoder encoder = encoders.getEncoder(List.of());
        List<Flight.FlightData> messages = Lists.newArrayList(encoder.getSchemaData());
        encoder.encodeBatch(new RowBatch(1, List.of(Batches.computeColumn(ColumnType.BIGINT, 1, _ -> rowCount)), null))
                .forEachRemaining(messages::add);
        return messages;
    }

    private static List<@Nullable Object[]> listParameterRows(StatementHandle handle) {
        return handle.hasParameterRows()
                ? Lists.transform(
                        handle.getParameterRows().getRowsList(), row -> SqlValues.fromMessages(row.getValuesList()))
                : Collections.singletonList(SqlValues.fromMessages(handle.getParametersList()));
    }

    /** The first row of parameters determines the types. */
    private List<Column> listResultColumns(Session session, StatementHandle handle) {
        List<@Nullable Object[]> rows = listParameterRows(handle);
        boolean isUnbound = rows.isEmpty() || rows.getFirst().length == 0;
        return statements
                .describeStatement(session, handle.getSql(), isUnbound ? null : rows.getFirst())
                .columns();
    }

    private ByteString getResultSchema(Session session, StatementHandle handle) {
        return encoders.getEncoder(listResultColumns(session, handle)).getSchemaMessage();
    }

    @Override
    public void getSchema(Flight.FlightDescriptor descriptor, StreamObserver<Flight.SchemaResult> responses) {
        sendResponses(responses, () -> {
            Any command = FlightMessages.parseCommand(descriptor);
            StatementHandle handle = findHandle(command);
            ByteString schema = handle == null
                    ? MetadataQueries.getEncodedSchema(command)
                    : getResultSchema(createSession(), handle);
            return List.of(Flight.SchemaResult.newBuilder().setSchema(schema).build());
        });
    }

    /** Returns the statement of a command or ticket, or null if it is not a statement. */
    private static @Nullable StatementHandle findHandle(Any command) {
        return switch (FlightMessages.getTypeName(command)) {
            case "StatementHandle" -> FlightMessages.parseHandle(command.getValue());
            case "CommandPreparedStatementQuery" ->
                FlightMessages.parseHandle(
                        FlightMessages.parseMessage(CommandPreparedStatementQuery.parser(), command.getValue())
                                .getPreparedStatementHandle());
            case "CommandStatementQuery" -> {
                CommandStatementQuery query =
                        FlightMessages.parseMessage(CommandStatementQuery.parser(), command.getValue());
                FlightMessages.refuseTransaction(!query.getTransactionId().isEmpty());
                yield StatementHandle.newBuilder().setSql(query.getQuery()).build();
            }
            default -> null;
        };
    }

    @Override
    public void doGet(Flight.Ticket ticket, StreamObserver<Flight.FlightData> responses) {
        ResultStream stream = new ResultStream(
                (ServerCallStreamObserver<Flight.FlightData>) responses, CallThreads.getThreads(ticket));
        tryPlanQuery(() -> FlightMessages.parseMessage(Any.parser(), ticket.getTicket()), stream.threads)
                .ifPresentOrElse(
                        query -> startQuery(ticket, stream, query),
                        () -> stream.threads.blockingExecutor().execute(() -> runTicket(ticket, stream)));
    }

    /** Runs on the network thread. */
    private void startQuery(Flight.Ticket ticket, ResultStream stream, PlannedQuery planned) {
        Function<BatchIterator, QueryResult> opener = batches -> QueryResult.openResult(
                planned.session(),
                batches,
                encoders.getEncoder(planned.plan().columns()),
                stream.responses,
                idleMonitor);
        var _ = planned.session()
                .startQuery(planned.plan().plan(), planned.handle().getSql())
                .thenAcceptAsync(
                        query -> finishQuery(ticket, stream, planned.catalog(), query, opener),
                        Context.current().fixedContextExecutor(Runnable::run))
                .exceptionally(error -> {
                    sendError(stream.responses, error);
                    return null;
                });
    }

    /** Runs on the network thread. */
    private void finishQuery(
            Flight.Ticket ticket,
            ResultStream stream,
            RequestCatalog catalog,
            StartedQuery query,
            Function<BatchIterator, QueryResult> opener) {
        BatchIterator batches = query.pollResult();
        if (batches != null) {
            stream.sendFromNetworkThread(opener.apply(batches));
            return;
        }
        stream.threads.blockingExecutor().execute(() -> {
            try {
                stream.sendFromBlockingThread(opener.apply(query.awaitResult()));
            } catch (RuntimeException error) {
                handleQueryFailure(ticket, stream, catalog, error);
            }
        });
    }

    /** May block. */
    private void handleQueryFailure(
            Flight.Ticket ticket, ResultStream stream, RequestCatalog catalog, RuntimeException failure) {
        try {
            if (!catalog.needsNewPlan(failure)) {
                throw failure;
            }
        } catch (RuntimeException error) {
            sendError(stream.responses, error);
            return;
        }
        runTicket(ticket, stream);
    }

    /** May block. */
    private void runTicket(Flight.Ticket ticket, ResultStream stream) {
        ServerCallStreamObserver<Flight.FlightData> responses = stream.responses;
        try {
            Any command = FlightMessages.parseMessage(Any.parser(), ticket.getTicket());
            if (RowCountTickets.hasRowCount(ticket)) {
                sendResponses(responses, () -> encodeRowCount(RowCountTickets.parseRowCount(command)));
                return;
            }
            StatementHandle handle = findHandle(command);
            Session session = createSession();
            if (handle == null) {
                sendResponses(responses, () -> MetadataQueries.runQuery(command, session));
                return;
            }
            if (!isQuery(session, handle)) {
                sendResponses(responses, () -> encodeRowCount(executeUpdate(session, handle, 0)));
                return;
            }
            if (handle.hasParameterRows()) {
                List<Column> columns = listResultColumns(session, handle);
                AnnouncedColumns.checkColumns(handle, columns);
                BatchIterator batches =
                        statements.runQueries(session, handle.getSql(), listParameterRows(handle), columns);
                stream.sendFromBlockingThread(
                        QueryResult.openResult(session, batches, encoders.getEncoder(columns), responses, idleMonitor));
                return;
            }
            stream.sendFromBlockingThread(statements.runQuery(
                    session, handle.getSql(), SqlValues.fromMessages(handle.getParametersList()), plan -> {
                        AnnouncedColumns.checkColumns(handle, plan.columns());
                        ArrowResultEncoder encoder = encoders.getEncoder(plan.columns());
                        return QueryResult.openResult(
                                session,
                                session.executeQuery(plan.plan(), handle.getSql()),
                                encoder,
                                responses,
                                idleMonitor);
                    }));
        } catch (RuntimeException error) {
            sendError(responses, error);
        }
    }

    @Override
    public StreamObserver<Flight.FlightData> doPut(StreamObserver<Flight.PutResult> responses) {
        Session session = createSession();
        return new PutStream(
                new PutCommands(session, new RequestCatalog(session), CallAuthenticator.getCaller(), statements),
                (ServerCallStreamObserver<Flight.PutResult>) responses,
                idleMonitor);
    }

    @Override
    public void listActions(Flight.Empty request, StreamObserver<Flight.ActionType> responses) {
        sendResponses(
                responses,
                () -> Stream.of(
                                CREATE_ACTION,
                                CLOSE_ACTION,
                                LAST_BATCH_NUMBER_ACTION,
                                FIND_STATEMENT_ACTION,
                                SessionActions.GET_OPTIONS_ACTION,
                                SessionActions.SET_OPTIONS_ACTION,
                                SessionActions.CLOSE_ACTION)
                        .map(type ->
                                Flight.ActionType.newBuilder().setType(type).build())
                        .toList());
    }

    @Override
    public void doAction(Flight.Action action, StreamObserver<Flight.Result> responses) {
        sendResponses(responses, () -> switch (action.getType()) {
            case CREATE_ACTION ->
                List.of(prepareStatement(FlightMessages.parseMessage(Any.parser(), action.getBody())));
            case CLOSE_ACTION -> List.<Flight.Result>of();
            case LAST_BATCH_NUMBER_ACTION -> findLastBatchNumber(action.getBody());
            case FIND_STATEMENT_ACTION -> findCommittedStatement(action.getBody());
            case SessionActions.GET_OPTIONS_ACTION -> List.of(SessionActions.getOptions());
            case SessionActions.SET_OPTIONS_ACTION -> List.of(SessionActions.setOptions(action.getBody()));
            case SessionActions.CLOSE_ACTION -> List.of(SessionActions.closeSession());
            default -> throw FlightMessages.createUnimplemented(action.getType());
        });
    }

    /** Returns one empty result if the statement is committed under the call's request id, and otherwise none. */
    private List<Flight.Result> findCommittedStatement(ByteString body) {
        StatementHandle handle = FlightMessages.parseMessage(StatementHandle.parser(), body);
        RequestId requestId = CallAuthenticator.getCaller().findRequestId(Map.of());
        if (requestId == null) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, FIND_STATEMENT_ACTION + " needs producer_id and batch_number");
        }
        Session session = createSession();
        // Checks the token against the leader's catalog.
        var _ = session.warehouse().readCatalog();
        boolean isCommitted = session.warehouse()
                .isRequestLogged(
                        Fingerprints.identifyStatement(
                                requestId, handle.getSql(), listParameterRows(handle), new BitSet()),
                        RequestIdentity.getDefaultInstance())
                .join();
        return isCommitted ? List.of(Flight.Result.getDefaultInstance()) : List.of();
    }

    /** Returns the number as decimal text, or no result if the producer has none. */
    private List<Flight.Result> findLastBatchNumber(ByteString body) {
        FlightMessages.checkArgumentSize(LAST_BATCH_NUMBER_ACTION, body);
        ProducerReference producer = FlightMessages.parseMessage(ProducerReference.parser(), body);
        Session session = createSession();
        String tableName = producer.getTableName();
        CatalogView catalog = session.warehouse().readCatalog();
        List<TableDefinition> tables = tableName.isEmpty()
                ? catalog.listTables()
                : List.of(catalog.findTable(tableName).orElseThrow(() -> SqlErrors.createTableNotFound(tableName)));
        OptionalLong legacyNumber = session.warehouse().mayHaveLegacyStatements()
                ? legacyStatements.findLastBatchNumber(
                        session.tenantName(),
                        CallAuthenticator.getAccess().getTenantId(),
                        producer.getProducerId(),
                        tableName)
                : OptionalLong.empty();
        return Streams.concat(
                        legacyNumber.stream(),
                        session
                                .warehouse()
                                .findLastStatementNumber(tableName, producer.getProducerId())
                                .join()
                                .stream(),
                        tables.stream()
                                .flatMapToLong(
                                        table -> session
                                                .warehouse()
                                                .findLastBatchNumber(table, producer.getProducerId())
                                                .join()
                                                .stream()))
                .max()
                .stream()
                .mapToObj(batchNumber -> Flight.Result.newBuilder()
                        .setBody(ByteString.copyFromUtf8(Long.toString(batchNumber)))
                        .build())
                .toList();
    }

    private Flight.Result prepareStatement(Any body) {
        ActionCreatePreparedStatementRequest request =
                FlightMessages.parseMessage(ActionCreatePreparedStatementRequest.parser(), body.getValue());
        FlightMessages.refuseTransaction(!request.getTransactionId().isEmpty());
        StatementPlanner.Description description =
                statements.describeStatement(createSession(), request.getQuery(), null);
        boolean isUpdate = description.columns().isEmpty();
        List<ColumnType> parameterTypes = description.parameterTypes();
        if (TaggedParameters.areRequested(CallAuthenticator.getCaller().headers())) {
            parameterTypes = Collections.nCopies(parameterTypes.size(), ColumnType.VARCHAR);
        }
        ActionCreatePreparedStatementResult result = ActionCreatePreparedStatementResult.newBuilder()
                .setPreparedStatementHandle(StatementHandle.newBuilder()
                        .setSql(request.getQuery())
                        .build()
                        .toByteString())
                .setParameterSchema(ArrowSchemas.encodeSchema(ArrowSchemas.createParameterSchema(parameterTypes)))
                .setDatasetSchema(
                        isUpdate
                                ? ByteString.EMPTY
                                : encoders.getEncoder(description.columns()).getSchemaMessage())
                .setIsUpdate(isUpdate)
                .build();
        return Flight.Result.newBuilder()
                .setBody(Any.pack(result).toByteString())
                .build();
    }

    private static <T> void sendResponses(StreamObserver<T> responses, Supplier<List<T>> computeResponses) {
        try {
            computeResponses.get().forEach(responses::onNext);
        } catch (RuntimeException error) {
            sendError(responses, error);
            return;
        }
        responses.onCompleted();
    }

    static void sendError(StreamObserver<?> responses, Throwable error) {
        if (error instanceof StatusRuntimeException status
                && status.getStatus().getCode() == Status.Code.UNIMPLEMENTED) {
            responses.onError(error);
            return;
        }
        MergepoolException exception = GrpcErrors.toMergepoolException(error);
        if (exception.getCode() == ErrorCode.INTERNAL) {
            LOGGER.error("A SQL request failed", error);
        }
        if (exception.getRetryAfter().isPositive()
                && !String.valueOf(exception.getMessage()).contains("etry after")) {
            // JDBC and ADBC show the message but not the trailers.
            exception = new MergepoolException(
                    exception.getCode(),
                    "%s (retry after %d ms)"
                            .formatted(
                                    exception.getMessage(),
                                    exception.getRetryAfter().toMillis()),
                    exception,
                    exception.getRetryAfter());
        }
        responses.onError(GrpcErrors.toStatusException(exception));
    }
}
