package io.mergepool.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import io.mergepool.common.MergepoolException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner of a storage node's memory; see docs/internals/node-memory.md. Every buffer that input can grow reserves from it, for
 * a tenant and a use. Caches shrink first; then the tenant that holds most is refused or cancelled. Thread-safe.
 */
public final class MemoryManager {
    /** The tenant name for memory that serves all tenants. No tenant can have it. */
    public static final String NO_TENANT = "(node)";

    /** The rest is for garbage, which a concurrent collector frees while requests keep allocating. */
    private static final double HEAP_CAPACITY_FRACTION = 0.7;

    private static final String SOFT_HEAP_LIMIT_OPTION = "SoftMaxHeapSize";

    /** The rest is for transfers with the object store and with other nodes, which cannot be refused. */
    private static final double DIRECT_CAPACITY_FRACTION = 0.6;

    /** The live heap of a node without shards. */
    private static final long PROCESS_HEAP_BYTES = 32L << 20;

    /** The chunks that the arenas of {@code NetworkBuffers} keep while no message is in transit, and fixed I/O buffers. */
    private static final long PROCESS_DIRECT_BYTES = 32L << 20;

    private static final double NEARLY_FULL_FRACTION = 0.92;

    record Cache(String name, long maxBytes, LongSupplier getUsedBytes, LongConsumer setLimitBytes) {}

    final MemoryPool heap;
    final MemoryPool direct;
    final List<Cache> caches;

    private final DoubleSupplier measureHeapUsage;
    private final HeapHeadroom headroom;
    private final Executor arbitrationExecutor;
    private final @Nullable Consumer<MergepoolException> cancellationHandler;

    /** The bytes of this view's reservations, by pool. Empty unless this is the view of a request. */
    private final Map<MemoryPool, RequestBytes> requestBytesByPool;

    private final AtomicBoolean isArbitrationRequested = new AtomicBoolean();

    /** @param arbitrationExecutor resizes caches and calls cancellation handlers */
    public MemoryManager(long heapCapacityBytes, long directCapacityBytes, Executor arbitrationExecutor) {
        this(heapCapacityBytes, directCapacityBytes, () -> 0, () -> 0, arbitrationExecutor);
    }

    /**
     * @param measureDirectBytes returns the allocated direct memory. A received frame keeps its whole read buffer
     *     allocated, so that can be several times the size of the messages
     * @param measureHeapUsage returns the fraction of the heap limit that is in use, garbage included
     */
    MemoryManager(
            long heapCapacityBytes,
            long directCapacityBytes,
            LongSupplier measureDirectBytes,
            DoubleSupplier measureHeapUsage,
            Executor arbitrationExecutor) {
        this(
                heapCapacityBytes,
                directCapacityBytes,
                measureDirectBytes,
                measureHeapUsage,
                System::nanoTime,
                arbitrationExecutor);
    }

    /** @param claimClock returns the nanoseconds by which a {@link ShareClaim} expires */
    MemoryManager(
            long heapCapacityBytes,
            long directCapacityBytes,
            LongSupplier measureDirectBytes,
            DoubleSupplier measureHeapUsage,
            LongSupplier claimClock,
            Executor arbitrationExecutor) {
        this.measureHeapUsage = measureHeapUsage;
        this.headroom = new HeapHeadroom(
                (double) heapCapacityBytes / HEAP_CAPACITY_FRACTION, measureHeapUsage, System::nanoTime);
        this.heap =
                new MemoryPool("heap", heapCapacityBytes, () -> Long.MAX_VALUE, claimClock, this::requestArbitration);
        this.direct = new MemoryPool(
                "direct",
                directCapacityBytes,
                () -> directCapacityBytes - measureDirectBytes.getAsLong(),
                claimClock,
                this::requestArbitration);
        this.arbitrationExecutor = arbitrationExecutor;
        this.caches = new CopyOnWriteArrayList<>();
        this.cancellationHandler = null;
        this.requestBytesByPool = Map.of();
    }

    private MemoryManager(MemoryManager original, @Nullable Consumer<MergepoolException> cancellationHandler) {
        this.measureHeapUsage = original.measureHeapUsage;
        this.headroom = original.headroom;
        this.heap = original.heap;
        this.direct = original.direct;
        this.arbitrationExecutor = original.arbitrationExecutor;
        this.caches = original.caches;
        this.cancellationHandler = cancellationHandler;
        this.requestBytesByPool = original.requestBytesByPool.isEmpty()
                ? Map.of(heap, new RequestBytes(), direct, new RequestBytes())
                : original.requestBytesByPool;
    }

    /** Returns a view whose reservations belong to one request, which fails finally if their sum can never fit. */
    public MemoryManager createRequestView() {
        return new MemoryManager(this, cancellationHandler);
    }

    /** Like {@link #createRequestView}, and each reservation starts with {@code handler} as its cancellation handler. A view of a view is of the same request. */
    public MemoryManager withCancellationHandler(Consumer<MergepoolException> handler) {
        return new MemoryManager(this, handler);
    }

    /**
     * Sets whether this view's request is a write between its first rows and its commit. It then leaves nothing free for a larger write,
     * because each of its many reservations could be refused for that. Has no effect unless this is the view of a request.
     */
    public void setCollectsRows(boolean collectsRows) {
        requestBytesByPool.values().forEach(request -> request.collectsRows = collectsRows);
    }

    /** Returns a manager of this JVM's heap and direct memory, with a thread of its own. Sets the soft heap limit unless the user has. */
    public static MemoryManager createForProcess() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (Set.of(VMOption.Origin.DEFAULT, VMOption.Origin.ERGONOMIC)
                .contains(jvm.getVMOption(SOFT_HEAP_LIMIT_OPTION).getOrigin())) {
            jvm.setVMOption(
                    SOFT_HEAP_LIMIT_OPTION, Long.toString((long) (HeapHeadroom.SOFT_HEAP_LIMIT_FRACTION * heapBytes)));
        }
        long directBytes = Long.parseLong(jvm.getVMOption("MaxDirectMemorySize").getValue());
        BufferPoolMXBean directBuffers = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .findFirst()
                .orElseThrow();
        MemoryManager manager = new MemoryManager(
                (long) (HEAP_CAPACITY_FRACTION * heapBytes),
                // The JVM's default of 0 stands for the heap limit.
                (long) (DIRECT_CAPACITY_FRACTION * (directBytes == 0 ? heapBytes : directBytes)),
                directBuffers::getTotalCapacity,
                // The other collectors free nothing until an allocation needs it, so no wait would lower the usage.
                Boolean.parseBoolean(jvm.getVMOption("UseZGC").getValue()) ? MemoryManager::measureHeapUsage : () -> 0,
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("memory-arbitrator").daemon().factory()));
        manager.createReservation(NO_TENANT, MemoryUse.METADATA).forceReserveBytes(PROCESS_HEAP_BYTES);
        manager.createReservation(NO_TENANT, MemoryUse.NETWORK)
                .forceReserveBytes(Math.min(PROCESS_DIRECT_BYTES, manager.direct.capacityBytes / 8));
        return manager;
    }

    private static double measureHeapUsage() {
        Runtime runtime = Runtime.getRuntime();
        return (double) (runtime.totalMemory() - runtime.freeMemory()) / (double) runtime.maxMemory();
    }

    /** Returns a manager that refuses nothing, for tests and tools. */
    public static MemoryManager createUnlimited() {
        return new MemoryManager(1L << 50, 1L << 50, Runnable::run);
    }

    public MemoryReservation createReservation(String tenantName, MemoryUse use) {
        return createReservation(tenantName, use, Long.MAX_VALUE);
    }

    /**
     * Returns an empty reservation that counts against the tenant.
     *
     * @param limitBytes the size above which the reservation and its children fail with QUERY_LIMIT_EXCEEDED
     */
    public MemoryReservation createReservation(String tenantName, MemoryUse use, long limitBytes) {
        MemoryPool pool = getPool(use);
        MemoryReservation reservation = new MemoryReservation(
                pool,
                pool.getTenant(tenantName),
                use,
                Math.min(limitBytes, pool.getMaxShareBytes()),
                Objects.requireNonNullElseGet(requestBytesByPool.get(pool), RequestBytes::new),
                null);
        if (cancellationHandler != null) {
            reservation.setCancellationHandler(cancellationHandler);
        }
        return reservation;
    }

    /**
     * Gives a heap cache the memory that no reservation needs, up to {@code maxCapacityFraction} of the capacity. It
     * replaces an earlier cache with the same {@code name}.
     *
     * @param setLimitBytes evicts down to the given size. It is called before this method returns, and later on the
     *     manager's thread
     */
    public void registerCache(
            String name, double maxCapacityFraction, LongSupplier getUsedBytes, LongConsumer setLimitBytes) {
        caches.removeIf(cache -> cache.name().equals(name));
        caches.add(new Cache(name, (long) (maxCapacityFraction * heap.capacityBytes), getUsedBytes, setLimitBytes));
        resizeCaches();
    }

    /**
     * Call before work that allocates about {@code sizeBytes}, on a thread that may block. Large work waits briefly while
     * garbage fills the heap, because the collector would otherwise stall every thread that allocates.
     */
    public void awaitHeapHeadroom(long sizeBytes) {
        headroom.awaitHeadroom(sizeBytes);
    }

    /**
     * Returns {@link #awaitHeapHeadroom} for the consecutive steps of one request. It stops waiting after its first timeout,
     * because a heap that stays full would delay every step by that timeout. Not thread-safe.
     */
    public LongConsumer createHeadroomWaiter() {
        return new LongConsumer() {
            private boolean hasTimedOut;

            @Override
            public void accept(long sizeBytes) {
                hasTimedOut = hasTimedOut || !headroom.awaitHeadroom(sizeBytes);
            }
        };
    }

    /** Returns whether so little of the heap is free, garbage included, that allocations are about to stall. */
    public boolean isHeapNearlyFull() {
        return measureHeapUsage.getAsDouble() > NEARLY_FULL_FRACTION;
    }

    public long getHeapCapacityBytes() {
        return heap.capacityBytes;
    }

    /** Returns the bytes that all tenants have reserved for {@code use}. */
    public long getReservedBytes(MemoryUse use) {
        return getPool(use).getTenants().stream()
                .mapToLong(tenant -> tenant.getBytes(use))
                .sum();
    }

    MemoryPool getPool(MemoryUse use) {
        return use == MemoryUse.NETWORK ? direct : heap;
    }

    private void requestArbitration() {
        if (!isArbitrationRequested.getAndSet(true)) {
            arbitrationExecutor.execute(this::arbitrateMemory);
        }
    }

    private synchronized void arbitrateMemory() {
        isArbitrationRequested.set(false);
        resizeCaches();
        heap.cancelExcessReservations();
        direct.cancelExcessReservations();
    }

    /** Leaves one step free, by which reservations may grow before the next arbitration. */
    private synchronized void resizeCaches() {
        double availableBytes = Math.max(0, heap.capacityBytes - heap.getReservedBytes() - heap.stepBytes);
        long totalMaxBytes = caches.stream().mapToLong(Cache::maxBytes).sum();
        double scale = Math.min(1, availableBytes / Math.max(1, totalMaxBytes));
        caches.forEach(cache -> cache.setLimitBytes().accept((long) (scale * cache.maxBytes())));
    }
}
