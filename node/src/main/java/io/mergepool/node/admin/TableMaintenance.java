package io.mergepool.node.admin;

import com.google.common.collect.Streams;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.catalog.ManifestWindows;
import io.mergepool.node.routing.ShardRouter;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.TenantCallLimiter;
import io.mergepool.protocol.CompactRequest;
import io.mergepool.protocol.CompactionProgress;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ManifestList;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.ShardCompaction;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.VerificationResult;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Operator actions on one table: requested compaction, manifest listing and file verification. */
public final class TableMaintenance {
    private static final int VERIFICATION_READ_BYTES = 2 << 20;

    private final ShardRouter router;
    private final ShardHost host;
    private final ObjectStore store;
    private final MemoryManager memory;
    private final ManifestWindows manifestWindows = new ManifestWindows();

    public TableMaintenance(ShardRouter router, ShardHost host, ObjectStore store, MemoryManager memory) {
        this.memory = memory;
        this.router = router;
        this.host = host;
        this.store = store;
    }

    CompactionProgress requestCompaction(TableDefinition table, CompactRequest request) {
        return manifestWindows.runCall(
                table.tenantName(),
                table.shardCount(),
                () -> startCompaction(table, request).join());
    }

    private CompletableFuture<CompactionProgress> startCompaction(TableDefinition table, CompactRequest request) {
        boolean hasTargets = request.getTargetSequencesCount() > 0;
        if (hasTargets && request.getTargetSequencesCount() != table.shardCount()) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Table %s has %d shards, but the request has %d target_sequences"
                            .formatted(table.name(), table.shardCount(), request.getTargetSequencesCount()));
        }
        List<ShardOperation> operations = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < table.shardCount(); shardIndex++) {
            ShardCompaction.Builder compaction = ShardCompaction.newBuilder().setIsFull(request.getIsFull());
            if (hasTargets) {
                compaction.setTargetSequence(request.getTargetSequences(shardIndex));
            }
            operations.add(ShardOperation.newBuilder()
                    .setShardIndex(shardIndex)
                    .setCompaction(compaction)
                    .build());
        }
        return router.executeOperations(table, operations).thenApply(results -> {
            CompactionProgress.Builder progress = CompactionProgress.newBuilder();
            for (ShardResult result : results.values()) {
                progress.addTargetSequences(result.getTargetSequence());
                if (!result.getIsCompacted()) {
                    progress.setPendingShardCount(progress.getPendingShardCount() + 1);
                }
                if (!result.getErrorMessage().isEmpty()) {
                    progress.setFailureCause(result.getErrorMessage());
                }
            }
            return progress.build();
        });
    }

    ManifestList listManifests(TableDefinition table) {
        return manifestWindows.runCall(
                table.tenantName(),
                table.shardCount(),
                () -> ManifestList.newBuilder()
                        .setTableId(table.tableId())
                        .addAllManifests(ManifestWindows.requestManifests(
                                CatalogSnapshot.listShardIds(table.tableId(), table.shardCount()),
                                shard -> readManifest(table, shard.getShardIndex()),
                                "read the manifests of table " + table.name()))
                        .build());
    }

    private CompletableFuture<ManifestSummary> readManifest(TableDefinition table, int shardIndex) {
        ShardId shard = CatalogSnapshot.createShardId(table.tableId(), shardIndex);
        return host.readManifest(shard).thenApply(stored -> {
            Manifest manifest = stored.orElseThrow(() -> new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Shard %d of table %s has no manifest".formatted(shardIndex, table.name())));
            return ManifestSummary.newBuilder()
                    .setShardIndex(shardIndex)
                    .setVersion(manifest.getVersion())
                    .setEpoch(manifest.getEpoch())
                    .setOwnerName(manifest.getOwnerId().isEmpty() ? "" : manifest.getOwnerName())
                    .setFlushedSequence(manifest.getFlushedSequence())
                    .addAllFiles(manifest.getFilesList())
                    .setVisibility(manifest.getVisibility())
                    .addAllLedgerRuns(LedgerStates.listRunFiles(manifest.getLedger()))
                    .build();
        });
    }

    /** Blocks while it reads every live file of one shard. It holds no pins, so it skips files that a merge replaces meanwhile. */
    VerificationResult verifyFiles(TableDefinition table, int shardIndex) {
        if (shardIndex < 0 || shardIndex >= table.shardCount()) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected 0 <= shard_index < %d: shard_index=%d".formatted(table.shardCount(), shardIndex));
        }
        VerificationResult.Builder result = VerificationResult.newBuilder();
        for (FileMetadata file : listFiles(table, shardIndex)) {
            Optional<String> problem = verifyFile(table, file);
            // An outage of the store fails the listing, or has ended by then.
            if (problem.isPresent() && listFiles(table, shardIndex).contains(file)) {
                problem = verifyFile(table, file);
            }
            if (problem.isEmpty() || listFiles(table, shardIndex).contains(file)) {
                result.setFileCount(result.getFileCount() + 1)
                        .setSizeBytes(result.getSizeBytes() + file.getSizeBytes());
                if (problem.isPresent()) {
                    result.addProblems("Shard %d: file %s %s".formatted(shardIndex, file.getName(), problem.get()));
                }
            }
        }
        return result.build();
    }

    private Optional<String> verifyFile(TableDefinition table, FileMetadata file) {
        try (MemoryReservation buffers = memory.createReservation(table.tenantName(), MemoryUse.INGEST)) {
            // A slow read is sent twice.
            buffers.reserveBytes(2 * Math.min(VERIFICATION_READ_BYTES, file.getSizeBytes()));
            Optional<String> problem = findProblem(file);
            TenantCallLimiter.checkNotCancelled();
            return problem;
        }
    }

    private List<FileMetadata> listFiles(TableDefinition table, int shardIndex) {
        ManifestSummary manifest =
                Futures.awaitResult(readManifest(table, shardIndex), "read a manifest of table " + table.name());
        return Streams.concat(
                        manifest.getFilesList().stream(),
                        Stream.of(manifest.getVisibility()),
                        manifest.getLedgerRunsList().stream())
                .filter(file -> !file.getName().isEmpty())
                .toList();
    }

    private Optional<String> findProblem(FileMetadata file) {
        String operation = "read file " + file.getName();
        CRC32C checksum = new CRC32C();
        try {
            Optional<ObjectStore.ObjectAttributes> attributes =
                    Futures.awaitResult(store.getAttributes(file.getName()), operation);
            if (attributes.isEmpty()) {
                return Optional.of("is missing");
            }
            if (attributes.get().sizeBytes() != file.getSizeBytes()) {
                return Optional.of(
                        "has %d bytes, expected %d".formatted(attributes.get().sizeBytes(), file.getSizeBytes()));
            }
            for (long offset = 0; offset < file.getSizeBytes(); offset += VERIFICATION_READ_BYTES) {
                TenantCallLimiter.checkNotCancelled();
                int length = (int) Math.min(VERIFICATION_READ_BYTES, file.getSizeBytes() - offset);
                checksum.update(Futures.awaitResult(store.getRange(file.getName(), offset, length), operation));
            }
        } catch (MergepoolException error) {
            return Optional.of("cannot be read: " + error.getMessage());
        }
        return (int) checksum.getValue() == file.getChecksum()
                ? Optional.empty()
                : Optional.of("has checksum %08x, expected %08x".formatted(checksum.getValue(), file.getChecksum()));
    }
}
