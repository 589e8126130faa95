package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.IngestStreams;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.RepeatSearches;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.frontend.arrow.ArrowStreamDecoder;
import io.mergepool.frontend.statement.IngestWriter;
import io.mergepool.frontend.statement.RequestCatalog;
import io.mergepool.frontend.statement.WriteAttempt;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.BatchBuffer;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.Batches;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.parse.TableNames;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest.TableDefinitionOptions.TableExistsOption;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutUpdateResult;
import org.jspecify.annotations.Nullable;

/** A bulk ingest: matches Arrow columns to the table's by name and converts them without loss. */
final class IngestHandler implements PutHandler {
    /** A source column can be any number of times larger than its converted form. */
    private static final long MAX_RETAINED_SOURCE_BYTES = 16 << 20;

    private static final Set<String> OPTION_NAMES = Set.of(
            CallAuthenticator.PRODUCER_ID,
            CallAuthenticator.BATCH_NUMBER,
            IngestStreams.OPTION_NAME,
            RepeatSearches.OPTION_NAME);

    private final Session session;
    private final RequestCatalog catalog;
    private final TableDefinition table;
    private final IngestWriter writer;
    private final CommandStatementIngest command;
    private final @Nullable WriteAttempt attempt;

    /** The rows as received, for another attempt if a name changes its meaning meanwhile. */
    private final BatchBuffer receivedBatches;

    /** The names and types of {@link #receivedBatches}, without rows. */
    private ArrowStreamDecoder.@Nullable DecodedBatch sourceSchema;

    /** Holds the received columns that were converted or may be copied. The writer has reserved the others. */
    private final MemoryReservation sourceMemory;

    private long convertedSourceBytes;
    private boolean hasAllBatches;

    IngestHandler(
            Session session, RequestCatalog catalog, CommandStatementIngest command, @Nullable WriteAttempt attempt) {

        checkCommand(command);
        this.session = session;
        this.catalog = catalog;
        this.command = command;
        this.attempt = attempt;
        this.table = catalog.findIngestTable(command.getTable())
                .orElseThrow(() -> new MergepoolException(
                        ErrorCode.NOT_FOUND,
                        "Table %s does not exist; ingest needs a table from CREATE TABLE, which names its primary key"
                                .formatted(command.getTable())));
        TableExistsOption ifExists = command.getTableDefinitionOptions().getIfExists();
        if (ifExists == TableExistsOption.TABLE_EXISTS_OPTION_FAIL) {
            throw new MergepoolException(
                    ErrorCode.ALREADY_EXISTS, "Table " + table.name() + " already exists; ingest in append mode");
        }
        if (ifExists == TableExistsOption.TABLE_EXISTS_OPTION_REPLACE) {
            throw createUnsupported("Ingest in replace mode");
        }
        boolean findsRepeat = findsRepeat(command);
        if (findsRepeat && attempt == null) {
            throw createInvalidArgument(RepeatSearches.OPTION_NAME + " needs a producer_id and a batch_number");
        }
        this.hasAllBatches = !findsRepeat;
        this.writer = new IngestWriter(session, table, attempt, findsRepeat);
        this.sourceMemory = session.createReservation(MemoryUse.INGEST);
        this.receivedBatches = new BatchBuffer(sourceMemory.createChild());
    }

    static boolean findsRepeat(CommandStatementIngest command) {
        return isOptionSet(command, RepeatSearches.OPTION_NAME);
    }

    static boolean isOptionSet(CommandStatementIngest command, String optionName) {
        return parseOption(optionName, command.getOptionsOrDefault(optionName, "false"));
    }

    static boolean parseOption(String optionName, String value) {
        if (!value.equals("true") && !value.equals("false")) {
            throw createInvalidArgument(
                    "Expected true or false: %s=%s".formatted(optionName, SqlErrors.quoteValue(value)));
        }
        return value.equals("true");
    }

    static void checkCommand(CommandStatementIngest command) {
        FlightMessages.refuseTransaction(!command.getTransactionId().isEmpty());
        if (command.getTemporary()) {
            throw createUnsupported("A temporary table");
        }
        if (!command.getCatalog().isEmpty() || !command.getSchema().isEmpty()) {
            TableNames.getTableName(List.of(
                    command.getCatalog().isEmpty() ? TableNames.CATALOG_NAME : command.getCatalog(),
                    command.getSchema().isEmpty() ? TableNames.SCHEMA_NAME : command.getSchema(),
                    command.getTable()));
        }
        for (String option : command.getOptionsMap().keySet()) {
            if (!OPTION_NAMES.contains(option)) {
                throw createInvalidArgument("Unknown ingest option " + SqlErrors.quoteValue(option)
                        + "; expected producer_id, batch_number, " + RepeatSearches.OPTION_NAME + " or "
                        + IngestStreams.OPTION_NAME);
            }
        }
    }

    @Override
    public void addBatch(ArrowStreamDecoder.DecodedBatch batch) {
        try (MemoryReservation conversionMemory = session.createReservation(MemoryUse.INGEST)) {
            addBatch(batch, conversionMemory::reserveBytes);
        }
    }

    private void addBatch(ArrowStreamDecoder.DecodedBatch batch, LongConsumer reserveBytes) {
        int rowCount = batch.rows().rowCount();
        List<Column> columns = table.schema().columns();
        ArrowStreamDecoder.checkValueCount(rowCount, columns.size());
        List<String> names = new ArrayList<>();
        List<Integer> sourceIndexes = new ArrayList<>();
        boolean[] tombstones = null;
        boolean hasDeletedColumn = false;
        for (int sourceIndex = 0; sourceIndex < batch.names().size(); sourceIndex++) {
            String name = batch.names().get(sourceIndex);
            if (!hasDeletedColumn && Identifiers.isSameName(name, TableSchema.DELETED_COLUMN_NAME)) {
                hasDeletedColumn = true;
                tombstones =
                        readTombstones(convertColumn(batch, sourceIndex, ColumnType.BOOLEAN, reserveBytes), rowCount);
            } else {
                names.add(name);
                sourceIndexes.add(sourceIndex);
            }
        }
        List<Integer> columnIndexes = ColumnNames.resolveColumns(table, names);
        ColumnVector[] vectors = new ColumnVector[columns.size()];
        for (int index = 0; index < columnIndexes.size(); index++) {
            int columnIndex = columnIndexes.get(index);
            vectors[columnIndex] = convertColumn(
                    batch, sourceIndexes.get(index), columns.get(columnIndex).type(), reserveBytes);
        }
        // The omitted columns of a type share one vector, because a message of 64 KiB may omit 8M values.
        Map<ColumnType, ColumnVector> nullsByType = new HashMap<>();
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            if (vectors[columnIndex] == null) {
                vectors[columnIndex] = nullsByType.computeIfAbsent(
                        columns.get(columnIndex).type(),
                        type -> Batches.computeColumn(type, rowCount, _ -> null, reserveBytes));
            }
        }
        writer.addBatch(new RowBatch(rowCount, List.of(vectors), tombstones), columnIndexes, (columnIndex, type) -> {
            int index = columnIndexes.indexOf(columnIndex);
            // NULL has the same hash in every type. A refusal would change the hash, and one column is hashed at a
            // time.
            return index < 0 ? vectors[columnIndex] : convertColumn(batch, sourceIndexes.get(index), type, _ -> {});
        });
        if (hasAllBatches && rowCount > 0) {
            retainBatch(batch, vectors);
        }
    }

    private void retainBatch(ArrowStreamDecoder.DecodedBatch batch, ColumnVector[] writtenVectors) {
        Set<ColumnVector> countedVectors = Collections.newSetFromMap(new IdentityHashMap<>(writtenVectors.length));
        Collections.addAll(countedVectors, writtenVectors);
        List<ColumnVector> sources = new ArrayList<>();
        for (ColumnVector source : batch.rows().columns()) {
            if (countedVectors.add(source)) {
                sources.add(source);
            }
        }
        long sizeBytes = RowBatches.estimateSizeBytes(new RowBatch(batch.rows().rowCount(), sources, null));
        convertedSourceBytes += sizeBytes;
        hasAllBatches = !writer.hasStagedRows() && convertedSourceBytes <= MAX_RETAINED_SOURCE_BYTES;
        if (hasAllBatches) {
            boolean mayBeCopied = BatchBuffer.isSmallBatch(batch.rows())
                    || BatchBuffer.isSmallBatch(new RowBatch(batch.rows().rowCount(), List.of(writtenVectors), null));
            sourceMemory.reserveBytes(mayBeCopied ? RowBatches.estimateSizeBytes(batch.rows()) : sizeBytes);
            receivedBatches.addBatch(batch.rows());
            sourceSchema = batch.replaceRows(new RowBatch(0, List.of(), null));
        } else {
            receivedBatches.clearBatches();
            sourceMemory.setBytes(0);
        }
    }

    private ColumnVector convertColumn(
            ArrowStreamDecoder.DecodedBatch batch, int sourceIndex, ColumnType type, LongConsumer reserveBytes) {
        ColumnVector source = batch.rows().columns().get(sourceIndex);
        ColumnType sourceType = batch.types().get(sourceIndex);
        int rowCount = batch.rows().rowCount();
        boolean isDecimalText = batch.isDecimalText(sourceIndex);
        if (!isDecimalText && isRepresentedAs(sourceType, source, rowCount, type)) {
            return source;
        }
        IntFunction<@Nullable Object> getValue = rowIndex -> {
            Object value = SqlValues.readValue(sourceType, source, rowIndex);
            try {
                if (isDecimalText && value instanceof String text) {
                    return convertDecimalText(text, type);
                }
                return value == null ? null : convertValue(value, sourceType, type);
            } catch (MergepoolException error) {
                throw SqlErrors.addLocation(
                        "Row %d, column %s"
                                .formatted(
                                        writer.getRowCount() + rowIndex + 1,
                                        batch.names().get(sourceIndex)),
                        error);
            }
        };
        return Batches.computeColumn(type, rowCount, getValue, reserveBytes);
    }

    /** Returns whether {@code source} is a valid vector of {@code type} as it is. */
    private static boolean isRepresentedAs(ColumnType sourceType, ColumnVector source, int rowCount, ColumnType type) {
        if (sourceType.equals(type)) {
            return true;
        }
        if (!(source instanceof LongVector longs)
                || type.isBytes()
                || !Casts.isExactNumeric(sourceType)
                || !Casts.isExactNumeric(type)
                || sourceType.scale() != type.scale()) {
            return false;
        }
        long maximum = switch (type.kind()) {
            case INT -> Integer.MAX_VALUE;
            case BIGINT -> Long.MAX_VALUE;
            default -> LongMath.pow(10, type.precision()) - 1;
        };
        return Arrays.stream(longs.values(), 0, rowCount).allMatch(value -> value >= -maximum && value <= maximum);
    }

    private static Object convertDecimalText(String text, ColumnType type) {
        if (!Casts.isNumeric(type)) {
            throw createTypeError("DECIMAL", type);
        }
        return Casts.castExactly(new BigDecimal(text), type);
    }

    private static MergepoolException createTypeError(String sourceTypeName, ColumnType type) {
        return createInvalidArgument(
                "Expected a value of type %s, found one of type %s".formatted(type, sourceTypeName));
    }

    private static Object convertValue(Object value, ColumnType sourceType, ColumnType type) {
        boolean isConvertible = sourceType.kind() == TypeKind.VARCHAR
                || (Casts.isNumeric(sourceType) && Casts.isNumeric(type))
                || (Casts.isTemporal(sourceType) && Casts.isTemporal(type));
        if (!isConvertible) {
            throw createTypeError(sourceType.toString(), type);
        }
        return Casts.castExactly(value, type);
    }

    private static boolean @Nullable [] readTombstones(ColumnVector column, int rowCount) {
        long[] values = ((LongVector) column).values();
        boolean[] tombstones = new boolean[rowCount];
        boolean hasTombstone = false;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            tombstones[rowIndex] = values[rowIndex] != 0 && !column.isNull(rowIndex);
            hasTombstone |= tombstones[rowIndex];
        }
        return hasTombstone ? tombstones : null;
    }

    @Override
    public CompletableFuture<DoPutUpdateResult> finishRequest() {
        if (findsRepeat(command) || writer.getRowCount() == 0) {
            // No record writes to the table, so the leader does not check it.
            return CompletableFuture.runAsync(catalog::confirmPlan, Thread::startVirtualThread)
                    .thenComposeAsync(
                            _ -> findsRepeat(command)
                                    ? writer.findRepeatedRowCount().thenApply(IngestHandler::createResult)
                                    : commitRows(),
                            Context.current().fixedContextExecutor(Runnable::run));
        }
        return commitRows()
                .exceptionallyCompose(error -> MergepoolException.hasCode(error, ErrorCode.NOT_FOUND) && hasAllBatches
                        // Asynchronous, because the catalog may block and this may be the thread of an event loop.
                        ? CompletableFuture.completedFuture(error).thenComposeAsync(this::retryOnNewTable)
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<DoPutUpdateResult> commitRows() {
        DoPutUpdateResult result = createResult(writer.getRowCount());
        return writer.commitRows().thenApply(_ -> result);
    }

    private static DoPutUpdateResult createResult(long rowCount) {
        return DoPutUpdateResult.newBuilder().setRecordCount(rowCount).build();
    }

    private CompletableFuture<DoPutUpdateResult> retryOnNewTable(Throwable error) {
        IngestHandler retry = new IngestHandler(session, catalog, command, attempt);
        return CompletableFuture.completedFuture(retry)
                .thenCompose(_ -> {
                    if (retry.table.equals(table)) {
                        return CompletableFuture.failedFuture(error);
                    }
                    receivedBatches
                            .getBatches()
                            .forEach(rows ->
                                    retry.addBatch(requireNonNull(sourceSchema).replaceRows(rows)));
                    return retry.finishRequest();
                })
                .whenComplete((_, _) -> retry.close());
    }

    @Override
    public void close() {
        writer.close();
        sourceMemory.close();
    }
}
