package io.mergepool.postgres.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.grpc.Context;
import io.mergepool.format.ColumnType;
import io.mergepool.postgres.wire.FormatCodes;
import io.mergepool.postgres.wire.MessageWriter;
import io.mergepool.postgres.wire.PostgresException;
import io.mergepool.postgres.wire.ResultField;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.bind.PostgresType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A command with its parameters, and its result once it has started. */
final class Portal implements AutoCloseable {
    final PreparedCommand statement;
    final @Nullable Object[] parameters;
    final FormatCodes formats;
    final long sizeBytes;

    @Nullable
    ResultCursor cursor;

    /** Cancels the query of {@link #cursor}. */
    Context.@Nullable CancellableContext queryContext;

    boolean isExecuted;
    private @Nullable List<ResultField> announcedFields;

    Portal(PreparedCommand statement, @Nullable Object[] parameters, FormatCodes formats, long sizeBytes) {
        this.statement = statement;
        this.parameters = parameters;
        this.formats = formats;
        this.sizeBytes = sizeBytes;
        this.announcedFields = statement.announcedFields;
    }

    void writeDescription(MessageWriter writer, List<ResultField> fields) {
        announcedFields = fields;
        writer.writeRowDescription(announcedFields, formats);
    }

    /** Writes the next rows of the result: all of them unless {@code maxRowCount} is positive. */
    void writeRows(MessageWriter writer, int maxRowCount, Cancellation cancellation) {
        ResultCursor rows = requireNonNull(cursor);
        List<ResultField> fields = Objects.requireNonNullElse(announcedFields, rows.fields());
        List<Integer> convertedIndexes = listConvertedIndexes(rows.fields(), fields);
        for (long rowCount = 0; maxRowCount <= 0 || rowCount < maxRowCount; rowCount++) {
            cancellation.checkNotCancelled();
            @Nullable Object[] row = rows.readRow();
            if (row == null) {
                writer.writeCommandComplete(
                        statement.command instanceof SqlCommand.ShowSetting ? "SHOW" : "SELECT " + rowCount);
                return;
            }
            for (int index : convertedIndexes) {
                Object value = row[index];
                row[index] = value == null
                        ? null
                        : convertValue(value, fields.get(index).type());
            }
            writer.writeDataRow(fields, formats, row);
        }
        writer.writeSignal(MessageWriter.Signal.PORTAL_SUSPENDED);
    }

    /** A plan can have a narrower type than {@link StatementDescriber} has announced for all values of the parameters. */
    private List<Integer> listConvertedIndexes(List<ResultField> actual, List<ResultField> expected) {
        if (actual.equals(expected)) {
            return List.of();
        }
        if (!Lists.transform(actual, ResultField::name).equals(Lists.transform(expected, ResultField::name))) {
            throw createTypeChangeError();
        }
        // A driver rounds each value to the announced scale.
        if (IntStream.range(0, actual.size())
                .anyMatch(index -> expected.get(index).typeModifier() != -1
                        && !expected.get(index).equals(actual.get(index)))) {
            throw createTypeChangeError();
        }
        List<Integer> indexes = IntStream.range(0, actual.size())
                .filter(index ->
                        actual.get(index).getTypeOid() != expected.get(index).getTypeOid())
                .boxed()
                .toList();
        if (!indexes.isEmpty() && parameters.length == 0) {
            throw createTypeChangeError();
        }
        return indexes;
    }

    private static Object convertValue(Object value, PostgresType type) {
        return switch (value) {
            case Long number
            when type == PostgresType.INT8 || (type == PostgresType.INT4 && number == number.intValue()) -> number;
            case Double number
            when type == PostgresType.NUMERIC -> Double.isFinite(number) ? BigDecimal.valueOf(number) : number;
            case Number number when type == PostgresType.NUMERIC -> SqlValues.toDecimal(number);
            case Number number when type == PostgresType.FLOAT8 -> Casts.castExactly(number, ColumnType.DOUBLE);
            default -> throw createTypeChangeError();
        };
    }

    private static PostgresException createTypeChangeError() {
        return SqlState.RESULT_TYPE_CHANGED.createError(
                "The result columns of the prepared statement have changed; prepare it again");
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
    }
}
