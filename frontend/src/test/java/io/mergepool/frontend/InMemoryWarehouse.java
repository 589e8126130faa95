package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowMutation;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableSnapshot;
import io.mergepool.query.Warehouse;
import io.mergepool.query.operator.Batches;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A warehouse with one sorted map per table. It evaluates a ScanRequest row by row, as scan.proto specifies, and checks
 * the request's preconditions. A tenant's token is its name followed by "-token".
 */
final class InMemoryWarehouse implements Warehouse {
    private static final int BATCH_ROW_COUNT = 100;

    final List<ScanRequest> scanRequests = new CopyOnWriteArrayList<>();
    final AtomicInteger openScanCount = new AtomicInteger();
    final AtomicInteger readBatchCount = new AtomicInteger();
    final AtomicInteger snapshotCount = new AtomicInteger();
    final AtomicInteger writeCount = new AtomicInteger();
    volatile BiFunction<TableDefinition, byte[], RowMutation> mutationDecoder;
    volatile MergepoolException writeError;
    volatile Runnable afterScan = () -> {};

    /** What {@link #findTable} returns until an operation on it fails, as a node with an old catalog would. */
    volatile TableDefinition staleTable;

    private final Map<List<String>, TableDefinition> tables = new HashMap<>();
    private final Map<Long, NavigableMap<byte[], Object[]>> rowsByTableId = new HashMap<>();
    private final Set<RequestId> appliedRequestIds = new HashSet<>();

    @Override
    public String authenticateTenant(String token) {
        if (!token.endsWith("-token")) {
            throw new MergepoolException(ErrorCode.UNAUTHENTICATED, "Unknown token");
        }
        return token.substring(0, token.length() - "-token".length());
    }

    @Override
    public synchronized OptionalLong readTableId(String tenantName, String tableName) {
        return Stream.ofNullable(tables.get(createKey(tenantName, tableName)))
                .mapToLong(TableDefinition::tableId)
                .findAny();
    }

    @Override
    public synchronized void createTable(
            String tenantName, String tableName, long tableId, TableSchema schema, OptionalInt shardCount) {
        TableDefinition table = new TableDefinition(tenantName, tableName, tableId, schema, shardCount.orElse(1));
        if (tables.putIfAbsent(createKey(tenantName, tableName), table) != null) {
            throw new MergepoolException(ErrorCode.ALREADY_EXISTS, "Table " + tableName + " already exists");
        }
        rowsByTableId.put(table.tableId(), new TreeMap<>(Arrays::compareUnsigned));
    }

    @Override
    public synchronized void dropTable(long tableId) {
        tables.values().removeIf(table -> table.tableId() == tableId);
        rowsByTableId.remove(tableId);
    }

    @Override
    public synchronized Optional<TableDefinition> findTable(String tenantName, String tableName) {
        return Optional.ofNullable(staleTable != null ? staleTable : tables.get(createKey(tenantName, tableName)));
    }

    @Override
    public synchronized List<TableDefinition> listTables(String tenantName) {
        return tables.values().stream()
                .filter(table -> table.tenantName().equals(tenantName))
                .toList();
    }

    private static List<String> createKey(String tenantName, String tableName) {
        return List.of(tenantName, tableName.toLowerCase(Locale.ROOT));
    }

    private NavigableMap<byte[], Object[]> getRows(TableDefinition table) {
        if (!rowsByTableId.containsKey(table.tableId())) {
            staleTable = null;
            throw SqlErrors.createTableNotFound(table.name());
        }
        return rowsByTableId.get(table.tableId());
    }

    private boolean isDuplicate(RequestId requestId) {
        return requestId != null && !appliedRequestIds.add(requestId);
    }

    @Override
    public synchronized CompletableFuture<Void> write(TableDefinition table, RowBatch batch, RequestId requestId) {
        return CompletableFuture.runAsync(
                () -> {
                    if (writeError != null) {
                        throw writeError;
                    }
                    NavigableMap<byte[], Object[]> rows = getRows(table);
                    writeCount.incrementAndGet();
                    if (isDuplicate(requestId)) {
                        return;
                    }
                    BytesVector keys = new KeyCodec(table.schema()).encodeKeys(batch);
                    for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                        byte[] key = Arrays.copyOfRange(keys.data(), keys.getStart(rowIndex), keys.getEnd(rowIndex));
                        if (batch.isTombstone(rowIndex)) {
                            rows.remove(key);
                        } else {
                            rows.put(key, Batches.readRow(batch, table.schema().getColumnTypes(), rowIndex));
                        }
                    }
                },
                Runnable::run);
    }

    @Override
    public List<Integer> selectMutationShards(TableDefinition table, ByteString encodedMutation) {
        return List.of(0);
    }

    @Override
    public CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public synchronized CompletableFuture<Void> checkShards(
            TableDefinition table, List<Integer> shardIndexes, ByteString encodedMutation) {
        if (!encodedMutation.isEmpty()) {
            computeChanges(table, encodedMutation);
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public synchronized CompletableFuture<Map<Integer, ShardOutcome>> mutateShards(
            TableDefinition table,
            List<Integer> shardIndexes,
            ByteString encodedMutation,
            boolean isChecked,
            RequestId requestId) {
        List<RowBatch> changes = isDuplicate(requestId) ? List.of() : computeChanges(table, encodedMutation);
        changes.forEach(batch -> write(table, batch, null).join());
        return CompletableFuture.completedFuture(Map.of(
                0,
                new ShardOutcome(changes.stream().mapToLong(RowBatch::rowCount).sum(), true, null)));
    }

    private List<RowBatch> computeChanges(TableDefinition table, ByteString encodedMutation) {
        RowMutation mutation = mutationDecoder.apply(table, encodedMutation.toByteArray());
        List<RowBatch> changes = new ArrayList<>();
        try (BatchIterator candidates = scan(table, mutation.getScanRequest())) {
            for (RowBatch batch = candidates.readBatch(); batch != null; batch = candidates.readBatch()) {
                changes.add(mutation.computeChanges(batch));
            }
        }
        return changes;
    }

    @Override
    public synchronized BatchIterator scan(TableDefinition table, ScanRequest request) {
        return scanRows(table, getRows(table), request);
    }

    @Override
    public synchronized TableSnapshot openSnapshot(TableDefinition table) {
        NavigableMap<byte[], Object[]> rows = new TreeMap<>(getRows(table));
        openScanCount.incrementAndGet();
        snapshotCount.incrementAndGet();
        return new TableSnapshot() {
            @Override
            public BatchIterator scan(ScanRequest request) {
                return scanRows(table, rows, request);
            }

            @Override
            public void close() {
                openScanCount.decrementAndGet();
            }
        };
    }

    private BatchIterator scanRows(
            TableDefinition table, NavigableMap<byte[], Object[]> tableRows, ScanRequest request) {
        checkRequest(table, request);
        scanRequests.add(request);
        List<ColumnType> tableTypes = table.schema().getColumnTypes();
        List<Object[]> rows = new ArrayList<>();
        tableRows.forEach((key, row) -> {
            if (isKeySelected(ByteString.copyFrom(key), request)
                    && request.getFiltersList().stream().allMatch(filter -> matchesFilter(filter, row, tableTypes))) {
                rows.add(row);
            }
        });
        afterScan.run();
        if (!request.getIsOrdered()) {
            Collections.reverse(rows);
        }
        List<ColumnType> types = new ArrayList<>(
                request.getColumnIndexesList().stream().map(tableTypes::get).toList());
        request.getAggregatesList()
                .forEach(aggregate -> types.add(getResultType(aggregate, tableTypes.get(aggregate.getColumnIndex()))));
        List<List<Object>> results = request.getIsAggregation()
                ? aggregateRows(rows, request)
                : rows.stream()
                        .map(row -> projectRow(row, request))
                        .limit(request.getRowLimit() == 0 ? Long.MAX_VALUE : request.getRowLimit())
                        .toList();
        Iterator<List<List<Object>>> pages =
                Lists.partition(results, BATCH_ROW_COUNT).iterator();
        openScanCount.incrementAndGet();
        return new BatchIterator() {
            private boolean isClosed;

            @Override
            public RowBatch readBatch() {
                assertThat(isClosed).isFalse();
                if (!pages.hasNext()) {
                    return null;
                }
                readBatchCount.incrementAndGet();
                RowBatchBuilder builder = new RowBatchBuilder(types);
                pages.next().forEach(row -> builder.appendValues(row, false));
                return builder.build();
            }

            @Override
            public void close() {
                openScanCount.addAndGet(isClosed ? 0 : -1);
                isClosed = true;
            }
        };
    }

    private static void checkRequest(TableDefinition table, ScanRequest request) {
        List<ByteString> bounds = new ArrayList<>(request.getKeysList());
        request.getKeyRangesList().forEach(range -> bounds.addAll(List.of(range.getStart(), range.getEnd())));
        if (!bounds.isEmpty() && bounds.getLast().isEmpty()) {
            bounds.removeLast();
        }
        Preconditions.checkArgument(
                Comparators.isInStrictOrder(bounds, ByteString.unsignedLexicographicalComparator()));
        Preconditions.checkArgument(request.getKeysCount() == 0 || request.getKeyRangesCount() == 0);
        Preconditions.checkArgument(!request.getIsOrdered()
                || request.getColumnIndexesList().containsAll(table.schema().keyColumnIndexes()));
        Preconditions.checkArgument(
                !request.getIsAggregation() || (!request.getIsOrdered() && request.getRowLimit() == 0));
    }

    private static boolean isKeySelected(ByteString key, ScanRequest request) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        return request.getKeysCount() + request.getKeyRangesCount() == 0
                || request.getKeysList().contains(key)
                || request.getKeyRangesList().stream()
                        .anyMatch(range -> order.compare(range.getStart(), key) <= 0
                                && (range.getEnd().isEmpty() || order.compare(key, range.getEnd()) < 0));
    }

    private static boolean matchesFilter(ColumnFilter filter, Object[] row, List<ColumnType> types) {
        Object value = row[filter.getColumnIndex()];
        if (value == null) {
            return filter.getOperator() == ColumnFilter.Operator.IS_NULL;
        }
        ColumnType type = types.get(filter.getColumnIndex());
        IntStream orders = filter.getValuesList().stream()
                .map(scalar -> Values.fromScalar(type.kind() == TypeKind.INT ? ColumnType.BIGINT : type, scalar))
                .mapToInt(operand -> SqlValues.compareValues(value, operand));
        return switch (filter.getOperator()) {
            case IN -> orders.anyMatch(order -> order == 0);
            case NOT_IN -> orders.noneMatch(order -> order == 0);
            case LESS -> orders.allMatch(order -> order < 0);
            case LESS_OR_EQUAL -> orders.allMatch(order -> order <= 0);
            case GREATER -> orders.allMatch(order -> order > 0);
            case GREATER_OR_EQUAL -> orders.allMatch(order -> order >= 0);
            default -> filter.getOperator() == ColumnFilter.Operator.IS_NOT_NULL;
        };
    }

    private static List<Object> projectRow(Object[] row, ScanRequest request) {
        return request.getColumnIndexesList().stream()
                .map(columnIndex -> row[columnIndex])
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static ColumnType getResultType(Aggregate aggregate, ColumnType type) {
        return switch (aggregate.getFunction()) {
            case COUNT, COUNT_ROWS -> ColumnType.BIGINT;
            case SUM -> type.equals(ColumnType.DOUBLE) ? type : ColumnType.createDecimal(38, type.scale());
            default -> type;
        };
    }

    private static List<List<Object>> aggregateRows(List<Object[]> rows, ScanRequest request) {
        Map<List<Object>, List<Object[]>> groups = rows.stream()
                .collect(Collectors.groupingBy(
                        row -> SqlValues.toRowKey(projectRow(row, request).toArray())));
        if (request.getColumnIndexesCount() == 0) {
            groups = Map.of(List.of(), rows);
        }
        List<List<Object>> results = new ArrayList<>();
        groups.forEach((key, groupRows) -> {
            List<Object> result = new ArrayList<>(key);
            for (Aggregate aggregate : request.getAggregatesList()) {
                Stream<Object> values = groupRows.stream()
                        .map(row -> row[aggregate.getColumnIndex()])
                        .filter(Objects::nonNull);
                result.add(
                        switch (aggregate.getFunction()) {
                            case COUNT_ROWS -> (long) groupRows.size();
                            case COUNT -> values.count();
                            case MIN -> values.min(SqlValues::compareValues).orElse(null);
                            case MAX -> values.max(SqlValues::compareValues).orElse(null);
                            default ->
                                values.reduce(InMemoryWarehouse::addNumbers).orElse(null);
                        });
            }
            results.add(result);
        });
        return results;
    }

    private static Object addNumbers(Object left, Object right) {
        return left instanceof Double number
                ? (Object) (number + (Double) right)
                : SqlValues.toDecimal(left).add(SqlValues.toDecimal(right));
    }
}
