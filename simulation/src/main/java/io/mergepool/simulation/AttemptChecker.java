package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.mergepool.executor.JobOwner;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.AttemptToken;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Records what owners answer to executors, and checks those answers and the installs that follow. */
final class AttemptChecker {
    private record AcceptedResult(long epoch, Set<String> inputNames, List<FileMetadata> outputs) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Map<String, AttemptGrant> latestGrantsByJobId = new HashMap<>();
    /** On the owner's clock. */
    private final Map<AttemptToken, Long> expiryNanosByToken = new HashMap<>();

    private final Map<AttemptToken, Boolean> answersByToken = new HashMap<>();
    private final Set<String> completedJobIds = new HashSet<>();
    private final List<AcceptedResult> uninstalledResults = new ArrayList<>();
    /** The files that partition drops have removed, which may be inputs of a job that is installed later. */
    private final Set<String> droppedNames = new HashSet<>();

    AttemptChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
    }

    private static Set<String> getNames(List<FileMetadata> files) {
        return files.stream().map(FileMetadata::getName).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the job service of {@code node}, to be called on its process. */
    JobOwner observeOwner(SimulatedNode node) {
        return new JobOwner() {
            @Override
            public CompletableFuture<AttemptGrant> beginAttempt(BeginAttemptRequest request) {
                return node.host.beginAttempt(request).thenApply(grant -> {
                    simulator.checkInvariant(
                            !completedJobIds.contains(request.getJobId()),
                            Invariant.AT_MOST_ONE_INSTALL_PER_INPUT,
                            () -> "granted another attempt of the accepted job " + request.getJobId());
                    latestGrantsByJobId.put(request.getJobId(), grant);
                    recordLease(node, grant.getToken(), grant.getLeaseMillis());
                    return grant;
                });
            }

            @Override
            public CompletableFuture<RenewAttemptResponse> renewAttempt(RenewAttemptRequest request) {
                return node.host.renewAttempt(request).thenApply(response -> {
                    simulator.checkInvariant(
                            isCurrent(node, request.getToken()),
                            Invariant.NO_FENCED_RESULT,
                            () -> "renewed " + request.getToken());
                    recordLease(node, request.getToken(), response.getLeaseMillis());
                    return response;
                });
            }

            @Override
            public CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest request) {
                // The host queues its decision first, so that this task sees the state and time that it saw.
                CompletableFuture<ReportAttemptResponse> answer = node.host.reportAttempt(request);
                return CompletableFuture.supplyAsync(() -> isCurrent(node, request.getToken()), node.process)
                        .thenCombine(answer, (isCurrent, response) -> {
                            recordAnswer(node, request, isCurrent, response);
                            return response;
                        });
            }
        };
    }

    private void recordLease(SimulatedNode node, AttemptToken token, long leaseMillis) {
        simulator.recordEvent("attempt lease", token.getJobId() + " " + token.getAttemptNumber());
        simulator.checkInvariant(
                !cluster.bucketChecker.isRevoked(node.host.getNodeId()),
                Invariant.NO_FENCED_RESULT,
                () -> "a revoked node granted " + token);
        expiryNanosByToken.put(token, node.process.getNanoTime() + leaseMillis * 1_000_000);
    }

    private boolean isCurrent(SimulatedNode node, AttemptToken token) {
        AttemptGrant latest = latestGrantsByJobId.get(token.getJobId());
        return latest != null
                && latest.getToken().equals(token)
                && node.process.getNanoTime() - requireNonNull(expiryNanosByToken.get(token)) < 0;
    }

    private void recordAnswer(
            SimulatedNode node, ReportAttemptRequest request, boolean isCurrent, ReportAttemptResponse response) {
        AttemptToken token = request.getToken();
        if (!token.getJobId().startsWith(node.host.getNodeId())) {
            // The call reached a later incarnation at the same address.
            simulator.checkInvariant(!response.getIsAccepted(), Invariant.NO_FENCED_RESULT, () -> "accepted " + token);
            return;
        }
        Boolean previous = answersByToken.putIfAbsent(token, response.getIsAccepted());
        if (previous != null) {
            simulator.checkInvariant(
                    previous == response.getIsAccepted(), Invariant.REPEATED_REPORT_SAME_ANSWER, token::toString);
            return;
        }
        simulator.recordEvent(
                "report " + request.getOutcome() + (response.getIsAccepted() ? " accepted" : " rejected"),
                token.getJobId());
        simulator.checkInvariant(
                isCurrent || !response.getIsAccepted(), Invariant.NO_FENCED_RESULT, () -> "accepted " + token);
        if (response.getIsAccepted() && request.getOutcome() == ReportAttemptRequest.Outcome.COMPLETED) {
            completedJobIds.add(token.getJobId());
            uninstalledResults.add(new AcceptedResult(
                    token.getEpoch(),
                    getNames(requireNonNull(latestGrantsByJobId.get(token.getJobId()))
                            .getSpecification()
                            .getInputsList()),
                    request.getCheckpoint().getOutputsList()));
        }
    }

    /**
     * Checks that a swap exchanged exactly the inputs of accepted results for their outputs, and returns how many.
     *
     * @param epoch that of the replaced manifest. A former owner may still accept a result, but cannot install it
     * @param isDropped tests whether the partition drops of the swap may remove a file, which may be an output
     */
    int checkInstalls(
            long epoch,
            List<FileMetadata> removedFiles,
            List<FileMetadata> addedFiles,
            Predicate<FileMetadata> isDropped) {
        Set<String> removedNames = getNames(removedFiles);
        Set<String> addedNames = getNames(addedFiles.stream()
                .filter(file -> file.getKind() == FileKind.BASE)
                .toList());
        int installCount = 0;
        for (AcceptedResult result : List.copyOf(uninstalledResults.reversed())) {
            Set<String> liveInputNames = Sets.difference(result.inputNames(), droppedNames);
            if (result.epoch() == epoch
                    && !liveInputNames.isEmpty()
                    && removedNames.containsAll(liveInputNames)
                    && result.outputs().stream()
                            .allMatch(output -> addedNames.contains(output.getName()) || isDropped.test(output))) {
                removedNames.removeAll(result.inputNames());
                addedNames.removeAll(getNames(result.outputs()));
                uninstalledResults.remove(result);
                simulator.recordEvent("install", result.inputNames().toString());
                if (liveInputNames.size() < result.inputNames().size()) {
                    simulator.recordEvent("install without dropped input", "");
                }
                installCount++;
            }
        }
        removedFiles.stream()
                .filter(isDropped)
                .map(FileMetadata::getName)
                .filter(removedNames::remove)
                .forEach(droppedNames::add);
        simulator.checkInvariant(
                removedNames.isEmpty() && addedNames.isEmpty(),
                Invariant.AT_MOST_ONE_INSTALL_PER_INPUT,
                () -> "no accepted result removes %s and adds %s".formatted(removedNames, addedNames));
        return installCount;
    }
}
