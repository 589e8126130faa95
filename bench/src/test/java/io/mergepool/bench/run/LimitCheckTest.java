package io.mergepool.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.bench.load.LoadListener.Response;
import io.mergepool.bench.load.LoadOptions;
import io.mergepool.bench.load.RunClock;
import io.mergepool.bench.workload.RequestClass;
import io.mergepool.bench.workload.Tenant;
import io.mergepool.bench.workload.Workload;
import io.mergepool.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses flash-sale.json: its scored phase is [60 s, 240 s), its bound 1,000,000 rows and its write limit 250 ms. */
final class LimitCheckTest {
    private final Workload workload = Workload.readFile(Path.of("../workloads/flash-sale.json"));
    private final Failures failures = new Failures();

    LimitCheckTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({
        "100, 1000, 10, true",
        "100, 1000, 11, false",
        "100, 199, 3, false",
        "100, 20, 2, true",
        "10, 1000, 1000, true"
    })
    void appliesP99LimitToCheckedPhases(int dueSeconds, int count, int slowCount, boolean passes) {
        RunOptions options =
                new RunOptions(new LoadOptions(1, ""), true, ProgressListener.createPrinter(System.out, 1));
        RequestStatistics statistics =
                new RequestStatistics(workload, options, RunClock.startAfter(Duration.ZERO), failures);
        Tenant tenant = Tenant.listTenants(workload, "").getFirst();
        long dueNanos = RunClock.toNanos(dueSeconds);
        for (int index = 0; index < count; index++) {
            long endNanos = dueNanos + RunClock.toNanos(index < slowCount ? 0.26 : 0.24);
            statistics.handleResponse(new Response(tenant, RequestClass.WRITE, dueNanos, endNanos, endNanos, 1));
        }
        assertThat(failures.isEmpty())
                .as("later samples could still meet the limit")
                .isTrue();

        statistics.checkLatencyLimits();

        assertThat(failures.isEmpty()).isEqualTo(passes);
    }

    @ParameterizedTest
    @CsvSource({"1600, true", "1700, false"})
    void requiresBacklogToLevelOff(long growthRowsPerSecond, boolean isSustained) {
        BacklogMonitor monitor = new BacklogMonitor(workload, failures);
        for (int second = 0; second < 300; second++) {
            monitor.addStatus(
                    second,
                    NodeStatus.newBuilder()
                            .setBacklogRowCount(second * growthRowsPerSecond)
                            .build());
        }

        monitor.checkGrowth();

        assertThat(monitor.isSustained()).isEqualTo(isSustained);
        assertThat(failures.isEmpty()).isEqualTo(isSustained);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void poolsSmallCellsOverPhasesOrGroups(boolean hasSeveralGroups) {
        RunOptions options =
                new RunOptions(new LoadOptions(1, ""), false, ProgressListener.createPrinter(System.out, 1));
        RequestStatistics statistics =
                new RequestStatistics(workload, options, RunClock.startAfter(Duration.ZERO), failures);
        List<Tenant> tenants = Tenant.listTenants(workload, "");
        for (int index = 0; index < 300; index++) {
            boolean isSecondCell = index % 2 == 1;
            Tenant tenant = isSecondCell && hasSeveralGroups ? tenants.getLast() : tenants.getFirst();
            long dueNanos = RunClock.toNanos(isSecondCell && !hasSeveralGroups ? 250 : 100);
            long endNanos = dueNanos + RunClock.toNanos(index < 4 ? 0.26 : 0.24);
            statistics.handleResponse(new Response(tenant, RequestClass.WRITE, dueNanos, endNanos, endNanos, 1));
        }

        statistics.checkLatencyLimits();

        assertThat(failures.listDescriptions()).singleElement().asString().contains("sampleCount=300");
    }

    @Test
    void pricesRequestsOfEachPhase() {
        RequestCosts costs = new RequestCosts();
        for (long second = 0; second <= 240; second++) {
            long saleSeconds = Math.max(0, second - 60);
            costs.addSample(
                    second + 0.01,
                    Map.of("PUT", 6 * saleSeconds, "LIST", 6 * saleSeconds, "GET", 60 * second, "POST", second));
        }

        assertThat(costs.computeDollarsPerNodeMonth(workload, 6))
                .isEqualTo(Map.of("warmup", 10.512, "normal", 10.512, "sale", 36.792));
    }

    @Test
    void reportsPeakBetweenSamplesAndRefusals() {
        BacklogMonitor monitor = new BacklogMonitor(workload, failures);
        monitor.addStatus(
                0,
                NodeStatus.newBuilder()
                        .setRefusedWriteCount(5)
                        .setPeakBacklogRowCount(2_000_000)
                        .build());
        assertThat(failures.isEmpty()).as("the preload does not count").isTrue();

        monitor.addStatus(
                1,
                NodeStatus.newBuilder()
                        .setRefusedWriteCount(6)
                        .setPeakBacklogRowCount(2_000_001)
                        .build());

        assertThat(failures.listDescriptions())
                .satisfiesExactly(
                        failure -> assertThat(failure).startsWith("backlog_bound"),
                        failure -> assertThat(failure).startsWith("backpressure"));
    }

    @Test
    void failsOnInheritedBacklogAboveTheBound() {
        new BacklogMonitor(workload, failures)
                .addStatus(
                        0,
                        NodeStatus.newBuilder()
                                .setBacklogRowCount(2_000_000)
                                .setInheritedBacklogRowCount(2_000_000)
                                .build());

        assertThat(failures.findFirstKind()).contains(Failures.Kind.BACKLOG_BOUND);
    }

    @Test
    void failsOnWritesAboveTheBound() {
        BacklogMonitor monitor = new BacklogMonitor(workload, failures);
        NodeStatus status = NodeStatus.newBuilder()
                .setBacklogRowCount(workload.limits().maxBacklogRowsPerNode() + 1)
                .build();
        monitor.addStatus(0, status);
        assertThat(failures.isEmpty()).isTrue();

        monitor.addStatus(1, status.toBuilder().setAcknowledgedRowCount(500_000).build());

        assertThat(failures.findFirstKind()).contains(Failures.Kind.BACKLOG_BOUND);
    }
}
