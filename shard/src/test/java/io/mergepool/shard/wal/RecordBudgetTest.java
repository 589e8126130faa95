package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordBudgetTest {
    private static final long UNIT_BYTES = 1 << 20;

    private final MemoryManager memory = new MemoryManager(100 * UNIT_BYTES, UNIT_BYTES, Runnable::run);
    private final RecordBudget budget =
            new RecordBudget(9 * UNIT_BYTES, memory.createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG));
    private final List<String> grantedNames = new ArrayList<>();

    private RecordBudget.Request addRequest(String tenantName, int unitCount, long startNanos) {
        RecordBudget.Request request = new RecordBudget.Request(
                tenantName, unitCount * UNIT_BYTES, startNanos, () -> grantedNames.add(tenantName + startNanos));
        budget.addRequest(request);
        return request;
    }

    @Test
    void tenantLeavesOneThirdToOthers() {
        for (int index = 0; index < 9; index++) {
            addRequest("a", 1, index);
        }
        addRequest("b", 1, 9);

        assertThat(grantedNames).containsExactly("a0", "a1", "a2", "a3", "a4", "a5", "b9");
        assertThat(memory.getReservedBytes(MemoryUse.LOG)).isEqualTo(7 * UNIT_BYTES * RecordBudget.COPY_COUNT);
    }

    @Test
    void tenantsTakeTurnsWithRecordsAboveTheLimitAndEachKeepsItsOrder() {
        addRequest("a", 10, 0);
        addRequest("a", 10, 3);
        addRequest("a", 10, 1);
        budget.removeRequest(addRequest("a", 10, 2));
        addRequest("b", 10, 4);
        addRequest("b", 10, 5);

        for (int index = 0; index < 5; index++) {
            assertThat(grantedNames).hasSize(index + 1);
            budget.releaseBytes(grantedNames.getLast().substring(0, 1), 10 * UNIT_BYTES);
        }

        assertThat(grantedNames).containsExactly("a0", "a1", "b4", "a3", "b5");
        assertThat(memory.getReservedBytes(MemoryUse.LOG)).isZero();
    }

    @Test
    void grantsOneRecordOfEachTenantWhileNodeIsFull() {
        memory.createReservation("a", MemoryUse.MEMTABLE).forceReserveBytes(120 * UNIT_BYTES);

        addRequest("a", 1, 0);
        addRequest("a", 1, 1);
        addRequest("b", 1, 2);
        assertThat(grantedNames).containsExactly("a0", "b2");

        budget.releaseBytes("a", UNIT_BYTES);
        assertThat(grantedNames).containsExactly("a0", "b2", "a1");
    }

    @Test
    void refusesArrivalWithoutGrantAtTwiceTheLimit() {
        assertThat(budget.tryAddArrivedBytes("a", 17 * UNIT_BYTES)).isTrue();
        assertThat(budget.tryAddArrivedBytes("a", UNIT_BYTES)).isTrue();
        assertThat(budget.tryAddArrivedBytes("b", UNIT_BYTES)).isFalse();
    }
}
