package io.mergepool.shard.wal;

import com.google.common.collect.Sets;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ReservationRequest;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The receiving side of the flow control of commit records, for all streams that this node leads. A record arrives within its
 * sender's window, or after a reservation, and is counted until its call is answered. {@link OutboundRecords} is the sending side.
 * Leader loop only, except {@link #getWindowBytes}.
 */
final class InboundRecords {
    /** Granted, and its record has yet to arrive. */
    private record Reservation(RecordBudget budget, ReservationRequest request, EventLoop.Timer expiry) {}

    private static final int WINDOW_DIVISOR = 24;
    private static final long MAX_WINDOW_BYTES = 16L << 20;
    private static final int MAX_MEMBER_COUNT = 100;

    private static final int BUDGET_DIVISOR = 16;
    private static final long MAX_BUDGET_BYTES = 256L << 20;

    /** The sender then checks whether its write is cancelled, and asks again. A stopped sender thus soon leaves the queue. */
    static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(1);

    /** Extends the arrival timeout, for a transfer at 20 MB a second. */
    private static final Duration ARRIVAL_TIMEOUT_PER_BYTE = Duration.ofNanos(50);

    private final EventLoop loop;
    private final long capacityBytes;
    private final long budgetBytes;
    /** For the records that other members may send at any time. */
    private final MemoryReservation windowMemory;

    private final MemoryReservation recordMemory;

    // A record waits only behind others of its kind.
    private final RecordBudget smallRecords;
    private final RecordBudget largeRecords;
    private final RecordBudget recordsWithoutRows;

    private final Map<Long, Reservation> reservationsById = new HashMap<>();
    private final Set<CompletableFuture<LogResponse>> callsInBudgets = Sets.newIdentityHashSet();
    private long nextReservationId;
    private long usedWindowBytes;
    private volatile long windowBytes;

    /** @param firstReservationId random, so that no node takes the reservation of another for its own */
    InboundRecords(HostContext host, long capacityBytes, long firstReservationId) {
        this.nextReservationId = firstReservationId;
        this.loop = host.environment.leaderLoop();
        this.capacityBytes = capacityBytes;
        this.budgetBytes = Math.min(MAX_BUDGET_BYTES, capacityBytes / BUDGET_DIVISOR);
        MemoryManager manager = host.environment.memory();
        // No wait frees it, which is what METADATA tells the manager.
        this.windowMemory = manager.createReservation(MemoryManager.NO_TENANT, MemoryUse.METADATA);
        this.recordMemory = manager.createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
        this.smallRecords = new RecordBudget(budgetBytes, recordMemory);
        this.largeRecords = new RecordBudget(budgetBytes / 2, recordMemory);
        this.recordsWithoutRows = new RecordBudget(budgetBytes / 8, recordMemory);
        this.windowBytes = computeMinWindowBytes();
        var _ = host.termination.thenRun(() -> {
            windowMemory.close();
            recordMemory.close();
        });
    }

    /** Returns the window that a leader like this one gives in the largest group. Thread-safe. */
    long computeMinWindowBytes() {
        return computeWindowBytes(MAX_MEMBER_COUNT);
    }

    private long computeWindowBytes(int memberCount) {
        return Math.min(MAX_WINDOW_BYTES, capacityBytes / WINDOW_DIVISOR / memberCount);
    }

    /** @param memberCount the nodes that may send records, this one included */
    void reserveWindows(int memberCount, boolean isLeading) {
        long newWindowBytes = computeWindowBytes(memberCount);
        windowMemory.setBytes(isLeading ? newWindowBytes * (memberCount - 1) : 0);
        windowBytes = newWindowBytes;
    }

    /** Returns the bytes of the unanswered records without a reservation that each node may have sent to this one. */
    long getWindowBytes() {
        return windowBytes;
    }

    /** Returns the limit for the records of all tenants that are not large. */
    long getBudgetBytes() {
        return budgetBytes;
    }

    /** Returns the size above which a record counts toward the limit for large ones. */
    long getMaxSmallRecordBytes() {
        return budgetBytes / 4;
    }

    private RecordBudget selectBudget(long sizeBytes, boolean hasRows) {
        if (!hasRows) {
            return recordsWithoutRows;
        }
        return sizeBytes > getMaxSmallRecordBytes() ? largeRecords : smallRecords;
    }

    /** Completes {@code result} with a reservation_id, or with a refusal after the queue's timeout. */
    void reserveBytes(ReservationRequest request, CompletableFuture<LogResponse> result) {
        RecordBudget budget = selectBudget(request.getSizeBytes(), request.getHasRows());
        RecordBudget.Request queued = new RecordBudget.Request(
                request.getTenantName(),
                request.getSizeBytes(),
                loop.getNanoTime() - request.getWaitedNanos(),
                () -> grantReservation(budget, request, result));
        budget.addRequest(queued);
        if (!result.isDone()) {
            EventLoop.Timer timeout = loop.schedule(QUEUE_TIMEOUT, () -> result.complete(createRefusal()));
            // The end of the term completes it too.
            var _ = result.whenComplete((response, _) -> {
                timeout.cancel();
                if (response == null || response.hasRefusal()) {
                    budget.removeRequest(queued);
                }
            });
        }
    }

    private void grantReservation(
            RecordBudget budget, ReservationRequest request, CompletableFuture<LogResponse> result) {
        long id = nextReservationId++;
        Duration timeout = computeArrivalTimeout(request.getSizeBytes());
        reservationsById.put(id, new Reservation(budget, request, loop.schedule(timeout, () -> cancelReservation(id))));
        result.complete(LogResponse.newBuilder().setReservationId(id).build());
    }

    static Duration computeArrivalTimeout(long sizeBytes) {
        return ARRIVAL_TIMEOUT.plus(ARRIVAL_TIMEOUT_PER_BYTE.multipliedBy(sizeBytes));
    }

    /** Does nothing if the reservation's record has arrived. */
    void cancelReservation(long id) {
        Reservation reservation = reservationsById.remove(id);
        if (reservation != null) {
            reservation.expiry().cancel();
            releaseReservation(reservation);
        }
    }

    private static void releaseReservation(Reservation reservation) {
        reservation
                .budget()
                .releaseBytes(
                        reservation.request().getTenantName(),
                        reservation.request().getSizeBytes());
    }

    /** Counts the commit record of {@code request} until {@code result} is complete. Returns false if it must be refused instead. */
    boolean tryHoldRecord(LogRequest request, CompletableFuture<LogResponse> result) {
        long sizeBytes = request.getRecordBytes();
        Reservation reservation =
                request.hasReservationId() ? reservationsById.remove(request.getReservationId()) : null;
        if (reservation != null) {
            reservation.expiry().cancel();
            holdBudget(result, () -> releaseReservation(reservation));
            return true;
        }
        if ((!request.hasReservationId() && usedWindowBytes + sizeBytes <= capacityBytes / WINDOW_DIVISOR)
                || SafetyRule.RECORD_WAITS_FOR_LEADER_MEMORY.isRemoved()) {
            addWindowBytes(sizeBytes);
            var _ = result.whenComplete((_, _) -> addWindowBytes(-sizeBytes));
            return true;
        }
        // The reservation has expired, or the sender's window is outdated or omits calls that have timed out.
        String tenantName = request.getCommit().getRecord().getTenantName();
        RecordBudget budget = selectBudget(sizeBytes, OutboundRecords.hasRows(request.getCommit()));
        if (budget.tryAddArrivedBytes(tenantName, sizeBytes)) {
            holdBudget(result, () -> budget.releaseBytes(tenantName, sizeBytes));
            return true;
        }
        return false;
    }

    private void holdBudget(CompletableFuture<LogResponse> result, Runnable release) {
        callsInBudgets.add(result);
        var _ = result.whenComplete((_, _) -> {
            callsInBudgets.remove(result);
            release.run();
        });
    }

    /** Returns whether the record that {@code result} answers counts toward a budget, and not toward its sender's window. */
    boolean isInBudget(CompletableFuture<LogResponse> result) {
        return callsInBudgets.contains(result);
    }

    private void addWindowBytes(long changeBytes) {
        usedWindowBytes += changeBytes;
        recordMemory.forceReserveBytes(RecordBudget.COPY_COUNT * changeBytes);
    }

    static LogResponse createRefusal() {
        return LogResponse.newBuilder()
                .setRefusal(CommitMessages.createRefusal(new MergepoolException(
                        ErrorCode.NOT_OWNER,
                        ErrorReason.LEADER_MEMORY_FULL,
                        "The log's leader has no memory for more of the tenant's records")))
                .build();
    }
}
