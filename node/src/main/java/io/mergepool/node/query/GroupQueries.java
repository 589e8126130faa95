package io.mergepool.node.query;

import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CancelOutcome;
import io.mergepool.protocol.QueryList;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryServiceGrpc;
import io.mergepool.protocol.QueryStatus;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/** Lists and cancels queries on all nodes of the group. */
public final class GroupQueries {
    private GroupQueries() {}

    /** Returns each selected query once, longest running first, from the nodes that answer. */
    public static CompletableFuture<QueryList> selectQueries(Peers peers, QuerySelection selection) {
        AtomicBoolean hasSilentNode = new AtomicBoolean();
        List<CompletableFuture<QueryList>> calls = peers.listConnections().stream()
                .map(peer -> QueryServiceGrpc.newStub(
                                peer.createStub(Peers.CALL_TIMEOUT).getChannel())
                        .withDeadlineAfter(Peers.CALL_TIMEOUT))
                .map(stub -> Futures.<QueryList>startCall(observer -> stub.selectQueries(selection, observer))
                        .exceptionally(_ -> {
                            hasSilentNode.set(true);
                            return QueryList.getDefaultInstance();
                        }))
                .toList();
        return Futures.collectResults(calls)
                .thenApply(lists -> QueryList.newBuilder()
                        .addAllQueries(lists.stream()
                                .flatMap(list -> list.getQueriesList().stream())
                                .collect(Collectors.toMap(
                                        QueryStatus::getQueryId, status -> status, GroupQueries::combineParts))
                                .values()
                                .stream()
                                .map(status -> selection.getCancels() && hasSilentNode.get()
                                        ? requireCoordinator(status)
                                        : status)
                                .sorted(Comparator.comparingLong(QueryStatus::getElapsedMillis)
                                        .reversed())
                                .toList())
                        .build());
    }

    /** Only the coordinator, whose part has the SQL text, can confirm that a statement will not commit. */
    private static QueryStatus requireCoordinator(QueryStatus status) {
        return status.getSql().isEmpty()
                ? status.toBuilder()
                        .setCancelOutcome(CancelOutcome.CANCEL_UNCONFIRMED)
                        .build()
                : status;
    }

    private static QueryStatus combineParts(QueryStatus first, QueryStatus second) {
        return first.toBuilder()
                .mergeFrom(second)
                .setElapsedMillis(Math.max(first.getElapsedMillis(), second.getElapsedMillis()))
                .setCpuMillis(first.getCpuMillis() + second.getCpuMillis())
                .setMemoryBytes(first.getMemoryBytes() + second.getMemoryBytes())
                .setNodeCount(first.getNodeCount() + second.getNodeCount())
                .build();
    }
}
