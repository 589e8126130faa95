package io.mergepool.shard.wal;

import com.google.common.collect.Comparators;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.PositionQuery;
import io.mergepool.protocol.PositionReport;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.shard.ownership.StoredManifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the positions that members and manifests have reached, so that the leader of a log that was rolled back acknowledges
 * nothing below them. Leader loop only.
 */
final class RollbackCheck {
    private final LeaderTerm term;
    /** The reports that have arrived before the term serves. */
    private final List<PositionReport> earlyReports = new ArrayList<>();

    private @Nullable Map<ShardId, StreamShard> shards;
    private long maxCatalogVersion;

    RollbackCheck(LeaderTerm term) {
        this.term = term;
    }

    /**
     * Completes when every member has answered, failed or timed out. The leader of {@code previous}, which has usually just been
     * silent for the leader timeout, gets only one tick.
     */
    CompletableFuture<Void> queryMembers(List<NodeMember> members, StreamRecord previous) {
        Duration tickInterval = term.configuration.getTickInterval();
        Duration timeout = Comparators.max(LeaderLease.computeSuccessorWait(previous), tickInterval);
        return HostContext.combineFutures(members.stream()
                .filter(member -> !member.nodeId().equals(term.host.nodeId)
                        && SafetyRule.NEW_LEADER_QUERIES_MEMBER_POSITIONS.isEnforced())
                .map(member ->
                        queryMember(member, member.nodeId().equals(previous.getLeaderId()) ? tickInterval : timeout))
                .toList());
    }

    private CompletableFuture<Void> queryMember(NodeMember member, Duration timeout) {
        LogRequest request = LogRequest.newBuilder()
                .setStreamIndex(term.streamIndex)
                .setPositionQuery(PositionQuery.getDefaultInstance())
                .build();
        CompletableFuture<Void> result = new CompletableFuture<>();
        term.handleResult(
                term.host
                        .environment
                        .logTransport()
                        .callLeader(member.nodeId(), member.address(), request)
                        .exceptionally(_ -> LogResponse.getDefaultInstance()),
                response -> {
                    addReport(response.getPositionReport());
                    result.complete(null);
                });
        term.scheduleTask(timeout, () -> result.complete(null));
        return result;
    }

    void startServing(Map<ShardId, StreamShard> recoveredShards) {
        shards = recoveredShards;
        recoveredShards
                .values()
                .forEach(shard ->
                        shard.isPositionUnknown = SafetyRule.NEW_LEADER_READS_MANIFEST_OF_SILENT_OWNER.isEnforced());
        earlyReports.forEach(this::addReport);
        earlyReports.clear();
    }

    private void addReport(PositionReport report) {
        recordCatalogVersion(report.getCatalogVersion());
        if (shards == null) {
            earlyReports.add(report);
            return;
        }
        for (FetchPosition position : report.getPositionsList()) {
            StreamShard shard = shards.get(position.getShard());
            if (shard != null) {
                shard.recordOwnerPosition(position.getNextSlot());
            }
        }
    }

    void recordCatalogVersion(long version) {
        maxCatalogVersion = Math.max(maxCatalogVersion, version);
    }

    /** Throws CORRUPT_DATA if a member has seen a catalog version above {@code latestVersion}. This leader may also have been replaced. */
    void checkCatalogVersion(long latestVersion) {
        if (maxCatalogVersion > latestVersion) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "The log of record %s was rolled back: it has catalog version %d, but a node has seen version %d"
                            .formatted(
                                    StoredStream.getRecordKey(term.getStream().prefix()),
                                    latestVersion,
                                    maxCatalogVersion));
        }
    }

    /** Takes the position of {@code shard}, which no owner has reported in this term, from its manifest, and then runs {@code listener}. */
    void readManifestPosition(StreamShard shard, Runnable listener) {
        if (shard.isPositionReadStarted) {
            return;
        }
        shard.isPositionReadStarted = true;
        // The next owner reports an unreadable manifest.
        term.handleResult(
                StoredManifest.readRecordedManifest(term.store, shard.id).exceptionally(_ -> Optional.empty()),
                manifest -> {
                    shard.recordOwnerPosition(manifest.map(Manifest::getLog)
                            .filter(log ->
                                    log.getGeneration() == shard.generation && log.getStreamIndex() == term.streamIndex)
                            .map(log -> log.getNextSlot())
                            .orElse(0L));
                    listener.run();
                });
    }
}
