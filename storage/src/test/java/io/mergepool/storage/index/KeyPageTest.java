package io.mergepool.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.ColumnType;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.storage.scan.KeyCursor;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the searches of both kinds of key page with a sorted list. */
final class KeyPageTest {
    private static final class FixedCursor extends KeyCursor {
        @Override
        public boolean advanceRow() {
            return false;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void searchesAgreeWithASortedList(int columnCount) {
        SplittableRandom random = new SplittableRandom(columnCount);
        KeyCodec keyCodec = new KeyCodec(
                Collections.nCopies(columnCount, ColumnType.BIGINT),
                IntStream.range(0, columnCount).boxed().toList());
        Set<Class<?>> pageClasses = new HashSet<>();
        for (int iteration = 0; iteration < 300; iteration++) {
            int[] bitCounts = random.ints(columnCount, 0, 1 + 70 / columnCount).toArray();
            long[] bases = random.ints(columnCount, 0, 4)
                    .mapToLong(choice -> List.of(Long.MIN_VALUE, -3L, Long.MAX_VALUE - 100, random.nextLong())
                            .get(choice))
                    .toArray();
            Supplier<long[]> createKey = () -> IntStream.range(0, columnCount)
                    .mapToLong(index -> bases[index]
                            + (random.nextLong() & (bitCounts[index] > 63 ? -1 : ~(-1L << bitCounts[index]))))
                    .toArray();
            TreeSet<long[]> keys = new TreeSet<>(Arrays::compare);
            Stream.generate(createKey)
                    .limit(1 + random.nextInt(1 << random.nextInt(13)))
                    .forEach(keys::add);
            List<byte[]> expectedKeys =
                    keys.stream().map(key -> encodeKey(keyCodec, key)).toList();
            List<ColumnVector> columns = IntStream.range(0, columnCount)
                    .<ColumnVector>mapToObj(index -> new LongVector(
                            keys.stream().mapToLong(key -> key[index]).toArray(), null))
                    .toList();

            KeyPage page = KeyPage.create(columns, 0, keys.size(), keyCodec);

            pageClasses.add(page.getClass());
            for (int searchIndex = 0; searchIndex < 50; searchIndex++) {
                int rowIndex = random.nextInt(keys.size());
                FixedCursor cursor = new FixedCursor();
                page.readKey(rowIndex, cursor);
                byte[] key = Arrays.copyOfRange(cursor.keyData, cursor.keyStart, cursor.keyEnd);
                assertThat(key).isEqualTo(expectedKeys.get(rowIndex));
                verifySearch(page, expectedKeys, key);
                verifySearch(page, expectedKeys, encodeKey(keyCodec, createKey.get()));
                verifySearch(page, expectedKeys, Arrays.copyOf(key, random.nextInt(key.length + 3)));
                key[random.nextInt(key.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                verifySearch(page, expectedKeys, key);
            }
        }
        assertThat(pageClasses).containsExactlyInAnyOrder(PackedKeyPage.class, HashedKeyPage.class);
    }

    private static byte[] encodeKey(KeyCodec keyCodec, long[] values) {
        return keyCodec.encodePrefix(
                Arrays.stream(values).mapToObj(Values::createScalar).toList());
    }

    private static void verifySearch(KeyPage page, List<byte[]> expectedKeys, byte[] key) {
        int expectedIndex = Collections.binarySearch(expectedKeys, key, Arrays::compareUnsigned);
        long probe = page.computeProbe(key, 0, key.length, Keys.computeHash(key, 0, key.length));
        // It must stay within the page's arrays.
        page.touchKey(page.readSlot(probe), probe);
        assertThat(page.findRow(key, 0, key.length, probe)).isEqualTo(Math.max(-1, expectedIndex));
        assertThat(page.findLowerBound(key, 0, key.length))
                .isEqualTo(expectedIndex < 0 ? -expectedIndex - 1 : expectedIndex);
    }
}
