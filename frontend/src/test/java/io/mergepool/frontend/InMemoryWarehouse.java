package io.mergepool.frontend;

import com.google.common.base.Preconditions;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.FailedAttempts;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.RecordChangeSet;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;
import io.mergepool.query.value.Batches;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.storage.scan.RowMutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A warehouse with one sorted map per table. A tenant's token is its name followed by "-token".
 */
final class InMemoryWarehouse implements Warehouse {

    final List<ScanRequest> scanRequests = new CopyOnWriteArrayList<>();
    final AtomicInteger readCount = new AtomicInteger();
    final AtomicInteger writeCount = new AtomicInteger();
    volatile BiFunction<TableDefinition, byte[], RowMutation> mutationDecoder;
    volatile MergepoolException writeError;
    volatile Consumer<TableDefinition> afterScan = _ -> {};

    /** What {@link #findTable} returns until an operation on it fails, as a node with an old catalog would. */
    volatile TableDefinition staleTable;

    private final Map<List<String>, TableDefinition> tables = new HashMap<>();
    private final Map<Long, NavigableMap<byte[], Object[]>> rowsByTableId = new HashMap<>();
    private final Map<List<Object>, CommitOutcome> outcomesByIdentity = new HashMap<>();
    private long lastTableId;
    final Set<RequestId> appliedRequestIds = new HashSet<>();

    @Override
    public TenantAccess authenticateTenant(String token) {
        if (!token.endsWith("-token")) {
            throw new MergepoolException(ErrorCode.UNAUTHENTICATED, "Unknown token");
        }
        return new TenantAccess() {
            @Override
            public String getTenantName() {
                return token.substring(0, token.length() - "-token".length());
            }

            @Override
            public long getTenantId() {
                return 0;
            }

            @Override
            public Warehouse getWarehouse() {
                return InMemoryWarehouse.this;
            }

            @Override
            public void checkToken() {}
        };
    }

    @Override
    public synchronized OptionalLong readTableId(String tenantName, String tableName) {
        return Stream.ofNullable(tables.get(createKey(tenantName, tableName)))
                .mapToLong(TableDefinition::tableId)
                .findAny();
    }

    /** Supports CREATE TABLE and DROP TABLE. */
    private void applyEdit(String tenantName, CatalogEdit edit) {
        List<String> key = createKey(tenantName, edit.getTableName());
        TableDefinition table = tables.get(key);
        CatalogEdit.CreateTable creation = edit.getCreateTable();
        if (!edit.hasCreateTable() && !edit.hasDropTable()) {
            throw new UnsupportedOperationException();
        } else if (edit.hasCreateTable() && table == null) {
            tables.put(
                    key,
                    new TableDefinition(
                            tenantName,
                            edit.getTableName(),
                            ++lastTableId,
                            TableSchema.fromMessage(creation.getSchema()),
                            creation.hasShardCount() ? creation.getShardCount() : 1));
            rowsByTableId.put(lastTableId, new TreeMap<>(Arrays::compareUnsigned));
        } else if (edit.hasCreateTable() && !creation.getIgnoresExisting()) {
            throw new MergepoolException(ErrorCode.ALREADY_EXISTS, "Table " + edit.getTableName() + " already exists");
        } else if (edit.hasDropTable() && table != null) {
            rowsByTableId.remove(tables.remove(key).tableId());
        } else if (edit.hasDropTable() && !edit.getIgnoresMissingTable()) {
            throw SqlErrors.createTableNotFound(edit.getTableName());
        }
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
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND, ErrorReason.STALE_CATALOG, "Table " + table.name() + " does not exist");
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
    public synchronized CompletableFuture<Map<Integer, ShardOutcome>> findOutcomes(
            TableDefinition table, Set<Integer> shardIndexes, RequestId requestId) {
        return CompletableFuture.completedFuture(
                Maps.toMap(shardIndexes, _ -> new ShardOutcome(0, appliedRequestIds.contains(requestId), null)));
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> readLastSequences(TableDefinition table) {
        return CompletableFuture.completedFuture(Map.of());
    }

    @Override
    public CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public synchronized CompletableFuture<Void> checkShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, RequestId requestId) {
        computeChanges(table, mutationsByShard);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public synchronized CompletableFuture<Map<Integer, ShardOutcome>> mutateShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, boolean isChecked, RequestId requestId) {
        List<RowBatch> changes = isDuplicate(requestId) ? List.of() : computeChanges(table, mutationsByShard);
        changes.forEach(batch -> write(table, batch, null).join());
        Map<Integer, ShardOutcome> outcomes = new TreeMap<>();
        mutationsByShard
                .keySet()
                .forEach(shardIndex -> outcomes.put(
                        shardIndex,
                        new ShardOutcome(
                                outcomes.isEmpty()
                                        ? changes.stream()
                                                .mapToLong(RowBatch::rowCount)
                                                .sum()
                                        : 0,
                                true,
                                null)));
        return CompletableFuture.completedFuture(outcomes);
    }

    /** All shards are in one map, so a mutation that several of them receive runs once. */
    private List<RowBatch> computeChanges(TableDefinition table, Map<Integer, ByteString> mutationsByShard) {
        return mutationsByShard.values().stream()
                .filter(mutation -> !mutation.isEmpty())
                .distinct()
                .map(mutation -> computeChanges(table, mutation))
                .toList();
    }

    private RowBatch computeChanges(TableDefinition table, ByteString encodedMutation) {
        RowMutation mutation = mutationDecoder.apply(table, encodedMutation.toByteArray());
        ScanRequest request = mutation.getScanRequest();
        checkRequest(request);
        scanRequests.add(request);
        return mutation.computeChanges(selectRows(table, request));
    }

    /** Returns all rows of {@code table}, for one query. */
    synchronized RowBatch readRows(TableDefinition table) {
        RowBatch rows = selectRows(table, ScanRequest.getDefaultInstance());
        readCount.incrementAndGet();
        afterScan.accept(table);
        return rows;
    }

    private RowBatch selectRows(TableDefinition table, ScanRequest request) {
        RowBatchBuilder rows = new RowBatchBuilder(table.schema().getColumnTypes());
        getRows(table).forEach((key, row) -> {
            if (isKeySelected(ByteString.copyFrom(key), request)) {
                rows.appendUpsert(row);
            }
        });
        return rows.build();
    }

    private static void checkRequest(ScanRequest request) {
        List<ByteString> bounds = new ArrayList<>(request.getKeysList());
        request.getKeyRangesList().forEach(range -> bounds.addAll(List.of(range.getStart(), range.getEnd())));
        if (!bounds.isEmpty() && bounds.getLast().isEmpty()) {
            bounds.removeLast();
        }
        Preconditions.checkArgument(
                Comparators.isInStrictOrder(bounds, ByteString.unsignedLexicographicalComparator()));
        Preconditions.checkArgument(request.getKeysCount() == 0 || request.getKeyRangesCount() == 0);
    }

    private static boolean isKeySelected(ByteString key, ScanRequest request) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        return request.getKeysCount() + request.getKeyRangesCount() == 0
                || request.getKeysList().contains(key)
                || request.getKeyRangesList().stream()
                        .anyMatch(range -> order.compare(range.getStart(), key) <= 0
                                && (range.getEnd().isEmpty() || order.compare(key, range.getEnd()) < 0));
    }

    @Override
    public ChangeSet createBulkChangeSet(Session session, Runnable cancellationCheck) {
        return new RecordChangeSet(session);
    }

    @Override
    public synchronized CompletableFuture<CommitOutcome> commitRecord(
            List<TableRows> writes, RequestId requestId, CommitRequest header) {
        CommitRecord record = header.getRecord();
        List<Object> identity = List.of(requestId == null ? new Object() : requestId, record.getRequest());
        CommitOutcome earlier = outcomesByIdentity.getOrDefault(identity, CommitOutcome.getDefaultInstance());
        FailedAttempts failures = earlier.getFailedAttempts();
        CommitOutcome.Builder outcome = record.getOutcome().toBuilder();
        if (earlier.hasRowCount()
                || (!outcome.hasFailedAttempts() && failures.getFailureCount() > record.getCheckedFailureCount())) {
            return CompletableFuture.completedFuture(earlier);
        }
        if (header.hasCatalogEdit()) {
            applyEdit(record.getTenantName(), header.getCatalogEdit());
        }
        if (outcome.hasFailedAttempts()) {
            outcome.setFailedAttempts(FailedAttempts.newBuilder()
                    .setFailureCount(failures.getFailureCount() + 1)
                    .setAttemptNumber(Math.max(
                            failures.getAttemptNumber(),
                            outcome.getFailedAttempts().getAttemptNumber())));
        }
        return CompletableFuture.allOf(writes.stream()
                        .filter(write -> write.rows().rowCount() > 0)
                        .map(write -> write(write.table(), write.rows(), requestId))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> {
                    outcomesByIdentity.put(identity, outcome.build());
                    return outcome.build();
                });
    }

    @Override
    public boolean mayHaveLegacyStatements() {
        return false;
    }

    @Override
    public CompletableFuture<OptionalLong> findLastInsertNumber(String tableName, String producerId) {
        throw new UnsupportedOperationException();
    }
}
