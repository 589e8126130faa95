package io.mergepool.bench.extremes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** A random order of scenarios, in which all are selected before one is repeated. Thread-safe. */
final class ScenarioSequence {
    /** @param random draws the scenario's sizes */
    record Selection(Scenario scenario, SplittableRandom random) {}

    private final SplittableRandom random;
    private final List<Scenario> remainingScenarios = new ArrayList<>();

    ScenarioSequence(SplittableRandom random) {
        this.random = random;
    }

    synchronized Selection selectScenario() {
        if (remainingScenarios.isEmpty()) {
            Collections.addAll(remainingScenarios, Scenario.values());
            Collections.shuffle(remainingScenarios, random);
        }
        return new Selection(remainingScenarios.removeLast(), random.split());
    }
}
