package io.mergepool.blobserver.raft;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.protocol.blob.RaftStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Prevents an election after a majority of the servers has lost its log. The leader's index could be empty or old, and the
 * servers would delete the bodies that it lacks as orphans.
 *
 * <p>No server accepts a body before a majority has stored an entry, so bodies distinguish this state from a first start.
 *
 * @param isDirectoryTrusted whether a remaining log may be elected nevertheless
 * @param statusSupplier returns the latest status of this server and of each one that has answered it
 */
record MissingLogCheck(int serverCount, boolean isDirectoryTrusted, Supplier<List<RaftStatus>> statusSupplier) {
    /** Throws unless this server may vote for the candidate, which may be this server itself. */
    void checkCandidate(RequestVoteRequestProto request) throws IOException {
        Optional<String> problem = findProblem();
        boolean hasLog = request.getCandidateLastEntry().getTerm() > 0;
        if (problem.isPresent() && !(isDirectoryTrusted && hasLog)) {
            throw new IOException(problem.get());
        }
    }

    Optional<String> findProblem() {
        List<RaftStatus> statusesWithoutLog = statusSupplier.get().stream()
                .filter(status -> status.getLastEntryIndex() < 0)
                .toList();
        if (statusesWithoutLog.size() < BlobServerConfig.computeMajority(serverCount)
                || statusesWithoutLog.stream().noneMatch(RaftStatus::getHasInitialBodies)) {
            return Optional.empty();
        }
        return Optional.of(("The Raft log, the only index of the stored bodies, is missing on %d of %d servers."
                        + " Mount or restore their raft/ directories, or start all on an empty --data-directory")
                .formatted(statusesWithoutLog.size(), serverCount));
    }
}
