package io.mergepool.bench.extremes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScenarioSequenceTest {
    @Test
    void selectsEveryScenarioBeforeRepeatingOne() {
        ScenarioSequence sequence = new ScenarioSequence(new SplittableRandom(1));
        for (int round = 0; round < 2; round++) {
            assertThat(Stream.generate(() -> sequence.selectScenario().scenario())
                            .limit(Scenario.values().length))
                    .containsExactlyInAnyOrder(Scenario.values());
        }
    }
}
