package io.mergepool.node.query;

import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.QueryList;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryServiceGrpc;
import io.mergepool.protocol.QueryStatus;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Lists and cancels queries on all nodes of the group. */
public final class GroupQueries {
    private GroupQueries() {}

    /** Returns each selected query once, longest running first, from the nodes that answer. */
    public static CompletableFuture<QueryList> selectQueries(Peers peers, QuerySelection selection) {
        List<CompletableFuture<QueryList>> calls = peers.listConnections().stream()
                .map(peer -> QueryServiceGrpc.newStub(
                                peer.createStub(Peers.CALL_TIMEOUT).getChannel())
                        .withDeadlineAfter(Peers.CALL_TIMEOUT))
                .map(stub -> Futures.<QueryList>startCall(observer -> stub.selectQueries(selection, observer))
                        .exceptionally(_ -> QueryList.getDefaultInstance()))
                .toList();
        return Futures.collectResults(calls)
                .thenApply(lists -> QueryList.newBuilder()
                        .addAllQueries(lists.stream()
                                .flatMap(list -> list.getQueriesList().stream())
                                .collect(Collectors.toMap(
                                        QueryStatus::getQueryId, status -> status, GroupQueries::combineParts))
                                .values()
                                .stream()
                                .sorted(Comparator.comparingLong(QueryStatus::getElapsedMillis)
                                        .reversed())
                                .toList())
                        .build());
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
