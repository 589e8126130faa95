package io.mergepool.shard.wal;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.protocol.AssemblerList;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.LeaderAddress;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives each of a sender's records to the assembler with the fewest of its unanswered calls, so a slow one gets few. Thread-safe. */
final class AssemblerRouter {
    /** @param term the leader to which {@code assembler} proposes the record */
    record Route(LogPeer assembler, LeaderAddress term) {}

    private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

    private final HostContext context;
    private final Map<LogPeer, Long> failureNanosByAssembler = new HashMap<>();
    private final Multiset<LogPeer> callsByAssembler = HashMultiset.create();
    private AssemblerList list = AssemblerList.getDefaultInstance();
    private int rotationCount;

    AssemblerRouter(HostContext context) {
        this.context = context;
    }

    /** Returns whether {@code request} is a blind write that the leader can log without its rows. */
    private static boolean isAssemblable(CommitRequest request) {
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

    /** Call it once for each result of {@link #selectRoute}. */
    synchronized void recordCallEnd(Route route, boolean hasResponse) {
        callsByAssembler.remove(route.assembler());
        // The end of a term fails the calls to all its assemblers, which says nothing about those of the next.
        if (!hasResponse && isListed(route)) {
            failureNanosByAssembler.put(route.assembler(), context.loop.getNanoTime());
        }
    }

    /** Returns nothing if {@code request} must go to the leader {@code leaderId} itself. */
    synchronized Optional<Route> selectRoute(String leaderId, CommitRequest request) {
        if (!list.getTerm().getLeader().getNodeId().equals(leaderId) || !isAssemblable(request)) {
            return Optional.empty();
        }
        failureNanosByAssembler.values().removeIf(startNanos -> context.hasElapsed(startNanos, FAILURE_BACKOFF));
        List<LogPeer> assemblers = new ArrayList<>(list.getAssemblersList());
        Collections.rotate(assemblers, ++rotationCount);
        Optional<LogPeer> selected = assemblers.stream()
                .filter(assembler -> !failureNanosByAssembler.containsKey(assembler))
                .min(Comparator.comparingInt(callsByAssembler::count));
        selected.ifPresent(callsByAssembler::add);
        return selected.map(assembler -> new Route(assembler, list.getTerm()));
    }
}
