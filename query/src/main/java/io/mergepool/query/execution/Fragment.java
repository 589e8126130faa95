package io.mergepool.query.execution;

import com.google.common.collect.Collections2;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryEnd;
import io.mergepool.protocol.QueryMessage;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.exchange.Mailboxes;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.ResidentKeys;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One node's part of a running query. */
final class Fragment {
    final PlanFragment message;
    final TaskGroup tasks;
    final Mailboxes mailboxes;
    final Exchanges exchanges;
    final ScanPlans scanPlans;
    final QueryCaches caches;
    final FragmentRead read;

    /** By node index. Only the coordinator knows them. */
    private final List<List<ShardId>> shardsOfNodes;

    private volatile boolean hasRunPlan;
    private Optional<List<RowBatch>> lookupRows = Optional.empty();

    Fragment(
            PlanFragment message,
            List<List<ShardId>> shardsOfNodes,
            ScanPlans scanPlans,
            QueryCluster cluster,
            QueryCaches caches,
            TaskGroup tasks,
            Mailboxes mailboxes) {
        this.message = message;
        this.shardsOfNodes = shardsOfNodes;
        this.scanPlans = scanPlans;
        this.caches = caches;
        this.tasks = tasks;
        this.mailboxes = mailboxes;
        this.exchanges = new Exchanges(mailboxes, tasks);
        this.read = new FragmentRead(message, cluster);
        tasks.addCloseAction(() -> {
            mailboxes.discardContents();
            read.closeRead();
            lookupRows = Optional.empty();
        });
    }

    List<ShardSnapshot> getSnapshots(PlanNode.Scan scan) {
        return read.getSnapshots(scan.table().tableId());
    }

    /** Returns the distribution of the rows of {@code table}. Its shard owners are valid only in a plan with a join. */
    Distribution getDistribution(TableDefinition table) {
        return Distribution.create(
                table.schema().getDistributionColumnIndexes(),
                message.getOwnersByTableIdOrDefault(table.tableId(), PlanFragment.ShardOwners.getDefaultInstance())
                        .getNodeIndexesList());
    }

    int countShards(int nodeIndex, TableDefinition table) {
        return Collections2.filter(shardsOfNodes.get(nodeIndex), shard -> shard.getTableId() == table.tableId())
                .size();
    }

    /** Reads this node's rows of the lookup {@code plan} without blocking. If it succeeds, {@link #runPlan} reads no storage. */
    boolean tryReadLookupRows(PlanNode plan) {
        PlanNode.Scan scan = plan.listScans().getFirst();
        ScanRequest request = scanPlans.getPlan(scan).request().toBuilder()
                .addAllColumnIndexes(scan.columnIndexes())
                .build();
        lookupRows = read.findSnapshots().flatMap(snapshots -> ResidentKeys.tryReadRows(snapshots, request));
        lookupRows.ifPresent(rows -> tasks.getMemory()
                .reserveBytes(
                        rows.stream().mapToLong(RowBatches::estimateSizeBytes).sum()));
        return lookupRows.isPresent();
    }

    /** Returns the rows of the plan's only scan, if {@link #tryReadLookupRows} has read them. */
    Optional<List<RowBatch>> findLookupRows() {
        return lookupRows;
    }

    /** Runs {@code plan} from inside the task group, after {@link FragmentRead#startRead}. The coordinator gets all its rows. */
    Pipeline runPlan(PlanNode plan) {
        read.awaitSnapshots(tasks, exchanges);
        Relation result = message.getReadsStatistics()
                ? StatisticsRows.measureTable(plan.getColumnTypes(), getSnapshots((PlanNode.Scan) plan))
                : new PlanExecutor(this).executeNode(plan, List.of());
        Pipeline rows = result.gatherRows(exchanges).rows();
        hasRunPlan = true;
        return rows;
    }

    /** Takes the place of {@link #runPlan} for holds_snapshots. Returns on the coordinator once all nodes hold theirs. */
    void holdSnapshots() {
        read.awaitSnapshots(tasks, exchanges);
        read.shareSnapshots();
        exchanges.combineValues(new long[1], List.of(Math::max));
    }

    /** Runs {@code step} inside the task group once {@code input} has completed. A failure of either fails the group. */
    void runAfter(CompletableFuture<?> input, Executor executor, Runnable step) {
        var _ = input.thenRunAsync(
                        () -> tasks.callInside(() -> {
                            step.run();
                            return this;
                        }),
                        executor)
                .exceptionally(error -> {
                    tasks.failGroup(error);
                    return null;
                });
    }

    /** Runs {@code plan} on a node other than the coordinator, and ends the fragment when its rows are sent. */
    void sendResult(PlanNode plan) {
        if (message.getHoldsSnapshots()) {
            holdSnapshots();
            return;
        }
        runPlan(plan);
        var _ = exchanges.getSendCompletion().thenRun(this::finishSending);
    }

    /** Ends a fragment whose senders are done. If their receivers needed no rows, they have sent nothing. */
    private void finishSending() {
        try {
            mailboxes.sendResponse();
            tasks.finishGroup();
        } catch (MergepoolException error) {
            tasks.failGroup(error);
        }
    }

    /** Tells the nodes that must know of the end: the coordinator stops the others, and they report an error to it. */
    void announceEnd(Optional<MergepoolException> error) {
        if (exchanges.isCoordinator()) {
            for (int nodeIndex = 1; nodeIndex < exchanges.getNodeCount(); nodeIndex++) {
                if (!hasRunPlan || !exchanges.hasNodeFinished(nodeIndex)) {
                    sendEnd(nodeIndex, QueryEnd.newBuilder());
                }
            }
        } else if (error.isPresent()) {
            sendEnd(Mailboxes.COORDINATOR, createEnd(error.get()));
        }
    }

    private static QueryEnd.Builder createEnd(MergepoolException error) {
        return QueryEnd.newBuilder()
                .setErrorCode(error.getCode().name())
                .setErrorReason(error.getReason().name())
                .setErrorMessage(String.valueOf(error.getMessage()))
                .setRetryAfterMillis(error.getRetryAfter().toMillis());
    }

    /** Returns the message by which a node without a running fragment fails a query on its coordinator. */
    static QueryMessage createFailureMessage(long queryId, int nodeIndex, MergepoolException error) {
        return QueryMessage.newBuilder()
                .setQueryId(queryId)
                .setSenderIndex(nodeIndex)
                .setEnd(createEnd(error))
                .build();
    }

    private void sendEnd(int nodeIndex, QueryEnd.Builder end) {
        try {
            mailboxes.sendMessage(nodeIndex, QueryMessage.newBuilder().setEnd(end));
        } catch (MergepoolException _) {
            // The failure of the link ends the query on its other side too.
        }
    }

    void receiveMessage(QueryMessage received) {
        QueryEnd end = received.getEnd();
        if (!received.hasEnd()) {
            mailboxes.receiveMessage(received);
        } else if (end.getErrorCode().isEmpty()) {
            tasks.finishGroup();
        } else {
            tasks.failGroup(new MergepoolException(
                    ErrorCode.valueOf(end.getErrorCode()),
                    ErrorReason.valueOf(end.getErrorReason()),
                    end.getErrorMessage(),
                    null,
                    Duration.ofMillis(end.getRetryAfterMillis())));
        }
    }
}
