package io.mergepool.storage.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SequenceSetTest {
    @ParameterizedTest
    @CsvSource({"0, 100", "1, 1", "1000, 3000", "1000, 131072", "1000, 10000000", "1000, 1000000000000"})
    void selectsExactlyItsMembers(int memberCount, long sequenceSpan) {
        SplittableRandom random = new SplittableRandom(1);
        long firstSequence = 1L << 33;
        long[] members = random.longs(memberCount, firstSequence, firstSequence + sequenceSpan)
                .toArray();
        Set<Long> expectedMembers = Arrays.stream(members).boxed().collect(Collectors.toSet());
        // Sequences that differ by a power of two may share a bit.
        long[] candidates = LongStream.concat(Arrays.stream(members), LongStream.of(firstSequence))
                .flatMap(member -> IntStream.rangeClosed(0, 32)
                        .mapToLong(shift -> 1L << shift)
                        .flatMap(distance -> LongStream.of(member - distance, member, member + distance)))
                .toArray();
        int[] selection = new int[candidates.length];

        int count = new SequenceSet(members, members.length).selectMembers(candidates, candidates.length, selection);

        assertThat(Arrays.copyOf(selection, count))
                .isEqualTo(IntStream.range(0, candidates.length)
                        .filter(index -> expectedMembers.contains(candidates[index]))
                        .toArray());
    }
}
