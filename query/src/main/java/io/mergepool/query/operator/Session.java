package io.mergepool.query.operator;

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
        MemoryAccount nodeMemory,
        String tenantName,
        BooleanSupplier cancellationCheck) {}
