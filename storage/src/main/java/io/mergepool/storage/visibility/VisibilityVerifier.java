package io.mergepool.storage.visibility;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.memtable.Memtable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks a snapshot's bitmaps against the rows themselves. Simple and slow: it holds every key in a map. */
public final class VisibilityVerifier {
    private record Version(ByteString key, long sequence, boolean isTombstone, boolean isVisible) {}

    private VisibilityVerifier() {}

    public static void verifySnapshot(ShardSnapshot snapshot) {
        List<Version> versions = readVersions(snapshot);
        Map<ByteString, Long> newestSequences = new HashMap<>();
        versions.forEach(version -> newestSequences.merge(version.key, version.sequence, Math::max));
        for (Version version : versions) {
            long newestSequence = newestSequences.getOrDefault(version.key, 0L);
            Preconditions.checkState(
                    version.isVisible == (!version.isTombstone && version.sequence == newestSequence),
                    "Wrong visibility of %s; the highest sequence of its key is %s",
                    version,
                    newestSequence);
        }
        long visibleRowCount = versions.stream().filter(Version::isVisible).count();
        Preconditions.checkState(
                visibleRowCount == snapshot.getLiveRowCount(),
                "%s rows are visible, but liveRowCount=%s",
                visibleRowCount,
                snapshot.getLiveRowCount());
    }

    private static List<Version> readVersions(ShardSnapshot snapshot) {
        List<Version> versions = new ArrayList<>();
        for (BaseFile file : snapshot.fileSet.files) {
            BaseFileReader reader = file.reader;
            int rowCount = reader.getRowCount();
            BytesVector keys = reader.readKeys(0, rowCount);
            long[] sequences = ((LongVector) reader.readColumn(reader.getSequenceColumnIndex(), 0, rowCount)).values();
            long[] deletedFlags =
                    ((LongVector) reader.readColumn(reader.getDeletedColumnIndex(), 0, rowCount)).values();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                int keyStart = keys.getStart(rowIndex);
                ByteString key = ByteString.copyFrom(keys.data(), keyStart, keys.getEnd(rowIndex) - keyStart);
                versions.add(new Version(
                        key, sequences[rowIndex], deletedFlags[rowIndex] != 0, snapshot.isVisible(file, rowIndex)));
            }
        }
        for (Memtable.ChunkSlice slice : snapshot.memoryRows.getSlices()) {
            MemoryChunk chunk = slice.chunk();
            for (int rowIndex = slice.startRow(); rowIndex < slice.endRow(); rowIndex++) {
                versions.add(new Version(
                        ByteString.copyFrom(
                                chunk.keyData,
                                chunk.getKeyStart(rowIndex),
                                chunk.getKeyStart(rowIndex + 1) - chunk.getKeyStart(rowIndex)),
                        chunk.firstLocation + rowIndex,
                        chunk.isTombstone(rowIndex),
                        snapshot.isVisible(chunk, rowIndex)));
            }
        }
        return versions;
    }
}
