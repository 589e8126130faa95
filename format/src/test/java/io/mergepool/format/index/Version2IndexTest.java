package io.mergepool.format.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.migration.Version2PageWriter;
import io.mergepool.format.vector.BytesVector;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

final class Version2IndexTest {
    /** From the encoder of release 0.3.0. */
    private static final long EXPECTED_CHECKSUM = 97318577L;

    private static final List<KeyShape> SHAPES = List.of(
            KeyShape.UUID_TEXT,
            KeyShape.LONG_PREFIX,
            KeyShape.EMAIL,
            KeyShape.RANDOM_LONG,
            KeyShape.DENSE_LONG,
            KeyShape.FEW_WIDE_PREFIXES,
            KeyShape.MANY_COLUMNS,
            KeyShape.IRREGULAR_TEXT);

    /** A CRC32C would not tell apart sections that each end with their own. */
    static long computeChecksum(KeyIndexEncoder encoder) {
        SplittableRandom random = new SplittableRandom(1);
        CRC32 checksum = new CRC32();
        for (KeyShape shape : SHAPES) {
            for (int maxRowCount : List.of(1, 2, 100, 4096)) {
                RowBatch rows = shape.createSortedKeys(random, maxRowCount);
                BytesVector keys = shape.keyCodec.encodeKeys(rows);
                KeyIndexPage page = encoder.encodePage(keys.data(), keys.offsets(), rows.rowCount(), 640);
                ByteOutput bytes = encoder.getPageBytes();
                bytes.writeInt(page.length());
                bytes.writeInt(page.filterBlockCount());
                bytes.writeInt(page.headerLength());
                checksum.update(bytes.getData(), 0, bytes.getSize());
            }
        }
        return checksum.getValue();
    }

    @Test
    void writesTheBytesOfThePreviousRelease() {
        assertThat(computeChecksum(new KeyIndexEncoder(4096, /* hasFilters= */ true, new Version2PageWriter())))
                .isEqualTo(EXPECTED_CHECKSUM);
    }
}
