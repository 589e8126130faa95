package io.mergepool.frontend.statement;

import com.google.protobuf.ByteString;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.ReadSet;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.scan.ScanPlan;
import io.mergepool.sql.plan.StatementPlan;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders a node's concurrent UPDATE and DELETE statements of one key. The first, the head, reads the row, and each passes its
 * uncommitted result to the next. Their records form a chain and share a log write. The leader checks each record, so no result
 * depends on this order. See journal/point-statements.md. Thread-safe.
 */
final class RowQueues {
    /** An uncommitted version of a row, and the read set for the record that changes it next. */
    record ChainedRow(RowBatch row, ReadSet readSet) {}

    private record RowId(long tableId, long tableVersion, ByteString key) {}

    private static final class Queue {
        final SequencedSet<Entry> entries = new LinkedHashSet<>();

        /** The chain of the head's current evaluation, or 0. */
        long chainId;

        /** The last entry that may join the chain. */
        long maxEntryNumber;

        /** The chain's latest version, unless a statement is evaluating it. */
        @Nullable
        ChainedRow tail;
    }

    /** After this time a statement reads the row itself, so a stalled one blocks no other. */
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(1);

    private final Map<RowId, Queue> queues = new HashMap<>();
    private long lastEntryNumber;

    /** Returns null unless {@code plan} changes a single key. */
    @Nullable
    Entry tryAddStatement(StatementPlan.RowChanges plan) {
        if (!(plan instanceof StatementPlan.Mutation mutation) || !mutation.hasSingleKey()) {
            return null;
        }
        TableDefinition table = plan.table();
        ScanPlan scan = ScanPlan.create(
                table.schema(), mutation.changes().iterator().next().condition());
        return scan.isEmpty() || scan.request().getKeysCount() != 1
                ? null
                : addEntry(new RowId(
                        table.tableId(), table.version(), scan.request().getKeys(0)));
    }

    private synchronized Entry addEntry(RowId rowId) {
        Entry entry = new Entry(rowId, ++lastEntryNumber);
        entry.queue.entries.add(entry);
        return entry;
    }

    /** One statement in the queue of its row. For one thread. */
    final class Entry implements AutoCloseable {
        private final RowId rowId;
        private final long number;
        private final Queue queue;
        private CompletableFuture<Optional<ChainedRow>> input = CompletableFuture.completedFuture(Optional.empty());

        /** The chain of the last evaluation, or 0. A statement takes part in a chain once. */
        private long chainId;

        private boolean isHead;

        private Entry(RowId rowId, long number) {
            this.rowId = rowId;
            this.number = number;
            this.queue = queues.computeIfAbsent(rowId, _ -> new Queue());
        }

        /** Blocks before an evaluation. The result is empty if the statement has to read the row. */
        Optional<ChainedRow> awaitRow() {
            CompletableFuture<Optional<ChainedRow>> result = new CompletableFuture<>();
            synchronized (RowQueues.this) {
                input = result;
                if (queue.entries.getFirst() == this) {
                    startChain();
                } else {
                    tryTakeTail();
                }
            }
            return result.completeOnTimeout(Optional.empty(), WAIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }

        private void startChain() {
            if (input.complete(Optional.empty())) {
                chainId = ThreadLocalRandom.current().nextLong() | 1;
                queue.chainId = chainId;
                queue.tail = null;
                // After a conflict, another node may be waiting for the row, so later statements do not prolong the
                // chain.
                queue.maxEntryNumber = isHead ? lastEntryNumber : Long.MAX_VALUE;
                isHead = true;
            }
        }

        private boolean tryTakeTail() {
            if (queue.tail == null
                    || chainId == queue.chainId
                    || number > queue.maxEntryNumber
                    || !input.complete(Optional.of(queue.tail))) {
                return false;
            }
            chainId = queue.chainId;
            queue.tail = null;
            return true;
        }

        /** Returns the read set for the record of an evaluation that has read the row itself. */
        ReadSet addChainId(ReadSet readSet) {
            synchronized (RowQueues.this) {
                return isHead ? readSet.toBuilder().setChainId(chainId).build() : readSet;
            }
        }

        /** Passes {@code row}, which the record with {@code readSet} writes, to the next statement. */
        void offerChangedRow(RowBatch row, ReadSet readSet) {
            if (!row.isTombstone(0)) {
                offerRow(new ChainedRow(
                        row,
                        ReadSet.newBuilder()
                                .setPosition(readSet.getPosition())
                                .addAllTables(readSet.getTablesList())
                                .setChainId(readSet.getChainId())
                                .setChainIndex(readSet.getChainIndex() + 1)
                                .build()));
            }
        }

        void offerRow(ChainedRow row) {
            synchronized (RowQueues.this) {
                if (queue.chainId != 0 && row.readSet().getChainId() == queue.chainId) {
                    queue.tail = row;
                    for (Entry entry : queue.entries) {
                        if (entry.tryTakeTail()) {
                            return;
                        }
                    }
                }
            }
        }

        /** A chain takes no further statement once its head has left. Idempotent. */
        @Override
        public void close() {
            synchronized (RowQueues.this) {
                if (!queue.entries.remove(this)) {
                    return;
                }
                if (isHead) {
                    queue.chainId = 0;
                    queue.tail = null;
                }
                if (queue.entries.isEmpty()) {
                    queues.remove(rowId);
                } else {
                    queue.entries.getFirst().startChain();
                }
            }
        }
    }
}
