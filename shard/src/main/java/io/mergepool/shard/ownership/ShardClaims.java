package io.mergepool.shard.ownership;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.WalBatch;
import io.mergepool.protocol.WalSection;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.wal.GroupLog;
import io.mergepool.shard.wal.Version1LogRecovery;
import io.mergepool.shard.write.ShardFlusher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The manifest swaps of a node that does not own the shard: claim, takeover and drop. */
final class ShardClaims {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardClaims.class);

    private final HostContext context;
    private final GroupLeases membership;
    private final Version1LogRecovery recovery;
    private final GroupLog log;

    ShardClaims(HostContext context, GroupLeases membership, Version1LogRecovery recovery, GroupLog log) {
        this.context = context;
        this.membership = membership;
        this.recovery = recovery;
        this.log = log;
    }

    /** Makes this node the owner under a new epoch. Every acknowledged row is in the manifest's files or its log stream. */
    CompletableFuture<StoredManifest> claimShard(ShardId shard, int homeStreamIndex) {
        return StoredManifest.readWithVersion(context.store, shard).thenCompose(result -> {
            // A manifest is created before the catalog names its table, and is never deleted.
            StoredManifest previous = result.orElseThrow(() -> new MergepoolException(
                    ErrorCode.CORRUPT_DATA, "Manifest " + BucketLayout.getManifestKey(shard) + " is missing"));
            if (previous.manifest().getIsDropped()) {
                throw new MergepoolException(
                        ErrorCode.NOT_FOUND, "Shard " + BucketLayout.formatShard(shard) + " is dropped");
            }
            if (previous.isRolledBack() && SafetyRule.CLAIM_REFUSES_ROLLED_BACK_MANIFEST.isEnforced()) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "Manifest %s has been rolled back: its version=%d is not the version=%d that %s records"
                                .formatted(
                                        BucketLayout.getManifestKey(shard),
                                        previous.manifest().getVersion(),
                                        previous.version().content().getVersion(),
                                        previous.version().key()));
            }
            return recoverRows(previous.manifest())
                    .thenCompose(
                            recovered -> previous.swapManifest(context.store, setOwner(recovered, homeStreamIndex)))
                    .exceptionallyCompose(error -> ignoreErrorIfReplaced(previous, error))
                    .thenCompose(claimed -> claimed.map(CompletableFuture::completedFuture)
                            .orElseGet(() -> claimShard(shard, homeStreamIndex)));
        });
    }

    /**
     * The owner may flush and trim its log after its manifest was read, which looks like a gap in the log. That is a conflict, not damage.
     */
    private CompletableFuture<Optional<StoredManifest>> ignoreErrorIfReplaced(
            StoredManifest previous, Throwable error) {
        if (!MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
            return CompletableFuture.failedFuture(error);
        }
        return StoredManifest.readManifest(context.store, previous.manifest().getShard())
                .thenCompose(current -> current.equals(Optional.of(previous.manifest()))
                        ? CompletableFuture.failedFuture(error)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    private Manifest setOwner(Manifest manifest, int initialStreamIndex) {
        return (manifest.hasLog() ? manifest : StoredManifest.joinStream(manifest, initialStreamIndex))
                .toBuilder()
                        .setEpoch(SafetyRule.CLAIM_INCREMENTS_EPOCH.isEnforced() ? manifest.getEpoch() + 1 : 1)
                        .setOwnerId(context.nodeId)
                        .setOwnerName(context.configuration.nodeName())
                        .build();
    }

    /** Marks a shard dropped without opening it, so that a shard with damaged files can be dropped too. */
    CompletableFuture<Void> dropShard(ShardId shard) {
        return StoredManifest.readForDrop(context.store, shard).thenCompose(result -> {
            if (result.isEmpty()) {
                return StoredManifest.createManifest(
                                context.store,
                                Manifest.newBuilder()
                                        .setShard(shard)
                                        .setIsDropped(true)
                                        .build())
                        .thenCompose(_ -> dropShard(shard));
            }
            Manifest manifest = result.get().manifest();
            if (manifest.getIsDropped()) {
                return CompletableFuture.completedFuture(null);
            }
            if (result.get().isRolledBack()) {
                return dropRolledBackShard(result.get()).thenCompose(_ -> dropShard(shard));
            }
            return findRevokedOwnerForDrop(manifest)
                    .thenCompose(lease -> lease.filter(_ -> !manifest.hasLog())
                            .map(this::fenceLog)
                            .orElseGet(() -> CompletableFuture.completedFuture(null)))
                    .thenCompose(_ ->
                            result.get().swapManifest(context.store, setOwner(manifest, /* initialStreamIndex= */ 0)))
                    .thenCompose(claim ->
                            claim.map(this::dropClaimedShard).orElseGet(() -> CompletableFuture.completedFuture(claim)))
                    .thenCompose(dropped ->
                            dropped.isPresent() ? CompletableFuture.completedFuture(null) : dropShard(shard));
        });
    }

    /** The log would refuse the manifest's attachment. Its leader removes the shard when it finds the manifest dropped. */
    private CompletableFuture<Optional<StoredManifest>> dropRolledBackShard(StoredManifest stored) {
        String ownerId = stored.version().content().getOwnerId();
        return findRevokedOwnerForDrop(stored.manifest().toBuilder()
                        .setOwnerId(ownerId)
                        .setOwnerName(ownerId)
                        .build())
                .thenCompose(
                        _ -> stored.swapManifest(context.store, StoredManifest.removeOwner(stored.manifest(), true)));
    }

    /** If this node cannot close the shard in the log, it gives up its claim, so that another node can. */
    private CompletableFuture<Optional<StoredManifest>> dropClaimedShard(StoredManifest claimed) {
        CompletableFuture<Void> closing = log.closeForDrop(claimed.manifest());
        return closing.handle((_, error) -> StoredManifest.removeOwner(claimed.manifest(), error == null))
                .thenCompose(released -> claimed.swapManifest(context.store, released))
                .thenCompose(result -> closing.thenApply(_ -> result));
    }

    /** Keeps a paused owner of format version 1 from acknowledging writes to a dropped shard. A damaged log does not prevent the drop. */
    private CompletableFuture<Void> fenceLog(LeaseRecord revokedLease) {
        return recovery.recoverLog(revokedLease).handle((_, _) -> null);
    }

    /** Returns the owner's revoked lease, or nothing if there is no owner. Fails with NOT_OWNER if it is live. */
    private CompletableFuture<Optional<LeaseRecord>> findRevokedOwner(Manifest manifest) {
        if (manifest.getOwnerId().isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return membership.findRevokedLease(manifest.getOwnerId()).thenApply(lease -> {
            if (lease.isEmpty()) {
                throw new MergepoolException(
                        ErrorCode.NOT_OWNER,
                        "Node %s still owns %s"
                                .formatted(manifest.getOwnerName(), StoredManifest.describeShard(manifest)));
            }
            return lease;
        });
    }

    /** This node has released the shard, although damage may have kept that out of the bucket. A missing lease cannot be renewed. */
    private CompletableFuture<Optional<LeaseRecord>> findRevokedOwnerForDrop(Manifest manifest) {
        return manifest.getOwnerId().equals(context.nodeId)
                ? CompletableFuture.completedFuture(Optional.empty())
                : findRevokedOwner(manifest)
                        .exceptionallyCompose(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(error));
    }

    /** Returns {@code manifest} with whatever an owner of format version 1 logged and did not flush. */
    private CompletableFuture<Manifest> recoverRows(Manifest manifest) {
        return findRevokedOwner(manifest).thenCompose(lease -> {
            if (lease.isEmpty()) {
                return CompletableFuture.completedFuture(manifest);
            }
            LOGGER.info("Taking over {} from node {}", StoredManifest.describeShard(manifest), manifest.getOwnerId());
            context.metrics.takeovers.increment();
            return manifest.hasLog()
                    ? CompletableFuture.completedFuture(manifest)
                    : recovery.recoverLog(lease.get()).thenCompose(sections -> flushSections(manifest, sections));
        });
    }

    private CompletableFuture<Manifest> flushSections(Manifest manifest, List<WalSection> sections) {
        List<ProducerState> producers = new ArrayList<>();
        List<ByteString> encodedBatches = new ArrayList<>();
        long nextSequence = manifest.getFlushedSequence() + 1;
        for (WalSection section : sections) {
            if (!section.getShard().equals(manifest.getShard())
                    || section.getEpoch() != manifest.getEpoch()
                    || section.getFirstSequence() <= manifest.getFlushedSequence()) {
                continue;
            }
            if (section.getFirstSequence() != nextSequence) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "The WAL of node %s continues at sequence %d instead of %d for %s"
                                .formatted(
                                        manifest.getOwnerId(),
                                        section.getFirstSequence(),
                                        nextSequence,
                                        StoredManifest.describeShard(manifest)));
            }
            for (WalBatch batch : section.getBatchesList()) {
                nextSequence += batch.getRowCount();
                if (batch.getRowCount() > 0) {
                    encodedBatches.add(batch.getRows());
                }
                if (batch.hasProducer()) {
                    producers.add(batch.getProducer());
                }
            }
        }

        Manifest recovered = LedgerStates.setLedger(
                manifest, LedgerStates.addRequests(LedgerStates.fromManifest(manifest), producers));
        if (encodedBatches.isEmpty()) {
            return CompletableFuture.completedFuture(recovered);
        }
        return ShardFlusher.uploadDeltaFile(
                        context,
                        ShardFlusher.createDeltaName(context, manifest.getShard(), manifest.getEpoch() + 1),
                        manifest,
                        () -> encodedBatches.stream()
                                .map(ByteString::toByteArray)
                                .toList())
                .thenApply(file -> StoredManifest.addDeltaFile(recovered, file));
    }
}
