package io.mergepool.shard.write;

import io.mergepool.format.key.DroppedPartitions;
import io.mergepool.format.key.PartitionRanges.Overlap;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.shard.wal.TableEdits;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.visibility.PartitionVisibility;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stores the table edits of one flush in the manifest: the schema, and partition tombstones on the files that may have dropped
 * rows. A file that is known to have no other row is removed. For one thread at a time.
 */
final class ManifestEdits {
    private final TableEdits edits;
    /** By name, for the base files whose statistics were read. Has no truncation. */
    private final Map<PartitionTombstone, Map<String, Overlap>> overlapsByTombstone = new LinkedHashMap<>();

    private final Set<String> droppedDeltaNames = new HashSet<>();
    private final List<FileMetadata> removedFiles = new ArrayList<>();

    ManifestEdits(TableEdits edits) {
        this.edits = edits;
        edits.tombstones().stream()
                .filter(tombstone -> !DroppedPartitions.isTruncation(tombstone))
                .forEach(tombstone -> overlapsByTombstone.put(tombstone, Map.of()));
    }

    boolean hasPartitionTombstones() {
        return !overlapsByTombstone.isEmpty();
    }

    /** Finds the files that need no tombstone or have only dropped rows. Without this call, merges remove those. Blocks. */
    void computeOverlaps(ShardSnapshot snapshot, List<FileMetadata> files) {
        for (FileMetadata file : files) {
            if (file.getKind() == FileKind.DELTA
                    && PartitionVisibility.hasOnlyDroppedRows(snapshot, addTombstones(file))) {
                droppedDeltaNames.add(file.getName());
            }
        }
        overlapsByTombstone.replaceAll(
                (tombstone, _) -> PartitionVisibility.computeFileOverlaps(snapshot, tombstone.getPartitions()));
    }

    /** @param manifest has the flush's delta file, which holds no truncated row */
    Manifest applyEdits(Manifest manifest) {
        return applyEdits(manifest, Set.of());
    }

    /** @param keptNames files that only get tombstones, even if they have no other row */
    Manifest applyEdits(Manifest manifest, Set<String> keptNames) {
        Manifest.Builder result = manifest.toBuilder().clearFiles();
        for (SchemaMessage schema : edits.schemas()) {
            if (schema.getColumnsCount() > result.getSchema().getColumnsCount()) {
                result.setSchema(schema);
            }
        }
        long truncatedSequence = edits.findTruncatedSequence().orElse(-1);
        for (FileMetadata file : manifest.getFilesList()) {
            if (file.getMaxSequence() <= truncatedSequence
                    || (hasOnlyDroppedRows(file) && !keptNames.contains(file.getName()))) {
                removedFiles.add(file);
            } else {
                result.addFiles(addTombstones(file));
            }
        }
        return result.build();
    }

    /** Returns the files that {@link #applyEdits} has removed. */
    List<FileMetadata> getRemovedFiles() {
        return removedFiles;
    }

    boolean hasOnlyDroppedRows(FileMetadata file) {
        return droppedDeltaNames.contains(file.getName())
                || overlapsByTombstone.values().stream()
                        .anyMatch(overlaps -> overlaps.get(file.getName()) == Overlap.ALL);
    }

    private FileMetadata addTombstones(FileMetadata file) {
        FileMetadata result = file;
        for (Map.Entry<PartitionTombstone, Map<String, Overlap>> entry : overlapsByTombstone.entrySet()) {
            if (entry.getValue().get(file.getName()) != Overlap.NONE) {
                result = DroppedPartitions.addTombstone(result, entry.getKey());
            }
        }
        return result;
    }
}
