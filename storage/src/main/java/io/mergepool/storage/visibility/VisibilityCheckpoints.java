package io.mergepool.storage.visibility;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.FileVisibility;
import io.mergepool.protocol.VisibilityCheckpoint;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.store.StoredMessages;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads the stored bitmaps of a shard's base files. */
public final class VisibilityCheckpoints {
    private static final Logger LOGGER = LoggerFactory.getLogger(VisibilityCheckpoints.class);
    private static final int COMPRESSION_LEVEL = 1;

    private VisibilityCheckpoints() {}

    /** Returns the object to store. Its max_sequence is the last sequence that it reflects. Blocks. */
    public static EncodedFile encodeCheckpoint(String name, ShardSnapshot snapshot) {
        VisibilityCheckpoint.Builder checkpoint =
                VisibilityCheckpoint.newBuilder().setSequence(snapshot.getLastSequence());
        for (BaseFile file : snapshot.fileSet.files) {
            long[] bits = snapshot.readVisibleBits(file, 0, 0, file.reader.getRowCount());
            ByteBuffer bytes = ByteBuffer.allocate(bits.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asLongBuffer().put(bits);
            checkpoint
                    .addFilesBuilder()
                    .setFileName(file.metadata.getName())
                    .setVisibleBits(UnsafeByteOperations.unsafeWrap(Zstd.compress(bytes.array(), COMPRESSION_LEVEL)));
        }
        byte[] data = StoredMessages.encodeMessage(name, checkpoint.build());
        return new EncodedFile(
                data,
                FileMetadata.newBuilder()
                        .setName(name)
                        .setSizeBytes(data.length)
                        .setChecksum(Bytes.computeCrc32c(data, 0, data.length))
                        .setMaxSequence(checkpoint.getSequence())
                        .build());
    }

    /** Returns a checkpoint without files if {@code file} has no name, or its object is missing or damaged. Blocks. */
    public static VisibilityCheckpoint readCheckpoint(FileMetadata file, FileCache cache) {
        if (file.getName().isEmpty()) {
            return VisibilityCheckpoint.getDefaultInstance();
        }
        try {
            return StoredMessages.decodeMessage(file.getName(), cache.readFile(file), VisibilityCheckpoint.parser());
        } catch (MergepoolException error) {
            // The store rejects a read beyond the end of a truncated object as INVALID_ARGUMENT.
            if (!List.of(ErrorCode.NOT_FOUND, ErrorCode.CORRUPT_DATA, ErrorCode.INVALID_ARGUMENT)
                    .contains(error.getCode())) {
                throw error;
            }
            LOGGER.warn("Recomputing visibility from the key indexes: {}", error.getMessage());
            return VisibilityCheckpoint.getDefaultInstance();
        }
    }

    /** Sets the bitmaps that {@code checkpoint} has, and returns the sequence that each of them reflects. */
    public static Map<BaseFile, Long> restoreBitmaps(VisibilityCheckpoint checkpoint, List<BaseFile> files) {
        Map<String, ByteString> bitmaps = checkpoint.getFilesList().stream()
                .collect(Collectors.toMap(FileVisibility::getFileName, FileVisibility::getVisibleBits));
        Map<BaseFile, Long> coveredSequences = new HashMap<>();
        for (BaseFile file : files) {
            ByteString bitmap = bitmaps.get(file.metadata.getName());
            if (bitmap != null) {
                byte[] bytes = Zstd.decompress(bitmap.toByteArray(), file.visibleBits.length * Long.BYTES);
                file.restoreVisibleBits(
                        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer());
                coveredSequences.put(
                        file,
                        SafetyRule.STORED_BITMAP_COVERS_ONLY_ITS_SEQUENCE.isEnforced()
                                ? checkpoint.getSequence()
                                : Long.MAX_VALUE);
            }
        }
        return coveredSequences;
    }
}
