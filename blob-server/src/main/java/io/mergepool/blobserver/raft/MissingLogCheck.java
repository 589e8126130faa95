package io.mergepool.blobserver.raft;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.protocol.blob.RaftStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;

/**
 * Prevents an election after a majority of the servers has lost its log or the end of it. The leader's index could be empty
 * or old, and the servers would delete the bodies that it lacks as orphans.
 *
 * <p>No server accepts a body before a majority has stored an entry, so bodies distinguish this state from a first start.
 * A snapshot does not count as a log: it is published only after a later entry, which a majority has stored. Ratis
 * ranks a server without a log by its snapshot, so a recovery elects that server if no remaining log is newer.
 *
 * @param isDirectoryTrusted whether the newest remaining log may be elected nevertheless, once all servers have reported
 * @param hasRecoveryMarker returns whether this server has a {@link RecoveryMarkerFile}
 * @param statusSupplier returns the latest status of this server and of each one that has answered it
 */
record MissingLogCheck(
        int serverCount,
        boolean isDirectoryTrusted,
        BooleanSupplier hasRecoveryMarker,
        Supplier<List<RaftStatus>> statusSupplier) {
    /** Throws unless this server may vote for the candidate, which may be this server itself. */
    void checkCandidate(RequestVoteRequestProto request) throws IOException {
        Optional<String> problem = findMissingLogs();
        TermIndexProto lastEntry = request.getCandidateLastEntry();
        List<RaftStatus> statuses = statusSupplier.get();
        List<RaftStatus> statusesWithLog =
                statuses.stream().filter(MissingLogCheck::hasLog).toList();
        boolean hasNewestLog = statuses.size() == serverCount
                && !statusesWithLog.isEmpty()
                && statuses.stream()
                        .max(RecoveryGate.LOG_ORDER)
                        .filter(status -> status.getLastEntryTerm() == lastEntry.getTerm()
                                && status.getLastEntryIndex() == lastEntry.getIndex())
                        .isPresent();
        if (problem.isPresent() && !(isDirectoryTrusted && hasNewestLog)) {
            throw new IOException(problem.get());
        }
        // Raft elects no candidate that lacks a committed entry, unless a majority has lost that entry.
        Optional<String> missingEntries = findMissingEntries(statuses, lastEntry.getIndex());
        if (missingEntries.isPresent()) {
            throw new IOException("The candidate's log lacks committed entries: " + missingEntries.get());
        }
        // A trusted directory has no RecoveryGate that would refuse this candidate.
        if (isDirectoryTrusted
                && lastEntry.getTerm() <= 0
                && statusesWithLog.stream().anyMatch(RaftStatus::getHasInitialBodies)) {
            throw new IOException("The candidate's log is empty, but another server has a log and bodies");
        }
        if (requiresNewestLog() && statuses.size() < serverCount) {
            throw new IOException("Recovering: statusCount=%d, serverCount=%d".formatted(statuses.size(), serverCount));
        }
        // A snapshot holds only committed entries, whereas the end of a log may be uncommitted.
        checkNoLogIsNewer(
                statuses.stream()
                        .filter(status -> requiresNewestLog() || status.getIsLogMissing())
                        .toList(),
                lastEntry);
    }

    /** Returns whether this server votes only for the newest log, and only after all servers have reported. */
    boolean requiresNewestLog() {
        return isDirectoryTrusted && hasRecoveryMarker.getAsBoolean();
    }

    private static void checkNoLogIsNewer(List<RaftStatus> statuses, TermIndexProto lastEntry) throws IOException {
        RaftStatus candidate = RaftStatus.newBuilder()
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .build();
        if (statuses.stream().anyMatch(status -> RecoveryGate.LOG_ORDER.compare(candidate, status) < 0)) {
            throw new IOException(
                    "The candidate's log is older than another server's: lastEntryIndex=" + lastEntry.getIndex());
        }
    }

    private static boolean hasLog(RaftStatus status) {
        return status.getLastEntryIndex() >= 0 && !status.getIsLogMissing();
    }

    Optional<String> findProblem() {
        return findMissingLogs().or(this::findTruncatedLogs);
    }

    private Optional<String> findTruncatedLogs() {
        List<RaftStatus> statuses = statusSupplier.get();
        return statuses.stream()
                .max(RecoveryGate.LOG_ORDER)
                .filter(_ -> statuses.size() == serverCount)
                .flatMap(newest -> findMissingEntries(statuses, newest.getLastEntryIndex()))
                .map(
                        indexes -> "The newest Raft log lacks committed entries: " + indexes
                                + ". Restore the raft/ directories. If that is impossible, see Operations in docs/blob-service.md");
    }

    private Optional<String> findMissingEntries(List<RaftStatus> statuses, long lastEntryIndex) {
        long commitIndex = statuses.stream()
                .mapToLong(RaftStatus::getInitialCommitIndex)
                .max()
                .orElse(0);
        return isDirectoryTrusted || commitIndex <= Math.max(0, lastEntryIndex)
                ? Optional.empty()
                : Optional.of("lastEntryIndex=%d, commitIndex=%d".formatted(lastEntryIndex, commitIndex));
    }

    private Optional<String> findMissingLogs() {
        List<RaftStatus> statusesWithoutLog =
                statusSupplier.get().stream().filter(status -> !hasLog(status)).toList();
        if (statusesWithoutLog.size() < BlobServerConfig.computeMajority(serverCount)
                || statusesWithoutLog.stream().noneMatch(RaftStatus::getHasInitialBodies)) {
            return Optional.empty();
        }
        return Optional.of(("The Raft log, the only index of the stored bodies, is missing on %d of %d servers."
                        + " Mount or restore their raft/ directories. If that is impossible, see Operations in"
                        + " docs/blob-service.md")
                .formatted(statusesWithoutLog.size(), serverCount));
    }
}
