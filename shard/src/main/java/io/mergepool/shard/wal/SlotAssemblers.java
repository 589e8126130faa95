package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LeaderAddress;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.SlotPlan;
import io.mergepool.shard.HostContext;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** This node's {@link SlotAssembler} for the latest term of each stream. Leader loop only. */
final class SlotAssemblers {
    private final HostContext host;
    private final LogPeers peers;
    private final InboundRecords records;
    private final RandomGenerator random;
    private final SectionForwarder forwarder;
    private final Map<Integer, SlotAssembler> assemblersByStream = new TreeMap<>();
    private long lastProposalId;

    SlotAssemblers(HostContext host, LogPeers peers, InboundRecords records, RandomGenerator random) {
        this.host = host;
        this.peers = peers;
        this.records = records;
        this.random = random;
        this.forwarder = new SectionForwarder(host, peers);
        var _ = host.termination.thenRunAsync(
                () -> assemblersByStream.values().forEach(SlotAssembler::close), host.environment.leaderLoop());
    }

    static boolean isForAssembler(LogRequest request) {
        return request.hasAssembledTerm() || request.hasSlotPlan();
    }

    static MergepoolException createUnknownProposalError(SlotPlan plan) {
        return new MergepoolException(
                ErrorCode.UNAVAILABLE, "The assembler has no proposal with proposal_id=" + plan.getProposalId());
    }

    CompletableFuture<Void> awaitCalls() {
        return HostContext.combineFutures(assemblersByStream.values().stream()
                .map(SlotAssembler::awaitCalls)
                .toList());
    }

    void handleRequest(LogRequest request, CompletableFuture<LogResponse> result) {
        SlotAssembler assembler = assemblersByStream.get(request.getStreamIndex());
        if (request.hasSlotPlan()) {
            if (assembler == null) {
                result.completeExceptionally(createUnknownProposalError(request.getSlotPlan()));
            } else {
                assembler.handlePlan(request.getSlotPlan(), result);
            }
            return;
        }
        LeaderAddress term = request.getAssembledTerm();
        if (assembler != null && term.getTerm() > assembler.term.getTerm()) {
            assembler.close();
        }
        if ((assembler != null && !assembler.isClosed() && !term.equals(assembler.term))
                || !records.tryHoldRecord(request, result)) {
            result.complete(SlotAssembler.createReturn());
            return;
        }
        if (assembler == null || assembler.isClosed()) {
            assembler = new SlotAssembler(
                    host, request.getStreamIndex(), term, peers, forwarder, () -> ++lastProposalId, random);
            assemblersByStream.put(request.getStreamIndex(), assembler);
        }
        assembler.addRecord(request, result);
    }
}
