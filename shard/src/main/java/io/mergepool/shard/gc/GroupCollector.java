package io.mergepool.shard.gc;

import com.google.common.collect.Lists;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.WalSection;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.GroupLeases;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.wal.GroupLog;
import io.mergepool.shard.wal.Version1LogRecovery;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what belongs to no owner: the WALs of revoked nodes of format version 1, and the files of dropped shards. The live node with the
 * lowest id does this. That choice only saves requests: concurrent passes are safe.
 */
public final class GroupCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupCollector.class);
    /** A listing costs as much as a PUT, so only one pass in this many looks for markers while none is known. */
    private static final int PASSES_PER_IDLE_LISTING = 5;
    /** A node that starts finds the markers of a whole sweep interval, whose requests would delay those of claims and of the catalog. */
    private static final int MAX_CONCURRENT_MARKER_COUNT = 8;

    private final HostContext context;
    private final GroupLeases membership;
    private final Version1LogRecovery recovery;
    private final GroupLog log;
    private final StagedFileCollector stagedFiles;
    private final String markerPrefix;
    private final Map<String, Long> logDeletionNanosByNodeId = new HashMap<>();
    private final Map<String, Set<ShardId>> loggedShardsByNodeId = new HashMap<>();
    private final Map<String, PreviousEpochPins> gatesByMarker = new HashMap<>();
    private final Map<String, Long> fileDeletionNanosByMarker = new HashMap<>();
    private long lastLeaderCheckNanos;
    /** The live nodes at the last check. A change may have left a stream without tenants also without a leader. */
    private List<String> checkedNodeIds = List.of();

    private int passCountUntilListing;

    public GroupCollector(HostContext context, GroupLeases membership, Version1LogRecovery recovery, GroupLog log) {
        this.context = context;
        this.membership = membership;
        this.recovery = recovery;
        this.log = log;
        this.stagedFiles = new StagedFileCollector(context, membership);
        this.lastLeaderCheckNanos = context.loop.getNanoTime();
        this.markerPrefix = BucketLayout.getDropMarkerPrefix(context.configuration.groupName());
    }

    /** Records that {@code shard} is about to be dropped, so that its files are found whichever node survives. */
    public CompletableFuture<Void> createDropMarker(ShardId shard) {
        String key = markerPrefix + BucketLayout.formatShard(shard);
        return context.store
                .put(key, ByteBuffer.wrap(StoredMessages.encodeMessage(key, shard)), TransferClass.CONTROL)
                .thenRun(() -> passCountUntilListing = 0);
    }

    public void collectPeriodically() {
        context.scheduleTask(context.configuration.lease().timeout(), () -> {
            List<NodeMember> nodes = membership.getLiveNodes();
            if (nodes.isEmpty() || !nodes.getFirst().nodeId().equals(context.nodeId)) {
                checkedNodeIds = List.of();
                collectPeriodically();
                return;
            }
            List<String> nodeIds = nodes.stream().map(NodeMember::nodeId).toList();
            if (!nodeIds.equals(checkedNodeIds)
                    || context.hasElapsed(lastLeaderCheckNanos, context.configuration.sweepInterval())) {
                checkedNodeIds = nodeIds;
                lastLeaderCheckNanos = context.loop.getNanoTime();
                log.checkLeaders();
            }
            List<CompletableFuture<Void>> passes =
                    new ArrayList<>(List.of(collectDroppedShards(), stagedFiles.collectIfDue()));
            List.copyOf(membership.getRevokedLeases()).stream()
                    .filter(lease -> !lease.getNode().getUsesGroupLog())
                    .forEach(lease -> passes.add(collectLog(lease)));
            context.handleResult(HostContext.combineFutures(passes), _ -> collectPeriodically(), error -> {
                LOGGER.error("Garbage collection of group {} was aborted", context.configuration.groupName(), error);
                collectPeriodically();
            });
        });
    }

    private CompletableFuture<Void> collectLog(LeaseRecord lease) {
        String nodeId = lease.getHolderId();
        Long deletionNanos = logDeletionNanosByNodeId.get(nodeId);
        if (deletionNanos != null && !context.hasElapsed(deletionNanos, context.configuration.sweepInterval())) {
            return CompletableFuture.completedFuture(null);
        }
        return context.store.list(BucketLayout.getLogPrefix(nodeId)).thenCompose(objects -> {
            // Only a fence is as short as a fence. Without it, a paused owner could acknowledge writes again.
            List<String> keys = objects.stream()
                    .filter(object -> object.sizeBytes() != Version1LogRecovery.FENCE.length)
                    .map(ObjectSummary::key)
                    .toList();
            CompletableFuture<Boolean> isNeeded =
                    keys.isEmpty() ? CompletableFuture.completedFuture(false) : checkLogNeeded(lease);
            // Deleting from the end leaves no gap, which a reader would report as damage.
            return isNeeded.thenCompose(mustKeep -> mustKeep
                    ? CompletableFuture.completedFuture(null)
                    : context.store.delete(keys.reversed()).thenRun(() -> {
                        loggedShardsByNodeId.remove(nodeId);
                        logDeletionNanosByNodeId.put(nodeId, context.loop.getNanoTime());
                    }));
        });
    }

    /** Returns whether a shard with a section in the log still names the log's node as its owner. */
    private CompletableFuture<Boolean> checkLogNeeded(LeaseRecord lease) {
        String nodeId = lease.getHolderId();
        Set<ShardId> knownShards = loggedShardsByNodeId.get(nodeId);
        CompletableFuture<Set<ShardId>> loggedShards = knownShards != null
                ? CompletableFuture.completedFuture(knownShards)
                : recovery.recoverLog(lease)
                        .thenApply(sections -> sections.stream()
                                .map(WalSection::getShard)
                                .collect(Collectors.toCollection(LinkedHashSet::new)));
        return loggedShards.thenCompose(shards -> {
            loggedShardsByNodeId.put(nodeId, shards);
            List<CompletableFuture<Boolean>> checks = shards.stream()
                    .map(shard -> StoredManifest.readManifest(context.store, shard)
                            .thenApply(
                                    stored -> stored.orElseThrow().getOwnerId().equals(nodeId)))
                    .toList();
            return HostContext.combineFutures(checks)
                    .thenApply(_ -> checks.stream().anyMatch(CompletableFuture::join));
        });
    }

    private CompletableFuture<Void> collectDroppedShards() {
        if (--passCountUntilListing > 0) {
            return CompletableFuture.completedFuture(null);
        }
        return context.store.list(markerPrefix).thenCompose(markers -> {
            passCountUntilListing = markers.isEmpty() ? PASSES_PER_IDLE_LISTING : 0;
            List<String> keys = markers.stream().map(ObjectSummary::key).toList();
            Set<String> keySet = Set.copyOf(keys);
            gatesByMarker.keySet().retainAll(keySet);
            fileDeletionNanosByMarker.keySet().retainAll(keySet);
            List<CompletableFuture<Void>> batches = new ArrayList<>();
            CompletableFuture<Void> batch = CompletableFuture.completedFuture(null);
            for (List<String> batchKeys : Lists.partition(keys, MAX_CONCURRENT_MARKER_COUNT)) {
                batch = batch.exceptionally(_ -> null)
                        .thenCompose(_ -> HostContext.combineFutures(batchKeys.stream()
                                .map(this::collectDroppedShard)
                                .toList()));
                batches.add(batch);
            }
            return HostContext.combineFutures(batches);
        });
    }

    private CompletableFuture<Void> collectDroppedShard(String marker) {
        ShardId shard = BucketLayout.parseShard(marker.substring(markerPrefix.length()));
        PreviousEpochPins gate = gatesByMarker.get(marker);
        if (gate == null) {
            return StoredManifest.readManifest(context.store, shard).thenAccept(stored -> {
                if (stored.isPresent() && stored.get().getIsDropped()) {
                    gatesByMarker.put(marker, new PreviousEpochPins(context, membership, shard));
                }
            });
        }
        Long deletionNanos = fileDeletionNanosByMarker.get(marker);
        if (!gate.checkOpen()
                || (deletionNanos != null
                        && !context.hasElapsed(deletionNanos, context.configuration.sweepInterval()))) {
            return CompletableFuture.completedFuture(null);
        }
        // The marker stays for a second pass, which finds the uploads that landed late.
        return context.store.list(BucketLayout.getFilePrefix(shard)).thenCompose(files -> {
            fileDeletionNanosByMarker.put(marker, context.loop.getNanoTime());
            return context.store.delete(
                    files.isEmpty() && deletionNanos != null
                            ? List.of(marker)
                            : files.stream().map(ObjectSummary::key).toList());
        });
    }
}
