package io.mergepool.query.execution;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.PlanFragmentOrBuilder;
import io.mergepool.query.exchange.Exchanges;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The snapshots of one node's shards, at the commit position of one attempt of a query. */
final class FragmentRead {
    private final PlanFragment message;
    private final QueryCluster cluster;
    /** Null if the node has no shard of the query. */
    private final @Nullable ShardRead read;

    private final ListMultimap<Long, ShardSnapshot> snapshotsByTableId = ArrayListMultimap.create(1, 1);
    private boolean negotiatesPosition;
    private long position;
    private long[] sequences = new long[0];
    private CompletableFuture<Long> heldPosition = CompletableFuture.completedFuture(0L);
    private CompletableFuture<List<ShardSnapshot>> acquisition = CompletableFuture.completedFuture(List.of());

    FragmentRead(PlanFragment message, QueryCluster cluster) {
        this.message = message;
        this.cluster = cluster;
        this.read = message.getShardsCount() == 0 ? null : cluster.beginRead(message.getShardsList());
    }

    /**
     * Does not block. Call it once, and {@link #awaitSnapshots} when the result has completed.
     *
     * @param sentFragment has the position, which the coordinator chooses after it has created its own fragment
     */
    CompletableFuture<?> startRead(PlanFragmentOrBuilder sentFragment) {
        negotiatesPosition = sentFragment.getNegotiatesPosition();
        position = sentFragment.getCommitPosition();
        if (read != null && negotiatesPosition) {
            heldPosition = read.holdPosition();
            return heldPosition;
        }
        if (read != null) {
            acquisition = sentFragment.hasCommitPosition()
                    ? read.acquireSnapshots(sentFragment.getCommitPosition())
                    : read.acquireLatestSnapshots();
        }
        return acquisition;
    }

    /** Call it from inside {@code tasks}. If the position is negotiated, it blocks until every node has proposed one. */
    void awaitSnapshots(TaskGroup tasks, Exchanges exchanges) {
        if (negotiatesPosition) {
            position = exchanges.combineValues(new long[] {heldPosition.join()}, List.of(Math::max))[0];
            if (read != null) {
                acquisition = read.acquireSnapshots(position);
                tasks.awaitFuture(acquisition);
            }
        }
        List<ShardSnapshot> snapshots = acquisition.join();
        for (int index = 0; index < snapshots.size(); index++) {
            snapshotsByTableId.put(message.getShards(index).getTableId(), snapshots.get(index));
            snapshots.get(index).setRevocationHandler(tasks::failGroup);
        }
        if (message.hasCatalogVersion()) {
            cluster.checkNamesUnchanged(message);
        }
        if (message.getSequenceCount() > 0) {
            long[] localSequences = new long[message.getSequenceCount()];
            for (int index = 0; index < snapshots.size(); index++) {
                localSequences[message.getFirstSequenceIndex() + index] =
                        snapshots.get(index).getLastSequence();
            }
            sequences = exchanges.combineValues(localSequences, Collections.nCopies(localSequences.length, Long::sum));
        }
        if (negotiatesPosition) {
            // A node's first message was its proposal, so only a second one shows that it has its snapshots.
            exchanges.combineValues(new long[1], List.of(Math::max));
        }
    }

    /** Call it after {@link #awaitSnapshots}. See {@link ShardRead#shareSnapshots}. */
    void shareSnapshots() {
        if (read != null) {
            read.shareSnapshots();
        }
    }

    /** Returns the snapshots of all tables, if they are taken. Call it from inside the task group. */
    Optional<List<ShardSnapshot>> findSnapshots() {
        return !negotiatesPosition && acquisition.state() == Future.State.SUCCESS
                ? Optional.of(acquisition.resultNow())
                : Optional.empty();
    }

    /** Returns the position that was sent or negotiated. Call it after {@link #awaitSnapshots}. */
    long getPosition() {
        return position;
    }

    /** Returns the last sequences of the shards of all nodes, if the fragment asks for them. */
    long[] getSequences() {
        return sequences;
    }

    List<ShardSnapshot> getSnapshots(long tableId) {
        return List.copyOf(snapshotsByTableId.get(tableId));
    }

    /** Also drops the references to the snapshots, because a client may keep the query's result open. */
    void closeRead() {
        snapshotsByTableId.clear();
        acquisition = CompletableFuture.completedFuture(List.of());
        if (read != null) {
            read.close();
        }
    }
}
