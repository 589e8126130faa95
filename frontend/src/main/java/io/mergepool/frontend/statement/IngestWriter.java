package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.frontend.migration.LegacyRequest;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.LedgerOutcomes;
import io.mergepool.query.Session;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Validates the batches of one ingest and commits them together, so that a bad row changes nothing. For one thread at a time. */
public final class IngestWriter implements AutoCloseable {
    private final Session session;
    private final TableDefinition table;
    private final @Nullable WriteAttempt attempt;
    private final ChangeSet changes;
    private final MemoryReservation fingerprintMemory;
    private final IngestFingerprint fingerprint;
    private final FormerTypeHashes formerTypeHashes;
    private final @Nullable RepeatSearch search;
    private @Nullable TableDefinition usedTable;
    private long rowCount;
    private long sizeBytes;

    /** @param findsRepeat whether the rows are only looked up, which requires {@code attempt} */
    public IngestWriter(Session session, TableDefinition table, @Nullable WriteAttempt attempt, boolean findsRepeat) {
        this.search = findsRepeat ? new RepeatSearch(session, table) : null;
        this.session = session;
        this.table = table;
        this.attempt = attempt;
        this.fingerprint = new IngestFingerprint(
                attempt == null ? List.of() : table.schema().columns());
        this.formerTypeHashes = new FormerTypeHashes(
                table.schema().columns(),
                attempt == null ? List.of() : session.warehouse().listFormerColumns(table));
        this.fingerprintMemory = session.createReservation(MemoryUse.INGEST);
        this.changes = session.createChangeSet(session::checkNotCancelled);
    }

    /** Returns the number of rows added so far. */
    public long getRowCount() {
        return rowCount;
    }

    /** Returns whether the rows exceed one commit record, so that they are no longer all in memory. */
    public boolean hasStagedRows() {
        return sizeBytes > SqlLimits.MAX_WRITE_BYTES;
    }

    /**
     * Blocks only once the rows exceed one commit record.
     *
     * @param columnIndexes the columns that the client has named, the same in each call. Only the reuse of their names stops the ingest
     * @param converter converts the received values from which {@code rows} was computed
     */
    public void addBatch(RowBatch rows, List<Integer> columnIndexes, FormerTypeHashes.ColumnConverter converter) {
        if (usedTable == null) {
            BitSet usedColumnIndexes = new BitSet();
            columnIndexes.forEach(usedColumnIndexes::set);
            usedTable = table.retainNames(usedColumnIndexes);
        }
        RowValidator.checkRows(table.schema(), rows, rowIndex -> "Row " + (rowCount + rowIndex + 1));
        long batchBytes = RowBatches.estimateSizeBytes(rows);
        if (batchBytes > SqlLimits.MAX_WRITE_BYTES) {
            throw createInvalidArgument(
                    "A batch has at least %d bytes of rows; the limit is %d. Split it into smaller ones"
                            .formatted(batchBytes, SqlLimits.MAX_WRITE_BYTES));
        }
        if (rows.rowCount() == 0) {
            return;
        }
        if (attempt != null) {
            fingerprint.addRows(rows);
            fingerprintMemory.reserveBytes(fingerprint.getSizeBytes() - fingerprintMemory.getUsedBytes());
            formerTypeHashes.addBatch(rows.rowCount(), converter);
        }
        if (search == null) {
            changes.addRows(usedTable, rows);
        }
        rowCount += rows.rowCount();
        sizeBytes += batchBytes;
        if (search != null) {
            search.addPrefix(this::identifyRows);
        }
    }

    /** Completes with the number of leading rows that an earlier ingest with this request id has committed. Stores nothing. */
    public CompletableFuture<Long> findRepeatedRowCount() {
        RepeatSearch.Prefix allRows = identifyRows();
        return CompletableFuture.supplyAsync(
                () -> requireNonNull(search).findRepeatedRowCount(allRows), createExecutor());
    }

    private static Executor createExecutor() {
        return Context.current().fixedContextExecutor(Thread::startVirtualThread);
    }

    /** Completes when all rows are durable and visible. Blocks only if {@link #hasStagedRows}. */
    public CompletableFuture<?> commitRows() {
        CommitRecord.Builder header = CommitRecord.newBuilder();
        header.getRequestBuilder().setTableId(table.tableId());
        header.getOutcomeBuilder().setRowCount(rowCount);
        if (attempt == null) {
            return rowCount == 0
                    ? CompletableFuture.completedFuture(null)
                    : changes.commitChanges(
                            null, CommitRequest.newBuilder().setRecord(header).build());
        }
        if (rowCount == 0) {
            return attempt.commitIngest(changes, header.build(), attempt.requestId());
        }
        RepeatSearch.Prefix allRows = identifyRows();
        RequestId contentId = allRows.requestId();
        header.setRequest(allRows.identity());
        CompletableFuture<LedgerOutcomes> lookup = session.warehouse().findLedgerOutcomes(table, contentId);
        Function<LedgerOutcomes, CompletableFuture<CommitOutcome>> commit = outcomes -> {
            var _ = LegacyRequest.fromIngest(table, contentId, outcomes).removeAppliedRows(changes, rowCount, false);
            return attempt.commitIngest(changes, header.build(), contentId);
        };
        // An owner's answer arrives on a thread that must neither block nor encode rows.
        return lookup.state() == Future.State.SUCCESS
                ? commit.apply(lookup.resultNow())
                : lookup.thenComposeAsync(commit, createExecutor());
    }

    private RepeatSearch.Prefix identifyRows() {
        Map<Integer, Long> columnHashes = formerTypeHashes.getColumnHashes();
        RequestIdentity.Builder identity = RequestIdentity.newBuilder().setTableId(table.tableId());
        fingerprint
                .findTypedContent(table.schema().columns(), columnHashes.keySet())
                .ifPresent(identity::setTypedContent);
        return new RepeatSearch.Prefix(
                requireNonNull(attempt).requestId().toBuilder()
                        .setFingerprint(fingerprint.computeHash(columnHashes))
                        .build(),
                identity.build(),
                rowCount);
    }

    @Override
    public void close() {
        changes.close();
        fingerprintMemory.close();
    }
}
