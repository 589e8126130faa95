package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.protocol.WitnessQuery;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Asks a leader's witnesses, during one period in which this node gets no response from it, whether it still calls them. So a stalled
 * link or network thread, on either side, does not replace a leader that runs. See journal/false-leader-changes.md. Event loop only.
 */
final class LeaderSilenceCheck {
    /** After so many leader timeouts of silence, this node claims the stream whatever the witnesses answer. */
    private static final int MAX_TIMEOUT_COUNT = 4;

    private final HostContext context;
    private final int streamIndex;
    private final Set<LogPeer> pendingWitnesses = new HashSet<>();
    /** Each witness's latest answer. */
    private final Map<LogPeer, Boolean> hasRecentCallByWitness = new HashMap<>();

    private boolean hasFailedHeartbeat;

    LeaderSilenceCheck(HostContext context, int streamIndex) {
        this.context = context;
        this.streamIndex = streamIndex;
    }

    void recordFailedHeartbeat() {
        hasFailedHeartbeat = true;
    }

    /** A witness that refuses the call counts as one that the leader does not reach. */
    void queryWitnesses(StreamRecord record) {
        Duration maxAge = context.configuration.log().leaderTimeout().dividedBy(2);
        LogRequest request = LogRequest.newBuilder()
                .setStreamIndex(streamIndex)
                .setWitnessQuery(WitnessQuery.getDefaultInstance())
                .build();
        for (LogPeer witness : record.getWitnessesList()) {
            if (pendingWitnesses.add(witness)) {
                context.handleResult(
                        context.environment
                                .logTransport()
                                .callLeader(witness.getNodeId(), witness.getAddress(), request)
                                .handle((response, error) ->
                                        error == null && response.getLastGrantAgeNanos() < maxAge.toNanos()),
                        hasRecentCall -> {
                            pendingWitnesses.remove(witness);
                            hasRecentCallByWitness.put(witness, hasRecentCall);
                        });
            }
        }
    }

    /** Returns whether this node may replace the leader of {@code record}, whose timeout has passed. */
    boolean allowsClaim(StreamRecord record, int silentTickCount) {
        return record.getWitnessesCount() == 0
                || hasFailedHeartbeat
                || silentTickCount >= MAX_TIMEOUT_COUNT * LogConfiguration.TICKS_PER_LEADER_TIMEOUT
                || (!hasRecentCallByWitness.isEmpty() && !hasRecentCallByWitness.containsValue(true))
                || SafetyRule.CLAIM_WAITS_WHILE_LEADER_CALLS_WITNESSES.isRemoved();
    }
}
