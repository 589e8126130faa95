package io.mergepool.shard.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.shard.write.FlushSchedule.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FlushScheduleTest {
    private static final int TICKS_PER_PERIOD = 40;

    private record Flush(int tick, int ageTicks, long bytes) {}

    /** Runs ten periods of shards that all start to receive {@code bytesPerTick} at the same time. */
    private static List<Flush> simulateFlushes(long... bytesPerTick) {
        List<Flush> flushes = new ArrayList<>();
        int[] ages = new int[bytesPerTick.length];
        for (int tick = 0; tick < 10 * TICKS_PER_PERIOD; tick++) {
            List<Candidate<Integer>> candidates = IntStream.range(0, ages.length)
                    .mapToObj(index -> {
                        int age = ++ages[index];
                        return new Candidate<>(index, (double) age / TICKS_PER_PERIOD, age * bytesPerTick[index]);
                    })
                    .toList();
            for (int index : FlushSchedule.selectDueShards(candidates)) {
                flushes.add(new Flush(tick, ages[index], ages[index] * bytesPerTick[index]));
                ages[index] = 0;
            }
        }
        return flushes;
    }

    @Test
    void spreadsBytesEvenlyAndThenFlushesOnlyAtLimit() {
        long[] bytesPerTick = LongStream.range(0, 16)
                .map(index -> index < 6 ? 200_000 : 2_000)
                .toArray();
        long periodBytes = LongStream.of(bytesPerTick).sum() * TICKS_PER_PERIOD;

        List<Flush> flushes = simulateFlushes(bytesPerTick);

        assertThat(flushes).allMatch(flush -> flush.ageTicks() <= TICKS_PER_PERIOD + 1);
        assertThat(flushes)
                .filteredOn(flush -> flush.tick() > 3 * TICKS_PER_PERIOD)
                .isNotEmpty()
                .allMatch(flush -> flush.ageTicks() >= TICKS_PER_PERIOD - 1);
        for (Flush first : flushes) {
            long windowBytes = flushes.stream()
                    .filter(flush ->
                            flush.tick() >= first.tick() && flush.tick() < first.tick() + TICKS_PER_PERIOD / 10)
                    .mapToLong(Flush::bytes)
                    .sum();
            assertThat(windowBytes).isLessThan(periodBytes / 4);
        }
    }

    @Test
    void leavesSmallShardsUntilLimit() {
        assertThat(simulateFlushes(100, 100, 100, 0))
                .isNotEmpty()
                .allMatch(flush -> flush.ageTicks() == TICKS_PER_PERIOD + 1);
    }

    @Test
    void flushesEveryShardBeyondLimit() {
        assertThat(FlushSchedule.selectDueShards(List.of(
                        new Candidate<>("young", 0.1, 1 << 20),
                        new Candidate<>("late", 1.1, 8 << 20),
                        new Candidate<>("later", 3, 8 << 20))))
                .containsExactly("later", "late");
    }
}
