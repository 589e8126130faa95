package io.mergepool.shard;

import io.mergepool.format.TableSchema;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.JobDelay;
import io.mergepool.protocol.LedgerOutcome;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardBacklogSizes;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.SyntheticJobs;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.shard.compaction.ShardCompaction;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.shard.wal.CommitSender;
import io.mergepool.shard.write.TakeoverReserve;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The shards that one storage node incarnation owns. Thread-safe; no method blocks. Futures complete on the host's own
 * threads, so their callbacks must not block. They fail with a MergepoolException: NOT_OWNER if the shard is not being
 * served here (also while it opens or moves), UNAVAILABLE if the outcome is unknown.
 */
public interface ShardHost {
    /** Creates the node lease and reads the group's other leases. */
    CompletableFuture<Void> start();

    /** Releases every shard gracefully, resigns from the log streams and revokes the lease. */
    CompletableFuture<Void> stop();

    /** Completes when the host has ended: true if its lease was revoked by another node, false after stop. */
    CompletableFuture<Boolean> getTermination();

    String getNodeId();

    /** Returns the group's nodes, this one included, by nodeId. Expired leases are revoked and leave the list. */
    List<NodeMember> getLiveNodes();

    /** Reads every lease now and returns the new {@link #getLiveNodes}. */
    CompletableFuture<List<NodeMember>> refreshLiveNodes();

    /**
     * Reads another node's lease now, and revokes it if that is due.
     *
     * @param isStopped whether the node's process appears to have ended or paused. The lease is then revoked as soon as it has
     *     expired, before the silence timeout. A wrong value costs availability, never safety
     * @return whether the lease is revoked
     */
    CompletableFuture<Boolean> checkLease(String nodeId, boolean isStopped);

    /** Returns whether a read has found the lease of {@code nodeId} revoked, which is final. */
    boolean isRevoked(String nodeId);

    /** Selects {@link ShardHostConfiguration#SHORT_LEASE} or the configured timing for this node's lease. */
    void setShortLease(boolean isShort);

    /**
     * Lets another node claim {@code shard}, which this node keeps readable until {@link #releaseShard}, for at most a few seconds. It
     * may do nothing instead, and the next owner then waits for the release.
     */
    CompletableFuture<Void> handOverShard(ShardId shard);

    /** Returns the owned shards and those that are being handed over. */
    Set<ShardId> getReadableShards();

    /**
     * Opens and caches the current files of another node's shard, which shortens an acquisition in the next seconds. Writes nothing.
     *
     * @param resolvesVisibility whether to compute the bitmaps in the background, which a handover makes unnecessary
     */
    CompletableFuture<Void> prefetchShard(ShardId shard, boolean resolvesVisibility);

    /** Stores in this node's lease whether it is draining. It is advice to placement and moves no shard. */
    CompletableFuture<Void> setDraining(boolean isDraining);

    /** Returns the shards that are being served. */
    Set<ShardId> getOwnedShards();

    /** Creates a manifest without an owner. Idempotent. */
    CompletableFuture<Void> createShard(ShardId shard, String tenantName, String tableName, TableSchema schema);

    /**
     * Claims a shard that has no owner, or takes it over from a node whose lease is revoked, and completes when it is
     * served. Idempotent. Fails with NOT_OWNER while another live node owns it, and NOT_FOUND if it is dropped.
     *
     * @param homeStreamIndex the log stream of the shard's tenant. A shard from before format version 4 may be in another
     *     one, which it leaves before it is served
     */
    CompletableFuture<Void> acquireShard(ShardId shard, int homeStreamIndex);

    /** Flushes a shard and clears its owner. Does nothing if this node does not own it. */
    CompletableFuture<Void> releaseShard(ShardId shard);

    /** Returns the schema of a shard that this node serves, or throws NOT_OWNER. */
    TableSchema getSchema(ShardId shard);

    /**
     * Marks the manifest dropped; its files are deleted later. Idempotent. Fails with NOT_OWNER while another live node
     * owns the shard.
     */
    CompletableFuture<Void> dropShard(ShardId shard);

    /** Reads any shard's manifest from the store. */
    CompletableFuture<Optional<Manifest>> readManifest(ShardId shard);

    /**
     * Sends a record with rows of any nodes' shards to the leader of {@code streamIndex}, and completes when it is durable. It is
     * logged whole or not at all. After any error but UNAVAILABLE, such as RETRY_LATER at an owner's backlog bound, this call has
     * logged nothing.
     */
    CompletableFuture<CommitOutcome> commitRecord(
            int streamIndex, CommitRequest request, CommitSender.RetryCheck retryCheck);

    /** Returns a bulk commit without rows, which the caller closes. */
    BulkCommit createBulkCommit(int streamIndex, String tenantName);

    /** Asks the leader of a stream for a value of its deduplication index. Returns -1 if there is none. */
    CompletableFuture<Long> queryIndex(int streamIndex, IndexQuery query);

    /** Returns the highest batch number of {@code producerId} that the shard has applied, or -1 if there is none. */
    CompletableFuture<Long> findLastBatchNumber(ShardId shard, String producerId);

    /**
     * Returns what a release before format version 4 has applied of a request in {@code shard}. Fails with INVALID_ARGUMENT if
     * only format version 1 could have applied it, and its batch number is below the producer's last.
     */
    CompletableFuture<LedgerOutcome> findLedgerOutcome(ShardId shard, RequestId requestId);

    /** While this node is cut off from the larger part of its group, it resigns from its log streams and claims none. */
    void setIsolated(boolean isIsolated);

    /** Keeps the members that the group has isolated from assembling the slots of this node's log streams. */
    void setIsolatedMembers(Set<String> nodeIds);

    /** Answers a call from another node's {@link LogTransport}. */
    CompletableFuture<LogResponse> handleLogRequest(LogRequest request);

    /**
     * Completes with a commit position of the stream that includes every write acknowledged before this call. Fails if the leader
     * changes or does not answer within the leader timeout.
     */
    CompletableFuture<Long> readCommitPosition(int streamIndex);

    /** Returns this node's replicas of the tenants' catalogs. */
    TenantCatalogs getCatalogs();

    /** Returns a read of one or more {@code shards} of one tenant, which the caller closes. */
    ShardRead beginRead(List<ShardId> shards);

    /** Completes when snapshots of {@code shards} have every write that was acknowledged before this call. */
    CompletableFuture<Void> awaitAcknowledgedWrites(List<ShardId> shards);

    /** Call {@link #awaitAcknowledgedWrites} first. Returns a snapshot that the caller must close.
     * Throws NOT_OWNER, or UNAVAILABLE while the lease is invalid. */
    ShardSnapshot acquireSnapshot(ShardId shard);

    CompletableFuture<AttemptGrant> beginAttempt(BeginAttemptRequest request);

    CompletableFuture<RenewAttemptResponse> renewAttempt(RenewAttemptRequest request);

    CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest request);

    /**
     * Requests a merge of the rows up to {@code targetSequence}, by default those acknowledged so far. Idempotent. To
     * poll, repeat the request with the returned target, which also restores it after the shard has moved.
     *
     * @param isFull whether to remove dead rows and tombstones too, instead of merging only delta files
     */
    CompletableFuture<ShardCompaction> requestCompaction(ShardId shard, boolean isFull, OptionalLong targetSequence);

    /** Fences a job that is not yet installing. Fails with NOT_FOUND if this node has no such job. */
    CompletableFuture<Void> cancelJob(String jobId);

    /** Ends a job's backoff or quarantine. Fails with NOT_FOUND if this node has no such job. */
    CompletableFuture<Void> retryJob(String jobId);

    /** Fault injection; the caller checks that it is enabled. */
    CompletableFuture<Void> submitSyntheticJobs(SyntheticJobs jobs);

    /** Fault injection; the caller checks that it is enabled. */
    CompletableFuture<Void> delayJobs(JobDelay delay);

    /** Sets the part of the backlog bound that is reserved for the shards of a member that fails. At first none is. */
    void setTakeoverReserve(TakeoverReserve reserve);

    /** Returns the current figures. */
    CompletableFuture<NodeStatus> readStatus();

    /** Returns what each served shard adds to the backlog in {@link #readStatus}. */
    CompletableFuture<ShardBacklogSizes> readShardBacklogs();

    /** Returns figures that are at most about a second old. */
    NodeStatus getStatus();
}
