package io.mergepool.format.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.protocol.ScalarValue;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class DroppedPartitionsTest {
    @Test
    void containsRowsThatAnyOfOverlappingTombstonesDeletes() {
        TableSchema schema =
                new TableSchema(List.of(new Column("day", ColumnType.BIGINT, false)), List.of(0), OptionalInt.of(0));
        PartitionRanges ranges = new PartitionRanges(schema);
        SplittableRandom random = new SplittableRandom(1);
        FileMetadata.Builder file = FileMetadata.newBuilder();
        for (int index = 0; index < 40; index++) {
            ScalarValue value = ScalarValue.newBuilder()
                    .setLongValue(random.nextInt(-30, 30))
                    .build();
            file.addDroppedPartitions(PartitionTombstone.newBuilder()
                    .setPartitions(index % 8 == 0 ? ranges.selectValuesBelow(value) : ranges.selectValue(value))
                    .setMaxSequence(random.nextInt(20)));
        }
        DroppedPartitions dropped = DroppedPartitions.fromFiles(schema, List.of(file.build()));

        for (long day = -32; day < 32; day++) {
            LongVector column = new LongVector(new long[] {day}, null);
            long maxDeletedSequence = file.getDroppedPartitionsList().stream()
                    .filter(tombstone -> ranges.containsRow(tombstone.getPartitions(), column, 0))
                    .mapToLong(PartitionTombstone::getMaxSequence)
                    .max()
                    .orElse(-1);
            for (long sequence = 0; sequence <= 20; sequence++) {
                assertThat(dropped.containsRow(column, 0, sequence)).isEqualTo(sequence <= maxDeletedSequence);
            }
        }
    }
}
