package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.testsupport.SlowTest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

@SlowTest
class RandomScenarioTest {
    private static final int SEED_COUNT = 150;
    /** Each change of the product gives the seeds other traces, so a rare event may need more of them. */
    private static final int MAX_SEED_COUNT = 600;

    private static final int BULK_SEED_COUNT = 20;

    private static final Set<String> EXPECTED_EVENT_KINDS = Set.of(
            "install",
            "direct append acknowledged",
            "read after direct append",
            "stream changed",
            "sections archived",
            "log damaged",
            "node fenced",
            "merge resumed",
            "report COMPLETED rejected",
            "write refused",
            "statement acknowledged",
            "statement conflict",
            "statement as of snapshot",
            "partition dropped",
            "table truncated",
            "retention drop acknowledged",
            "column added",
            "bulk commit applied",
            "blind bulk commit sent",
            "read of unloaded shard",
            "late row sent",
            "row rejected by tombstone",
            "row accepted after expiry",
            "long query",
            "record committed",
            "record refused",
            "record outcome unknown",
            "query of several owners",
            "slot planned for assembler",
            "forwarded section missing");

    @Test
    void keepsInvariantsOnQuickSeedSet() {
        Set<String> eventKinds = new HashSet<>();
        for (long seed = 0;
                seed < (eventKinds.containsAll(EXPECTED_EVENT_KINDS) ? SEED_COUNT : MAX_SEED_COUNT);
                seed++) {
            try {
                eventKinds.addAll(
                        new RandomScenario(seed).runScenario().getEventCounts().keySet());
            } catch (RuntimeException | AssertionError error) {
                throw new AssertionError(
                        "Reproduce with: simulation/run --first-seed " + seed + " --seed-count 1", error);
            }
        }
        assertThat(eventKinds).containsAll(EXPECTED_EVENT_KINDS);
    }

    @Test
    void keepsInvariantsWithFrequentBulkCommits() {
        SeedRun run = SeedRun.runSeeds(-BULK_SEED_COUNT, BULK_SEED_COUNT, 1, 1);

        assertThat(run.errorsBySeed).isEmpty();
        assertThat(run.eventCounts).containsKey("bulk commit applied");
    }

    @Test
    void producesEqualTracesForEqualSeeds() {
        Supplier<List<Long>> traceHashes = () -> LongStream.range(0, 10)
                .mapToObj(seed -> new RandomScenario(seed).runScenario().getTraceHash())
                .toList();

        assertThat(traceHashes.get()).doesNotHaveDuplicates().isEqualTo(traceHashes.get());
    }
}
