package io.mergepool.shard.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.CommitVerdicts;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.OwnerSections;
import io.mergepool.protocol.ProposedCommit;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.SlotPlan;
import io.mergepool.protocol.SlotProposal;
import io.mergepool.protocol.TableWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The records that an assembler proposes together, and the sections that it makes of their rows. For one thread at a time. */
final class ProposedSlot {
    /** @param mayCombine false once another record has kept the leader from logging this one */
    record Call(LogRequest request, CompletableFuture<LogResponse> result, boolean mayCombine) {}

    /** Records that the leader logs all together or not at all. */
    private static final class Group {
        final List<Call> calls = new ArrayList<>();
        long memoryBytes;
        List<TableWrite> writes = List.of();
    }

    private static final long MAX_GROUP_MEMORY_BYTES = 16L << 20;

    private final List<Group> groups = new ArrayList<>();

    /** Combines the rows of {@code calls}, as far as {@code memory} allows. */
    ProposedSlot(List<Call> calls, MemoryReservation memory) {
        Map<RecordCombiner.Key, Group> openGroups = new HashMap<>();
        for (Call call : calls) {
            CommitRequest request = call.request().getCommit();
            Optional<RecordCombiner.Key> key = call.mayCombine() ? RecordCombiner.findKey(request) : Optional.empty();
            long memoryBytes = key.isEmpty() ? 0 : RecordCombiner.estimateMemoryBytes(request, key.get());
            boolean isCombined = key.isPresent() && memory.tryReserveBytes(memoryBytes);
            Group group = isCombined ? openGroups.get(key.get()) : null;
            if (group == null || group.memoryBytes + memoryBytes > MAX_GROUP_MEMORY_BYTES) {
                group = new Group();
                groups.add(group);
            }
            if (isCombined) {
                openGroups.put(key.get(), group);
            }
            group.calls.add(call);
            group.memoryBytes += memoryBytes;
        }
        for (Group group : groups) {
            group.writes = RecordCombiner.combineWrites(
                    Lists.transform(group.calls, call -> call.request().getCommit()));
        }
    }

    /** Adds everything but the rows to {@code proposal}. */
    void describeCommits(SlotProposal.Builder proposal) {
        for (Group group : groups) {
            ProposedCommit.Builder commit = proposal.addCommitsBuilder();
            for (Call call : group.calls) {
                CommitRequest.Builder header = call.request().getCommit().toBuilder();
                header.getWritesBuilderList().forEach(TableWrite.Builder::clearBatches);
                commit.addRecordsBuilder()
                        .setSenderLease(call.request().getSenderLease())
                        .setCommit(header);
            }
            for (TableWrite write : group.writes) {
                TableWrite.Builder header = commit.addWritesBuilder().setTableId(write.getTableId());
                write.getBatchesList()
                        .forEach(batch -> header.addBatches(batch.toBuilder().clearRows()));
            }
        }
    }

    /**
     * Removes the groups that {@code verdicts} do not log. Passes each of their calls to {@code returnHandler} if it must go to the
     * leader itself, and otherwise to {@code retryHandler}.
     */
    void applyVerdicts(CommitVerdicts verdicts, Consumer<Call> returnHandler, Consumer<Call> retryHandler) {
        List<Group> proposedGroups = List.copyOf(groups);
        groups.clear();
        for (int groupIndex = 0; groupIndex < proposedGroups.size(); groupIndex++) {
            Group group = proposedGroups.get(groupIndex);
            Set<Integer> returnedIndexes =
                    Set.copyOf(verdicts.getVerdicts(groupIndex).getReturnedRecordIndexesList());
            if (returnedIndexes.isEmpty()) {
                groups.add(group);
                continue;
            }
            for (int callIndex = 0; callIndex < group.calls.size(); callIndex++) {
                (returnedIndexes.contains(callIndex) ? returnHandler : retryHandler).accept(group.calls.get(callIndex));
            }
        }
    }

    /** Returns the sections of {@code plan} with their rows, by owner. Call it after {@link #applyVerdicts}. */
    ListMultimap<LogPeer, LogSection> createSections(SlotPlan plan) {
        Map<ShardId, LogSection.Builder> sections = new HashMap<>();
        ImmutableListMultimap.Builder<LogPeer, LogSection.Builder> sectionsByOwner = ImmutableListMultimap.builder();
        for (OwnerSections owner : plan.getOwnersList()) {
            for (ByteString bytes : owner.getHeadersList()) {
                LogSection header = EncodedSection.parseSection(bytes);
                LogSection.Builder section = header.toBuilder().clearForwardedAttachment();
                sections.put(header.getShard(), section);
                sectionsByOwner.put(owner.getOwner(), section);
            }
        }
        for (Group group : groups) {
            for (TableWrite write : group.writes) {
                ShardId.Builder id = ShardId.newBuilder().setTableId(write.getTableId());
                for (ShardBatch batch : write.getBatchesList()) {
                    requireNonNull(sections.get(
                                    id.setShardIndex(batch.getShardIndex()).build()))
                            .addEntries(CommitMessages.createEntry(batch));
                }
            }
        }
        return ImmutableListMultimap.copyOf(
                Multimaps.transformValues(sectionsByOwner.build(), LogSection.Builder::build));
    }

    /** Call it when the slot is committed. */
    void answerCalls() {
        for (Group group : groups) {
            group.calls.forEach(call -> call.result()
                    .complete(LogResponse.newBuilder()
                            .setOutcome(call.request().getCommit().getRecord().getOutcome())
                            .build()));
        }
    }
}
