package io.mergepool.shard.wal;

import com.google.common.collect.Maps;
import io.mergepool.protocol.CatalogChange;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.HeadroomDemand;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardDemand;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StatementSnapshot;
import io.mergepool.protocol.TableWrite;
import io.mergepool.shard.ledger.DeduplicationIndex;
import io.mergepool.shard.ledger.RepeatCheck;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A commit call at the leader, from its arrival until its record is durable or refused. Leader loop only. */
final class PendingCommit {
    /** The record's rows in one shard. */
    static final class Batch {
        final ShardId shardId;
        final ShardBatch rows;

        /** The shard's state at the last attempt to admit the record. */
        @Nullable
        StreamShard shard;

        /** The attachment whose owner has reserved the rows, or 0. */
        long grantedAttachment;

        private Batch(ShardId shardId, ShardBatch rows) {
            this.shardId = shardId;
            this.rows = rows;
        }

        boolean hasGrant() {
            return shard != null && grantedAttachment == shard.attachment;
        }

        /** Returns whether this is a part of the commit record of a bulk commit. */
        boolean isBulkCommit() {
            return rows.getBulk().hasCommittedBeginSlot();
        }

        private ShardDemand createDemand(StreamShard state) {
            ShardDemand.Builder demand =
                    ShardDemand.newBuilder().setShard(shardId).setAttachment(state.attachment);
            if (isBulkCommit()) {
                demand.getBulkBuilder().setBeginSlot(rows.getBulk().getCommittedBeginSlot());
            } else {
                demand.getVolumeBuilder().setRowCount(rows.getRowCount()).setExpandedBytes(rows.getExpandedBytes());
            }
            return demand.build();
        }
    }

    final LogRequest request;
    final CommitRecord record;
    final RepeatCheck repeatCheck;
    final CompletableFuture<LogResponse> result;
    /** Rises with each call, also across terms. */
    final long demandId;

    final long arrivalNanos;
    final List<Batch> batches = new ArrayList<>();
    /** The node ids of the owners of which the record is demanded. */
    final Set<String> askedOwnerIds = new HashSet<>();

    /** The shards that prevented the last attempt to admit the record. */
    final List<Batch> blockedBatches = new ArrayList<>();

    /** The default instance for a blind write. */
    final ReadSet readSet;
    /** Null for a blind write in one record, and for a statement without rows, which conflicts with nothing. */
    final @Nullable StatementKeys statementKeys;
    /** The slots from the read set's position up to this one have no conflict. */
    long firstUncheckedSlot;
    /** Whether another request's priority or begin record prevented the last attempt to admit the record. */
    boolean isDelayedByStatement;

    /** The record waits only for the priorities of earlier positions. Null until it has waited or met a conflict. */
    QueuePositions.@Nullable Position position;

    /** Empty once one of them is signalled. {@link CommitRetries} sets it. */
    List<WaitCondition> waitConditions = List.of();

    /** Whether a partition drop has outdated the statement's plan, and the evaluation of the next plan has priority. */
    boolean keepsPriority;

    /** The effect of the record's catalog edit at the last attempt to admit it. */
    Optional<CatalogChange> catalogChange = Optional.empty();

    boolean isReadingIndex;

    /** Whether it is a part of a ProposedCommit, which is refused instead of waiting. */
    boolean isProposed;

    PendingCommit(
            LogRequest request,
            DeduplicationIndex index,
            CompletableFuture<LogResponse> result,
            long demandId,
            long arrivalNanos) {
        this.request = request;
        this.record = request.getCommit().getRecord();
        this.repeatCheck = new RepeatCheck(index, record);
        this.result = result;
        this.demandId = demandId;
        this.arrivalNanos = arrivalNanos;
        this.readSet = getEffectiveReadSet(request.getCommit());
        this.firstUncheckedSlot = readSet.getPosition();
        StatementKeys keys = request.getCommit().hasReadSet() ? StatementKeys.fromRequest(request.getCommit()) : null;
        this.statementKeys = keys == null || keys.writes().isEmpty() ? null : keys;
        for (TableWrite write : request.getCommit().getWritesList()) {
            ShardId.Builder id = ShardId.newBuilder().setTableId(write.getTableId());
            for (ShardBatch rows : write.getBatchesList()) {
                batches.add(new Batch(id.setShardIndex(rows.getShardIndex()).build(), rows));
            }
        }
    }

    /** Returns the table whose partitions the record drops, according to {@link #catalogChange}. */
    OptionalLong findPartitionDropTableId() {
        return catalogChange.isPresent() && request.getCommit().getCatalogEdit().hasDropPartitions()
                ? OptionalLong.of(catalogChange.get().getTenant().getTables(0).getTableId())
                : OptionalLong.empty();
    }

    boolean isBeginRecord() {
        return !batches.isEmpty() && batches.getFirst().rows.getBulk().hasBegin();
    }

    /** Returns whether this is a statement, bulk commit or partition drop that waits for another request, which may take long. */
    boolean isQueued() {
        return isDelayedByStatement
                && (statementKeys != null || findPartitionDropTableId().isPresent());
    }

    List<WaitCondition> listShardConditions() {
        return blockedBatches.stream()
                .<WaitCondition>map(batch -> new WaitCondition.ShardChange(batch.shardId))
                .toList();
    }

    /** Returns whether the priority that delayed the last attempt to admit the record is unchanged. */
    boolean isWaitingForPriority() {
        return !waitConditions.isEmpty() && waitConditions.getFirst() instanceof WaitCondition.PriorityChange;
    }

    /** Returns whether the record is logged even while the store is full. */
    boolean mayUseReserve() {
        return CatalogAdmission.mayUseReserve(request.getCommit().getCatalogEdit(), catalogChange);
    }

    private static ReadSet getEffectiveReadSet(CommitRequest request) {
        ReadSet readSet = request.getReadSet();
        return readSet.getBlindWriteRule() == ReadSet.BlindWriteRule.REFUSE
                        || request.getWritesList().stream()
                                .flatMap(write -> write.getBatchesList().stream())
                                .allMatch(batch -> batch.hasSnapshotSequence()
                                        || batch.getBulk().getBegin().hasSnapshot()
                                        || batch.getBulk().hasCommittedBeginSlot())
                ? readSet
                : readSet.toBuilder().clearBlindWriteRule().build();
    }

    /** Returns the snapshot as of which the rows of {@code batch} apply, unless they apply at their own position. */
    Optional<StatementSnapshot> findSnapshot(Batch batch) {
        return readSet.getBlindWriteRule() == ReadSet.BlindWriteRule.REFUSE
                ? Optional.empty()
                : Optional.of(StatementSnapshot.newBuilder()
                        .setSequence(batch.rows.getSnapshotSequence())
                        .setHasAllKeys(readSet.getBlindWriteRule() == ReadSet.BlindWriteRule.SKIP_READ_KEYS)
                        .build());
    }

    /** Lists the shards with credit too, because an owner judges all of its part of the record as one write. */
    HeadroomDemand createDemand(String ownerId) {
        HeadroomDemand.Builder demand = HeadroomDemand.newBuilder().setDemandId(demandId);
        for (Batch batch : batches) {
            if (batch.shard != null && batch.shard.ownerId.equals(ownerId) && !batch.hasGrant()) {
                demand.addShards(batch.createDemand(batch.shard));
            }
        }
        return demand.build();
    }

    void addGrants(List<ShardDemand> grants) {
        Map<ShardId, ShardDemand> grantsByShard = Maps.uniqueIndex(grants, ShardDemand::getShard);
        for (Batch batch : batches) {
            ShardDemand grant = grantsByShard.get(batch.shardId);
            if (grant != null) {
                batch.grantedAttachment = Math.max(batch.grantedAttachment, grant.getAttachment());
            }
        }
    }
}
