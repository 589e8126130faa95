package io.mergepool.format.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the searches of a key index page with those of a sorted list. */
final class KeyIndexTest {
    private static final int MAX_ROW_COUNT = 4096;

    private final SplittableRandom random = new SplittableRandom(1);
    private final KeyIndexEncoder encoder = new KeyIndexEncoder(MAX_ROW_COUNT, /* hasFilters= */ true);
    private final KeyIndexDecoder decoder = new KeyIndexDecoder();
    private final ByteOutput decodedKey = new ByteOutput(0);

    private KeyIndexPage page = new KeyIndexPage(0, 0, 0, 0, 0);

    /** Encodes and opens a page, and returns its keys. */
    private List<byte[]> openPage(KeyShape shape, int maxRowCount) {
        RowBatch rows = shape.createSortedKeys(random, maxRowCount);
        List<ColumnBuffer> columns = rows.columns().stream()
                .map(vector -> {
                    ColumnBuffer column = new ColumnBuffer();
                    column.appendVector(vector, 0, rows.rowCount());
                    return column;
                })
                .toList();
        page = encoder.encodePage(
                shape.keyCodec, columns, IntStream.range(0, rows.rowCount()).toArray(), 0, rows.rowCount(), 0);
        decoder.openPage(RandomAccessSource.wrap(encoder.getPageBytes().toByteArray()), page);
        return listKeys(shape, rows);
    }

    private static List<byte[]> listKeys(KeyShape shape, RowBatch rows) {
        BytesVector keys = shape.keyCodec.encodeKeys(rows);
        return IntStream.range(0, rows.rowCount())
                .mapToObj(index -> Arrays.copyOfRange(keys.data(), keys.getStart(index), keys.getEnd(index)))
                .toList();
    }

    private boolean passesFilter(byte[] key) {
        long hash = KeyBloomFilter.hashKey(key, 0, key.length);
        RandomAccessSource source =
                RandomAccessSource.wrap(encoder.getPageBytes().getData());
        long[] hashes = new long[Long.SIZE];
        Arrays.fill(hashes, hash);
        // One hash reads its own block, and many read the whole filter.
        long singleBit = KeyBloomFilter.testHashes(source, page, hashes, 1, 2, new ByteOutput(0));
        long allBits = KeyBloomFilter.testHashes(source, page, hashes, 1, Long.SIZE, new ByteOutput(0));
        assertThat(singleBit).isIn(0L, 2L);
        assertThat(allBits).isEqualTo(singleBit == 0 ? 0 : ~1L);
        return singleBit != 0;
    }

    private void verifySearch(List<byte[]> keys, byte[] key) {
        int expectedIndex = Collections.binarySearch(keys, key, Arrays::compareUnsigned);
        assertThat(decoder.findRow(key, 0, key.length)).isEqualTo(Math.max(-1, expectedIndex));
        assertThat(decoder.findLowerBound(key, decodedKey))
                .isEqualTo(expectedIndex < 0 ? -expectedIndex - 1 : expectedIndex);
    }

    @ParameterizedTest
    @EnumSource
    void searchesAgreeWithASortedList(KeyShape shape) {
        for (int maxRowCount : List.of(MAX_ROW_COUNT, 1, 2, 3, 7, 8, 9, 63, 64, 65, 300, 1025, 4000)) {
            List<byte[]> keys = openPage(shape, maxRowCount);
            for (int rowIndex = 0; rowIndex < keys.size(); rowIndex++) {
                byte[] key = keys.get(rowIndex).clone();
                decoder.readKey(rowIndex, decodedKey);
                assertThat(decodedKey.toByteArray()).isEqualTo(key);
                assertThat(passesFilter(key)).isTrue();
                verifySearch(keys, key);
                verifySearch(keys, Arrays.copyOf(key, random.nextInt(key.length + 3)));
                key[random.nextInt(key.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                verifySearch(keys, key);
            }
            listKeys(shape, shape.createSortedKeys(random, 200)).forEach(key -> verifySearch(keys, key));
        }
    }

    @Test
    void noOtherByteIsTakenForAHexadecimalDigit() {
        List<byte[]> keys = openPage(KeyShape.UUID_TEXT, 500);
        for (int position = 0; position < keys.getFirst().length; position++) {
            byte[] key = keys.get(position).clone();
            for (int value = 0; value < 256; value++) {
                key[position] = (byte) value;
                verifySearch(keys, key);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"UUID_TEXT", "LONG_PREFIX", "METER_AND_TIME", "RANDOM_LONG"})
    void filterRejectsMostOtherKeys(KeyShape shape) {
        openPage(shape, MAX_ROW_COUNT);
        List<byte[]> otherKeys = listKeys(shape, shape.createSortedKeys(random, 20_000));

        assertThat(otherKeys.stream().filter(this::passesFilter).count()).isLessThan(20_000 * 35 / 1000);
    }

    @Test
    void storesAUuidAndItsFilterInUnderSeventeenBytes() {
        openPage(KeyShape.UUID_TEXT, MAX_ROW_COUNT);

        assertThat(page.length()).isLessThan(17 * MAX_ROW_COUNT);
    }
}
