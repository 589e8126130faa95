package io.mergepool.frontend.statement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.Values;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.Session;
import io.mergepool.query.StatementTimer;
import io.mergepool.query.evaluator.RowEvaluator;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.RowChange;
import io.mergepool.query.scan.ScanPlan;
import io.mergepool.query.vector.Batch;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relations;
import io.mergepool.storage.scan.PageFilter;
import io.mergepool.storage.scan.RowMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or DELETE on the owner of a shard, with one change for each row of parameters. A change reads only the row
 * that it changes, so applying all of them to each candidate in turn equals running the statements one after another.
 */
public final class BoundMutation implements RowMutation {
    /** Bounds the buffers of the scan's filter and of {@link #conditionEvaluator}, which no reservation covers. */
    private static final int MAX_FILTER_NODE_COUNT = 256;

    private final Session session;
    private final TableSchema schema;
    private final List<ColumnType> types;
    private final KeyCodec keyCodec;
    private final List<MutationMessage.Entry> entries;
    private final Map<Integer, RowChange> decodedChanges = new HashMap<>();
    private final Map<Integer, Expression> decodedPreconditions = new HashMap<>();
    private final Map<Integer, RowBatch> decodedArguments = new HashMap<>();

    /** The changes that select whole keys, by key. The others are in {@link #rangeChangeIndexes}. */
    private final ListMultimap<ByteString, KeyUse> usesByKey = ArrayListMultimap.create();

    private final List<Integer> rangeChangeIndexes = new ArrayList<>();

    private final ScanRequest scanRequest;

    /** Keeps the compiled condition of a single change, whose IN lists may be long. */
    private final @Nullable RowEvaluator conditionEvaluator;

    private volatile BooleanSupplier cancellationCheck = () -> false;
    private volatile StatementTimer timer;

    private record KeyUse(int changeIndex, int keyIndex) {}

    /** The candidates that a change may match and, if it has keys, the index of each one's key. */
    private record Selection(List<Integer> rowIndexes, List<Integer> keyIndexes) {}

    public BoundMutation(TableSchema schema, MutationMessage message, Session session) {
        this.session = session;
        this.timer = createTimer();
        this.schema = schema;
        this.types = schema.getColumnTypes();
        this.keyCodec = new KeyCodec(schema);
        this.entries = message.getEntriesList();
        for (int changeIndex = 0; changeIndex < entries.size(); changeIndex++) {
            List<ByteString> keys = entries.get(changeIndex).getKeysList();
            for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
                usesByKey.put(keys.get(keyIndex), new KeyUse(changeIndex, keyIndex));
            }
            if (keys.isEmpty()) {
                rangeChangeIndexes.add(changeIndex);
            }
        }

        ScanRequest.Builder request = rangeChangeIndexes.isEmpty()
                ? ScanRequest.newBuilder().addAllKeys(listKeys())
                : ScanPlan.create(schema, uniteConditions()).request().toBuilder();
        IntStream.range(0, types.size()).forEach(request::addColumnIndexes);
        this.scanRequest = request.build();
        this.conditionEvaluator =
                hasSingleCondition() && countCalls(getChange(0).condition()) <= MAX_FILTER_NODE_COUNT
                        ? new RowEvaluator(types, _ -> timer.checkActive())
                        : null;
    }

    private StatementTimer createTimer() {
        return new StatementTimer(session.limits().queryTimeout(), () -> cancellationCheck.getAsBoolean());
    }

    @Override
    public void restartTimeout() {
        timer = createTimer();
    }

    @Override
    public void removeTimeout() {
        timer = new StatementTimer(Duration.ofNanos(Long.MAX_VALUE), () -> false);
    }

    @Override
    public void setCancellationCheck(BooleanSupplier cancellationCheck) {
        this.cancellationCheck = cancellationCheck;
    }

    private boolean hasSingleCondition() {
        return entries.size() == 1
                && entries.getFirst().getArguments().isEmpty()
                && getPrecondition(0).equals(Expression.TRUE);
    }

    private synchronized RowChange getChange(int changeIndex) {
        return decodedChanges.computeIfAbsent(changeIndex, index -> MutationCodec.decodeChange(entries.get(index)));
    }

    private synchronized Expression getPrecondition(int changeIndex) {
        return decodedPreconditions.computeIfAbsent(
                changeIndex, index -> MutationCodec.decodePrecondition(entries.get(index)));
    }

    private static int countCalls(Expression expression) {
        return expression instanceof Call call
                ? 1
                        + call.arguments().stream()
                                .mapToInt(BoundMutation::countCalls)
                                .sum()
                : 0;
    }

    /** Returns a condition that holds for every row that a change can match. */
    private Expression uniteConditions() {
        if (entries.size() == 1) {
            return getChange(0).condition();
        }
        return Calls.createConnective(
                ScalarFunction.OR,
                Stream.concat(
                                rangeChangeIndexes.stream()
                                        .map(index -> retainKeyConditions(
                                                getChange(index).condition())),
                                usesByKey.keySet().stream().map(this::createKeyCondition))
                        .toList());
    }

    private Expression createKeyCondition(ByteString key) {
        List<Expression> conjuncts = new ArrayList<>();
        for (ScalarValue value : keyCodec.decodeKey(key.toByteArray())) {
            int columnIndex = schema.keyColumnIndexes().get(conjuncts.size());
            ColumnType type = types.get(columnIndex);
            Object boxedValue = Values.fromScalar(type.kind() == TypeKind.INT ? ColumnType.BIGINT : type, value);
            conjuncts.add(Calls.createPredicate(
                    ScalarFunction.EQUAL, new ColumnReference(columnIndex, type), new Constant(boxedValue, type)));
        }
        return Expressions.combineConjuncts(conjuncts);
    }

    /** Keeps the conjuncts that select keys exactly, so that the union with other changes still gives key ranges. */
    private Expression retainKeyConditions(Expression condition) {
        return Expressions.combineConjuncts(Expressions.splitConjuncts(condition).stream()
                .filter(conjunct ->
                        ScanPlan.create(schema, conjunct).conjuncts().isEmpty())
                .toList());
    }

    /** A request without keys would read the whole table, so if no change can match, this returns an arbitrary one. */
    private List<ByteString> listKeys() {
        if (!entries.isEmpty()) {
            return usesByKey.keySet().stream()
                    .map(ByteString::toByteArray)
                    .sorted(Arrays::compareUnsigned)
                    .map(ByteString::copyFrom)
                    .toList();
        }
        List<ScalarValue> key = schema.keyColumnIndexes().stream()
                .map(columnIndex -> types.get(columnIndex).isBytes()
                        ? Values.createScalar(new byte[ColumnType.WIDE_DECIMAL_BYTES], 0, ColumnType.WIDE_DECIMAL_BYTES)
                        : Values.createScalar(0))
                .toList();
        return List.of(ByteString.copyFrom(keyCodec.encodePrefix(key)));
    }

    @Override
    public ScanRequest getScanRequest() {
        return scanRequest;
    }

    @Override
    public PageFilter createFilter() {
        if (!hasSingleCondition()) {
            return PageFilter.NONE;
        }
        List<Expression> conjuncts = Expressions.splitConjuncts(getChange(0).condition()).stream()
                .filter(conjunct -> !Expressions.canFail(conjunct))
                .toList();
        Expression condition = Expressions.combineConjuncts(conjuncts);
        return Expressions.countNodes(condition) > MAX_FILTER_NODE_COUNT
                ? PageFilter.NONE
                : ScanPlan.create(schema, condition).createFilter(List.of(), _ -> timer.checkActive());
    }

    @Override
    public long getMaxAssignedBytes() {
        return entries.stream()
                .mapToLong(MutationMessage.Entry::getMaxAssignedBytes)
                .max()
                .orElse(0);
    }

    @Override
    public synchronized RowBatch computeChanges(RowBatch candidates) {
        RowBatchBuilder result = new RowBatchBuilder(types);
        for (int start = 0; start < candidates.rowCount(); start += Batch.MAX_ROW_COUNT) {
            appendChanges(
                    RowBatches.sliceRows(
                            candidates, start, Math.min(Batch.MAX_ROW_COUNT, candidates.rowCount() - start)),
                    result);
        }
        RowBatch rows = result.build();
        // Another column may be one whose NOT NULL ended with a DROP COLUMN that this node has yet to see.
        Set<Integer> assignedColumnIndexes =
                entries.isEmpty() ? Set.of() : getChange(0).assignments().keySet();
        assignedColumnIndexes.forEach(
                columnIndex -> RowValidator.checkColumn(schema, columnIndex, rows, _ -> "UPDATE"));
        return rows;
    }

    /** The latest values of a candidate. */
    private record RowVersion(RowBatch batch, int rowIndex) {}

    private void appendChanges(RowBatch candidates, RowBatchBuilder result) {
        @Nullable RowVersion[] versions = new RowVersion[candidates.rowCount()];
        selectCandidates(candidates).forEach((changeIndex, selection) -> {
            timer.checkActive();
            try (MemoryReservation memory = session.createReservation(MemoryUse.STATEMENT)) {
                List<Integer> rowIndexes = selection.rowIndexes();
                List<ColumnType> inputTypes = new ArrayList<>(types);
                RowChange change = getChange(changeIndex);
                Expression precondition = getPrecondition(changeIndex);
                RowBatch rows = gatherRows(candidates, versions, rowIndexes);
                RowBatch arguments = getArguments(changeIndex);
                if (arguments != null) {
                    Map<Integer, ColumnType> argumentTypes = new TreeMap<>();
                    precondition = moveArguments(precondition, argumentTypes);
                    change = change.mapExpressions(expression -> moveArguments(expression, argumentTypes));
                    inputTypes.addAll(argumentTypes.values());
                    rows = new RowBatch(
                            rows.rowCount(),
                            Relations.concatenateLists(
                                    rows.columns(),
                                    RowBatches.selectRows(
                                                    arguments, Ints.toArray(selection.keyIndexes()), rows.rowCount())
                                            .columns()),
                            null);
                }
                RowEvaluator evaluator = new RowEvaluator(inputTypes, sizeBytes -> {
                    timer.checkActive();
                    memory.reserveBytes(sizeBytes);
                });
                if (!precondition.equals(Expression.TRUE)
                        && evaluator.selectRows(precondition, rows).length < rows.rowCount()) {
                    throw new StaleRowException();
                }
                int[] matches = Objects.requireNonNullElse(conditionEvaluator, evaluator)
                        .selectRows(change.condition(), rows);
                RowBatch changedRows = evaluator.projectRows(
                        listNewValues(change), RowBatches.selectRows(rows, matches, matches.length));
                for (int index = 0; index < matches.length; index++) {
                    versions[rowIndexes.get(matches[index])] = new RowVersion(changedRows, index);
                }
            }
        });
        for (RowVersion version : versions) {
            if (version != null) {
                for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
                    result.getColumn(columnIndex)
                            .appendValue(version.batch().columns().get(columnIndex), version.rowIndex());
                }
                result.finishRow(getChange(0).assignments().isEmpty());
            }
        }
    }

    private @Nullable RowBatch getArguments(int changeIndex) {
        return decodedArguments.computeIfAbsent(
                changeIndex, index -> MutationCodec.decodeArguments(entries.get(index)));
    }

    /** Returns {@code expression} for an input in which its arguments follow the table's columns, and adds their types. */
    private Expression moveArguments(Expression expression, Map<Integer, ColumnType> argumentTypes) {
        return Expressions.replaceColumns(expression, column -> {
            if (column.index() < RowChange.FIRST_ARGUMENT_INDEX) {
                return column;
            }
            argumentTypes.put(column.index(), column.type());
            return new ColumnReference(column.index() - RowChange.FIRST_ARGUMENT_INDEX + types.size(), column.type());
        });
    }

    /** Returns the candidates that each change may match, in the order of the changes. */
    private Map<Integer, Selection> selectCandidates(RowBatch candidates) {
        Map<Integer, Selection> selectionsByChangeIndex = new TreeMap<>();
        List<Integer> allRowIndexes =
                IntStream.range(0, candidates.rowCount()).boxed().toList();
        rangeChangeIndexes.forEach(
                changeIndex -> selectionsByChangeIndex.put(changeIndex, new Selection(allRowIndexes, List.of())));
        if (!usesByKey.isEmpty()) {
            BytesVector keys = keyCodec.encodeKeys(candidates);
            for (int rowIndex : allRowIndexes) {
                int start = keys.getStart(rowIndex);
                for (KeyUse use :
                        usesByKey.get(ByteString.copyFrom(keys.data(), start, keys.getEnd(rowIndex) - start))) {
                    Selection selection = selectionsByChangeIndex.computeIfAbsent(
                            use.changeIndex(), _ -> new Selection(new ArrayList<>(), new ArrayList<>()));
                    selection.rowIndexes().add(rowIndex);
                    selection.keyIndexes().add(use.keyIndex());
                }
            }
        }
        return selectionsByChangeIndex;
    }

    private RowBatch gatherRows(RowBatch candidates, @Nullable RowVersion[] versions, List<Integer> rowIndexes) {
        if (rowIndexes.size() == versions.length && Arrays.stream(versions).allMatch(Objects::isNull)) {
            return candidates;
        }
        RowBatchBuilder rows = new RowBatchBuilder(types, rowIndexes.size());
        for (int rowIndex : rowIndexes) {
            RowVersion version = versions[rowIndex];
            rows.appendRow(
                    version == null ? candidates : version.batch(), version == null ? rowIndex : version.rowIndex());
        }
        return rows.build();
    }

    /** A tombstone has only its key and its version. */
    private List<Expression> listNewValues(RowChange change) {
        List<Expression> values = new ArrayList<>();
        for (ColumnType type : types) {
            int columnIndex = values.size();
            boolean isCleared = change.assignments().isEmpty()
                    && !schema.keyColumnIndexes().contains(columnIndex)
                    && !schema.isVersionColumn(columnIndex);
            values.add(
                    isCleared
                            ? new Constant(null, type)
                            : change.assignments().getOrDefault(columnIndex, new ColumnReference(columnIndex, type)));
        }
        return values;
    }
}
