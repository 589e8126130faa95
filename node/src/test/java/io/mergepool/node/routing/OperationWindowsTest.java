package io.mergepool.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OperationWindowsTest {
    private final OperationWindows windows = new OperationWindows(10, Runnable::run);
    private final Map<String, CompletableFuture<Void>> startedRequests = new LinkedHashMap<>();

    private CompletableFuture<Void> runRequest(String tenantName, String requestName) {
        return windows.runRequest(
                tenantName, 10, () -> startedRequests.computeIfAbsent(requestName, _ -> new CompletableFuture<>()));
    }

    @Test
    void delaysOnlyTenantWithFullWindowAndSkipsCancelledRequests() throws Exception {
        CompletableFuture<Void> first = runRequest("a", "first");
        CompletableFuture<Void> cancelled;
        try (Context.CancellableContext call = Context.ROOT.withCancellation()) {
            cancelled = call.call(() -> runRequest("a", "cancelled"));
        }
        var _ = runRequest("a", "third");
        var _ = runRequest("a", "fourth");
        var _ = runRequest("b", "other");
        assertThat(startedRequests.keySet()).containsExactly("first", "other");

        startedRequests.get("first").completeExceptionally(new IllegalStateException());

        assertThat(startedRequests.keySet()).containsExactly("first", "other", "third");
        assertThat(first).isCompletedExceptionally();
        assertThat(cancelled).isCompletedExceptionally();
    }
}
