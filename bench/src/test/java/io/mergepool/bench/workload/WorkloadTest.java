package io.mergepool.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WorkloadTest {
    private static final Path SMOKE_FILE = Path.of("../workloads/smoke.json");

    @Test
    void appliesDefaults() throws IOException {
        Workload workload = Workload.readResource("demo.json");

        assertThat(workload.cluster()).isEqualTo(new ClusterShape(2, 1, 2, 1, 3, 3, 0, Map.of(), Map.of()));
        assertThat(workload.limits().maxDiskBytes()).isEqualTo(15_000_000_000L);
        assertThat(workload.tenantGroups().getLast().writerCount()).isEqualTo(1);
        assertThat(workload.tenantGroups().getLast().deleteSkew()).isEqualTo(Skew.UNIFORM);
        assertThat(workload.phases().getFirst()).isEqualTo(new Phase("normal", 4, 0, false, true, false, Map.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "preloaded_rows": 2000 | "preload_rows": 2000 | Unknown field: workload.tenant_groups[1].preload_rows=2000
            "shard_count": 2,      |                      | Missing required field: workload.tenant_groups[0].shard_count
            "insert": 0.4          | "insert": 0.5        | Expected the probabilities to sum to 1
            "name": "steady"       | "name": "sale"       | Duplicate name: workload.tenant_groups[1].name="sale"
            "min": "-999.99"       | "min": "-999.999"    | Expected a literal of type DECIMAL(18, 2)
            "lookup": 5            | "get": 5             | workload.tenant_groups[0].queries_per_second.get=5
            "seed": 1,             | "seed": 1            | The workload is not valid JSON at line: 6
            """)
    void namesTheInvalidField(String original, String replacement, String expectedMessage) throws IOException {
        String json = Files.readString(SMOKE_FILE).replace(original, replacement == null ? "" : replacement);

        assertThatThrownBy(() -> Workload.parseJson(json)).hasMessageContaining(expectedMessage);
    }

    @Test
    void computesKeysAsSpecified() throws IOException {
        List<ColumnSpecification> key =
                Workload.readFile(SMOKE_FILE).tenantGroups().getFirst().table().keyColumns();

        assertThat(key.getFirst().computeValue(1, 8000, 0))
                .isEqualTo(LocalDate.parse("2026-01-03").toEpochDay());
        assertThat(key.getLast().computeValue(1, 1, 0)).isEqualTo("event-0506952113");
        assertThat((String) StringDomains.createUuids("").decodeValue(0)).startsWith("e220a839-7b1d-cdaf-");
        assertThat(IntStream.range(10, 20).mapToLong(new KeyOrder(KeyOrder.Kind.BLOCK_SHUFFLED, 5)::getOrdinal))
                .containsExactlyInAnyOrder(10L, 11L, 12L, 13L, 14L, 15L, 16L, 17L, 18L, 19L);
    }

    @Test
    void drawsZipfValuesAndNullsWithTheirProbabilities() throws IOException {
        ColumnSpecification column = Workload.readFile(SMOKE_FILE)
                .tenantGroups()
                .getFirst()
                .table()
                .columns()
                .get(3);
        List<Object> values = IntStream.range(0, 100_000)
                .mapToObj(index -> column.computeValue(1, index, 0))
                .toList();

        double zeroProbability = 0.9 * (Math.pow(2, 0.01) - 1) / (Math.pow(11, 0.01) - 1);
        assertThat(Collections.frequency(values, null) / 1e5).isCloseTo(0.1, within(0.01));
        assertThat(Collections.frequency(values, 0L) / 1e5).isCloseTo(zeroProbability, within(0.01));
    }

    @Test
    void integratesRampedRate() {
        List<Phase> phases = List.of(
                new Phase("idle", 10, 0, false, true, false, Map.of()),
                new Phase("busy", 20, 10, false, true, false, Map.of()));
        RateSchedule schedule =
                new RateSchedule(phases, 100, phase -> phase.name().equals("idle") ? 0 : 2);

        assertThat(schedule.findDueSeconds(0, 250)).isCloseTo(15, within(1e-9));
        assertThat(schedule.findDueSeconds(15, 950)).isCloseTo(21, within(1e-9));
        assertThat(schedule.findDueSeconds(29, 201)).isInfinite();
    }
}
