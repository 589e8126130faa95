package io.mergepool.frontend.statement;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.Values;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.Session;
import io.mergepool.query.StatementTimer;
import io.mergepool.query.evaluator.RowEvaluator;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies an UPDATE or DELETE with one change for each row of parameters to batches of candidate rows. A change reads only the row
 * that it changes, so applying all of them to each candidate in turn equals running the statements one after another. For one thread.
 */
final class RowMutator implements AutoCloseable {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    private final Session session;
    private final StatementTimer timer;
    private final TableSchema schema;
    private final List<ColumnType> types;
    private final KeyCodec keyCodec;
    private final MemoryReservation groupMemory;
    private final List<ChangeGrouper.Group> groups = new ArrayList<>();

    /** The changes that select whole keys, sorted by key. The others are in {@link #rangeChangeIndexes}. */
    private final List<KeyUse> keyUses = new ArrayList<>();

    private final List<Integer> rangeChangeIndexes = new ArrayList<>();

    private record KeyUse(ByteString key, int changeIndex, int keyIndex) {}

    /** The candidates that a change may match and, if it has keys, the index of each one's key. */
    private record Selection(List<Integer> rowIndexes, List<Integer> keyIndexes) {}

    RowMutator(TableSchema schema, Session session, StatementTimer timer) {
        this.session = session;
        this.timer = timer;
        this.schema = schema;
        this.types = schema.getColumnTypes();
        this.keyCodec = new KeyCodec(schema);
        this.groupMemory = session.createReservation(MemoryUse.STATEMENT);
    }

    void addChanges(Iterable<RowChange> changes) {
        for (ChangeGrouper.Group group : ChangeGrouper.groupChanges(schema, changes, groupMemory)) {
            for (int keyIndex = 0; keyIndex < group.keys().size(); keyIndex++) {
                keyUses.add(new KeyUse(group.keys().get(keyIndex), groups.size(), keyIndex));
            }
            if (group.keys().isEmpty()) {
                rangeChangeIndexes.add(groups.size());
            }
            groups.add(group);
        }
        keyUses.sort(Comparator.comparing(KeyUse::key, KEY_ORDER));
    }

    boolean canMatchRows() {
        return !groups.isEmpty();
    }

    private RowChange getChange(int changeIndex) {
        return groups.get(changeIndex).change();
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

    /** Passes the new versions or tombstones of the {@code candidates} that a change matches to {@code consumer}. */
    void computeChanges(RowBatch candidates, Consumer<RowBatch> consumer) {
        RowBatch rows;
        // Like the candidates, their versions count toward the tenant's share and not toward the statement's limit.
        try (MemoryReservation memory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT)) {
            rows = candidates.rowCount() > Batch.MAX_ROW_COUNT ? null : applyChanges(candidates, memory);
        } catch (MergepoolException error) {
            if (candidates.rowCount() <= 1) {
                throw error;
            }
            // The limits of size and memory apply to each batch.
            rows = null;
        }
        if (rows == null) {
            int halfCount = candidates.rowCount() / 2;
            computeChanges(RowBatches.sliceRows(candidates, 0, halfCount), consumer);
            computeChanges(RowBatches.sliceRows(candidates, halfCount, candidates.rowCount() - halfCount), consumer);
            return;
        }
        RowValidator.checkRows(schema, rows, _ -> "UPDATE");
        consumer.accept(rows);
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
                RowBatch rows = versions.gatherRows(rowIndexes);
                RowBatch arguments = groups.get(changeIndex).arguments();
                if (arguments != null) {
                    inputTypes.addAll(listArgumentTypes(change));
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
                int[] matches = evaluator.selectRows(change.condition(), rows);
                long conditionBytes = memory.getUsedBytes();
                RowBatch matchedRows =
                        matches.length == rows.rowCount() ? rows : RowBatches.selectRows(rows, matches, matches.length);
                RowBatch changedRows = evaluator.projectRows(listNewValues(change), matchedRows);
                long heapBytes = RowBatches.estimateSizeBytes(matchedRows) + memory.getUsedBytes() - conditionBytes;
                // The buffers that hold changedRows move to the reservation of the versions.
                memory.setBytes(0);
                versions.replaceRows(Arrays.stream(matches).map(rowIndexes::get).toArray(), changedRows, heapBytes);
            }
        });
        return versions.copyChangedRows(getChange(0).assignments().isEmpty());
    }

    private Collection<ColumnType> listArgumentTypes(RowChange change) {
        NavigableMap<Integer, ColumnType> typesByIndex = new TreeMap<>();
        change.streamExpressions()
                .forEach(expression -> Expressions.visitColumns(
                        expression, column -> typesByIndex.put(column.index(), column.type())));
        return typesByIndex.tailMap(types.size()).values();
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

    @Override
    public void close() {
        groupMemory.close();
    }
}
