package io.mergepool.format.index;

import static io.mergepool.format.index.KeyIndexPage.ALIGNMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnBuilder;
import java.util.ArrayList;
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

    private KeyIndexPage page = new KeyIndexPage(0, 0, 0, 0, 0, 0, 0);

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
        return KeyBloomFilter.mightContain(
                RandomAccessSource.wrap(encoder.getPageBytes().getData()), page, hash, new ByteOutput(0));
    }

    /** Searches searchedKeys together, in the page that {@code pageBytes} holds. */
    private int[] findRows(byte[] pageBytes, List<byte[]> searchedKeys) {
        int count = searchedKeys.size();
        ColumnBuilder builder = new ColumnBuilder(true, count);
        searchedKeys.forEach(key -> builder.appendBytes(key, 0, key.length));
        long[] hashes = searchedKeys.stream()
                .mapToLong(key -> KeyBloomFilter.hashKey(key, 0, key.length))
                .toArray();
        int[] rowIndexes = new int[count];
        new KeyIndexSearcher(
                        (BytesVector) builder.build(),
                        hashes,
                        IntStream.range(0, count).toArray(),
                        new int[count],
                        rowIndexes)
                .findRows(RandomAccessSource.wrap(pageBytes), _ -> page, 0, count);
        return rowIndexes;
    }

    private static int[] findExpectedRows(List<byte[]> keys, List<byte[]> searchedKeys) {
        return searchedKeys.stream()
                .mapToInt(key -> Math.max(-1, Collections.binarySearch(keys, key, Arrays::compareUnsigned)))
                .toArray();
    }

    /** Returns the keys, and after each one with a changed bit. */
    private List<byte[]> addSimilarKeys(List<byte[]> keys) {
        List<byte[]> result = new ArrayList<>();
        for (byte[] key : keys) {
            result.add(key);
            result.add(key.clone());
            result.getLast()[random.nextInt(key.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
        return result;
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

    /** A few keys read single filter blocks, and many read the whole filter. */
    @ParameterizedTest
    @EnumSource
    void batchSearchesAgreeWithASortedList(KeyShape shape) {
        List<byte[]> keys = openPage(shape, MAX_ROW_COUNT);
        byte[] pageBytes = encoder.getPageBytes().toByteArray();
        List<byte[]> searchedKeys = addSimilarKeys(keys);

        for (int batchSize : List.of(1, 5, 64, 65, searchedKeys.size())) {
            for (List<byte[]> batch : Lists.partition(searchedKeys, batchSize)) {
                assertThat(findRows(pageBytes, batch)).isEqualTo(findExpectedRows(keys, batch));
            }
            Collections.shuffle(searchedKeys, random);
        }
    }

    @ParameterizedTest
    @EnumSource
    void damageNeverGivesAWrongRow(KeyShape shape) {
        List<byte[]> keys = openPage(shape, 600);
        byte[] pageBytes = encoder.getPageBytes().toByteArray();
        List<byte[]> searchedKeys = addSimilarKeys(keys);
        int trialCount = 400;
        int detectedCount = 0;
        for (int trial = 0; trial < trialCount; trial++) {
            byte[] damaged = pageBytes.clone();
            int line = ALIGNMENT_BYTES * random.nextInt(damaged.length / ALIGNMENT_BYTES);
            int otherLine = ALIGNMENT_BYTES * random.nextInt(damaged.length / ALIGNMENT_BYTES);
            switch (trial % 3) {
                case 0 -> damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                case 1 -> Arrays.fill(damaged, line, line + ALIGNMENT_BYTES, (byte) 0);
                default -> System.arraycopy(pageBytes, otherLine, damaged, line, ALIGNMENT_BYTES);
            }
            try {
                for (List<byte[]> batch : Lists.partition(searchedKeys, trial % 2 == 0 ? 1 : searchedKeys.size())) {
                    assertThat(findRows(damaged, batch)).isEqualTo(findExpectedRows(keys, batch));
                }
            } catch (MergepoolException error) {
                assertThat(error.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA);
                detectedCount++;
            }
        }
        assertThat(detectedCount).isGreaterThan(trialCount / 2);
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
    void storesAUuidAndItsFilterInUnderEighteenBytes() {
        openPage(KeyShape.UUID_TEXT, MAX_ROW_COUNT);

        assertThat(page.length()).isLessThan(18 * MAX_ROW_COUNT);
    }
}
