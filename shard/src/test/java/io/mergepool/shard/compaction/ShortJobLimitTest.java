package io.mergepool.shard.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShortJobLimitTest {
    private static final FileMetadata DELTA = FileMetadata.newBuilder()
            .setKind(FileKind.DELTA)
            .setRowCount(50_000)
            .setSizeBytes(1 << 20)
            .setExpandedBytes(10 << 20)
            .build();

    @Test
    void limitsExpandedBytesValueCountAndDeltaRows() {
        assertThat(ShortJobLimit.areWithinLimit(
                        List.of(DELTA.toBuilder().setRowCount(250_001).build()), 5))
                .isFalse();
        assertThat(ShortJobLimit.areWithinLimit(Collections.nCopies(2, DELTA), 5))
                .isTrue();
        assertThat(ShortJobLimit.areWithinLimit(Collections.nCopies(3, DELTA), 5))
                .isFalse();
        assertThat(ShortJobLimit.areWithinLimit(List.of(DELTA), 100)).isFalse();
    }

    @Test
    void limitsDecodedSizeOfBaseFiles() {
        FileMetadata base = FileMetadata.newBuilder()
                .setKind(FileKind.BASE)
                .setSizeBytes(100_000)
                .setLogicalBytes(180_000_000)
                .build();

        assertThat(ShortJobLimit.areWithinLimit(List.of(base), 5)).isTrue();
        assertThat(ShortJobLimit.areWithinLimit(List.of(base, base), 5)).isFalse();
    }

    @Test
    void extendsByDeltaFilesThatFitAndByAllBaseFilesOrNone() {
        FileMetadata base = FileMetadata.newBuilder()
                .setKind(FileKind.BASE)
                .setSizeBytes(8 << 20)
                .build();
        List<FileMetadata> inputs = List.of(DELTA);

        assertThat(ShortJobLimit.truncateExtension(inputs, Collections.nCopies(4, DELTA), 5))
                .hasSize(2);
        assertThat(ShortJobLimit.truncateExtension(inputs, List.of(DELTA, base), 5))
                .hasSize(2);
        assertThat(ShortJobLimit.truncateExtension(inputs, List.of(DELTA, base, base), 5))
                .isEqualTo(inputs);
    }
}
