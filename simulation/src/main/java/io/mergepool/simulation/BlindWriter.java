package io.mergepool.simulation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableWrite;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.ledger.CommitRecords;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends blind writes from one node, as its BatchRouter would. */
final class BlindWriter {
    private final SimulatedCluster cluster;
    private final ShardHost host;
    private long lastBatchNumber;

    BlindWriter(SimulatedCluster cluster, ShardHost host) {
        this.cluster = cluster;
        this.host = host;
    }

    /** @param rowsByShard encoded rows for shards of one tenant, in a deterministic order */
    CommitRequest createRequest(Map<ShardId, byte[]> rowsByShard, @Nullable RequestId requestId) {
        List<TableWrite> writes = createWrites(rowsByShard);
        return CommitRequest.newBuilder()
                .setRecord(createRecord(
                        rowsByShard.keySet().iterator().next(),
                        Objects.requireNonNullElseGet(requestId, this::createRequestId),
                        writes.stream()
                                .flatMap(write -> write.getBatchesList().stream())
                                .mapToLong(ShardBatch::getRowCount)
                                .sum()))
                .addAllWrites(writes)
                .build();
    }

    List<TableWrite> createWrites(Map<ShardId, byte[]> rowsByShard) {
        Map<Long, TableWrite.Builder> writesByTableId = new LinkedHashMap<>();
        rowsByShard.forEach((shard, rows) -> writesByTableId
                .computeIfAbsent(shard.getTableId(), TableWrite.newBuilder()::setTableId)
                .addBatches(cluster.table.createShardBatch(shard.getShardIndex(), BatchCodec.decode(rows))));
        return writesByTableId.values().stream().map(TableWrite.Builder::build).toList();
    }

    /** Returns a header for the tenant and the table of {@code shard}. */
    CommitRecord createRecord(ShardId shard, RequestId requestId, long rowCount) {
        String tenantName = cluster.bucketChecker.getTenantName(shard);
        return CommitRecords.createIngestRecord(
                CatalogTenant.newBuilder()
                        .setPolicy(TenantPolicy.newBuilder().setTenantName(tenantName))
                        .setTenantId(tenantName.hashCode())
                        .build(),
                shard.getTableId(),
                requestId,
                rowCount);
    }

    RequestId createRequestId() {
        return RequestId.newBuilder()
                .setProducerId(host.getNodeId())
                .setBatchNumber(++lastBatchNumber)
                .build();
    }

    /** Completes when the rows are durable. The record is not sent again after {@code timeout}, like that of a cancelled call. */
    CompletableFuture<CommitOutcome> commitRows(
            Map<ShardId, byte[]> rowsByShard, @Nullable RequestId requestId, Duration timeout) {
        int streamIndex =
                cluster.homeStreams.applyAsInt(rowsByShard.keySet().iterator().next());
        return commitRecord(streamIndex, createRequest(rowsByShard, requestId), timeout);
    }

    CompletableFuture<CommitOutcome> commitRecord(int streamIndex, CommitRequest request, Duration timeout) {
        long deadlineNanos = cluster.simulator.loop.getNanoTime() + timeout.toNanos();
        if (cluster.streamIndexesByRecord.getOrDefault(request.getRecord(), streamIndex) != streamIndex) {
            // Only a write of format version 3 can precede a change of stream. Its shard's ledger would drop this
            // repeat.
            return CompletableFuture.completedFuture(request.getRecord().getOutcome());
        }
        cluster.lastStreamIndexesByRecord.put(request.getRecord(), streamIndex);
        return host.commitRecord(streamIndex, request, _ -> {
                    if (cluster.simulator.loop.getNanoTime() >= deadlineNanos) {
                        throw new MergepoolException(ErrorCode.UNAVAILABLE, "The write timed out: timeout=" + timeout);
                    }
                })
                .thenApply(outcome -> {
                    if (cluster.lastStreamIndexesByRecord.getOrDefault(request.getRecord(), streamIndex)
                            != streamIndex) {
                        // The new stream does not know this record, and could log the repeat after the client's next
                        // write.
                        throw new MergepoolException(ErrorCode.UNAVAILABLE, "A repeat was sent to another stream");
                    }
                    cluster.streamIndexesByRecord.putIfAbsent(request.getRecord(), streamIndex);
                    return outcome;
                });
    }

    CompletableFuture<CommitOutcome> commitRows(Map<ShardId, byte[]> rowsByShard, @Nullable RequestId requestId) {
        return commitRows(rowsByShard, requestId, Duration.ofDays(1));
    }

    /** Has the pool sort the rows of {@code request}, as if they exceeded one record. */
    CompletableFuture<CommitOutcome> commitBulkRows(
            int streamIndex, CommitRequest request, Runnable cancellationCheck) {
        BulkCommit commit =
                host.createBulkCommit(streamIndex, request.getRecord().getTenantName());
        cluster.bucketChecker.pinStagedFiles(commit.getFilePrefix(), host.getNodeId());
        CommitRequest.Builder header = request.toBuilder();
        for (TableWrite.Builder write : header.getWritesBuilderList()) {
            ShardId.Builder shard = ShardId.newBuilder().setTableId(write.getTableId());
            for (ShardBatch.Builder batch : write.getBatchesBuilderList()) {
                var _ = commit.stageRows(
                        shard.setShardIndex(batch.getShardIndex()).build(),
                        List.of(batch.getRows().toByteArray()));
                batch.clearRows();
            }
        }
        return commit.commitRows(
                        header.build(),
                        cluster.table.schema().versioning() != null,
                        cancellationCheck,
                        record -> host.commitRecord(streamIndex, record, _ -> cancellationCheck.run()))
                .whenComplete((_, _) -> {
                    cluster.bucketChecker.unpinStagedFiles(commit.getFilePrefix());
                    commit.close();
                });
    }

    /** Completes when the rows are durable, and visible in {@code shard}, which this node must serve. */
    CompletableFuture<Void> writeRows(ShardId shard, byte[] rows, @Nullable RequestId requestId) {
        return commitRows(Map.of(shard, rows), requestId)
                .thenCompose(_ -> host.awaitAcknowledgedWrites(List.of(shard)));
    }
}
