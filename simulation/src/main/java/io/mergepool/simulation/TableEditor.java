package io.mergepool.simulation;

import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TenantTable;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Sends the catalog edits of a shard's table from one node. Each completes when it is logged, before owners apply it. */
record TableEditor(SimulatedCluster cluster, SimulatedNode node) {
    /** Adds the table of {@code shard} and its tenant to the catalog, unless they exist. */
    CompletableFuture<CommitOutcome> createTable(ShardId shard, int shardCount) {
        CatalogEdit.Builder tenant = CatalogEdit.newBuilder();
        tenant.getCreateTenantBuilder().setTokenHash(CatalogClient.createTokenHash(1));
        CatalogEdit.Builder table = CatalogEdit.newBuilder().setTableName("table" + shard.getTableId());
        table.getCreateTableBuilder()
                .setTableId(shard.getTableId())
                .setShardCount(shardCount)
                .setSchema(cluster.table.schema().toMessage());
        return commitEdit(shard, tenant).thenCompose(_ -> commitEdit(shard, table));
    }

    CompletableFuture<CommitOutcome> commitEdit(ShardId shard, CatalogEdit.Builder edit) {
        return commitRequest(shard, createRequest(shard, edit, node.writer.createRequestId()));
    }

    /** Returns a request that adds the last column of {@code extendedTable}, unless the table has it. */
    CommitRequest.Builder createColumnAddition(ShardId shard, TestTable extendedTable, RequestId requestId) {
        CatalogEdit.Builder edit = CatalogEdit.newBuilder();
        edit.getAddColumnBuilder()
                .setIgnoresExisting(true)
                .setColumn(extendedTable.schema().toMessage().getColumnsList().getLast());
        return createRequest(shard, edit, requestId);
    }

    /** @param day empty for a truncation */
    CommitRequest.Builder createPartitionDrop(ShardId shard, OptionalLong day, RequestId requestId) {
        CatalogEdit.Builder edit = CatalogEdit.newBuilder();
        edit.getDropPartitionsBuilder()
                .setPartitions(
                        day.isEmpty()
                                ? PartitionRange.getDefaultInstance()
                                : new PartitionRanges(cluster.table.schema())
                                        .selectValue(Values.createScalar(day.getAsLong())));
        return createRequest(shard, edit, requestId);
    }

    CommitRequest.Builder createRetentionChange(ShardId shard, int retentionDays, RequestId requestId) {
        CatalogEdit.Builder edit = CatalogEdit.newBuilder();
        edit.getSetRetentionBuilder().setRetentionDays(retentionDays);
        return createRequest(shard, edit, requestId);
    }

    /** Returns the drop of {@code day} that the retention setting of {@code table} has caused. */
    CommitRequest.Builder createRetentionDrop(ShardId shard, TenantTable table, long day, RequestId requestId) {
        CommitRequest.Builder request = createPartitionDrop(shard, OptionalLong.of(day), requestId);
        request.getCatalogEditBuilder().getDropPartitionsBuilder().setRetentionVersion(table.getRetentionVersion());
        return request;
    }

    /** Returns the table of {@code shard} in the node's replica of the catalog, which may be outdated. */
    Optional<TenantTable> findTable(ShardId shard) {
        return node.host.getCatalogs().getCatalog(cluster.homeStreams.applyAsInt(shard)).listTenants().stream()
                .flatMap(tenant -> tenant.findTable(shard.getTableId()).stream())
                .findFirst();
    }

    private CommitRequest.Builder createRequest(ShardId shard, CatalogEdit.Builder edit, RequestId requestId) {
        return CommitRequest.newBuilder()
                .setRecord(node.writer.createRecord(shard, requestId, 0))
                .setCatalogEdit(edit.setTableId(shard.getTableId()));
    }

    CompletableFuture<CommitOutcome> commitRequest(ShardId shard, CommitRequest.Builder request) {
        return node.host.commitRecord(cluster.homeStreams.applyAsInt(shard), request.build(), _ -> {});
    }
}
