package io.mergepool.bench.extremes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.mergepool.bench.extremes.ScenarioSequence.Selection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScenarioSequenceTest {
    /** The expected values come from the selection code of release 0.2.0. */
    @Test
    void keepsTheSequencesOfSeed41() {
        SplittableRandom random = new SplittableRandom(41);
        List<Stream<Selection>> sequences = ScenarioSequence.drawBaseScenarios(random, 2);

        assertThat(formatFirstSelections(sequences.getFirst()))
                .containsExactly("long_keys 23", "long_keys 271", "large_values 549", "large_operators 259");
        assertThat(formatFirstSelections(sequences.getLast()))
                .containsExactly(
                        "many_connections 145", "half_read_sorts 317", "wide_table 908", "large_expressions 596");
        // The kills draw from what remains.
        assertThat(random.nextInt(1000)).isEqualTo(95);
    }

    private static Stream<String> formatFirstSelections(Stream<Selection> sequence) {
        return sequence.limit(4)
                .map(selection ->
                        selection.scenario() + " " + selection.random().nextInt(1000));
    }

    @Test
    void assignsEveryScenarioToOnePhase() {
        assertThat(Iterables.concat(Scenario.BASE, Scenario.ADDITIONAL, Scenario.PAUSING, Scenario.BEFORE_KILL))
                .containsExactlyInAnyOrder(Scenario.values());
    }

    @Test
    void selectsEveryScenarioOnceBeforeAKill() {
        List<Scenario> scenarios = ScenarioSequence.shuffleScenariosBeforeKills(new SplittableRandom(1)).stream()
                .map(Selection::scenario)
                .toList();

        assertThat(scenarios).containsExactlyInAnyOrder(Scenario.values());
        assertThat(scenarios.subList(0, Scenario.BEFORE_KILL.size()))
                .containsExactlyInAnyOrderElementsOf(Scenario.BEFORE_KILL);
    }

    @Test
    void selectsEveryAdditionalScenarioOnce() {
        assertThat(ScenarioSequence.shuffleScenarios(Scenario.ADDITIONAL, new SplittableRandom(1)))
                .extracting(Selection::scenario)
                .containsExactlyInAnyOrderElementsOf(Scenario.ADDITIONAL);
    }
}
