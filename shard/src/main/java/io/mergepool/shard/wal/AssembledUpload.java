package io.mergepool.shard.wal;

import io.mergepool.common.EventLoop;
import io.mergepool.protocol.CommitVerdicts;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.OwnerSections;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.SlotPlan;
import io.mergepool.protocol.SlotProposal;
import io.mergepool.protocol.SlotState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's side of the upload of one slot by its assembler. Only that node has the rows, and later slots build on this one, so
 * the leader starts a new term if the assembler fails. Leader loop only.
 */
final class AssembledUpload {
    private static final Logger LOGGER = LoggerFactory.getLogger(AssembledUpload.class);
    // In leader timeouts: for the assembler's next response, and for the whole upload.
    private static final double RESPONSE_TIMEOUT = 2;
    private static final double UPLOAD_TIMEOUT = 6;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final AssemblerSelection selection;
    private final LogPeer assembler;
    private final SlotPlan.Builder plan;
    private final CompletableFuture<OptionalInt> result = new CompletableFuture<>();
    private long startNanos;

    AssembledUpload(
            LeaderTerm term,
            Map<ShardId, StreamShard> shards,
            AssemblerSelection selection,
            SlotProposal proposal,
            CommitVerdicts verdicts) {
        this.term = term;
        this.shards = shards;
        this.selection = selection;
        this.assembler = proposal.getAssembler();
        this.plan = SlotPlan.newBuilder()
                .setProposalId(proposal.getProposalId())
                .setVerdicts(verdicts)
                .setHistoryId(
                        term.getStream().record().getSegmentsList().getLast().getHistoryId());
    }

    /**
     * Completes with the slot's size once each of {@code keys} holds it, or with nothing if one holds a fence.
     *
     * @param headers the slot's sections, without entries
     */
    CompletableFuture<OptionalInt> uploadSlot(
            List<String> keys, LogSlot.Builder content, List<EncodedSection> headers) {
        Map<String, OwnerSections.Builder> ownersById = new HashMap<>();
        for (EncodedSection header : headers) {
            StreamShard shard = shards.get(header.shard());
            LogPeer owner = shard == null
                    ? LogPeer.getDefaultInstance()
                    : LogPeers.createPeer(shard.ownerId, shard.ownerAddress);
            ownersById
                    .computeIfAbsent(
                            owner.getNodeId(), _ -> plan.addOwnersBuilder().setOwner(owner))
                    .addHeaders(header.bytes());
        }
        startNanos = term.loop.getNanoTime();
        sendPlan(LogRequest.newBuilder()
                .setStreamIndex(term.streamIndex)
                .setSlotPlan(plan.addAllKeys(keys).setContent(content))
                .build());
        return result;
    }

    private void sendPlan(LogRequest request) {
        CompletableFuture<Optional<SlotState>> response = new CompletableFuture<>();
        EventLoop.Timer timeout = term.loop.schedule(
                Duration.ofNanos((long)
                        (RESPONSE_TIMEOUT * term.configuration.leaderTimeout().toNanos())),
                () -> response.complete(Optional.empty()));
        var _ = term.host
                .environment
                .logTransport()
                .callLeader(assembler.getNodeId(), assembler.getAddress(), request)
                .whenComplete((value, error) ->
                        response.complete(error == null ? Optional.of(value.getSlotState()) : Optional.empty()));
        term.handleResultUnordered(response, state -> {
            timeout.cancel();
            state.ifPresentOrElse(present -> handleState(request, present), () -> restartTerm("does not respond"));
        });
    }

    private void handleState(LogRequest request, SlotState state) {
        switch (state.getState()) {
            case STORED -> {
                selection.recordLatency(assembler, term.loop.getNanoTime() - startNanos);
                result.complete(OptionalInt.of(state.getSizeBytes()));
            }
            case FENCED -> result.complete(OptionalInt.empty());
            default -> {
                if (term.hasElapsed(startNanos, UPLOAD_TIMEOUT)) {
                    restartTerm("has not stored it in time");
                } else {
                    sendPlan(request);
                }
            }
        }
    }

    /** A stall of the store or of this node's link fails every slot in flight, so only the first failure excludes its assembler. */
    private void restartTerm(String cause) {
        if (term.isRestarting()) {
            return;
        }
        LOGGER.warn(
                "Starting a new term of log stream {}: the assembler {} of slot {} {}",
                term.streamIndex,
                assembler.getNodeId(),
                plan.getKeys(0),
                cause);
        term.assemblerCandidates.excludeNode(assembler.getNodeId());
        term.restartTerm();
    }
}
