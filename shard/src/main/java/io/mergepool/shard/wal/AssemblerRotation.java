package io.mergepool.shard.wal;

import io.mergepool.protocol.AssemblerList;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.LeaderAddress;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Deals a sender's records to the assemblers that the stream's leader has listed, in turn. Thread-safe. */
final class AssemblerRotation {
    /** @param term the leader to which {@code assembler} proposes the record */
    record Route(LogPeer assembler, LeaderAddress term) {}

    private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

    private final HostContext context;
    private final Map<LogPeer, Long> failureNanosByAssembler = new HashMap<>();
    private AssemblerList list = AssemblerList.getDefaultInstance();
    private int nextIndex;

    AssemblerRotation(HostContext context) {
        this.context = context;
    }

    /** Returns whether {@code request} is a blind write that the leader can log without its rows. */
    static boolean isAssemblable(CommitRequest request) {
        return !request.hasReadSet()
                && !request.hasCatalogEdit()
                && request.getRecord().hasRequest()
                && request.getRecord().getOutcome().hasRowCount()
                && OutboundRecords.hasRows(request)
                && request.getWritesList().stream()
                        .flatMap(write -> write.getBatchesList().stream())
                        .noneMatch(ShardBatch::hasBulk);
    }

    synchronized void setList(AssemblerList newList) {
        if (newList.getTerm().getTerm() != list.getTerm().getTerm()) {
            failureNanosByAssembler.clear();
        }
        list = newList;
    }

    synchronized boolean isListed(Route route) {
        return route.term().equals(list.getTerm()) && list.getAssemblersList().contains(route.assembler());
    }

    /** The end of a term fails the calls to all its assemblers, which says nothing about those of the next. */
    synchronized void recordFailure(Route route) {
        if (isListed(route)) {
            failureNanosByAssembler.put(route.assembler(), context.loop.getNanoTime());
        }
    }

    /** Returns nothing if the record must go to the leader {@code leaderId} itself. */
    synchronized Optional<Route> selectRoute(String leaderId) {
        if (!list.getTerm().getLeader().getNodeId().equals(leaderId)) {
            return Optional.empty();
        }
        failureNanosByAssembler.values().removeIf(startNanos -> context.hasElapsed(startNanos, FAILURE_BACKOFF));
        for (int attempt = 0; attempt < list.getAssemblersCount(); attempt++) {
            nextIndex = (nextIndex + 1) % list.getAssemblersCount();
            LogPeer assembler = list.getAssemblers(nextIndex);
            if (!failureNanosByAssembler.containsKey(assembler)) {
                return Optional.of(new Route(assembler, list.getTerm()));
            }
        }
        return Optional.empty();
    }
}
