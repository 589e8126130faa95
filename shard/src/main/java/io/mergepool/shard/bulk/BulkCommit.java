package io.mergepool.shard.bulk;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StagedRows;
import io.mergepool.protocol.TableWrite;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.catalog.CatalogPreconditions;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.GroupLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The coordinator's side of one bulk commit: it stages rows, logs the begin record, and waits until every shard has them sorted.
 * The caller's sender then logs the commit record. One thread at a time calls the methods, none of which blocks.
 */
public final class BulkCommit implements AutoCloseable {
    /** Runs a call on the host's event loop. The result fails if the host ends first. */
    public interface LoopCaller {
        <T> CompletableFuture<T> callAsync(Supplier<CompletableFuture<T>> call);
    }

    /** A memtable keeps the low 32 bits of some sequences, so the gap that a reservation leaves in it must be shorter. */
    private static final long MAX_SHARD_ROW_COUNT = Integer.MAX_VALUE;

    /** For how long other statements wait for a bulk commit that has had a conflict, after its last progress. */
    public static final Duration PRIORITY_WITHOUT_PROGRESS = Duration.ofSeconds(5);

    /** No begin record is in this slot, because an entry of each shard's owner precedes it. */
    public static final long NO_BEGIN_SLOT = 0;

    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

    private static final Backoff POLL_BACKOFF = Backoff.ofMillis(50, 400);

    /** Short enough that the owners keep what they have prepared. */
    private static final Duration UNPREPARED_RETRY_DELAY = Duration.ofMillis(20);

    /** Long enough that the other owners end their preparations, which delay installs. */
    private static final Duration NOT_READY_RETRY_DELAY = Duration.ofSeconds(3);

    private final HostContext context;
    private final LoopCaller caller;
    private final GroupLog log;
    private final int streamIndex;
    private final String tenantName;
    private final String bulkId;
    private final Runnable closeHandler;
    private final Map<ShardId, List<FileMetadata>> filesByShard = new LinkedHashMap<>();
    private final List<CompletableFuture<Void>> uploads = new ArrayList<>();
    /** Of the shards that {@link #retainShards} has removed. */
    private final List<FileMetadata> removedFiles = new ArrayList<>();

    private volatile boolean isClosed;

    /** The slot of the last begin record, until its commit record is acknowledged. */
    private volatile OptionalLong openBeginSlot = OptionalLong.empty();

    BulkCommit(
            HostContext context,
            LoopCaller caller,
            GroupLog log,
            int streamIndex,
            String tenantName,
            String bulkId,
            Runnable closeHandler) {
        this.context = context;
        this.caller = caller;
        this.log = log;
        this.streamIndex = streamIndex;
        this.tenantName = tenantName;
        this.bulkId = bulkId;
        this.closeHandler = closeHandler;
    }

    /** Stores {@code encodedBatches}, which have at least one row, as the next rows of {@code shard}. Completes when they are stored. */
    public CompletableFuture<Void> stageRows(ShardId shard, List<byte[]> encodedBatches) {
        List<FileMetadata> files = filesByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
        String name = getFilePrefix() + uploads.size() + ".delta";
        EncodedFile file = DeltaFile.writeEncoded(
                name, encodedBatches, files.isEmpty() ? 1 : files.getLast().getMaxSequence() + 1);
        if (file.metadata().getMaxSequence() > MAX_SHARD_ROW_COUNT) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "One commit may write at most %d rows to a shard".formatted(MAX_SHARD_ROW_COUNT));
        }
        files.add(file.metadata().toBuilder().setIsStaged(true).build());
        uploads.add(caller.callAsync(() -> context.store.putWhileNeeded(name, file.getBody(), () -> !isClosed)));
        return uploads.getLast();
    }

    /** Leaves the rows of all other shards out of the commit, and returns the number of the remaining rows. */
    public long retainShards(Predicate<ShardId> isRetained) {
        for (ShardId shard : List.copyOf(filesByShard.keySet())) {
            if (!isRetained.test(shard)) {
                removedFiles.addAll(requireNonNull(filesByShard.remove(shard)));
            }
        }
        return filesByShard.values().stream()
                .mapToLong(files -> files.getLast().getMaxSequence())
                .sum();
    }

    public boolean hasRows() {
        return !filesByShard.isEmpty();
    }

    /** Returns the start of the name of each staged file. */
    public String getFilePrefix() {
        return BucketLayout.getStagingPrefix(context.configuration.groupName()) + bulkId + "-";
    }

    /** Leaves the last staged file of {@code shard} out of the commit. */
    public void removeLastFile(ShardId shard) {
        List<FileMetadata> files = requireNonNull(filesByShard.get(shard));
        removedFiles.add(files.removeLast());
        if (files.isEmpty()) {
            filesByShard.remove(shard);
        }
    }

    /**
     * Commits the staged rows. Without a read set they depend on no stored row, so a conflict only repeats the begin record and the
     * sort. It may be called again.
     *
     * @param header its writes, if any, have only the snapshot sequences of shards
     * @param hasVersionColumns whether every written table has a version column
     * @param waitCheck runs on the event loop before each wait, and throws a MergepoolException to end the call
     * @param sender logs the commit record, which lacks only the names of its tables. It is called on the event loop
     */
    public CompletableFuture<CommitOutcome> commitRows(
            CommitRequest header,
            boolean hasVersionColumns,
            Runnable waitCheck,
            Function<CommitRequest, CompletableFuture<CommitOutcome>> sender) {
        return commitRows(header, createBeginRecord(header, hasVersionColumns), waitCheck, sender);
    }

    private CompletableFuture<CommitOutcome> commitRows(
            CommitRequest header,
            CommitRequest begin,
            Runnable waitCheck,
            Function<CommitRequest, CompletableFuture<CommitOutcome>> sender) {
        return caller.callAsync(() -> context.continueOnLoop(HostContext.combineFutures(uploads))
                        .thenCompose(
                                _ -> context.continueOnLoop(log.commitRecord(streamIndex, begin, _ -> waitCheck.run())))
                        .thenCompose(outcome -> {
                            if (!outcome.hasBeginSlot()) {
                                // The leader knows the request, and answers its commit record likewise.
                                return sender.apply(createCommitRecord(header, NO_BEGIN_SLOT));
                            }
                            long beginSlot = outcome.getBeginSlot();
                            openBeginSlot = OptionalLong.of(beginSlot);
                            scheduleRenewal(beginSlot, begin.getWrites(0));
                            return awaitSortedFiles(beginSlot, waitCheck)
                                    .thenCompose(_ -> logCommitRecord(
                                            () -> sender.apply(createCommitRecord(header, beginSlot)), waitCheck));
                        }))
                .exceptionallyCompose(error -> !header.hasReadSet()
                                && GrpcErrors.toMergepoolException(error).getReason() == ErrorReason.CONFLICT
                        ? caller.callAsync(() -> awaitBackoff(waitCheck, 0))
                                .thenCompose(_ -> commitRows(header, begin, waitCheck, sender))
                        : CompletableFuture.failedFuture(error));
    }

    /** The attempts of a request with an identity share one position in the leader's queue. */
    private ReadSet getReadSet(CommitRequest header) {
        if (header.hasReadSet()) {
            return header.getReadSet();
        }
        RequestIdentity request = header.getRecord().getRequest();
        HashFunction hash = Hashing.farmHashFingerprint64();
        HashCode statementId = request.getProducerHash() == 0
                ? hash.hashUnencodedChars(bulkId)
                : hash.hashBytes(request.toByteArray());
        return ReadSet.newBuilder()
                .setStatementId(statementId.asLong() | 1)
                .setPriorityMillis(PRIORITY_WITHOUT_PROGRESS.toMillis())
                .setIsBlind(true)
                .build();
    }

    private CommitRequest createBeginRecord(CommitRequest header, boolean hasVersionColumns) {
        Map<ShardId, StagedRows.Builder> rowsByShard = new HashMap<>();
        filesByShard.forEach((shard, files) -> rowsByShard.put(
                shard,
                StagedRows.newBuilder().setBulkId(bulkId).addAllFiles(files).setIsBlind(!header.hasReadSet())));
        ReadSet.BlindWriteRule rule = header.getReadSet().getBlindWriteRule();
        for (TableWrite write : header.getWritesList()) {
            ShardId.Builder id = ShardId.newBuilder().setTableId(write.getTableId());
            for (ShardBatch batch : write.getBatchesList()) {
                StagedRows.Builder rows =
                        rowsByShard.get(id.setShardIndex(batch.getShardIndex()).build());
                if (rows != null && batch.hasSnapshotSequence() && rule != ReadSet.BlindWriteRule.REFUSE) {
                    rows.getSnapshotBuilder()
                            .setSequence(batch.getSnapshotSequence())
                            .setHasAllKeys(rule == ReadSet.BlindWriteRule.SKIP_READ_KEYS);
                }
            }
        }
        // The leader does not log the identity, but has no rows of a repeat sorted.
        CommitRecord.Builder record = header.getRecord().getRequest().getProducerHash() != 0
                        && SafetyRule.REPEAT_GETS_NO_BEGIN_RECORD.isEnforced()
                ? header.getRecord().toBuilder()
                : CommitRecord.newBuilder();
        return CommitRequest.newBuilder()
                .setRecord(record.setTenantName(tenantName))
                .addAllWrites(
                        createWrites(shard -> BulkStep.newBuilder().setBegin(requireNonNull(rowsByShard.get(shard)))))
                // Merges keep the tombstones of a table with a version column, so the owners find the deleted keys.
                .setReadSet(getReadSet(header).toBuilder()
                        .setBlindWriteRule(
                                hasVersionColumns && rule == ReadSet.BlindWriteRule.SKIP_UPSERTED_KEYS
                                        ? ReadSet.BlindWriteRule.SKIP_READ_KEYS
                                        : rule))
                .build();
    }

    /** The begin record had no conflict, and the owners order the rows against later blind writes, so only later statements conflict. */
    private CommitRequest createCommitRecord(CommitRequest header, long beginSlot) {
        return header.toBuilder()
                .clearWrites()
                .addAllWrites(createWrites(_ -> BulkStep.newBuilder().setCommittedBeginSlot(beginSlot)))
                .setReadSet(getReadSet(header).toBuilder()
                        .setPosition(beginSlot)
                        .setDelaysBlindWrites(false)
                        .setBlindWriteRule(ReadSet.BlindWriteRule.SKIP_READ_KEYS))
                .build();
    }

    private List<TableWrite> createWrites(Function<ShardId, BulkStep.Builder> createStep) {
        Map<Long, TableWrite.Builder> writes = new LinkedHashMap<>();
        for (ShardId shard : filesByShard.keySet()) {
            writes.computeIfAbsent(
                            shard.getTableId(),
                            tableId -> TableWrite.newBuilder().setTableId(tableId))
                    .addBatchesBuilder()
                    .setShardIndex(shard.getShardIndex())
                    .setBulk(createStep.apply(shard));
        }
        return writes.values().stream().map(TableWrite.Builder::build).toList();
    }

    /** The leader ends a begin record that is not renewed, once another one waits for it. */
    private void scheduleRenewal(long beginSlot, TableWrite write) {
        context.scheduleTask(RENEWAL_INTERVAL, () -> {
            if (!isClosed && openBeginSlot.equals(OptionalLong.of(beginSlot))) {
                CommitRequest.Builder renewal = CommitRequest.newBuilder();
                renewal.getRecordBuilder().setTenantName(tenantName);
                renewal.addWritesBuilder()
                        .setTableId(write.getTableId())
                        .addBatchesBuilder()
                        .setShardIndex(write.getBatches(0).getShardIndex())
                        .setBulk(BulkStep.newBuilder().setRenewedBeginSlot(beginSlot));
                context.handleResult(
                        log.commitRecord(streamIndex, renewal.build(), _ -> {}).exceptionally(_ -> null),
                        _ -> scheduleRenewal(beginSlot, write));
            }
        });
    }

    private CompletableFuture<Void> awaitBackoff(Runnable waitCheck, int retryIndex) {
        waitCheck.run();
        return awaitDelay(POLL_BACKOFF.computeDelay(retryIndex, context.environment.random()));
    }

    private CompletableFuture<Void> awaitDelay(Duration delay) {
        CompletableFuture<Void> expiry = new CompletableFuture<>();
        context.scheduleTask(delay, () -> expiry.complete(null));
        return expiry;
    }

    /** Sends the record until the owners are ready for it. At the timeout it fails with their last refusal, which names the limit. */
    private CompletableFuture<CommitOutcome> logCommitRecord(
            Supplier<CompletableFuture<CommitOutcome>> sendRecord, Runnable waitCheck) {
        return sendRecord
                .get()
                .thenApply(outcome -> {
                    if (outcome.hasRowCount()) {
                        // The outcome may be that of another attempt, and the owners then find the staged files
                        // deleted.
                        openBeginSlot = OptionalLong.empty();
                    }
                    return outcome;
                })
                .exceptionallyCompose(failure -> {
                    MergepoolException refusal = GrpcErrors.toMergepoolException(failure);
                    if (refusal.getReason() != ErrorReason.BULK_COMMIT_NOT_READY) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return caller.callAsync(() -> awaitDelay(refusal.getRetryAfter())
                            .thenRun(waitCheck)
                            .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                                    MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE) ? refusal : error))
                            .thenCompose(_ -> logCommitRecord(sendRecord, waitCheck)));
                });
    }

    /** Polls one manifest at a time. */
    private CompletableFuture<Void> awaitSortedFiles(long beginSlot, Runnable waitCheck) {
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        for (ShardId shard : filesByShard.keySet()) {
            result = result.thenCompose(_ -> pollManifest(shard, beginSlot, waitCheck, 0));
        }
        return result;
    }

    private CompletableFuture<Void> pollManifest(ShardId shard, long beginSlot, Runnable waitCheck, int retryIndex) {
        return StoredManifest.readManifest(context.store, shard).thenCompose(stored -> {
            Manifest manifest = stored.orElseThrow(() -> new MergepoolException(
                    ErrorCode.NOT_FOUND, "Object %s is missing".formatted(BucketLayout.getManifestKey(shard))));
            if (manifest.getIsDropped()) {
                // The tenant may have been deleted with the table.
                waitCheck.run();
                throw CatalogPreconditions.createStaleError(
                        "The table does not exist any more: shard=%s".formatted(BucketLayout.formatShard(shard)));
            }
            if (BulkManifests.hasFailure(manifest, beginSlot)) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE, manifest.getBulkFailure().getCause());
            }
            if (manifest.getLog().getNextSlot() > beginSlot) {
                if (!BulkManifests.hasReservation(manifest, beginSlot)) {
                    throw createEndedError(beginSlot);
                }
                if (manifest.getBulk().getIsSorted()) {
                    return CompletableFuture.completedFuture(null);
                }
            }
            return awaitBackoff(waitCheck, retryIndex)
                    .thenCompose(_ -> pollManifest(shard, beginSlot, waitCheck, retryIndex + 1));
        });
    }

    public static MergepoolException createEndedError(long beginSlot) {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                ErrorReason.CONFLICT,
                "The bulk commit was aborted, or the log's leader has changed: begin_slot=" + beginSlot);
    }

    /** Returns the refusal of a commit record whose owners have not finished preparing it. */
    public static MergepoolException createUnpreparedError() {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                ErrorReason.BULK_COMMIT_NOT_READY,
                "No row was changed, because the owners of the shards have not finished preparing the commit",
                null,
                UNPREPARED_RETRY_DELAY);
    }

    /** Returns an owner's refusal of a commit record for a {@code cause} that can end by itself. */
    public static MergepoolException createNotReadyError(MergepoolException cause) {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                ErrorReason.BULK_COMMIT_NOT_READY,
                String.valueOf(cause.getMessage()),
                cause,
                NOT_READY_RETRY_DELAY);
    }

    /** Throws UNAVAILABLE while the store refuses a write of this node, as it may that of a staged file. Thread-safe. */
    public void checkStore() {
        context.store.findRefusal().ifPresent(cause -> {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The object store refuses writes: " + cause);
        });
    }

    /** The leader orders the record against a commit record in flight. It ends the begin record at the first call that arrives. */
    private void logAbortRecord(long beginSlot) {
        CommitRequest abort = CommitRequest.newBuilder()
                .setRecord(CommitRecord.newBuilder().setTenantName(tenantName))
                .addAllWrites(createWrites(_ -> BulkStep.newBuilder().setAbortedBeginSlot(beginSlot)))
                .build();
        context.executeOnLoop(() -> {
            var _ = log.commitRecord(
                    streamIndex,
                    abort,
                    unavailableShard -> unavailableShard.ifPresent(shard -> {
                        throw context.createNotOwnerError(shard);
                    }));
        });
    }

    /**
     * Starts to abort the begin record, unless it is committed, and to delete the staged files. If the abort record is not logged, the
     * owners log one when they find those deleted.
     */
    @Override
    public void close() {
        isClosed = true;
        closeHandler.run();
        openBeginSlot.ifPresent(this::logAbortRecord);
        List<String> names = Stream.concat(filesByShard.values().stream().flatMap(List::stream), removedFiles.stream())
                .map(FileMetadata::getName)
                .toList();
        context.handleResult(HostContext.combineFutures(uploads).exceptionally(_ -> null), _ -> {
            var _ = context.store.delete(names);
        });
    }
}
