package io.mergepool.storage.visibility;

import static io.mergepool.storage.visibility.Segment.NO_LOCATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.vector.BytesVector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChangeLogEntryTest {
    /** The write at {@code index} has the one-byte key {@code index} and the sequence {@code 100 + index}. */
    private static ChangeLogEntry createEntry(long... hiddenLocations) {
        byte[] keys = new byte[hiddenLocations.length];
        IntStream.range(0, keys.length).forEach(index -> keys[index] = (byte) index);
        int[] offsets = IntStream.rangeClosed(0, keys.length).toArray();
        return new ChangeLogEntry(new BytesVector(keys, offsets, null, null), hiddenLocations, index -> 100 + index);
    }

    @Test
    void keepsTheKeySequenceAndLocationOfEachWriteThatHidARow() {
        ChangeLogEntry entry =
                createEntry(NO_LOCATION, 7, NO_LOCATION, NO_LOCATION, 3).removeIneffectiveWrites();

        assertThat(entry.hiddenLocations).containsExactly(7, 3);
        assertThat(IntStream.of(0, 1).mapToLong(entry.getSequence)).containsExactly(101L, 104L);
        assertThat(IntStream.of(0, 1)
                        .mapToObj(index -> Arrays.copyOfRange(
                                entry.keys.data(), entry.keys.getStart(index), entry.keys.getEnd(index))))
                .containsExactly(new byte[] {1}, new byte[] {4});
    }

    @Test
    void isEmptyIfNoWriteHidARow() {
        assertThat(createEntry(NO_LOCATION, NO_LOCATION).removeIneffectiveWrites().hiddenLocations)
                .isEmpty();
    }

    @Test
    void copiesNothingIfHalfOfTheWritesHidARow() {
        ChangeLogEntry entry = createEntry(NO_LOCATION, 7);

        assertThat(entry.removeIneffectiveWrites()).isSameAs(entry);
    }
}
