package io.mergepool.postgres.session;

import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.util.Objects.requireNonNull;

import io.mergepool.frontend.statement.SqlServices;
import io.mergepool.frontend.statement.StatementCaller;
import io.mergepool.frontend.statement.Transaction;
import io.mergepool.memory.MemoryUse;
import io.mergepool.postgres.copy.CopyEncoder;
import io.mergepool.postgres.copy.CopyLoader;
import io.mergepool.postgres.wire.MessageWriter;
import io.mergepool.postgres.wire.ResultField;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.bind.PostgresType;
import io.mergepool.sql.parse.ParsedStatement;
import io.mergepool.sql.parse.StatementSyntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Describes and runs the commands of one connection. For one thread at a time. */
record CommandExecutor(
        SqlServices services,
        Session session,
        TenantAccess access,
        SessionSettings settings,
        TransactionBlock block,
        PreparedObjects objects,
        Cancellation cancellation,
        MessageWriter writer)
        implements StatementCaller {
    /** {@code fields} is empty for a command that returns no rows. */
    record Description(List<PostgresType> parameterTypes, List<ResultField> fields) {}

    @Override
    public OptionalLong findAttemptNumber() {
        return OptionalLong.empty();
    }

    @Override
    public CompletableFuture<Void> readCancellations() {
        return CompletableFuture.completedFuture(null);
    }

    private ParsedStatement parseStatement(String sql) {
        return services.statements().parseStatement(session, sql);
    }

    int countParameters(SqlCommand command) {
        return command instanceof SqlCommand.Engine engine
                ? parseStatement(engine.sql()).parameterCount()
                : 0;
    }

    boolean isUpdate(SqlCommand command) {
        return command instanceof SqlCommand.Engine engine
                && !parseStatement(engine.sql()).isQuery();
    }

    Description describeStatement(PreparedCommand statement) {
        Description description = switch (statement.command) {
            case SqlCommand.Engine engine -> createDescriber(engine, statement).describeStatement();
            case SqlCommand.ShowSetting show -> new Description(statement.parameterTypes, describeSetting(show));
            default -> new Description(statement.parameterTypes, List.of());
        };
        List<PostgresType> types = new ArrayList<>(description.parameterTypes());
        Collections.replaceAll(types, PostgresType.UNKNOWN, PostgresType.TEXT);
        return new Description(types, description.fields());
    }

    /** Returns the fields to announce for {@code portal}, after {@link #openCursor}. */
    List<ResultField> describePortal(Portal portal) {
        if (portal.cursor == null) {
            return List.of();
        }
        return portal.statement.command instanceof SqlCommand.Engine engine
                ? createDescriber(engine, portal.statement).describeExecution(portal.cursor.fields())
                : portal.cursor.fields();
    }

    private StatementDescriber createDescriber(SqlCommand.Engine engine, PreparedCommand statement) {
        return new StatementDescriber(services.statements(), session, engine.sql(), statement.parameterTypes);
    }

    private static List<ResultField> describeSetting(SqlCommand.ShowSetting show) {
        return List.of(new ResultField(show.name(), PostgresType.TEXT, -1));
    }

    /** Starts the query of {@code portal}, if it has one that is not started. Changes nothing. */
    void openCursor(Portal portal) {
        block.checkAllowed(portal.statement.command);
        if (portal.cursor != null) {
            cancellation.resumeQuery(requireNonNull(portal.queryContext));
        } else {
            portal.queryContext = cancellation.getMessageContext();
            portal.cursor = switch (portal.statement.command) {
                case SqlCommand.Engine engine when !isUpdate(engine) -> startQuery(engine.sql(), portal.parameters);

                case SqlCommand.ShowSetting show ->
                    new ResultCursor.Materialized(
                            describeSetting(show),
                            Collections.<@Nullable Object[]>singleton(new Object[] {settings.getValue(show.name())})
                                    .iterator(),
                            session.createReservation(MemoryUse.STATEMENT));
                default -> null;
            };
        }
        if (portal.cursor != null) {
            portal.formats.checkCount(portal.cursor.fields().size());
        }
    }

    private ResultCursor startQuery(String sql, @Nullable Object[] parameters) {
        Transaction transaction = block.getTransaction();
        return services.statements()
                .runQuery(
                        session,
                        sql,
                        parameters,
                        plan -> new BatchCursor(
                                plan.columns(), transaction.executeQuery(plan.plan(), sql), session, access));
    }

    /**
     * Runs a command that has no cursor and no input, and returns the tag of its CommandComplete.
     *
     * @param isLast whether an implicit transaction ends after this command
     */
    String executeCommand(SqlCommand command, @Nullable Object[] parameters, boolean isLast) {
        return switch (command) {
            case SqlCommand.Engine engine -> executeUpdate(engine, parameters, isLast);
            case SqlCommand.CopyOut copy -> "COPY " + writeCopyData(copy);
            case SqlCommand.Begin begin -> {
                // A refused mode leaves a failed transaction, so that a script's later statements do not commit.
                block.beginTransaction();
                begin.modes().forEach((name, value) -> settings.setValue(name, value, true));
                yield "BEGIN";
            }
            case SqlCommand.Commit _
            when !block.isFailed() || block.getAbortCause() != null -> {
                block.commitTransaction();
                yield "COMMIT";
            }
            case SqlCommand.Commit _, SqlCommand.Rollback _ -> {
                block.discardTransaction();
                yield "ROLLBACK";
            }
            case SqlCommand.CreateSavepoint savepoint -> {
                block.createSavepoint(savepoint.name());
                yield "SAVEPOINT";
            }
            case SqlCommand.ReleaseSavepoint savepoint -> {
                block.releaseSavepoint(savepoint.name());
                yield "RELEASE";
            }
            case SqlCommand.RollbackToSavepoint savepoint -> {
                block.rollBackToSavepoint(savepoint.name());
                yield "ROLLBACK";
            }
            case SqlCommand.SetSettings change -> {
                change.valuesByName().forEach((name, value) -> settings.setValue(name, value, change.isLocal()));
                yield "SET";
            }
            case SqlCommand.ResetSetting reset -> {
                settings.resetValue(reset.name(), reset.isLocal());
                yield reset.tag();
            }
            case SqlCommand.Deallocate deallocation -> {
                Optional.ofNullable(deallocation.name())
                        .ifPresentOrElse(objects::closeStatement, objects::closeStatements);
                yield deallocation.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
            }
            case SqlCommand.DiscardAll _ -> {
                checkOutsideTransaction("DISCARD ALL");
                objects.closeStatements();
                settings.resetValue(null, false);
                yield "DISCARD ALL";
            }
            default -> throw new IllegalArgumentException("The command has a cursor or input: command=" + command);
        };
    }

    private String executeUpdate(SqlCommand.Engine command, @Nullable Object[] parameters, boolean isLast) {
        block.checkWritable();
        StatementSyntax syntax = parseStatement(command.sql()).syntax();
        boolean changesRows = syntax instanceof StatementSyntax.Insert || syntax instanceof StatementSyntax.Mutation;
        if (changesRows && (block.isOpen() || !isLast)) {
            return command.tag() + " "
                    + services.statements()
                            .addToTransaction(session, block.getTransaction(), command.sql(), parameters);
        }
        checkOutsideTransaction(command.tag());
        // A statement that commits by itself is evaluated again after a conflict.
        long rowCount = services.executeUpdate(session, this, command.sql(), parameters);
        return changesRows ? command.tag() + " " + rowCount : command.tag();
    }

    private void checkOutsideTransaction(String tag) {
        if (block.isOpen()) {
            throw SqlState.ACTIVE_SQL_TRANSACTION.createError(
                    tag
                            + " cannot be rolled back, so it cannot run inside a transaction; send it by itself in autocommit mode");
        }
    }

    private long writeCopyData(SqlCommand.CopyOut copy) {
        if (!parseStatement(copy.sql()).isQuery()) {
            throw createUnsupported("COPY of a statement that is not a query");
        }
        try (ResultCursor cursor = startQuery(copy.sql(), new Object[0])) {
            writer.writeCopyResponse(false, cursor.fields().size());
            CopyEncoder encoder = new CopyEncoder(copy.format(), writer);
            if (copy.format().hasHeader()) {
                encoder.writeLine(
                        cursor.fields().stream().map(ResultField::name).toArray());
            }
            long rowCount = 0;
            for (@Nullable Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
                cancellation.checkNotCancelled();
                encoder.writeLine(row);
                rowCount++;
            }
            writer.writeSignal(MessageWriter.Signal.COPY_DONE);
            return rowCount;
        }
    }

    CopyLoader startCopy(SqlCommand.CopyIn copy) {
        block.checkWritable();
        TableDefinition table = session.warehouse()
                .readCatalog()
                .findTable(copy.tableName())
                .orElseThrow(() -> SqlErrors.createTableNotFound(copy.tableName()));
        List<Integer> columnIndexes = copy.columnNames().isEmpty()
                ? table.schema().listVisibleIndexes()
                : ColumnNames.resolveColumns(table, copy.columnNames());
        Transaction transaction = block.getTransaction();
        CopyLoader loader = new CopyLoader(
                table.schema(),
                columnIndexes,
                copy.format(),
                session.createReservation(MemoryUse.INGEST),
                rows -> transaction.addRows(table, rows));
        writer.writeCopyResponse(true, columnIndexes.size());
        writer.flushMessages();
        return loader;
    }
}
