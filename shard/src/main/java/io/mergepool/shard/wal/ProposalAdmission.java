package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitVerdicts;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ProposedCommit;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.SlotProposal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gives each proposal of an assembler a slot of its own. Nothing of a proposal waits: its sender takes a record that cannot be logged
 * at once to the leader itself. Leader loop only.
 */
final class ProposalAdmission {
    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final CommitAdmission commits;
    private final AssemblerSelection selection;

    ProposalAdmission(
            LeaderTerm term,
            Map<ShardId, StreamShard> shards,
            SlotPipeline pipeline,
            CommitAdmission commits,
            AssemblerSelection selection) {
        this.term = term;
        this.shards = shards;
        this.pipeline = pipeline;
        this.commits = commits;
        this.selection = selection;
    }

    /** Completes {@code result} once the slot is committed, or at once if no record is logged. */
    void handleProposal(SlotProposal proposal, CompletableFuture<LogResponse> result) {
        pipeline.beginAssembledSlot();
        CommitVerdicts.Builder verdicts = CommitVerdicts.newBuilder();
        for (ProposedCommit commit : proposal.getCommitsList()) {
            verdicts.addVerdictsBuilder()
                    .addAllReturnedRecordIndexes(
                            proposal.getTerm() == term.number ? tryLogCommit(commit) : listIndexes(commit));
        }
        LogResponse response = LogResponse.newBuilder().setVerdicts(verdicts).build();
        if (pipeline.finishAssembledSlot(
                new AssembledUpload(term, shards, selection, proposal, response.getVerdicts()))) {
            pipeline.runAfterCommit(() -> result.complete(response));
        } else {
            result.complete(response);
        }
    }

    /** Returns the indexes of the records that keep {@code commit} from being logged. */
    private List<Integer> tryLogCommit(ProposedCommit commit) {
        List<PendingCommit> records = commit.getRecordsList().stream()
                .map(commits::createProposedCommit)
                .toList();
        Set<RequestIdentity> requests = new HashSet<>();
        List<Integer> returnedIndexes = new ArrayList<>();
        for (int recordIndex = 0; recordIndex < records.size(); recordIndex++) {
            PendingCommit record = records.get(recordIndex);
            // The index learns of the records only after all are checked.
            boolean mayBeRepeat = !requests.add(RequestIdentity.newBuilder()
                            .setProducerHash(record.record.getRequest().getProducerHash())
                            .setBatchNumber(record.record.getRequest().getBatchNumber())
                            .build())
                    && SafetyRule.COMBINED_RECORDS_ARE_NO_REPEATS_OF_EACH_OTHER.isEnforced();
            if (mayBeRepeat
                    || !term.senderFence.admitsAtOnce(record.request.getSenderLease())
                    || !commits.checkRecord(record)) {
                returnedIndexes.add(recordIndex);
            }
        }
        if (!returnedIndexes.isEmpty()) {
            return returnedIndexes;
        }
        LogRequest.Builder rows = LogRequest.newBuilder()
                .setSenderLease(
                        records.getFirst().request.getSenderLease().toBuilder().clearDeadlineNanos());
        rows.getCommitBuilder()
                .addAllWrites(commit.getWritesList())
                .getRecordBuilder()
                .setTenantName(records.getFirst().record.getTenantName());
        return commits.tryLogRows(records, commits.createProposedCommit(rows.build()))
                ? List.of()
                : listIndexes(commit);
    }

    private static List<Integer> listIndexes(ProposedCommit commit) {
        return IntStream.range(0, commit.getRecordsCount()).boxed().toList();
    }
}
