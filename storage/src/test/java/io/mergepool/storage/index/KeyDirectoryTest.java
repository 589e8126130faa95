package io.mergepool.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyDirectoryTest {
    private final Random random = new Random(1);

    /** Some keys tie in the 8 bytes after the prefix. */
    private String createKey(String prefix) {
        return prefix + random.nextInt(4) + (random.nextBoolean() ? "-".repeat(16) : "") + random.nextInt(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "prefix/"})
    void groupSearchesAgreeWithComparingEveryKey(String prefix) {
        List<String> boundaries = Stream.generate(() -> createKey(prefix))
                .limit(40)
                .distinct()
                .sorted()
                .toList();
        KeyDirectory directory = new KeyDirectory(
                boundaries.stream().map(key -> key.getBytes(UTF_8)).toList());
        List<String> keys = Stream.of(prefix, prefix, "a", "pre", "z")
                .flatMap(
                        keyPrefix -> Stream.generate(() -> createKey(keyPrefix)).limit(200))
                .sorted()
                .toList();
        byte[] data = String.join("", keys).getBytes(UTF_8);
        int[] offsets = IntStream.concat(IntStream.of(0), keys.stream().mapToInt(String::length))
                .toArray();
        Arrays.parallelPrefix(offsets, Integer::sum);

        long[] words = IntStream.range(0, keys.size())
                .mapToLong(index -> directory.readWord(data, offsets[index], offsets[index + 1]))
                .toArray();

        for (int start = 0; start < keys.size(); start++) {
            int[] keyIndexes = start % 2 == 0
                    ? IntStream.range(start, Math.min(keys.size(), start + 1 + random.nextInt(64)))
                            .toArray()
                    : random.ints(1 + random.nextInt(8), 0, keys.size()).toArray();
            int[] expectedCounts = Arrays.stream(keyIndexes)
                    .map(index -> (int) boundaries.stream()
                            .filter(boundary -> boundary.compareTo(keys.get(index)) <= 0)
                            .count())
                    .toArray();
            int[] counts = new int[keyIndexes.length];

            boolean isAscending = directory.countKeysUpTo(data, offsets, words, keyIndexes, keyIndexes.length, counts);

            assertThat(counts).isEqualTo(expectedCounts);
            assertThat(isAscending)
                    .isEqualTo(
                            Arrays.equals(counts, IntStream.of(counts).sorted().toArray()));
            assertThat(directory.countKeysUpTo(data, offsets[keyIndexes[0]], offsets[keyIndexes[0] + 1]))
                    .isEqualTo(expectedCounts[0]);
        }
    }
}
