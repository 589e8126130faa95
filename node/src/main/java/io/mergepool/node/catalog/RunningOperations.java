package io.mergepool.node.catalog;

import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.OperationScope;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * This node's operations that rely on a condition in the catalog. An operation is registered before it checks its condition,
 * so a change of the catalog either refuses it or finds it here and waits. Thread-safe.
 */
public final class RunningOperations {
    private record Operation(OperationScope scope, Predicate<CatalogSnapshot> condition, CompletableFuture<Void> end) {}

    private final Set<Operation> operations = ConcurrentHashMap.newKeySet();

    public static OperationScope selectTable(long tableId) {
        return OperationScope.newBuilder().setTableId(tableId).build();
    }

    public static OperationScope selectTenant(String tenantName) {
        return OperationScope.newBuilder().setTenantName(tenantName).build();
    }

    /** @param start checks the catalog and starts the operation */
    public <T> CompletableFuture<T> runOperation(
            OperationScope scope, Predicate<CatalogSnapshot> condition, Supplier<CompletableFuture<T>> start) {
        Operation operation = new Operation(scope, condition, new CompletableFuture<>());
        operations.add(operation);
        return Futures.startOperation(start).whenComplete((_, _) -> {
            operations.remove(operation);
            operation.end.complete(null);
        });
    }

    /** Completes when the operations of the selected scopes whose condition is false in {@code snapshot} have ended. */
    public CompletableFuture<Void> awaitOutdatedOperations(
            Predicate<OperationScope> isSelected, CatalogSnapshot snapshot) {
        return CompletableFuture.allOf(operations.stream()
                .filter(operation -> isSelected.test(operation.scope) && !operation.condition.test(snapshot))
                .map(Operation::end)
                .toArray(CompletableFuture[]::new));
    }
}
