package io.mergepool.node;

import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.Values;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogLog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.value.Casts;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ShardHost;
import io.mergepool.storage.scan.PartitionScan;
import io.mergepool.store.StoreHealth;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops a table's expired partitions when one of this node's shards has a row in them. A shard is checked when its cutoff or setting changes, and
 * then at growing intervals for rows that arrive late.
 */
final class RetentionEnforcer {
    private record Check(LocalDate cutoff, long retentionVersion, int repeatCount, long nextNanos) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionEnforcer.class);
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(1);
    private static final Backoff CHECK_INTERVALS = new Backoff(Duration.ofSeconds(2), Duration.ofHours(1));

    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;
    private final CatalogLog catalogLog;
    private final StoreHealth storeHealth;
    private final LongSupplier clock;
    private final EventLoop loop;
    private final Executor background;

    private final Map<ShardId, Check> lastChecks = new HashMap<>();

    RetentionEnforcer(
            Catalog catalog,
            Peers peers,
            ShardHost host,
            CatalogLog catalogLog,
            StoreHealth storeHealth,
            LongSupplier retentionClock,
            EventLoop loop,
            Executor background) {
        this.storeHealth = storeHealth;
        this.clock = retentionClock;
        this.catalogLog = catalogLog;
        this.catalog = catalog;
        this.peers = peers;
        this.host = host;
        this.loop = loop;
        this.background = background;
    }

    void schedulePass() {
        loop.schedule(PASS_INTERVAL, () -> {
            var _ = CompletableFuture.runAsync(this::checkDueShards, background).whenComplete((_, _) -> schedulePass());
        });
    }

    /** Returns the earlier of this node's time and the store's. */
    private long readClock() {
        long ownMillis = clock.getAsLong();
        return Math.min(
                ownMillis,
                storeHealth.findStoreTime().map(Instant::toEpochMilli).orElse(ownMillis));
    }

    private void checkDueShards() {
        long nowMillis = readClock();
        List<CatalogSnapshot.Table> tables = catalog.getSnapshot().listTables().stream()
                .filter(table -> table.entry().getRetentionDays() > 0)
                .toList();
        Set<ShardId> ownedShards = tables.isEmpty() ? Set.of() : host.getOwnedShards();
        lastChecks.keySet().retainAll(ownedShards);
        for (CatalogSnapshot.Table table : tables) {
            table.listShards().stream()
                    .filter(ownedShards::contains)
                    .forEach(shard -> checkIfDue(table, shard, nowMillis));
        }
    }

    private void checkIfDue(CatalogSnapshot.Table table, ShardId shard, long nowMillis) {
        LocalDate cutoff = computeCutoff(table, nowMillis);
        Check last = lastChecks.get(shard);
        int repeatCount = last != null
                        && last.cutoff.equals(cutoff)
                        && last.retentionVersion == table.entry().getRetentionVersion()
                ? last.repeatCount + 1
                : 0;
        if (last != null && repeatCount > 0 && loop.getNanoTime() - last.nextNanos < 0) {
            return;
        }
        try {
            if (PartitionScan.hasRow(host.acquireSnapshot(shard), selectExpired(table, cutoff))) {
                dropExpiredPartitions(shard);
            }
        } catch (RuntimeException error) {
            LOGGER.warn(
                    "Cannot apply the retention of shard {}: {}", BucketLayout.formatShard(shard), error.toString());
        }
        lastChecks.put(
                shard,
                new Check(
                        cutoff,
                        table.entry().getRetentionVersion(),
                        repeatCount,
                        loop.getNanoTime()
                                + CHECK_INTERVALS.computeLimit(repeatCount).toNanos()));
    }

    /** Uses the earliest clock of a majority, so that one node whose clock is ahead deletes nothing. */
    private void dropExpiredPartitions(ShardId shard) {
        long nowMillis = selectEarliestClock(
                Futures.awaitResult(peers.readStatuses(), "read the clocks of the group"),
                catalog.getSnapshot().getMessage().getMembersCount(),
                readClock());
        CatalogSnapshot snapshot = catalog.getSnapshot();
        snapshot.findTable(shard.getTableId())
                .filter(table -> table.entry().getRetentionDays() > 0)
                .ifPresent(table -> {
                    PartitionRange range = selectExpired(table, computeCutoff(table, nowMillis));
                    if (PartitionScan.hasRow(host.acquireSnapshot(shard), range)) {
                        catalogLog.commitEdit(
                                snapshot.findTenant(table.definition().tenantName())
                                        .orElseThrow(),
                                CatalogEdit.newBuilder()
                                        .setTableId(shard.getTableId())
                                        .setIgnoresMissingTable(true)
                                        .setDropPartitions(CatalogEdit.DropPartitions.newBuilder()
                                                .setPartitions(range)
                                                .setRetentionVersion(
                                                        table.entry().getRetentionVersion())));
                    }
                });
    }

    /** Throws UNAVAILABLE unless {@code statuses} come from a majority of the members. */
    static long selectEarliestClock(Collection<NodeStatus> statuses, int memberCount, long ownMillis) {
        if (2 * statuses.size() <= memberCount) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "Only %d of %d members report their clock".formatted(statuses.size(), memberCount));
        }
        return statuses.stream().mapToLong(NodeStatus::getEpochMillis).reduce(ownMillis, Math::min);
    }

    /** Returns the first day that is kept. */
    private static LocalDate computeCutoff(CatalogSnapshot.Table table, long nowMillis) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(nowMillis), ZoneOffset.UTC)
                .minusDays(table.entry().getRetentionDays());
    }

    private static PartitionRange selectExpired(CatalogSnapshot.Table table, LocalDate cutoff) {
        TableSchema schema = table.definition().schema();
        ColumnType type =
                schema.getColumnTypes().get(schema.partitionColumnIndex().orElseThrow());
        return new PartitionRanges(schema).selectValuesBelow(Values.toScalar(type, Casts.castValue(cutoff, type)));
    }
}
