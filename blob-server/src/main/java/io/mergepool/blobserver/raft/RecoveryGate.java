package io.mergepool.blobserver.raft;

import io.mergepool.protocol.blob.RaftStatus;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a server with an empty or old disk from breaking the promises that it has forgotten.
 *
 * <p>A server cannot tell that its disk is old, so after every start it takes no part in Raft until all other servers
 * have reported their term and last log entry. A majority of them would not do: the remaining one could be a leader or a
 * candidate that still counts this server's earlier reply. From then on the server acts as if it had voted in the highest
 * reported term and held the most up-to-date reported log.
 */
final class RecoveryGate {
    /** Raft's order of logs: by the last entry's term, then by its index. */
    static final Comparator<RaftStatus> LOG_ORDER =
            Comparator.comparingLong(RaftStatus::getLastEntryTerm).thenComparingLong(RaftStatus::getLastEntryIndex);

    private final int requiredReportCount;
    private final Supplier<List<RaftStatus>> reportSupplier;
    private final Supplier<List<RaftStatus>> currentReportSupplier;
    private final MissingLogCheck missingLogCheck;
    private volatile @Nullable RaftStatus lowerBound;

    /**
     * @param reportSupplier returns one status for each other server that has answered this process
     * @param currentReportSupplier returns the latest status of each other server that is responsive
     */
    RecoveryGate(
            int serverCount,
            boolean isDisabled,
            Supplier<List<RaftStatus>> reportSupplier,
            Supplier<List<RaftStatus>> currentReportSupplier,
            MissingLogCheck missingLogCheck) {
        this.missingLogCheck = missingLogCheck;
        this.requiredReportCount = serverCount - 1;
        this.reportSupplier = reportSupplier;
        this.currentReportSupplier = currentReportSupplier;
        if (isDisabled || requiredReportCount == 0) {
            lowerBound =
                    RaftStatus.newBuilder().setTerm(-1).setLastEntryTerm(-1).build();
        }
    }

    /** Throws unless this server may accept entries or a snapshot from a leader of {@code leaderTerm}. */
    void checkLeader(long leaderTerm) throws IOException {
        long minTerm = getLowerBound().getTerm();
        if (leaderTerm < minTerm) {
            throw new IOException("Stale leader: leaderTerm=%d, minTerm=%d".formatted(leaderTerm, minTerm));
        }
    }

    /** Throws unless this server may vote for the candidate, which may be this server itself. */
    void checkCandidate(RequestVoteRequestProto request) throws IOException {
        RaftStatus bound = getLowerBound();
        missingLogCheck.checkCandidate(request);
        RaftStatus candidate = RaftStatus.newBuilder()
                .setLastEntryTerm(request.getCandidateLastEntry().getTerm())
                .setLastEntryIndex(request.getCandidateLastEntry().getIndex())
                .build();
        if (LOG_ORDER.compare(candidate, bound) < 0) {
            bound = refreshLowerBound();
        }
        if (LOG_ORDER.compare(candidate, bound) < 0) {
            throw new IOException("The candidate's log is older than another server's: minLastEntryIndex="
                    + bound.getLastEntryIndex());
        }
        // A pre-vote promises nothing and carries the candidate's current term.
        if (!request.getPreVote() && request.getCandidateTerm() <= bound.getTerm()) {
            throw new IOException("This server may have voted in term=" + request.getCandidateTerm());
        }
    }

    /**
     * A Ratis candidate that has a snapshot ignores a vote whose lastEntry denotes an empty log, but counts one without that
     * field. A recovery needs those votes, and {@link MissingLogCheck#requiresNewestLog} makes them safe.
     */
    RequestVoteReplyProto adjustVoteReply(RequestVoteReplyProto reply) {
        return missingLogCheck.requiresNewestLog()
                ? reply.toBuilder().clearLastEntry().build()
                : reply;
    }

    private RaftStatus getLowerBound() throws IOException {
        RaftStatus bound = lowerBound;
        return bound != null ? bound : computeLowerBound();
    }

    private synchronized RaftStatus computeLowerBound() throws IOException {
        if (lowerBound != null) {
            return lowerBound;
        }
        List<RaftStatus> reports = reportSupplier.get();
        if (reports.size() < requiredReportCount) {
            throw new IOException("Recovering: reportCount=%d, requiredReportCount=%d"
                    .formatted(reports.size(), requiredReportCount));
        }
        RaftStatus bound = combineReports(reports);
        lowerBound = bound;
        return bound;
    }

    /**
     * A reported entry may exist no longer, because it was uncommitted and its disk is lost. No candidate could then
     * qualify. New reports of all servers are as safe as those that a restart would collect.
     */
    private synchronized RaftStatus refreshLowerBound() throws IOException {
        RaftStatus bound = getLowerBound();
        List<RaftStatus> reports = currentReportSupplier.get();
        if (reports.size() == requiredReportCount) {
            RaftStatus current = combineReports(reports);
            if (LOG_ORDER.compare(current, bound) < 0) {
                bound = current.toBuilder().setTerm(bound.getTerm()).build();
                lowerBound = bound;
            }
        }
        return bound;
    }

    private static RaftStatus combineReports(List<RaftStatus> reports) {
        return Collections.max(reports, LOG_ORDER).toBuilder()
                .setTerm(reports.stream().mapToLong(RaftStatus::getTerm).max().orElseThrow())
                .build();
    }
}
