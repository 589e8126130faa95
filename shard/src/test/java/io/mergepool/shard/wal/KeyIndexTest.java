package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.ReadSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the leader's indexes of keys with a search of all their elements. */
class KeyIndexTest {
    private static final int SHARD_COUNT = 64;

    private final Random random = new Random(1);

    /** The hashes are even, because {@link KeyMatcher} ignores the lowest bit. */
    private static TableKeys selectKeys(long tableId, long... keys) {
        BitSet shardIndexes = new BitSet();
        LongStream.of(keys).forEach(key -> shardIndexes.set((int) (key % SHARD_COUNT)));
        return new TableKeys(
                tableId, shardIndexes, LongStream.of(keys).map(key -> 2 * key).toArray());
    }

    private TableKeys drawKeys(int keySpaceSize, double wholeShardProbability) {
        int keyCount = random.nextInt(100) == 0 ? 2000 : random.nextInt(1, 4);
        TableKeys keys = selectKeys(
                random.nextInt(2), random.longs(keyCount, 0, keySpaceSize).toArray());
        if (random.nextDouble() >= wholeShardProbability) {
            return keys;
        }
        return random.nextInt(4) == 0
                ? TableKeys.selectTable(keys.tableId())
                : new TableKeys(keys.tableId(), keys.shardIndexes(), null);
    }

    @ParameterizedTest
    @ValueSource(longs = {200_000, Long.MAX_VALUE / 4})
    void windowFindsEveryAccessAndNoOtherUnlessItHasEvictedOne(long maxBytes) {
        AccessWindow window = new AccessWindow(maxBytes);
        List<AccessBlock.Access> accesses = new ArrayList<>();
        int conflictCount = 0;
        for (int index = 0; index < 5000; index++) {
            AccessBlock.Access added = new AccessBlock.Access(index / 3, drawKeys(20_000, 0.002), random.nextInt(3));
            accesses.add(added);
            window.addAccess(added.slot(), added.keys(), added.chainId());
            assertThat(window.getSizeBytes()).isLessThanOrEqualTo(maxBytes);
            KeyMatcher matcher = new KeyMatcher(drawKeys(20_000, 0.1));
            ReadSet readSet = ReadSet.newBuilder()
                    .setPosition(Math.max(0, added.slot() - random.nextInt(300)))
                    .setChainId(random.nextInt(3))
                    .build();
            boolean isExpected = accesses.stream()
                    .anyMatch(access -> access.slot() >= readSet.getPosition()
                            && (access.chainId() == 0 || access.chainId() != readSet.getChainId())
                            && matcher.overlapsKeys(access.keys()));

            boolean hasAccess = window.hasAccess(matcher, readSet, readSet.getPosition());

            if (isExpected || maxBytes > Integer.MAX_VALUE) {
                assertThat(hasAccess).as("index=%d", index).isEqualTo(isExpected);
            }
            conflictCount += isExpected ? 1 : 0;
        }
        assertThat(conflictCount).isBetween(500, 4500);
    }

    @Test
    void fullBlockIsSkippedForNearlyAllOtherKeys() {
        AccessBlock block = new AccessBlock();
        block.addAccess(new AccessBlock.Access(
                0, selectKeys(1, LongStream.range(0, 50_000).toArray()), 0));

        assertThat(LongStream.range(50_000, 100_000)
                        .filter(key -> block.mayHaveKeys(selectKeys(1, key)))
                        .count())
                .isLessThan(1000);
    }

    @Test
    void queuesFindTheLastEarlierEntryWithACommonKey() {
        KeyQueues<TableKeys> queues = new KeyQueues<>();
        NavigableMap<Long, TableKeys> entries = new TreeMap<>();
        for (int index = 0; index < 5000; index++) {
            long order = random.nextInt(200);
            TableKeys previous = entries.remove(order);
            if (previous == null) {
                TableKeys keys = drawKeys(300, 0.02);
                entries.put(order, keys.keyHashes() == null ? TableKeys.selectTable(keys.tableId()) : keys);
                queues.addEntry(order, List.of(keys), entries.get(order));
            } else {
                queues.removeEntry(order, List.of(previous));
            }
            KeyMatcher matcher = new KeyMatcher(drawKeys(300, 0.3));
            long endOrder = random.nextInt(200);
            Map.Entry<Long, TableKeys> expected = entries.headMap(endOrder, false).descendingMap().entrySet().stream()
                    .filter(entry -> matcher.overlapsKeys(entry.getValue()))
                    .findFirst()
                    .orElse(null);

            assertThat(queues.findLastEntry(matcher.keys, endOrder, null)).isEqualTo(expected);
        }

        entries.forEach((order, keys) -> queues.removeEntry(order, List.of(keys)));
        assertThat(queues.hasTable(0) || queues.hasTable(1)).isFalse();
    }
}
