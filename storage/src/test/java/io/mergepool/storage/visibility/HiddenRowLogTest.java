package io.mergepool.storage.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class HiddenRowLogTest {
    private final HiddenRowLog log = new HiddenRowLog();
    private final List<Long> locations = new ArrayList<>();

    @Test
    void returnsTheLocationsWithinBothRangesAcrossPagesAndSequenceGaps() {
        log.appendLocations(2040, new long[] {5, 0, Segment.NO_LOCATION, 10, 9}, 0);
        log.appendLocations(2047, new long[] {3, 1L << 62, 4, 6}, 0);

        assertThat(log.readLocations(2041, 2050, 0, 10, locations::add)).isTrue();
        assertThat(locations).containsExactly(0L, 9L, 3L, 4L);
    }

    @Test
    void keepsMoreEntriesForALargeShard() {
        int entryCount = 4 * HiddenRowLog.MIN_CAPACITY;
        log.appendLocations(0, LongStream.range(0, entryCount).toArray(), 100_000_000);

        assertThat(log.readLocations(0, entryCount, 0, 2, locations::add)).isTrue();
        assertThat(locations).containsExactly(0L, 1L);
        assertThat(log.getMemoryBytes()).isEqualTo((long) entryCount * Long.BYTES);
    }

    @Test
    void reportsSequencesThatWereOverwritten() {
        log.appendLocations(
                0, LongStream.rangeClosed(0, HiddenRowLog.MIN_CAPACITY).toArray(), 0);
        long endSequence = HiddenRowLog.MIN_CAPACITY + 1;

        assertThat(log.readLocations(2047, endSequence, 0, 2050, _ -> {})).isFalse();
        assertThat(log.readLocations(2048, endSequence, 0, 2050, locations::add))
                .isTrue();
        assertThat(locations).containsExactly(2048L, 2049L);
    }
}
