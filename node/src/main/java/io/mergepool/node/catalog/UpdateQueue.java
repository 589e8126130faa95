package io.mergepool.node.catalog;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The waiting updates of a catalog: first those of the group and the operator, then the tenants' in turns. For one thread. */
final class UpdateQueue<T> {
    private final Deque<T> controlUpdates = new ArrayDeque<>();
    private final SequencedMap<String, Deque<T>> updatesByTenantName = new LinkedHashMap<>();

    /** @param tenantName null unless the update is a tenant's statement */
    void addUpdate(@Nullable String tenantName, T update) {
        (tenantName == null ? controlUpdates : updatesByTenantName.computeIfAbsent(tenantName, _ -> new ArrayDeque<>()))
                .add(update);
    }

    @Nullable
    T pollUpdate() {
        if (!controlUpdates.isEmpty() || updatesByTenantName.isEmpty()) {
            return controlUpdates.poll();
        }
        Map.Entry<String, Deque<T>> tenant = updatesByTenantName.pollFirstEntry();
        T update = tenant.getValue().remove();
        if (!tenant.getValue().isEmpty()) {
            updatesByTenantName.put(tenant.getKey(), tenant.getValue());
        }
        return update;
    }
}
