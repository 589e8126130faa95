package io.mergepool.frontend;

import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.FailedAttempts;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.CatalogView;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;
import io.mergepool.query.value.Batches;
import io.mergepool.query.value.SqlErrors;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Arrays;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * A warehouse with one sorted map per table. A tenant's token is its name followed by "-token".
 */
final class InMemoryWarehouse implements Warehouse {

    final AtomicInteger readCount = new AtomicInteger();
    final AtomicInteger writeCount = new AtomicInteger();
    volatile MergepoolException writeError;
    volatile Consumer<TableDefinition> afterScan = _ -> {};

    /** What {@link #getUnconfirmedCatalog} has until an operation on it fails, as a node with an old catalog would. */
    volatile TableDefinition staleTable;

    private final Map<List<String>, TableDefinition> tables = new HashMap<>();
    private final Map<Long, NavigableMap<byte[], Object[]>> rowsByTableId = new HashMap<>();
    private final Map<List<Object>, CommitOutcome> outcomesByIdentity = new HashMap<>();
    private long lastTableId;
    private long catalogVersion;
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
                return createTenantWarehouse(getTenantName());
            }

            @Override
            public void checkToken() {}
        };
    }

    /** Supports CREATE TABLE and DROP TABLE. */
    private void applyEdit(String tenantName, CatalogEdit edit) {
        catalogVersion++;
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

    synchronized Optional<TableDefinition> findTable(String tenantName, String tableName) {
        return Optional.ofNullable(tables.get(createKey(tenantName, tableName)));
    }

    @Override
    public CatalogView readCatalog() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<CatalogView> startCatalogRead() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CatalogView getUnconfirmedCatalog() {
        throw new UnsupportedOperationException();
    }

    /** Returns this warehouse with the catalog of {@code tenantName}. */
    private Warehouse createTenantWarehouse(String tenantName) {
        return Reflection.newProxy(Warehouse.class, (_, method, arguments) -> {
            try {
                return switch (method.getName()) {
                    case "readCatalog" -> updateReplica(tenantName);
                    case "startCatalogRead" -> CompletableFuture.completedFuture(updateReplica(tenantName));
                    case "getUnconfirmedCatalog" -> getReplica(tenantName);
                    default -> method.invoke(this, arguments);
                };
            } catch (InvocationTargetException error) {
                throw error.getCause();
            }
        });
    }

    private CatalogView updateReplica(String tenantName) {
        staleTable = null;
        return getReplica(tenantName);
    }

    private synchronized CatalogView getReplica(String tenantName) {
        TableDefinition outdatedTable = staleTable;
        return outdatedTable == null
                ? new TableList(catalogVersion, listTables(tenantName))
                : new TableList(0, List.of(outdatedTable));
    }

    private record TableList(long version, List<TableDefinition> tables) implements CatalogView {
        @Override
        public long getVersion() {
            return version;
        }

        @Override
        public Optional<TableDefinition> findTable(String tableName) {
            return tables.stream()
                    .filter(table -> table.name().equalsIgnoreCase(tableName))
                    .findAny();
        }

        @Override
        public List<TableDefinition> listTables() {
            return tables;
        }
    }

    private List<TableDefinition> listTables(String tenantName) {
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

    synchronized CompletableFuture<Void> write(TableDefinition table, RowBatch batch, RequestId requestId) {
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
    public CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId) {
        throw new UnsupportedOperationException();
    }

    /** Returns all rows of {@code table}, for one query. */
    synchronized RowBatch readRows(TableDefinition table) {
        RowBatch rows = selectRows(table);
        readCount.incrementAndGet();
        afterScan.accept(table);
        return rows;
    }

    private RowBatch selectRows(TableDefinition table) {
        RowBatchBuilder rows = new RowBatchBuilder(table.schema().getColumnTypes());
        getRows(table).values().forEach(rows::appendUpsert);
        return rows.build();
    }

    @Override
    public ChangeSet createBulkChangeSet(Session session, Runnable cancellationCheck) {
        List<TableRows> batches = new ArrayList<>();
        List<Integer> savepointBatchCounts = new ArrayList<>();
        return new ChangeSet() {
            @Override
            public void addRows(TableDefinition table, RowBatch rows) {
                batches.add(new TableRows(table, rows));
            }

            @Override
            public void createSavepoint() {
                savepointBatchCounts.add(batches.size());
            }

            @Override
            public void releaseSavepoint() {
                savepointBatchCounts.removeLast();
            }

            @Override
            public void rollBackToSavepoint() {
                batches.subList(savepointBatchCounts.getLast(), batches.size()).clear();
            }

            @Override
            public long retainShards(IntPredicate isRetained) {
                throw new UnsupportedOperationException();
            }

            @Override
            public CompletableFuture<CommitOutcome> commitChanges(RequestId requestId, CommitRequest header) {
                RowBatch rows = RowBatches.concatenate(
                        batches.stream().map(TableRows::rows).toList());
                return commitRecord(List.of(new TableRows(batches.getFirst().table(), rows)), requestId, header);
            }

            @Override
            public void close() {}
        };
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
    public CompletableFuture<OptionalLong> findLastStatementNumber(String tableName, String producerId) {
        throw new UnsupportedOperationException();
    }
}
