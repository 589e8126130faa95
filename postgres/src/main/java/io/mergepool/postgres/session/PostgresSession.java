package io.mergepool.postgres.session;

import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.util.Objects.requireNonNull;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.frontend.statement.SqlServices;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.postgres.copy.CopyLoader;
import io.mergepool.postgres.wire.BinaryValues;
import io.mergepool.postgres.wire.FormatCodes;
import io.mergepool.postgres.wire.FrontendMessage;
import io.mergepool.postgres.wire.MessageWriter;
import io.mergepool.postgres.wire.PostgresException;
import io.mergepool.postgres.wire.ResultField;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.postgres.wire.TextValues;
import io.mergepool.query.Session;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.bind.ClientDate;
import io.mergepool.sql.bind.PostgresType;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The simple query, extended query and COPY protocols of an authenticated connection. For one thread at a time, which it blocks. */
public final class PostgresSession implements AutoCloseable {
    /** An estimate for the objects of an idle connection. */
    private static final long CONNECTION_BYTES = 16 << 10;

    /** A shorter query string is not reserved, so that ROLLBACK works at the memory limit. */
    private static final int MAX_UNRESERVED_SQL_LENGTH = 256;

    private static final int MAX_PARAMETER_COUNT = 65_535;

    /** How pgjdbc sends a java.sql.Date, for which it declares no type. */
    private static final Pattern DATE_WITH_OFFSET =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d) ([+-]\\d\\d(?::\\d\\d){0,2})");

    private final TenantAccess access;
    private final MessageWriter writer;
    private final Cancellation cancellation;
    private final ScheduledExecutorService timer;
    private final SessionSettings settings;

    /** Holds the commands of a query string, which outlive their message during a COPY. */
    private final MemoryReservation commandMemory;

    /** Set by the memory manager, and cleared by {@link #releaseCancelledMemory}. */
    private final AtomicReference<@Nullable MergepoolException> memoryCancellation = new AtomicReference<>();

    private final PreparedObjects objects;
    private final TransactionBlock block;
    private final CommandExecutor executor;

    /** The remaining commands of a Query message, or null in the extended protocol. */
    private @Nullable Iterator<SqlCommand> simpleCommands;

    /** An Execute of an update, which waits for the next message to show whether it is the last of its transaction. */
    private @Nullable Portal deferredUpdate;

    private @Nullable CopyLoader copy;

    /** The statement_timeout of the current statement. It runs from the first of its messages to the last. */
    private @Nullable ScheduledFuture<?> statementTimeout;

    /** Whether no request has started since the last ReadyForQuery. */
    private boolean isReadyForQuery;

    private boolean isSkippingToSync;
    private volatile boolean isIdle;

    /** Whether the transaction was aborted between two messages of a request, so that the next one must fail. */
    private boolean isRequestAborted;

    /**
     * @param memory holds the connection's objects, and is closed by the caller
     * @param memoryCancellationHandler must cause a call of {@link #releaseCancelledMemory} without any action of the client
     */
    public PostgresSession(
            SqlServices services,
            TenantAccess access,
            Map<String, String> startupParameters,
            MessageWriter writer,
            Cancellation cancellation,
            ScheduledExecutorService timer,
            MemoryReservation memory,
            Consumer<MergepoolException> memoryCancellationHandler) {
        this.access = access;
        this.writer = writer;
        this.cancellation = cancellation;
        this.timer = timer;
        this.settings = new SessionSettings(startupParameters);
        Session session = services.createSession(
                access,
                error -> {
                    memoryCancellation.set(error);
                    memoryCancellationHandler.accept(error);
                },
                () -> cancellation.getCause() != null);
        memory.reserveBytes(CONNECTION_BYTES);
        this.commandMemory = memory.createChild();
        this.objects = new PreparedObjects(memory.createChild());
        this.block = new TransactionBlock(session, settings, objects);
        this.executor = new CommandExecutor(services, session, access, settings, block, objects, cancellation, writer);
    }

    /** Completes the startup phase. */
    public void writeGreeting(long cancellationKey) {
        writer.writeAuthenticationOk();
        settings.reportChanges(writer);
        writer.writeBackendKey(cancellationKey);
        writeReadyForQuery();
    }

    /** Returns whether the session is between requests and outside a transaction. Thread-safe. */
    public boolean isIdle() {
        return isIdle;
    }

    /** Answers {@code message}. Throws only an error that ends the connection. */
    public void handleMessage(FrontendMessage message) {
        releaseCancelledMemory();
        char type = message.getType();
        boolean endsRequest = copy == null && (type == 'S' || type == 'Q' || type == 'F');
        // A client may still send the data of a COPY that has failed.
        if ((isSkippingToSync && type != 'S') || (copy == null && (type == 'd' || type == 'c' || type == 'f'))) {
            return;
        }
        // A Flush starts no request, and ReadyForQuery has left nothing to flush.
        if (isReadyForQuery && type == 'H') {
            return;
        }
        isReadyForQuery = false;
        isIdle = false;
        isSkippingToSync = false;
        try {
            cancellation.startMessage().run(() -> dispatchMessage(message));
        } catch (RuntimeException error) {
            handleError(error, endsRequest || simpleCommands != null);
        }
    }

    /** Aborts the transaction if the memory manager has cancelled one of the session's reservations. */
    public void releaseCancelledMemory() {
        MergepoolException error = memoryCancellation.getAndSet(null);
        if (error == null || !(block.isOpen() || objects.hasPortals() || copy != null)) {
            return;
        }
        block.abortTransaction(error);
        isRequestAborted = deferredUpdate != null || !block.isFailed();
        deferredUpdate = null;
        if (copy != null) {
            // Only during a COPY does a client expect an error at any time.
            handleError(error, simpleCommands != null);
        }
    }

    private void handleError(RuntimeException cause, boolean endsRequest) {
        PostgresException error = PostgresException.fromStatementError(cause, cancellation.getCause());
        if (error.getState() == SqlState.INVALID_PASSWORD) {
            throw error;
        }
        RuntimeException abortCause = block.getAbortCause();
        cancelStatementTimeout();
        closeCopy();
        releaseCancelledMemory();
        deferredUpdate = null;
        isRequestAborted = false;
        block.failTransaction();
        writer.writeError(abortCause == null ? error : PostgresException.fromError(abortCause), false);
        if (endsRequest) {
            writeReadyForQuery();
        } else {
            isSkippingToSync = true;
            cancellation.finishRequest();
            writer.flushMessages();
        }
    }

    private void dispatchMessage(FrontendMessage message) {
        access.checkToken();
        if (isRequestAborted) {
            throw requireNonNull(block.getAbortCause());
        }
        if (copy != null) {
            continueCopy(copy, message);
            return;
        }
        Portal update = deferredUpdate;
        if (update != null) {
            deferredUpdate = null;
            runWithTimeout(() -> executePortal(update, 0, message.getType() == 'S'));
        }
        if (message.getType() == 'P' || message.getType() == 'B' || message.getType() == 'D') {
            startStatementTimeout();
        }
        switch (message.getType()) {
            case 'Q' -> {
                simpleCommands = parseCommands(message.readString()).iterator();
                runSimpleCommands(simpleCommands);
            }
            case 'P' -> handleParse(message);
            case 'B' -> handleBind(message);
            case 'D' -> {
                cancellation.checkNotCancelled();
                handleDescribe(message);
            }
            case 'E' -> handleExecute(objects.getPortal(message.readString()), message.readInt());
            case 'C' -> {
                if (readIsStatement(message)) {
                    objects.closeStatement(message.readString());
                } else {
                    objects.closePortal(message.readString());
                }
                writer.writeSignal(MessageWriter.Signal.CLOSE_COMPLETE);
            }
            case 'H' -> {
                cancelStatementTimeout();
                writer.flushMessages();
            }
            case 'S' -> finishRequest();
            case 'F' -> throw createUnsupported("The FunctionCall message");
            default -> throw createTypeError(message);
        }
    }

    private List<SqlCommand> parseCommands(String sql) {
        return CommandParser.parseCommands(
                sql, sql.length() <= MAX_UNRESERVED_SQL_LENGTH ? _ -> {} : commandMemory::reserveBytes);
    }

    private static PostgresException createTypeError(FrontendMessage message) {
        return SqlState.PROTOCOL_VIOLATION.createError("Unexpected message type " + (int) message.getType());
    }

    private void finishRequest() {
        cancelStatementTimeout();
        if (block.hasImplicitWrites()) {
            runWithTimeout(block::commitIfImplicit);
        } else {
            block.commitIfImplicit();
        }
        writeReadyForQuery();
    }

    private void writeReadyForQuery() {
        simpleCommands = null;
        commandMemory.setBytes(0);
        cancellation.finishRequest();
        settings.reportChanges(writer);
        writer.writeReadyForQuery(block.getStatus());
        writer.flushMessages();
        isReadyForQuery = true;
        isIdle = !block.isOpen();
    }

    /** Returns early at a COPY FROM STDIN, whose end resumes it. */
    private void runSimpleCommands(Iterator<SqlCommand> commands) {
        while (commands.hasNext() && copy == null) {
            try (Portal portal = new Portal(
                    new PreparedCommand(commands.next(), List.of(), 0), new Object[0], FormatCodes.TEXT, 0)) {
                runWithTimeout(() -> {
                    executor.openCursor(portal);
                    if (portal.cursor != null) {
                        describePortal(portal);
                    }
                    executePortal(portal, 0, !commands.hasNext());
                });
            }
        }
        if (copy == null) {
            finishRequest();
        }
    }

    private void handleParse(FrontendMessage message) {
        String name = message.readString();
        if (name.isEmpty()) {
            objects.closeStatement(name);
        }
        List<SqlCommand> commands = parseCommands(message.readString());
        commandMemory.setBytes(0);
        if (commands.size() > 1) {
            throw SqlState.SYNTAX_ERROR.createError("Expected one statement to prepare, found " + commands.size());
        }
        SqlCommand command = commands.getFirst();
        block.checkAllowed(command);
        int declaredCount = message.readUnsignedShort();
        int parameterCount = Math.clamp(executor.countParameters(command), declaredCount, MAX_PARAMETER_COUNT);
        List<PostgresType> types = new ArrayList<>(parameterCount);
        for (int index = 0; index < parameterCount; index++) {
            types.add(PostgresType.fromOid(index < declaredCount ? message.readInt() : 0));
        }
        objects.addStatement(
                name,
                new PreparedCommand(
                        command,
                        types,
                        // A parameter has a declared and an inferred type.
                        CommandParser.estimateObjectBytes(command)
                                + 2L * message.getSizeBytes()
                                + 2L * Long.BYTES * parameterCount));
        writer.writeSignal(MessageWriter.Signal.PARSE_COMPLETE);
    }

    private void handleBind(FrontendMessage message) {
        String portalName = message.readString();
        PreparedCommand statement = objects.getStatement(message.readString());
        block.checkAllowed(statement.command);
        FormatCodes formats = FormatCodes.readCodes(message);
        @Nullable Object[] parameters = new Object[message.readUnsignedShort()];
        formats.checkCount(parameters.length);
        if (parameters.length != statement.parameterTypes.size()) {
            throw SqlState.PROTOCOL_VIOLATION.createError("Bind has %d values for %d parameters"
                    .formatted(parameters.length, statement.parameterTypes.size()));
        }
        for (int index = 0; index < parameters.length; index++) {
            int length = message.readInt();
            parameters[index] = length == -1
                    ? null
                    : decodeParameter(statement, index, message.readBytes(length), formats.isBinary(index));
        }
        long sizeBytes =
                statement.estimateTotalBytes() + 2L * message.getSizeBytes() + SqlValues.estimateSizeBytes(parameters);
        // A client may declare more parameters than the statement uses.
        @Nullable
        Object[] usedParameters = new Object[parameters.length == 0 ? 0 : executor.countParameters(statement.command)];
        Arrays.setAll(
                usedParameters, index -> statement.parameterTypes.get(index).declareParameter(parameters[index]));
        objects.addPortal(portalName, new Portal(statement, usedParameters, FormatCodes.readCodes(message), sizeBytes));
        writer.writeSignal(MessageWriter.Signal.BIND_COMPLETE);
    }

    private Object decodeParameter(PreparedCommand statement, int index, byte[] bytes, boolean isBinary) {
        if (isBinary) {
            return BinaryValues.decodeValue(resolveParameterType(statement, index), bytes);
        }
        String text = TextValues.decodeText(bytes, 0, bytes.length);
        Matcher date = DATE_WITH_OFFSET.matcher(text);
        if (date.matches()) {
            PostgresType type = resolveParameterType(statement, index);
            if (type == PostgresType.DATE || type == PostgresType.TIMESTAMPTZ) {
                Object value = TextValues.parseValue(type, text.replace(" ", " 00:00:00"));
                if (statement.parameterTypes.get(index) != PostgresType.UNKNOWN) {
                    return value;
                }
                LocalDate day = (LocalDate) TextValues.parseValue(PostgresType.DATE, date.group(1));
                return new ClientDate(
                        day,
                        settings.getClientZone(day, ZoneOffset.of(date.group(2))),
                        type == PostgresType.DATE ? ColumnType.DATE : ColumnType.TIMESTAMP);
            }
        }
        return TextValues.parseValue(statement.parameterTypes.get(index), text);
    }

    private PostgresType resolveParameterType(PreparedCommand statement, int index) {
        if (statement.parameterTypes.get(index) != PostgresType.UNKNOWN) {
            return statement.parameterTypes.get(index);
        }
        if (statement.inferredTypes == null) {
            statement.inferredTypes = executor.describeStatement(statement).parameterTypes();
        }
        return statement.inferredTypes.get(index);
    }

    private static boolean readIsStatement(FrontendMessage message) {
        char kind = message.readByte();
        if (kind != 'S' && kind != 'P') {
            throw SqlState.PROTOCOL_VIOLATION.createError("Expected the object kind S or P, found byte " + (int) kind);
        }
        return kind == 'S';
    }

    private void handleDescribe(FrontendMessage message) {
        if (readIsStatement(message)) {
            PreparedCommand statement = objects.getStatement(message.readString());
            CommandExecutor.Description description = executor.describeStatement(statement);
            statement.inferredTypes = description.parameterTypes();
            objects.setAnnouncedFields(statement, description.fields());
            writer.writeParameterDescription(description.parameterTypes());
            writer.writeRowDescription(description.fields(), FormatCodes.TEXT);
        } else {
            Portal portal = objects.getPortal(message.readString());
            executor.openCursor(portal);
            describePortal(portal);
        }
    }

    private void describePortal(Portal portal) {
        List<ResultField> fields = executor.describePortal(portal);
        objects.setAnnouncedFields(portal.statement, fields);
        portal.writeDescription(writer, fields);
    }

    private void handleExecute(Portal portal, int maxRowCount) {
        if (executor.isUpdate(portal.statement.command)) {
            // The client may send its next message at any time.
            cancelStatementTimeout();
            deferredUpdate = portal;
        } else {
            runWithTimeout(() -> executePortal(portal, maxRowCount, false));
        }
    }

    private void executePortal(Portal portal, int maxRowCount, boolean isLast) {
        executor.openCursor(portal);
        if (portal.cursor != null) {
            portal.writeRows(writer, maxRowCount, cancellation);
            return;
        }
        if (portal.isExecuted) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.createError("The portal has already been executed");
        }
        portal.isExecuted = true;
        switch (portal.statement.command) {
            case SqlCommand.Empty _ -> writer.writeSignal(MessageWriter.Signal.EMPTY_QUERY);
            case SqlCommand.CopyIn command -> copy = executor.startCopy(command);
            case SqlCommand command ->
                completeCommand(executor.executeCommand(command, portal.parameters, isLast), isLast);
        }
    }

    /** The last command of an implicit transaction is acknowledged only once that is committed. */
    private void completeCommand(String tag, boolean isLast) {
        if (isLast) {
            block.commitIfImplicit();
        }
        writer.writeCommandComplete(tag);
    }

    private void runWithTimeout(Runnable statement) {
        cancellation.checkNotCancelled();
        startStatementTimeout();
        try {
            statement.run();
        } finally {
            if (copy == null) {
                cancelStatementTimeout();
            }
        }
    }

    /** Does nothing if an earlier message of the statement has started it. */
    private void startStatementTimeout() {
        long timeoutMillis = Long.parseLong(settings.getValue(SessionSettings.STATEMENT_TIMEOUT));
        if (timeoutMillis > 0 && statementTimeout == null) {
            statementTimeout = timer.schedule(
                    () -> cancellation.cancelRequest(SqlState.QUERY_CANCELED.createError(
                            "The statement exceeded statement_timeout = %d ms".formatted(timeoutMillis))),
                    timeoutMillis,
                    TimeUnit.MILLISECONDS);
        }
    }

    private void cancelStatementTimeout() {
        if (statementTimeout != null) {
            statementTimeout.cancel(false);
            statementTimeout = null;
        }
    }

    private void continueCopy(CopyLoader loader, FrontendMessage message) {
        cancellation.checkNotCancelled();
        switch (message.getType()) {
            case 'd' -> loader.addChunk(message.readBody());
            case 'c' -> {
                long rowCount = loader.finishInput();
                closeCopy();
                completeCommand("COPY " + rowCount, simpleCommands != null && !simpleCommands.hasNext());
                cancelStatementTimeout();
                if (simpleCommands != null) {
                    runSimpleCommands(simpleCommands);
                }
            }
            case 'f' ->
                throw SqlState.QUERY_CANCELED.createError(
                        "The client ended COPY: " + SqlErrors.quoteValue(message.readString()));
            case 'H', 'S' -> {}
            default -> throw createTypeError(message);
        }
    }

    private void closeCopy() {
        if (copy != null) {
            copy.close();
            copy = null;
        }
    }

    @Override
    public void close() {
        cancelStatementTimeout();
        closeCopy();
        block.discardTransaction();
        objects.close();
    }
}
