package io.mergepool.sql.statement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowMutation;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.SqlRow;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.operator.Batches;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.operator.QueryContext;
import io.mergepool.query.operator.ScanPredicate;
import io.mergepool.query.operator.Session;
import io.mergepool.query.value.SqlValues;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or DELETE with its rows of parameters. A statement reads only the row that it changes, so applying all
 * parameter rows to each candidate in turn equals running the statements one after another.
 */
public final class BoundMutation implements RowMutation {
    private final MutationStatement statement;
    private final Expression condition;
    private final List<@Nullable Object[]> parameterRows = new ArrayList<>();
    private final Session session;
    private final MutationMessage message;
    private final ScanRequest scanRequest;
    private final KeyCodec keyCodec;

    /** The indexes of the parameter rows that select whole keys, by key; {@link #rangeRowIndexes} has the others. */
    private final ListMultimap<ByteString, Integer> rowIndexesByKey = ArrayListMultimap.create();

    private final List<Integer> rangeRowIndexes = new ArrayList<>();

    public BoundMutation(MutationStatement statement, MutationMessage message, Session session) {
        this.statement = statement;
        this.condition = statement.predicate().toExpression();
        this.session = session;
        this.message = message;
        TableSchema schema = statement.table().schema();
        this.keyCodec = new KeyCodec(schema);
        List<ScanRequest> requests = new ArrayList<>();
        try (QueryContext context = createContext()) {
            for (SqlRow row : message.getParameterRowsList()) {
                @Nullable Object[] parameters = SqlValues.fromMessages(row.getValuesList());
                context.setParameters(parameters);
                ScanPredicate.Binding binding = statement.predicate().bindParameters(context);
                if (binding.isEmpty()) {
                    continue;
                }
                ScanRequest request = binding.request().build();
                request.getKeysList().forEach(key -> rowIndexesByKey.put(key, parameterRows.size()));
                if (request.getKeysCount() == 0) {
                    rangeRowIndexes.add(parameterRows.size());
                }
                requests.add(request);
                parameterRows.add(parameters);
            }
        }
        ScanRequest.Builder request =
                requests.isEmpty() ? createEmptyRequest(schema) : ScanPredicate.uniteRequests(requests);
        IntStream.range(0, schema.columns().size()).forEach(request::addColumnIndexes);
        this.scanRequest = request.build();
    }

    /** Returns a request that selects no row and reads almost nothing: one key, and a filter that no key passes. */
    private ScanRequest.Builder createEmptyRequest(TableSchema schema) {
        List<ScalarValue> key = schema.keyColumnIndexes().stream()
                .map(columnIndex -> schema.columns().get(columnIndex).type().isBytes()
                        ? Values.createScalar(new byte[ColumnType.WIDE_DECIMAL_BYTES], 0, ColumnType.WIDE_DECIMAL_BYTES)
                        : Values.createScalar(0))
                .toList();
        return ScanRequest.newBuilder()
                .addKeys(ByteString.copyFrom(keyCodec.encodePrefix(key)))
                .addFilters(ColumnFilter.newBuilder()
                        .setColumnIndex(schema.keyColumnIndexes().getFirst())
                        .setOperator(ColumnFilter.Operator.IS_NULL));
    }

    private QueryContext createContext() {
        Instant startTime = (Instant) Values.fromLong(ColumnType.TIMESTAMP, message.getStartTimeMicros());
        QueryContext context = new QueryContext(session, Expression.EMPTY_ROW, startTime);
        try {
            for (int index = 0; index < statement.subqueries().size(); index++) {
                List<SqlRow> rows = message.getSubqueryResults(index).getRowsList();
                statement
                        .subqueries()
                        .get(index)
                        .setRows(context, Lists.transform(rows, row -> SqlValues.fromMessages(row.getValuesList())));
            }
            return context;
        } catch (RuntimeException error) {
            context.close();
            throw error;
        }
    }

    @Override
    public ScanRequest getScanRequest() {
        return scanRequest;
    }

    @Override
    public long getMaxAssignedBytes() {
        List<ColumnType> types = statement.table().schema().getColumnTypes();
        long textColumnCount = statement.assignments().keySet().stream()
                .filter(columnIndex -> types.get(columnIndex).kind() == TypeKind.VARCHAR)
                .count();
        return textColumnCount
                * (statement.isConstant()
                        ? Math.min(message.getSerializedSize(), SqlLimits.MAX_VALUE_BYTES)
                        : SqlLimits.MAX_VALUE_BYTES);
    }

    @Override
    public RowBatch computeChanges(RowBatch candidates) {
        TableSchema schema = statement.table().schema();
        List<ColumnType> types = schema.getColumnTypes();
        boolean isDelete = statement.assignments().isEmpty();
        BytesVector keys = keyCodec.encodeKeys(candidates);
        RowBatchBuilder changes = new RowBatchBuilder(types);
        try (QueryContext context = createContext()) {
            for (int rowIndex = 0; rowIndex < candidates.rowCount(); rowIndex++) {
                @Nullable Object[] row = Batches.readRow(candidates, types, rowIndex);
                boolean isChanged = false;
                for (int parameterRowIndex : findParameterRows(keys, rowIndex)) {
                    context.setParameters(parameterRows.get(parameterRowIndex));
                    if (condition.isTrue(row, context)) {
                        row = isDelete ? retainKey(row) : applyAssignments(row, context);
                        isChanged = true;
                        if (isDelete) {
                            break;
                        }
                    }
                }
                if (isChanged) {
                    changes.appendValues(Arrays.asList(row), isDelete);
                }
            }
        }
        RowBatch batch = changes.build();
        RowValidator.checkRows(schema, batch, rowIndex -> "UPDATE");
        return batch;
    }

    private Iterable<Integer> findParameterRows(BytesVector keys, int rowIndex) {
        if (rowIndexesByKey.isEmpty()) {
            return rangeRowIndexes;
        }
        int start = keys.getStart(rowIndex);
        ByteString key = ByteString.copyFrom(keys.data(), start, keys.getEnd(rowIndex) - start);
        return Iterables.mergeSorted(List.of(rowIndexesByKey.get(key), rangeRowIndexes), Comparator.naturalOrder());
    }

    private @Nullable Object[] applyAssignments(@Nullable Object[] row, QueryContext context) {
        List<Column> columns = statement.table().schema().columns();
        @Nullable Object[] updatedRow = row.clone();
        statement
                .assignments()
                .forEach((columnIndex, expression) -> updatedRow[columnIndex] =
                        RowValidator.assignValue(columns.get(columnIndex), expression.evaluate(row, context)));
        return updatedRow;
    }

    private @Nullable Object[] retainKey(@Nullable Object[] row) {
        @Nullable Object[] keyRow = new Object[row.length];
        statement.table().schema().keyColumnIndexes().forEach(columnIndex -> keyRow[columnIndex] = row[columnIndex]);
        return keyRow;
    }
}
