package io.mergepool.shard.wal;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.mergepool.memory.MemoryReservation;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Divides a limit on the bytes of records among tenants. The tenant that holds least goes first, and tenants that hold equally take
 * turns. A request is granted while its tenant holds less than twice what is free, so a large one never waits for the limit to
 * drain, and the last one may exceed the limit. Leader loop only.
 */
final class RecordBudget {
    /**
     * @param startNanos orders the requests of one tenant
     * @param grantHandler runs once the bytes are held, until {@link #releaseBytes}
     */
    record Request(String tenantName, long sizeBytes, long startNanos, Runnable grantHandler) {}

    /** A record is in memory as its request and in the body of its slot. {@link StreamLeader} reserves its sections. */
    static final int COPY_COUNT = 2;

    /** One tenant alone stops at two thirds of a limit. */
    static final int SHARE_TO_FREE_RATIO = 2;

    private final long limitBytes;
    private final MemoryReservation memory;
    private final Map<String, Long> heldBytesByTenant = new HashMap<>();
    /** In the order of the tenants' turns. Each queue is sorted by {@code startNanos}, and none is empty. */
    private final Map<String, SetMultimap<Long, Request>> queuesByTenant = new LinkedHashMap<>();

    private long heldBytes;

    RecordBudget(long limitBytes, MemoryReservation memory) {
        this.limitBytes = limitBytes;
        this.memory = memory;
    }

    void addRequest(Request request) {
        queuesByTenant
                .computeIfAbsent(
                        request.tenantName(),
                        _ -> MultimapBuilder.treeKeys().linkedHashSetValues(1).build())
                .put(request.startNanos(), request);
        grantRequests();
    }

    /** Does nothing if {@code request} is granted. */
    void removeRequest(Request request) {
        SetMultimap<Long, Request> queue = queuesByTenant.get(request.tenantName());
        if (queue != null && queue.remove(request.startNanos(), request) && queue.isEmpty()) {
            queuesByTenant.remove(request.tenantName());
        }
    }

    /** Holds the bytes of a record that has arrived without a grant, unless twice the limit is held already. */
    boolean tryAddArrivedBytes(String tenantName, long sizeBytes) {
        boolean hasRoom = heldBytes < 2 * limitBytes;
        if (hasRoom) {
            memory.forceReserveBytes(COPY_COUNT * sizeBytes);
            addBytes(tenantName, sizeBytes);
        }
        return hasRoom;
    }

    void releaseBytes(String tenantName, long sizeBytes) {
        memory.releaseBytes(COPY_COUNT * sizeBytes);
        addBytes(tenantName, -sizeBytes);
        grantRequests();
    }

    private void addBytes(String tenantName, long changeBytes) {
        heldBytes += changeBytes;
        heldBytesByTenant.merge(tenantName, changeBytes, Long::sum);
        heldBytesByTenant.remove(tenantName, 0L);
    }

    private long getHeldBytes(String tenantName) {
        return heldBytesByTenant.getOrDefault(tenantName, 0L);
    }

    private void grantRequests() {
        while (!queuesByTenant.isEmpty()) {
            Map.Entry<String, SetMultimap<Long, Request>> next = Collections.min(
                    queuesByTenant.entrySet(), Comparator.comparingLong(entry -> getHeldBytes(entry.getKey())));
            SetMultimap<Long, Request> queue = next.getValue();
            Request request = queue.values().iterator().next();
            if (!tryReserveMemory(request)) {
                return;
            }
            queue.remove(request.startNanos(), request);
            queuesByTenant.remove(request.tenantName());
            if (!queue.isEmpty()) {
                queuesByTenant.put(request.tenantName(), queue);
            }
            addBytes(request.tenantName(), request.sizeBytes());
            request.grantHandler().run();
        }
    }

    private boolean tryReserveMemory(Request request) {
        long tenantBytes = getHeldBytes(request.tenantName());
        if (tenantBytes >= SHARE_TO_FREE_RATIO * (limitBytes - heldBytes)) {
            return false;
        }
        // The requests that fill this node's memory may be waiting for this very record.
        if (tenantBytes == 0) {
            memory.forceReserveBytes(COPY_COUNT * request.sizeBytes());
            return true;
        }
        return memory.tryReserveBytes(COPY_COUNT * request.sizeBytes());
    }
}
