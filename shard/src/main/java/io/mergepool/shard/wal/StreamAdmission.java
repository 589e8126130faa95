package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.OwnerAppend;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ownership.StoredManifest;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Decides which entries of owners a leader logs. {@link CommitAdmission} does the same for commit records. */
final class StreamAdmission {
    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final CommitAdmission commits;
    private long removedShardCount;

    StreamAdmission(LeaderTerm term, Map<ShardId, StreamShard> shards, SlotPipeline pipeline, CommitAdmission commits) {
        this.term = term;
        this.shards = shards;
        this.pipeline = pipeline;
        this.commits = commits;
    }

    void recordOwnerPosition(ShardId id, long nextSlot) {
        StreamShard shard = shards.get(id);
        if (shard != null) {
            shard.recordOwnerPosition(nextSlot);
        }
    }

    /** Logs each entry of an attachment once and in order, and none after the first entry of a later attachment. */
    void appendForOwner(LogRequest request, CompletableFuture<LogResponse> result) {
        OwnerAppend append = request.getOwnerAppend();
        StreamShard shard = shards.get(append.getShard());
        if (shard != null && append.getEntries(0).getAttachment() > shard.attachment) {
            // The earlier owners can store their positions no more.
            shard.ownerNextSlot = 0;
        }
        recordOwnerPosition(append.getShard(), append.getNextSlot());
        if (hasAttachment(append.getShard())) {
            addOwnerEntries(request, result);
            return;
        }
        // The stream forgets shards that have left it, so only the manifest can tell a delayed request from a new one.
        long removedCountBeforeRead = removedShardCount;
        term.handleResult(readManifest(append.getShard()), manifest -> {
            if (manifest.isPresent()
                    && !manifest.get().getIsDropped()
                    && ShardLog.getAttachment(manifest.get())
                            == append.getEntries(0).getAttachment()
                    && removedShardCount == removedCountBeforeRead) {
                if (manifest.get().getLog().getNextSlot() > 0
                        && !hasAttachment(append.getShard())
                        && !hasOnlyTableEdits(manifest.get())
                        && SafetyRule.STREAM_WITHOUT_FLUSHED_SHARD_IS_REFUSED.isEnforced()) {
                    term.confirmDamage(() -> result.completeExceptionally(createLostLogError(manifest.get())));
                } else {
                    addOwnerEntries(request, result);
                }
            } else {
                refuseAppend(append, "its manifest does not confirm the attachment", result);
            }
        });
    }

    /** A shard's first owner may flush the table's edits before its own first entry is durable. */
    private boolean hasOnlyTableEdits(Manifest manifest) {
        return manifest.getFlushedSequence() == 0 && shards.containsKey(manifest.getShard());
    }

    private boolean hasAttachment(ShardId id) {
        StreamShard shard = shards.get(id);
        return shard != null && shard.attachment != 0;
    }

    private MergepoolException createLostLogError(Manifest manifest) {
        return new MergepoolException(
                ErrorCode.CORRUPT_DATA,
                "The log of record %s is missing or was replaced: it lacks shard %s, whose manifest has next_slot=%d"
                        .formatted(
                                StoredStream.getRecordKey(term.getStream().prefix()),
                                BucketLayout.formatShard(manifest.getShard()),
                                manifest.getLog().getNextSlot()));
    }

    private void addOwnerEntries(LogRequest request, CompletableFuture<LogResponse> result) {
        OwnerAppend append = request.getOwnerAppend();
        StreamShard shard = shards.get(append.getShard());
        if (shard != null && shard.isOwnerBeyond(pipeline.getOpenSlot())) {
            MergepoolException error = term.createRollbackError(pipeline.getOpenSlot(), shard);
            term.confirmDamage(() -> result.completeExceptionally(error));
            return;
        }
        Optional<String> divergence = Optional.ofNullable(shard)
                .flatMap(known -> PositionCheck.findDivergence(
                        term.getStream(), known, append.getNextSlot(), append.getHistoryId()));
        if (divergence.isPresent()) {
            term.confirmDamage(() ->
                    result.completeExceptionally(new MergepoolException(ErrorCode.CORRUPT_DATA, divergence.get())));
            return;
        }
        boolean isRepeat = true;
        for (LogEntry entry : append.getEntriesList()) {
            if (shard != null
                    && entry.getAttachment() < shard.attachment
                    && SafetyRule.LATER_ATTACHMENT_FENCES_EARLIER_ONES.isEnforced()) {
                refuseEarlierAttachment(append, shard.attachment, result);
                return;
            }
            long lastNumber = shard != null && entry.getAttachment() == shard.attachment ? shard.appendNumber : 0;
            if (entry.getAppendNumber() > lastNumber + 1 && SafetyRule.OWNER_ENTRIES_ARE_LOGGED_IN_ORDER.isEnforced()) {
                refuseAppend(append, "an earlier entry is missing", result);
                return;
            }
            if (entry.getAppendNumber() > lastNumber || SafetyRule.OWNER_ENTRY_IS_LOGGED_ONCE.isRemoved()) {
                shard = StreamShard.recordEntry(
                        shards, append.getShard(), entry, pipeline.getOpenSlot(), term.loop.getNanoTime());
                isRepeat = false;
                shard.lastFetchNanos = term.loop.getNanoTime();
                pipeline.addEntry(shard.id, entry);
                if (entry.getKind() == LogEntry.Kind.OPEN) {
                    commits.handleOpenedShard(shard.id);
                }
            }
        }
        Runnable answer = () -> pipeline.runAfterCommit(() -> result.complete(LogResponse.getDefaultInstance()));
        if (isRepeat && SafetyRule.REPEATED_OWNER_APPEND_REQUIRES_LEASE_READ.isEnforced()) {
            // A sender that has had an answer may release its lease while the stamp of a duplicate is valid.
            term.handleRead(
                    term.senderFence.confirmStoredLease(request.getSenderLease().getNodeId()),
                    _ -> answer.run(),
                    error -> result.completeExceptionally(
                            new MergepoolException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error)));
        } else {
            answer.run();
        }
    }

    /** The owner of {@code loggedAttachment} had stored its claim, so a manifest that is read now is at least as late. */
    private void refuseEarlierAttachment(
            OwnerAppend append, long loggedAttachment, CompletableFuture<LogResponse> result) {
        term.handleResult(readManifest(append.getShard()), manifest -> {
            if (manifest.filter(
                            current -> !current.getIsDropped() && ShardLog.getAttachment(current) < loggedAttachment)
                    .isPresent()) {
                result.completeExceptionally(new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "Manifest %s was rolled back: the log has its later attachment=%d"
                                .formatted(BucketLayout.getManifestKey(append.getShard()), loggedAttachment)));
            } else {
                refuseAppend(append, "it has a later attachment", result);
            }
        });
    }

    private void refuseAppend(OwnerAppend append, String cause, CompletableFuture<LogResponse> result) {
        result.completeExceptionally(new MergepoolException(
                ErrorCode.UNAVAILABLE,
                "Log stream %d cannot append to shard %s: %s"
                        .formatted(term.streamIndex, BucketLayout.formatShard(append.getShard()), cause)));
    }

    /** The result is empty for a damaged or outdated manifest, which must not stop the stream's other shards. */
    CompletableFuture<Optional<Manifest>> readManifest(ShardId shard) {
        return StoredManifest.readRecordedManifest(term.store, shard).exceptionally(_ -> Optional.empty());
    }

    /** Forgets a shard that has left the stream, unless it still has a section in the open slot. */
    void removeShard(StreamShard shard) {
        if (shard.endSlot <= pipeline.getOpenSlot() && shards.remove(shard.id, shard)) {
            removedShardCount++;
        }
    }
}
