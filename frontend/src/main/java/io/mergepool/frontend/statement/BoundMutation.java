package io.mergepool.frontend.statement;

import com.google.common.collect.MoreCollectors;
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
import io.mergepool.query.evaluator.TextVolume;
import io.mergepool.query.expression.Expression;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or DELETE on the owner of a shard, with one change for each row of parameters. A change reads only the row
 * that it changes, so applying all of them to each candidate in turn equals running the statements one after another.
 */
public final class BoundMutation implements RowMutation {
    /** Bounds the buffers of the scan's filter, which no reservation covers. */
    private static final int MAX_FILTER_NODE_COUNT = 256;

    /** The same for a filter that computes text, in which each call can hold a value of the maximum size. */
    private static final int MAX_TEXT_FILTER_NODE_COUNT = 12;

    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    private final Session session;
    private final TableSchema schema;
    private final List<ColumnType> types;
    private final KeyCodec keyCodec;
    private final List<MutationMessage.Entry> entries;
    private final Map<Integer, RowChange> decodedChanges = new HashMap<>();
    private final Map<Integer, Expression> decodedPreconditions = new HashMap<>();
    private final Map<Integer, RowBatch> decodedArguments = new HashMap<>();

    /** The changes that select whole keys, sorted by key. The others are in {@link #rangeChangeIndexes}. */
    private final List<KeyUse> keyUses = new ArrayList<>();

    private final List<Integer> rangeChangeIndexes = new ArrayList<>();

    private final ScanRequest scanRequest;
    private final long snapshotSequence;
    private final boolean conflictsWithStatements;

    /** Null unless {@link #hasSingleCondition}. */
    private final @Nullable CompiledCondition singleCondition;

    private volatile BooleanSupplier cancellationCheck = () -> false;
    private volatile StatementTimer timer;

    private record KeyUse(ByteString key, int changeIndex, int keyIndex) {}

    /** The candidates that a change may match and, if it has keys, the index of each one's key. */
    private record Selection(List<Integer> rowIndexes, List<Integer> keyIndexes) {}

    public BoundMutation(TableSchema schema, MutationMessage message, Session session) {
        this.session = session;
        this.timer = createTimer();
        this.schema = schema;
        this.types = schema.getColumnTypes();
        this.keyCodec = new KeyCodec(schema);
        this.entries = message.getEntriesList();
        this.conflictsWithStatements = message.getConflictsWithStatements();
        this.snapshotSequence = message.getSnapshotSequencesMap().values().stream()
                .collect(MoreCollectors.toOptional())
                .orElse(Long.MAX_VALUE);
        for (int changeIndex = 0; changeIndex < entries.size(); changeIndex++) {
            List<ByteString> keys = entries.get(changeIndex).getKeysList();
            for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
                keyUses.add(new KeyUse(keys.get(keyIndex), changeIndex, keyIndex));
            }
            if (keys.isEmpty()) {
                rangeChangeIndexes.add(changeIndex);
            }
        }
        keyUses.sort(Comparator.comparing(KeyUse::key, KEY_ORDER));

        ScanRequest.Builder request = rangeChangeIndexes.isEmpty()
                ? ScanRequest.newBuilder().addAllKeys(listKeys())
                : ScanPlan.create(schema, entries.size() == 1 ? getChange(0).condition() : createCandidateCondition())
                        .request()
                        .toBuilder();
        IntStream.range(0, types.size()).forEach(request::addColumnIndexes);
        this.scanRequest = request.build();
        this.singleCondition = hasSingleCondition()
                ? new CompiledCondition(
                        types,
                        orderConjuncts(getChange(0).condition()),
                        entries.getFirst().getChange().size())
                : null;
    }

    /** Moves the conjuncts that can fail to the end, so that errors do not depend on which ones the scan's filter has. */
    private static Expression orderConjuncts(Expression condition) {
        Map<Boolean, List<Expression>> conjunctsByCanFail =
                Expressions.splitConjuncts(condition).stream().collect(Collectors.partitioningBy(Expressions::canFail));
        return Expressions.combineConjuncts(Stream.of(false, true)
                .flatMap(canFail -> conjunctsByCanFail.getOrDefault(canFail, List.of()).stream())
                .toList());
    }

    private StatementTimer createTimer() {
        return new StatementTimer(session.limits().queryTimeout(), () -> cancellationCheck.getAsBoolean());
    }

    @Override
    public long getSnapshotSequence() {
        return snapshotSequence;
    }

    @Override
    public boolean conflictsWithStatements() {
        return conflictsWithStatements;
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

    /** Returns a filter that holds for every row that a change can match. */
    Expression createCandidateCondition() {
        return Calls.createConnective(
                ScalarFunction.OR,
                Stream.concat(
                                rangeChangeIndexes.stream()
                                        .map(index -> retainKeyConditions(
                                                getChange(index).condition())),
                                streamDistinctKeys().map(this::createKeyCondition))
                        .toList());
    }

    private Stream<ByteString> streamDistinctKeys() {
        return IntStream.range(0, keyUses.size())
                .filter(index -> index == 0
                        || !keyUses.get(index)
                                .key()
                                .equals(keyUses.get(index - 1).key()))
                .mapToObj(index -> keyUses.get(index).key());
    }

    private List<KeyUse> findKeyUses(ByteString key) {
        int startIndex = 0;
        int endIndex = keyUses.size();
        while (startIndex < endIndex) {
            int middleIndex = (startIndex + endIndex) >>> 1;
            if (KEY_ORDER.compare(keyUses.get(middleIndex).key(), key) < 0) {
                startIndex = middleIndex + 1;
            } else {
                endIndex = middleIndex;
            }
        }
        while (endIndex < keyUses.size() && keyUses.get(endIndex).key().equals(key)) {
            endIndex++;
        }
        return keyUses.subList(startIndex, endIndex);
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
            return streamDistinctKeys().toList();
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
        if (Expressions.countNodes(condition) > MAX_TEXT_FILTER_NODE_COUNT) {
            condition = Expressions.combineConjuncts(conjuncts.stream()
                    .filter(conjunct -> !TextVolume.hasTextCall(conjunct))
                    .toList());
        }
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
        RowBatch rows = applyToSlices(candidates);
        // Another column may be one whose NOT NULL ended with a DROP COLUMN that this node has yet to see.
        Set<Integer> assignedColumnIndexes =
                entries.isEmpty() ? Set.of() : getChange(0).assignments().keySet();
        assignedColumnIndexes.forEach(
                columnIndex -> RowValidator.checkColumn(schema, columnIndex, rows, _ -> "UPDATE"));
        return rows;
    }

    private RowBatch applyToSlices(RowBatch candidates) {
        // Like the candidates, their versions count toward the tenant's share and not toward the statement's limit.
        try (MemoryReservation memory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT)) {
            List<RowBatch> batches = new ArrayList<>();
            for (int start = 0; start < candidates.rowCount(); start += Batch.MAX_ROW_COUNT) {
                int rowCount = Math.min(Batch.MAX_ROW_COUNT, candidates.rowCount() - start);
                batches.add(applyChanges(RowBatches.sliceRows(candidates, start, rowCount), memory));
            }
            return batches.isEmpty() ? new RowBatchBuilder(types).build() : RowBatches.concatenate(batches);
        }
    }

    private RowBatch applyChanges(RowBatch candidates, MemoryReservation versionMemory) {
        RowVersions versions = new RowVersions(types, candidates, versionMemory);
        selectCandidates(candidates).forEach((changeIndex, selection) -> {
            timer.checkActive();
            versions.compactVersions();
            try (MemoryReservation memory = session.createReservation(MemoryUse.STATEMENT)) {
                List<Integer> rowIndexes = selection.rowIndexes();
                List<ColumnType> inputTypes = new ArrayList<>(types);
                RowChange change = getChange(changeIndex);
                Expression precondition = getPrecondition(changeIndex);
                RowBatch rows = versions.gatherRows(rowIndexes);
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
                LongConsumer reserveBytes = sizeBytes -> {
                    timer.checkActive();
                    memory.reserveBytes(sizeBytes);
                };
                RowEvaluator evaluator = new RowEvaluator(inputTypes, reserveBytes);
                if (!precondition.equals(Expression.TRUE)
                        && evaluator.selectRows(precondition, rows).length < rows.rowCount()) {
                    throw new StaleRowException();
                }
                int[] matches = singleCondition == null
                        ? evaluator.selectRows(change.condition(), rows)
                        : singleCondition.selectRows(rows, reserveBytes);
                long conditionBytes = memory.getUsedBytes();
                RowBatch matchedRows = RowBatches.selectRows(rows, matches, matches.length);
                RowBatch changedRows = evaluator.projectRows(listNewValues(change), matchedRows);
                long heapBytes = RowBatches.estimateSizeBytes(matchedRows) + memory.getUsedBytes() - conditionBytes;
                // The buffers that hold changedRows move to the reservation of the versions.
                memory.setBytes(0);
                versions.replaceRows(Arrays.stream(matches).map(rowIndexes::get).toArray(), changedRows, heapBytes);
            }
        });
        return versions.copyChangedRows(
                !entries.isEmpty() && getChange(0).assignments().isEmpty());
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
        if (!keyUses.isEmpty()) {
            BytesVector keys = keyCodec.encodeKeys(candidates);
            for (int rowIndex : allRowIndexes) {
                int start = keys.getStart(rowIndex);
                for (KeyUse use : findKeyUses(ByteString.copyFrom(keys.data(), start, keys.getEnd(rowIndex) - start))) {
                    Selection selection = selectionsByChangeIndex.computeIfAbsent(
                            use.changeIndex(), _ -> new Selection(new ArrayList<>(), new ArrayList<>()));
                    selection.rowIndexes().add(rowIndex);
                    selection.keyIndexes().add(use.keyIndex());
                }
            }
        }
        return selectionsByChangeIndex;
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
