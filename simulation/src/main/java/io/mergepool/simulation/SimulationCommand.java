package io.mergepool.simulation;

import com.google.common.base.Throwables;
import io.mergepool.common.SafetyRule;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds of {@link RandomScenario} and prints what they covered, or checks the safety rules. */
@Command(name = "simulate", mixinStandardHelpOptions = true, description = "Runs the deterministic simulation.")
public final class SimulationCommand implements Callable<Integer> {
    @Option(names = "--first-seed", defaultValue = "0", description = "Default: ${DEFAULT-VALUE}.")
    private long firstSeed;

    @Option(names = "--seed-count", defaultValue = "1000", description = "Default: ${DEFAULT-VALUE}.")
    private long seedCount;

    @Option(
            names = "--seed-step",
            defaultValue = "1",
            description = "The distance between seeds. Default: ${DEFAULT-VALUE}.")
    private long seedStep;

    @Option(
            names = "--max-failures",
            defaultValue = "10",
            description = "Stops after this many. Default: ${DEFAULT-VALUE}.")
    private int maxFailureCount;

    @Option(names = "--remove-rule", paramLabel = "RULE", description = "Runs without this constant of SafetyRule.")
    private @Nullable SafetyRule removedRule;

    @Option(
            names = "--check-rules",
            arity = "0..*",
            paramLabel = "RULE",
            description = "Removes each rule in turn, and expects a seed to fail. Default: all whose detector is SEED.")
    private @Nullable List<SafetyRule> checkedRules;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulationCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (checkedRules == null) {
            return runSeeds();
        }
        return checkRules(
                checkedRules.isEmpty()
                        ? Arrays.stream(SafetyRule.values())
                                .filter(rule -> rule.getDetector() == SafetyRule.Detector.SEED)
                                .toList()
                        : checkedRules);
    }

    private int runSeeds() {
        SafetyRule.setRemovedRule(removedRule);
        SeedRun run = SeedRun.runSeeds(firstSeed, seedCount, seedStep, maxFailureCount);
        run.eventCounts.forEach((kind, count) -> System.out.printf("%,14d %s%n", count, kind));
        run.errorsBySeed.forEach((seed, error) -> System.out.printf(
                "FAILED seed %d: %s%n",
                seed,
                error instanceof InvariantViolation ? error.getMessage() : Throwables.getStackTraceAsString(error)));
        System.out.printf(
                "%d seeds passed and %d failed; trace hash %016x%n",
                run.passedSeedCount.get(), run.errorsBySeed.size(), run.traceHashSum.get());
        return run.passedSeedCount.get() == seedCount ? 0 : 1;
    }

    /** Prints a Markdown table. */
    private int checkRules(List<SafetyRule> rules) {
        System.out.println("| Removed rule | Failing seed | Failure |\n|---|---|---|");
        int exitCode = 0;
        for (SafetyRule rule : rules) {
            SafetyRule.setRemovedRule(rule);
            Map.Entry<Long, Throwable> failure = SeedRun.runSeeds(firstSeed, seedCount, seedStep, 1)
                    .errorsBySeed
                    .firstEntry();
            SafetyRule.setRemovedRule(null);
            if (failure == null) {
                System.out.printf("| %s | none | NOT DETECTED |%n", rule);
                exitCode = 1;
            } else if (SeedRun.runSeeds(failure.getKey(), 1, 1, 1).errorsBySeed.isEmpty()) {
                System.out.printf(
                        "| %s | %d | %s |%n",
                        rule,
                        failure.getKey(),
                        failure.getValue() instanceof InvariantViolation violation
                                ? violation.invariant
                                : failure.getValue().getClass().getSimpleName());
            } else {
                System.out.printf("| %s | %d | FAILS WITH THE RULE TOO |%n", rule, failure.getKey());
                exitCode = 1;
            }
        }
        return exitCode;
    }
}
