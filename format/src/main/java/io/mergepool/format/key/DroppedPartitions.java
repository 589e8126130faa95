package io.mergepool.format.key;

import com.google.common.collect.Lists;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.PartitionRanges.Overlap;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.ScalarValue;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that the partition tombstones of some files delete. Thread-safe. */
public final class DroppedPartitions {
    private final List<PartitionTombstone> tombstones;
    private final PartitionRanges ranges;
    private final KeyCodec keyCodec;
    private final int keyIndex;

    private DroppedPartitions(TableSchema schema, List<PartitionTombstone> tombstones) {
        this.tombstones = tombstones;
        this.ranges = new PartitionRanges(schema);
        this.keyCodec = new KeyCodec(schema);
        this.keyIndex =
                schema.keyColumnIndexes().indexOf(schema.partitionColumnIndex().orElseThrow());
    }

    /** Returns null if {@code files} have no partition tombstone. */
    public static @Nullable DroppedPartitions fromFiles(TableSchema schema, List<FileMetadata> files) {
        List<PartitionTombstone> tombstones = files.stream()
                .flatMap(file -> file.getDroppedPartitionsList().stream())
                .distinct()
                .toList();
        return tombstones.isEmpty() ? null : new DroppedPartitions(schema, tombstones);
    }

    /** Returns the partition column's index in the key. */
    public int getKeyIndex() {
        return keyIndex;
    }

    public boolean containsRow(ColumnVector partitionColumn, int rowIndex, long sequence) {
        for (PartitionTombstone tombstone : tombstones) {
            if (sequence <= tombstone.getMaxSequence()
                    && ranges.containsRow(tombstone.getPartitions(), partitionColumn, rowIndex)) {
                return true;
            }
        }
        return false;
    }

    /** For an instance of one file, all of whose rows precede its tombstones. */
    public boolean containsKey(byte[] data, int start, int end) {
        ScalarValue value =
                keyCodec.decodeKey(Arrays.copyOfRange(data, start, end)).get(keyIndex);
        return computeOverlap(value, value) == Overlap.ALL;
    }

    /** For an instance of one file; see {@link PartitionRanges#computeOverlap}. */
    public Overlap computeOverlap(@Nullable ScalarValue min, @Nullable ScalarValue max) {
        return Collections.max(
                Lists.transform(tombstones, tombstone -> ranges.computeOverlap(tombstone.getPartitions(), min, max)));
    }
}
