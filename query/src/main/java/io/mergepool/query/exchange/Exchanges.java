package io.mergepool.query.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.RowCollector;
import io.mergepool.query.pipeline.Sink;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.task.Task;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.PartitionFunction;
import io.mergepool.query.vector.RowComparator;
import io.mergepool.query.vector.RowPartitioner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Moves the rows of one query between its nodes. Every node makes the same calls in the same order, from the one thread
 * that runs the plan there. Rows are sent in the background, as fast as their receivers read them.
 */
public final class Exchanges {
    private static final int MAX_DIRECT_NODE_COUNT = 16;

    private final Mailboxes mailboxes;
    private final TaskGroup tasks;
    private final List<CompletableFuture<Void>> senders = new ArrayList<>();
    private final List<Inbox> gatherInboxes = new CopyOnWriteArrayList<>();
    private int nextExchangeId;

    /** Whether every node is known to have its fragment. It would drop rows that arrived earlier. */
    private boolean haveAllStarted;

    private volatile boolean hasSentToOtherNodes;

    public Exchanges(Mailboxes mailboxes, TaskGroup tasks) {
        this.mailboxes = mailboxes;
        this.tasks = tasks;
    }

    public int getNodeCount() {
        return mailboxes.getNodeCount();
    }

    public boolean isCoordinator() {
        return mailboxes.nodeIndex == Mailboxes.COORDINATOR;
    }

    /** Returns whether a broadcast can begin without a round trip. */
    public boolean canSendToAll() {
        return haveAllStarted;
    }

    /** Returns a random number that all nodes share. */
    public long getSeed() {
        return mailboxes.queryId;
    }

    /** Returns the future of all rows that this node has begun to send. It stays incomplete if the query fails. */
    public CompletableFuture<Void> getSendCompletion() {
        return senders.size() == 1
                ? senders.getFirst()
                : CompletableFuture.allOf(senders.toArray(CompletableFuture[]::new));
    }

    /** On a coordinator that has run the whole plan: returns true only if a node's fragment has ended by itself. */
    public boolean hasNodeFinished(int nodeIndex) {
        return !hasSentToOtherNodes && Iterables.all(gatherInboxes, inbox -> inbox.hasFinished(nodeIndex));
    }

    /** Returns {@code values} combined over all nodes, element by element. Blocks until every node has called it. */
    public long[] combineValues(long[] values, List<LongBinaryOperator> combiners) {
        if (getNodeCount() == 1) {
            return values;
        }
        int exchangeId = nextExchangeId++;
        Outbox outbox = mailboxes.getOutbox(exchangeId);
        // Sending to every node saves a hop, and takes a square number of messages.
        boolean isDirect = haveAllStarted && getNodeCount() <= MAX_DIRECT_NODE_COUNT;
        outbox.openOutbox(isDirect || isCoordinator() ? getNodeCount() : 1, 1);
        haveAllStarted = true;
        if (isDirect) {
            hasSentToOtherNodes = true;
            sendValues(outbox, values);
            return receiveValues(
                    exchangeId, awaitValues(exchangeId, Mailboxes.COORDINATOR).clone(), combiners);
        }
        sendValues(outbox, isCoordinator() ? receiveValues(exchangeId, values.clone(), combiners) : values);
        return awaitValues(exchangeId, Mailboxes.COORDINATOR);
    }

    private static void sendValues(Outbox outbox, long[] values) {
        outbox.sendToAll(new RowBatch(values.length, List.of(new LongVector(values, null)), null), true);
    }

    /** Combines the values of the other nodes into {@code totals}, which has those of the coordinator, and returns it. */
    private long[] receiveValues(int exchangeId, long[] totals, List<LongBinaryOperator> combiners) {
        for (int sender = 1; sender < getNodeCount(); sender++) {
            long[] received = awaitValues(exchangeId, sender);
            Arrays.setAll(totals, index -> combiners.get(index).applyAsLong(totals[index], received[index]));
        }
        return totals;
    }

    private long[] awaitValues(int exchangeId, int senderIndex) {
        return ((LongVector) requireNonNull(awaitRows(mailboxes.getInbox(exchangeId), senderIndex))
                        .columns()
                        .getFirst())
                .values();
    }

    private @Nullable RowBatch awaitRows(Inbox inbox, int senderIndex) {
        Worker worker = tasks.createWorker();
        RowBatch rows = inbox.pollRows(senderIndex);
        while (rows == null && !inbox.isExhausted(senderIndex)) {
            inbox.suspendWorker(worker, senderIndex);
            tasks.resumeWorker(worker);
            rows = inbox.pollRows(senderIndex);
        }
        return rows;
    }

    /** The rows of a query. */
    public interface ResultReader {
        /** Blocks for the next batch, which the caller may keep. Returns null at the end. */
        @Nullable
        RowBatch readRows();

        boolean isExhausted();
    }

    /** Returns this node's {@code rows}. A few are computed by the reading thread, and others ahead of it. */
    public ResultReader openResult(Pipeline rows) {
        if (rows.workRowCount() > TaskGroup.MAX_INLINE_ROW_COUNT) {
            Inbox inbox = mailboxes.getInbox(nextExchangeId);
            startSending(rows, 1, false);
            return new ResultReader() {
                @Override
                public @Nullable RowBatch readRows() {
                    return awaitRows(inbox, Mailboxes.COORDINATOR);
                }

                @Override
                public boolean isExhausted() {
                    return inbox.isExhausted(Mailboxes.COORDINATOR);
                }
            };
        }
        Worker worker = tasks.createWorker();
        RowCollector collector = new RowCollector(rows, worker);
        return new ResultReader() {
            @Override
            public @Nullable RowBatch readRows() {
                RowBatch batch = null;
                while (batch == null && !collector.isFinished()) {
                    tasks.resumeWorker(worker);
                    batch = collector.pollRows();
                }
                return batch;
            }

            @Override
            public boolean isExhausted() {
                return collector.isFinished();
            }
        };
    }

    /**
     * Returns the rows of all nodes on the coordinator, and none elsewhere.
     *
     * @param maxRowCount an upper bound on the rows of each node
     */
    public Pipeline gatherRows(Pipeline rows, long maxRowCount) {
        if (!isCoordinator()) {
            return sendToCoordinator(rows, maxRowCount);
        }
        Inbox inbox = openGatherInbox();
        return new Pipeline(
                        rows.types(),
                        Integer.MAX_VALUE,
                        computeGatherWork(rows, maxRowCount),
                        worker -> createReceiver(inbox, rows.createOperator(worker), rows.types(), worker),
                        rows.closeAction())
                .addCloseAction(inbox::closeInbox);
    }

    /** Like {@link #gatherRows} for rows that are sorted by {@code keys}, whose order it keeps. */
    public Pipeline mergeRows(
            Pipeline rows, long maxRowCount, List<SortKey> keys, long rowLimit, MergeOperator.InputListener listener) {
        if (!isCoordinator()) {
            return sendToCoordinator(rows, maxRowCount);
        }
        Inbox inbox = openGatherInbox();
        return Pipeline.createSource(
                        rows.types(),
                        1,
                        computeGatherWork(rows, maxRowCount),
                        worker -> new MergeOperator(
                                rows,
                                inbox,
                                getNodeCount(),
                                new RowComparator(rows.types(), keys),
                                rowLimit,
                                listener,
                                worker))
                .addCloseAction(rows.closeAction())
                .addCloseAction(inbox::closeInbox);
    }

    private long computeGatherWork(Pipeline rows, long maxRowCount) {
        return LongMath.saturatedAdd(rows.workRowCount(), LongMath.saturatedMultiply(maxRowCount, getNodeCount() - 1L));
    }

    private Inbox openGatherInbox() {
        Inbox inbox = mailboxes.getInbox(nextExchangeId++);
        inbox.addBatch(Mailboxes.COORDINATOR, null, true);
        gatherInboxes.add(inbox);
        return inbox;
    }

    private Pipeline sendToCoordinator(Pipeline rows, long maxRowCount) {
        // Before it returns a part of a long result, the coordinator waits for a message from every node.
        startSending(
                rows,
                1,
                !haveAllStarted
                        && maxRowCount > Batch.MAX_ROW_COUNT
                        && rows.workRowCount() > TaskGroup.MAX_INLINE_ROW_COUNT);
        return Pipeline.createEmpty(rows.types());
    }

    /** Returns the rows of all nodes on every node. */
    public Pipeline broadcastRows(Pipeline rows, long totalRowCount) {
        Pipeline received = receiveFromAll(rows.types(), totalRowCount);
        startSending(rows, getNodeCount(), false);
        return received;
    }

    /**
     * Returns on each node the rows of all nodes whose columns {@code keyIndexes} hash to it.
     *
     * @param shardOwners the node index of each shard, to place rows as a table does; empty for a hash of this query
     */
    public Pipeline partitionRows(Pipeline rows, List<Integer> keyIndexes, List<Integer> shardOwners) {
        Pipeline received = receiveFromAll(rows.types(), Long.MAX_VALUE);
        startSenders(rows, getNodeCount(), (outbox, worker) -> {
            RowPartitioner partitioner = new RowPartitioner(
                    rows.types(),
                    shardOwners.isEmpty()
                            ? PartitionFunction.createByHash(
                                    keyIndexes, getSeed(), getNodeCount(), worker.getReservation())
                            : PartitionFunction.createByShard(
                                    rows.types(), keyIndexes, shardOwners, worker.getReservation()),
                    getNodeCount(),
                    (buffer, receiver) -> outbox.sendRows(receiver, buffer.takeRows()),
                    worker.getReservation());
            return new Sink() {
                @Override
                public void addBatch(Batch batch) {
                    partitioner.startBatch(batch);
                }

                @Override
                public boolean runPendingStep() {
                    return partitioner.distributeRows();
                }

                @Override
                public void finishInput() {
                    partitioner.flushBuffers();
                    outbox.sendToAll(null, true);
                }
            }.createTask(rows.createOperator(worker));
        });
        return received;
    }

    /** Returns the reader of the exchange that the next sender uses. */
    private Pipeline receiveFromAll(List<ColumnType> types, long maxRowCount) {
        if (!haveAllStarted) {
            combineValues(new long[1], List.of(Long::sum));
        }
        hasSentToOtherNodes = true;
        // A node that is stopping accepts no new link, and the first rows or credit for it may follow the first result.
        mailboxes.openLinks();
        Inbox inbox = mailboxes.getInbox(nextExchangeId);
        return Pipeline.createSource(
                        types,
                        Integer.MAX_VALUE,
                        maxRowCount,
                        worker -> createReceiver(inbox, () -> null, types, worker))
                .addCloseAction(inbox::closeInbox);
    }

    /** Prefers received rows to those of {@code localRows}, so that the other nodes can go on. */
    private static Operator createReceiver(Inbox inbox, Operator localRows, List<ColumnType> types, Worker worker) {
        return new Operator() {
            private final Batch output = worker.createBatch(types);
            private boolean hasLocalRows = true;

            @Override
            public @Nullable Batch readBatch() {
                RowBatch rows = inbox.pollRows(Inbox.ANY_SENDER);
                if (rows != null) {
                    return output.wrapImmutableRows(rows);
                }
                Batch batch = hasLocalRows ? localRows.readBatch() : null;
                hasLocalRows = batch != null;
                if ((hasLocalRows && !worker.isSuspended()) || inbox.isExhausted(Inbox.ANY_SENDER)) {
                    return batch;
                }
                inbox.suspendWorker(worker, Inbox.ANY_SENDER);
                return Batch.EMPTY;
            }
        };
    }

    /** Sends every row to each of the nodes below {@code receiverCount}. */
    private void startSending(Pipeline rows, int receiverCount, boolean announcesStart) {
        if (announcesStart) {
            mailboxes.sendResponse();
        }
        startSenders(rows, receiverCount, (outbox, worker) -> {
            RowCollector collector = new RowCollector(rows, worker);
            return () -> {
                RowBatch batch = collector.pollRows();
                if (batch != null || collector.isFinished()) {
                    outbox.sendToAll(batch, collector.isFinished());
                }
                return !collector.isFinished();
            };
        });
    }

    private void startSenders(Pipeline rows, int receiverCount, BiFunction<Outbox, Worker, Task> factory) {
        int workerCount = rows.computeWorkerCount(tasks);
        Outbox outbox = mailboxes.getOutbox(nextExchangeId++);
        outbox.openOutbox(receiverCount, workerCount);
        senders.add(tasks.startTasks(workerCount, rows.workRowCount(), worker -> {
                    Task sender = factory.apply(outbox, worker);
                    return () -> !outbox.isAbandoned() && (outbox.suspendIfFull(worker) || sender.runStep());
                })
                .thenRun(rows.closeAction()));
    }
}
