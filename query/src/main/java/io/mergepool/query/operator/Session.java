package io.mergepool.query.operator;

import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.Warehouse;
import java.util.function.BooleanSupplier;

/**
 * What one client call may use.
 *
 * @param cancellationCheck returns whether the client has abandoned the call
 */
public record Session(
        Warehouse warehouse,
        SqlLimits limits,
        MemoryManager memory,
        String tenantName,
        BooleanSupplier cancellationCheck) {
    /** Returns a reservation of the tenant. One for a statement has the limit of a statement. */
    public MemoryReservation createReservation(MemoryUse use) {
        return memory.createReservation(
                tenantName, use, use == MemoryUse.STATEMENT ? limits.queryMemoryBytes() : Long.MAX_VALUE);
    }
}
