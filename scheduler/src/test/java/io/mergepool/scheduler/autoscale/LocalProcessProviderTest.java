package io.mergepool.scheduler.autoscale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.VirtualEventLoop;
import io.mergepool.scheduler.Scheduler;
import io.mergepool.scheduler.SchedulerConfig;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class LocalProcessProviderTest {
    private static final List<String> COMMAND = List.of("sh", "-c", "exec sleep 600", "{name}");

    @TempDir
    Path directory;

    private long nowNanos;
    private long cpuWaitNanos;
    private LocalProcessProvider provider;

    @BeforeEach
    void createProvider() throws IOException {
        provider = new LocalProcessProvider(COMMAND, directory, () -> nowNanos, _ -> cpuWaitNanos);
    }

    @AfterEach
    void killProcesses() throws IOException {
        provider.listProcesses().values().forEach(ProcessHandle::destroyForcibly);
    }

    @Test
    void adoptsRunningExecutorsAndReplacesDeadOnes() throws Exception {
        provider.reconcileProcesses(2, Set.of(), Set.of());
        Map<String, ProcessHandle> original = provider.listProcesses();
        original.get("executor-1").destroyForcibly();
        original.get("executor-1").onExit().get();

        createProvider();
        provider.reconcileProcesses(2, Set.of(), Set.of());

        assertThat(provider.listProcesses())
                .containsOnlyKeys("executor-1", "executor-2")
                .containsEntry("executor-2", original.get("executor-2"))
                .doesNotContainValue(original.get("executor-1"));
    }

    @Test
    void replacesDrainingAndLongDisconnectedExecutors() throws IOException {
        provider.reconcileProcesses(2, Set.of(), Set.of());
        nowNanos += Duration.ofSeconds(2).toNanos();
        provider.reconcileProcesses(2, Set.of(), Set.of("executor-1"));
        assertThat(provider.listProcesses()).hasSize(3);

        nowNanos += Duration.ofSeconds(61).toNanos();
        provider.reconcileProcesses(2, Set.of("executor-3"), Set.of("executor-1"));
        assertThat(provider.listProcesses()).hasSize(4);
    }

    @Test
    void keepsExecutorThatWasDisconnectedInEarlierTerm() throws IOException {
        provider.reconcileProcesses(1, Set.of(), Set.of());
        provider.reconcileProcesses(1, Set.of(), Set.of());
        Map<String, ProcessHandle> original = provider.listProcesses();
        nowNanos += Duration.ofMinutes(10).toNanos();

        new Scheduler(new VirtualEventLoop(), SchedulerConfig.createDefault(1, 1, 1), provider).start();
        // Waits for the provider's thread.
        provider.close();
        provider.reconcileProcesses(1, Set.of(), Set.of());

        assertThat(provider.listProcesses()).isEqualTo(original);
    }

    @Test
    void allowsGrowthOnlyWhenAllExecutorsAreConnectedAndHaveCores() throws IOException {
        Set<String> names = Set.of("executor-1", "executor-2");
        provider.reconcileProcesses(2, Set.of(), Set.of());
        provider.reconcileProcesses(2, Set.of("executor-1"), Set.of());
        assertThat(provider.getGrowthLimit()).isEqualTo(2);

        provider.reconcileProcesses(2, names, Set.of());
        assertThat(provider.getGrowthLimit()).isEqualTo(3);

        nowNanos += Duration.ofSeconds(1).toNanos();
        cpuWaitNanos = Duration.ofSeconds(2).toNanos();
        provider.reconcileProcesses(2, names, Set.of());
        assertThat(provider.getGrowthLimit()).isEqualTo(2);
    }

    @Test
    void measuresCpuWaitOfThreadsBetweenCalls() throws IOException {
        CpuWaitMonitor monitor = new CpuWaitMonitor(directory);
        Path file = Files.createDirectories(directory.resolve("7/task/8")).resolve("schedstat");
        Files.writeString(file, "1000 200 3\n");
        assertThat(monitor.takeWaitNanos(List.of(7L, 9L))).isZero();

        Files.writeString(file, "5000 250 4\n");
        assertThat(monitor.takeWaitNanos(List.of(7L, 9L))).isEqualTo(50);
    }

    @Test
    void rejectsCommandWithoutNamePlaceholder() {
        assertThatThrownBy(() -> new LocalProcessProvider(List.of("true"), directory, () -> 0, _ -> 0))
                .hasMessageContaining("{name}");
    }
}
