package io.mergepool.shard.wal;

import io.mergepool.common.EventLoop;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.WitnessGrant;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * This node's part as a witness of leader leases: for each stream, it grants only the highest term that it has seen. The state is in
 * memory, because a call reaches only one incarnation of a node. Thread-safe, so that no event loop delays a grant.
 */
final class TermWitness {
    /** @param earlierGrantNanos when a term below {@code term} was last granted */
    private record Grants(long term, long lastGrantNanos, long earlierGrantNanos) {}

    /** Longer than any lease. */
    private static final Duration INITIAL_GRANT_AGE = Duration.ofDays(1);

    private final EventLoop clock;
    private final Map<Integer, Grants> grantsByStream = new HashMap<>();

    TermWitness(EventLoop clock) {
        this.clock = clock;
    }

    synchronized LogResponse handleRequest(LogRequest request) {
        long term = request.getWitnessedTerm();
        long nowNanos = clock.getNanoTime();
        long initialNanos = nowNanos - INITIAL_GRANT_AGE.toNanos();
        Grants previous =
                grantsByStream.getOrDefault(request.getStreamIndex(), new Grants(0, initialNanos, initialNanos));
        if (request.hasWitnessQuery()) {
            return LogResponse.newBuilder()
                    .setLastGrantAgeNanos(nowNanos - previous.lastGrantNanos())
                    .build();
        }
        if (term < previous.term() && SafetyRule.WITNESS_REFUSES_EARLIER_TERM.isEnforced()) {
            return LogResponse.getDefaultInstance();
        }
        long earlierGrantNanos = term > previous.term() ? previous.lastGrantNanos() : previous.earlierGrantNanos();
        grantsByStream.put(request.getStreamIndex(), new Grants(term, nowNanos, earlierGrantNanos));
        return LogResponse.newBuilder()
                .setWitnessGrant(WitnessGrant.newBuilder().setEarlierGrantAgeNanos(nowNanos - earlierGrantNanos))
                .build();
    }
}
