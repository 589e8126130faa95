package io.mergepool.shard.wal;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A queue for each tenant, served by self-clocked fair queueing: tenants get equal sums of cost, so a cheap element passes the
 * expensive ones of other tenants, and no element starves. An operation takes logarithmic time in the tenants. For one thread.
 */
final class FairQueue<T> {
    private final class TenantQueue {
        final SequencedSet<T> elements = new LinkedHashSet<>();
        /** The virtual time at which the first element is due. */
        long dueTime;

        long sequence;
    }

    private final Function<T, String> getTenantName;
    private final ToLongFunction<T> getCost;
    /** No queue is empty. */
    private final Map<String, TenantQueue> queuesByTenant = new HashMap<>();

    private final NavigableSet<TenantQueue> schedule = new TreeSet<>(
            Comparator.<TenantQueue>comparingLong(queue -> queue.dueTime).thenComparingLong(queue -> queue.sequence));
    private long virtualTime;
    private long lastSequence;

    FairQueue(Function<T, String> getTenantName, ToLongFunction<T> getCost) {
        this.getTenantName = getTenantName;
        this.getCost = getCost;
    }

    boolean isEmpty() {
        return schedule.isEmpty();
    }

    /** Does nothing if {@code element} is queued. */
    void addElement(T element) {
        TenantQueue queue = queuesByTenant.computeIfAbsent(getTenantName.apply(element), _ -> new TenantQueue());
        if (queue.elements.add(element) && queue.elements.size() == 1) {
            scheduleQueue(queue);
        }
    }

    private void scheduleQueue(TenantQueue queue) {
        queue.dueTime = virtualTime + getCost.applyAsLong(queue.elements.getFirst());
        queue.sequence = ++lastSequence;
        schedule.add(queue);
    }

    /** Does nothing unless {@code element} is queued. Its tenant keeps its due time. */
    void removeElement(T element) {
        TenantQueue queue = isEmpty() ? null : queuesByTenant.get(getTenantName.apply(element));
        if (queue != null && queue.elements.remove(element) && queue.elements.isEmpty()) {
            queuesByTenant.remove(getTenantName.apply(element));
            schedule.remove(queue);
        }
    }

    /** The queue must not be empty. */
    T removeFirst() {
        TenantQueue queue = schedule.removeFirst();
        virtualTime = queue.dueTime;
        T element = queue.elements.removeFirst();
        if (queue.elements.isEmpty()) {
            queuesByTenant.remove(getTenantName.apply(element));
        } else {
            scheduleQueue(queue);
        }
        return element;
    }
}
