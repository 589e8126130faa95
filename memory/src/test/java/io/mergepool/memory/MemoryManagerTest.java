package io.mergepool.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryManagerTest {
    private static final long MIB = 1 << 20;
    private static final long CAPACITY_BYTES = 960 * MIB;

    private final MemoryManager manager = new MemoryManager(CAPACITY_BYTES, 96 * MIB, Runnable::run);
    private final List<String> cancelledNames = new ArrayList<>();

    private MemoryReservation reserveCancellable(String tenantName, String name, long sizeBytes) {
        MemoryReservation reservation = manager.createReservation(tenantName, MemoryUse.STATEMENT);
        reservation.reserveBytes(sizeBytes);
        reservation.setCancellationHandler(_ -> {
            cancelledNames.add(name);
            reservation.close();
        });
        return reservation;
    }

    private static void assertFails(Runnable action, ErrorCode expectedCode, String expectedText) {
        assertThatThrownBy(action::run)
                .hasMessageContaining(expectedText)
                .matches(error -> MergepoolException.hasCode(error, expectedCode));
    }

    @Test
    void setsSoftHeapLimitOfProcess() {
        var _ = MemoryManager.createForProcess();

        String softLimit = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("SoftMaxHeapSize")
                .getValue();
        assertThat(Long.parseLong(softLimit))
                .isEqualTo((long) (0.8 * Runtime.getRuntime().maxMemory()));
    }

    @Test
    void stopsOneTenantBelowCapacityAndAdmitsAnother() {
        while (manager.createReservation("large", MemoryUse.INGEST).tryReserveBytes(MIB)) {}
        assertThat(manager.getReservedBytes(MemoryUse.INGEST)).isEqualTo(640 * MIB);
        assertFails(
                () -> manager.createReservation("large", MemoryUse.STATEMENT).reserveBytes(MIB),
                ErrorCode.RETRY_LATER,
                "Tenant large is at its share");
        manager.createReservation("small", MemoryUse.STATEMENT).reserveBytes(200 * MIB);
    }

    @Test
    void admitsLargeIngestBesideSmallOnesThatRefillTheShare() {
        Queue<MemoryReservation> smallRequests = new ArrayDeque<>();
        boolean isAdmitted = false;
        for (int attemptIndex = 0; attemptIndex < 100 && !isAdmitted; attemptIndex++) {
            MemoryReservation small = manager.createReservation("shop", MemoryUse.INGEST);
            for (; small.tryReserveBytes(4 * MIB); small = manager.createReservation("shop", MemoryUse.INGEST)) {
                smallRequests.add(small);
            }
            smallRequests.remove().close();
            isAdmitted = manager.createReservation("shop", MemoryUse.INGEST).tryReserveBytes(50 * MIB);
        }

        assertThat(isAdmitted).isTrue();
    }

    @Test
    void limitsDirectMemorySeparately() {
        manager.createReservation("a", MemoryUse.NETWORK).reserveBytes(64 * MIB);
        assertFails(
                () -> manager.createReservation("a", MemoryUse.NETWORK).reserveBytes(MIB),
                ErrorCode.RETRY_LATER,
                "direct memory");
        manager.createReservation("a", MemoryUse.INGEST).reserveBytes(640 * MIB);
    }

    @Test
    void refusesDirectMemoryThatIsAllocatedWithoutReservation() {
        MemoryReservation reservation = new MemoryManager(MIB, 96 * MIB, () -> 90 * MIB, () -> 0, Runnable::run)
                .createReservation("a", MemoryUse.NETWORK);
        assertThat(reservation.tryReserveBytes(5 * MIB)).isFalse();
        assertThat(reservation.tryReserveBytes(4 * MIB)).isTrue();
    }

    @Test
    void admitsLargestShareBesideCachedBuffersOfIdleNode() {
        MemoryManager idleManager = new MemoryManager(MIB, 96 * MIB, () -> 24 * MIB, () -> 0, Runnable::run);
        try (MemoryReservation reservation = idleManager.createReservation("a", MemoryUse.NETWORK)) {
            assertThat(reservation.tryReserveBytes(64 * MIB)).isTrue();
        }
        idleManager.createReservation("b", MemoryUse.NETWORK).reserveBytes(4 * MIB);
        assertThat(idleManager.createReservation("a", MemoryUse.NETWORK).tryReserveBytes(56 * MIB))
                .isFalse();
    }

    @Test
    void admitsSmallTenantWhenAcknowledgedRowsFillPool() {
        manager.createReservation("large", MemoryUse.MEMTABLE).setBytes(CAPACITY_BYTES);
        MemoryReservation reservation = manager.createReservation("small", MemoryUse.STATEMENT);
        assertThat(reservation.tryReserveBytes(3 * MIB)).isTrue();
        assertThat(reservation.tryReserveBytes(MIB)).isFalse();
    }

    @Test
    void appliesLimitToChildrenAndReleasesThemWithParent() {
        MemoryReservation parent = manager.createReservation("a", MemoryUse.STATEMENT, 10 * MIB);
        MemoryReservation child = parent.createChild();
        child.reserveBytes(6 * MIB);
        assertFails(() -> parent.createChild().reserveBytes(6 * MIB), ErrorCode.QUERY_LIMIT_EXCEEDED, "10485760");
        parent.close();
        child.releaseBytes(MIB);
        child.reserveBytes(MIB);
        child.close();
        assertThat(manager.getReservedBytes(MemoryUse.STATEMENT)).isZero();
    }

    @Test
    void shrinksCachesBeforeCancellingAndRestoresThem() {
        AtomicLong limitBytes = new AtomicLong();
        manager.registerCache("pages", 0.5, limitBytes::get, limitBytes::set);
        assertThat(limitBytes).hasValue(480 * MIB);
        try (MemoryReservation _ = reserveCancellable("a", "sort", 600 * MIB)) {
            assertThat(limitBytes.get()).isBetween(300 * MIB, 360 * MIB);
        }
        assertThat(limitBytes).hasValue(480 * MIB);
        assertThat(cancelledNames).isEmpty();
    }

    @Test
    void cancelsLargestReservationOfLargestTenantWhenMemtablesGrow() {
        reserveCancellable("large", "second", 150 * MIB);
        MemoryReservation first = reserveCancellable("large", "first", 170 * MIB);
        reserveCancellable("small", "other", 200 * MIB);
        manager.createReservation("small", MemoryUse.MEMTABLE).setBytes(400 * MIB);
        assertThat(cancelledNames).containsExactly("first");
        assertFails(() -> first.reserveBytes(1), ErrorCode.RETRY_LATER, "cancelled because tenant large");
    }

    @Test
    void freesMemoryForRetryOfSmallerTenant() {
        IntStream.range(0, 4).forEach(index -> reserveCancellable("large", "sort", 160 * MIB));
        MemoryReservation reservation = manager.createReservation("small", MemoryUse.STATEMENT);
        reservation.reserveBytes(16 * MIB);
        assertThat(cancelledNames).isEmpty();

        assertFails(() -> reservation.reserveBytes(240 * MIB), ErrorCode.RETRY_LATER, "Tenant small");

        assertThat(cancelledNames).hasSize(1);
        reservation.reserveBytes(240 * MIB);
    }

    @Test
    void keepsTenantWithinItsShareWhenAnotherIsRefused() {
        reserveCancellable("large", "sort", 608 * MIB);

        assertFails(
                () -> manager.createReservation("small", MemoryUse.INGEST).reserveBytes(256 * MIB),
                ErrorCode.RETRY_LATER,
                "Tenant small");

        assertThat(cancelledNames).isEmpty();
    }

    @Test
    void keepsTenantWithinItsShareWhenMemtablesGrow() {
        reserveCancellable("reader", "sort", 64 * MIB);
        MemoryReservation memtable = manager.createReservation("writer", MemoryUse.MEMTABLE);

        memtable.setBytes(856 * MIB);
        assertThat(cancelledNames).isEmpty();

        memtable.setBytes(880 * MIB);
        assertThat(cancelledNames).containsExactly("sort");
    }

    @Test
    void delaysOnlyLargeWorkUntilGarbageIsCollected() {
        Queue<Double> heapUsages = new ArrayDeque<>(List.of(0.99, 0.9, 0.4, 0.99));
        MemoryManager process = new MemoryManager(1 << 30, 1 << 30, () -> 0, heapUsages::remove, Runnable::run);

        process.awaitHeapHeadroom(1 << 20);
        assertThat(heapUsages).hasSize(4);
        process.awaitHeapHeadroom(1 << 26);
        assertThat(heapUsages).hasSize(1);
    }

    @Test
    void delaysRequestByOneTimeoutWhileHeapStaysFull() {
        AtomicInteger pollCount = new AtomicInteger();
        DoubleSupplier measureHeapUsage = () -> {
            pollCount.incrementAndGet();
            return 0.9;
        };
        LongConsumer waiter =
                new MemoryManager(1 << 30, 1 << 30, () -> 0, measureHeapUsage, Runnable::run).createHeadroomWaiter();

        waiter.accept(1 << 26);
        assertThat(pollCount.getAndSet(0)).isGreaterThan(1);
        waiter.accept(1 << 26);
        assertThat(pollCount).hasValue(0);
    }

    @Test
    void cancelsForTenantThatMeasuredMemoryRefuses() {
        AtomicLong allocatedBytes = new AtomicLong();
        MemoryManager memory = new MemoryManager(400 * MIB, 400 * MIB, allocatedBytes::get, () -> 0, Runnable::run);
        MemoryReservation result = memory.createReservation("reader", MemoryUse.NETWORK);
        result.reserveBytes(200 * MIB);
        result.setCancellationHandler(_ -> {
            result.close();
            allocatedBytes.set(0);
        });
        allocatedBytes.set(380 * MIB);
        MemoryReservation message = memory.createReservation("writer", MemoryUse.NETWORK);

        assertThatThrownBy(() -> message.reserveBytes(28 * MIB)).hasMessageContaining("at its share");

        assertThat(message.tryReserveBytes(28 * MIB)).isTrue();
    }

    @Test
    void staysWithinCapacityUnderConcurrentUse() {
        IntStream.range(0, 8).parallel().forEach(seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            for (int index = 0; index < 20_000; index++) {
                try (MemoryReservation reservation = manager.createReservation("t" + seed % 3, MemoryUse.INGEST)) {
                    reservation.createChild().tryReserveBytes(random.nextLong(400 * MIB));
                    assertThat(manager.heap.getReservedBytes()).isBetween(0L, CAPACITY_BYTES);
                }
            }
        });
        assertThat(manager.heap.getReservedBytes()).isZero();
    }
}
