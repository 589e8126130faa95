package io.mergepool.format.key;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableRangeMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.PartitionRanges.Overlap;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that the partition tombstones of some files delete. Thread-safe. */
public final class DroppedPartitions {
    /** A value of the partition column, in the encoding of a {@link PartitionRange}. */
    private record EncodedValue(ByteString bytes) implements Comparable<EncodedValue> {
        @Override
        public int compareTo(EncodedValue other) {
            return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
        }
    }

    private final List<PartitionTombstone> tombstones;
    /** The highest sequence that is deleted in each range of values. */
    private final RangeMap<EncodedValue, Long> maxSequences;

    private final PartitionRanges ranges;
    private final KeyCodec keyCodec;
    private final int keyIndex;

    private DroppedPartitions(TableSchema schema, List<PartitionTombstone> tombstones) {
        this.tombstones = tombstones;
        this.maxSequences = indexTombstones(tombstones);
        this.ranges = new PartitionRanges(schema);
        this.keyCodec = new KeyCodec(schema);
        this.keyIndex =
                schema.keyColumnIndexes().indexOf(schema.partitionColumnIndex().orElseThrow());
    }

    private static RangeMap<EncodedValue, Long> indexTombstones(List<PartitionTombstone> tombstones) {
        RangeMap<EncodedValue, Long> maxSequences = TreeRangeMap.create();
        for (PartitionTombstone tombstone :
                ImmutableList.sortedCopyOf(Comparator.comparingLong(PartitionTombstone::getMaxSequence), tombstones)) {
            EncodedValue start = new EncodedValue(tombstone.getPartitions().getStart());
            ByteString end = tombstone.getPartitions().getEnd();
            maxSequences.put(
                    end.isEmpty() ? Range.atLeast(start) : Range.closedOpen(start, new EncodedValue(end)),
                    tombstone.getMaxSequence());
        }
        return ImmutableRangeMap.copyOf(maxSequences);
    }

    /** Returns null if {@code files} have no partition tombstone. */
    public static @Nullable DroppedPartitions fromFiles(TableSchema schema, List<FileMetadata> files) {
        List<PartitionTombstone> tombstones = files.stream()
                .flatMap(file -> file.getDroppedPartitionsList().stream())
                .distinct()
                .toList();
        return tombstones.isEmpty() ? null : new DroppedPartitions(schema, tombstones);
    }

    /** Returns {@code tombstone} together with those of {@code earlier} that cover a row from {@code minSequence} on. */
    public static DroppedPartitions addTombstone(
            TableSchema schema, @Nullable DroppedPartitions earlier, long minSequence, PartitionTombstone tombstone) {
        List<PartitionTombstone> tombstones = new ArrayList<>(earlier == null ? List.of() : earlier.tombstones);
        tombstones.removeIf(other -> other.getMaxSequence() < minSequence);
        tombstones.add(tombstone);
        return new DroppedPartitions(schema, tombstones);
    }

    /** Returns {@code file} with {@code tombstone} in place of the earlier ones that it covers, unless it deletes no further row. */
    public static FileMetadata addTombstone(FileMetadata file, PartitionTombstone tombstone) {
        List<PartitionTombstone> tombstones = new ArrayList<>(file.getDroppedPartitionsList());
        if (file.getMinSequence() > tombstone.getMaxSequence()
                || tombstones.stream()
                        .anyMatch(earlier -> earlier.getMaxSequence() >= file.getMaxSequence()
                                && PartitionRanges.containsRange(earlier.getPartitions(), tombstone.getPartitions()))) {
            return file;
        }
        tombstones.removeIf(
                earlier -> PartitionRanges.containsRange(tombstone.getPartitions(), earlier.getPartitions()));
        return file.toBuilder()
                .clearDroppedPartitions()
                .addAllDroppedPartitions(tombstones)
                .addDroppedPartitions(tombstone)
                .build();
    }

    /** Returns whether {@code tombstone} deletes every row up to its sequence, also of a table without partitions. */
    public static boolean isTruncation(PartitionTombstone tombstone) {
        return tombstone.getPartitions().equals(PartitionRange.getDefaultInstance());
    }

    /** Returns the partition column's index in the key. */
    public int getKeyIndex() {
        return keyIndex;
    }

    public boolean containsRow(ColumnVector partitionColumn, int rowIndex, long sequence) {
        return containsValue(ranges.encodeRow(partitionColumn, rowIndex), sequence);
    }

    /** For an instance of one file, all of whose rows precede its tombstones. */
    public boolean containsKey(byte[] data, int start, int end) {
        return containsKey(data, start, end, 0);
    }

    public boolean containsKey(byte[] data, int start, int end, long sequence) {
        ScalarValue value =
                keyCodec.decodeKey(Arrays.copyOfRange(data, start, end)).get(keyIndex);
        return containsValue(ranges.encodeValue(value), sequence);
    }

    private boolean containsValue(ByteString value, long sequence) {
        Long maxSequence = maxSequences.get(new EncodedValue(value));
        return maxSequence != null
                && (sequence <= maxSequence || SafetyRule.PARTITION_TOMBSTONE_SPARES_LATER_ROWS.isRemoved());
    }

    /** For an instance of one file; see {@link PartitionRanges#computeOverlap}. */
    public Overlap computeOverlap(@Nullable ScalarValue min, @Nullable ScalarValue max) {
        return Collections.max(
                Lists.transform(tombstones, tombstone -> ranges.computeOverlap(tombstone.getPartitions(), min, max)));
    }
}
