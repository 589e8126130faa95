package io.mergepool.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestThreadsTest {
    @Test
    void admitsTenantBelowEqualShareWhileAnotherHoldsAllThreads() {
        List<Runnable> runningTasks = new ArrayList<>();
        RequestThreads threads = new RequestThreads(() -> runningTasks::add);

        assertThat(startTasksUntilLimit(threads.getExecutor("a"))).isEqualTo(12);
        assertThat(startTasksUntilLimit(threads.getExecutor("b"))).isEqualTo(6);
        assertThat(startTasksUntilLimit(threads.getExecutor("c"))).isEqualTo(4);
        runningTasks.forEach(Runnable::run);
        assertThat(startTasksUntilLimit(threads.getExecutor("c"))).isEqualTo(12);
    }

    private static int startTasksUntilLimit(RequestThreads.TenantExecutor executor) {
        int taskCount = 0;
        for (; !executor.isAtLimit(12); taskCount++) {
            executor.execute(() -> {});
        }
        return taskCount;
    }
}
