package io.mergepool.bench.extremes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Selects the scenarios of a run, and the seeds of their sizes. */
final class ScenarioSequence {
    /** @param random draws the scenario's sizes */
    record Selection(Scenario scenario, SplittableRandom random) {}

    private ScenarioSequence() {}

    /** Returns an endless sequence for each thread. A seed gives the same sequences as in release 0.2.0. */
    static List<Stream<Selection>> drawBaseScenarios(SplittableRandom random, int threadCount) {
        return random.splits(threadCount)
                .map(split -> new SplittableRandom(split.nextLong()))
                .map(threadRandom -> Stream.generate(() -> new Selection(
                        Scenario.BASE.get(threadRandom.nextInt(Scenario.BASE.size())), threadRandom.split())))
                .toList();
    }

    /** Returns every scenario once, starting with those that no other phase runs. */
    static List<Selection> shuffleScenariosBeforeKills(SplittableRandom random) {
        List<Scenario> others = List.copyOf(EnumSet.complementOf(EnumSet.copyOf(Scenario.BEFORE_KILL)));
        return Stream.of(Scenario.BEFORE_KILL, others)
                .flatMap(scenarios -> shuffleScenarios(scenarios, random).stream())
                .toList();
    }

    static List<Selection> shuffleScenarios(List<Scenario> scenarios, SplittableRandom random) {
        List<Scenario> shuffledScenarios = new ArrayList<>(scenarios);
        Collections.shuffle(shuffledScenarios, random);
        return shuffledScenarios.stream()
                .map(scenario -> new Selection(scenario, random.split()))
                .toList();
    }
}
