package io.mergepool.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.QueryCaller;
import io.mergepool.query.RunningStatement;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OperationWindowsTest {
    private final OperationWindows windows = new OperationWindows(10, Duration.ofHours(1), Runnable::run);
    private final Map<String, CompletableFuture<Void>> startedRequests = new LinkedHashMap<>();

    private CompletableFuture<Void> runRequest(String tenantName, String requestName) {
        return windows.runRequest(
                tenantName, 10, _ -> startedRequests.computeIfAbsent(requestName, _ -> new CompletableFuture<>()));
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

    @Test
    void cancellationOfCallOrStatementEndsWaitWhileWindowIsFull() throws Exception {
        var _ = runRequest("a", "first");
        Context.CancellableContext call = Context.ROOT.withCancellation();
        CompletableFuture<Void> ingest = call.call(() -> runRequest("a", "ingest"));
        RunningStatement statement = new RunningStatement(1, new QueryCaller("a", 1, () -> {}), "INSERT", _ -> {});
        CompletableFuture<Void> insert = statement.callCommit(() -> runRequest("a", "insert"));
        MergepoolException error = new MergepoolException(ErrorCode.QUERY_LIMIT_EXCEEDED, "Cancelled");

        call.close();
        var _ = statement.cancelStatement(error, Duration.ZERO);

        assertThat(ingest).isCompletedExceptionally();
        assertThat(insert.exceptionNow()).isSameAs(error);
        startedRequests.get("first").complete(null);
        var _ = runRequest("a", "last");
        assertThat(startedRequests.keySet()).containsExactly("first", "last");
    }

    @Test
    void waitEndsAtTimeout() {
        OperationWindows shortWindows = new OperationWindows(1, Duration.ofMillis(1), Runnable::run);
        var _ = shortWindows.runRequest("a", 1, _ -> new CompletableFuture<>());

        Throwable error = shortWindows
                .runRequest("a", 1, _ -> new CompletableFuture<>())
                .handle((_, failure) -> failure)
                .join();

        assertThat(GrpcErrors.toMergepoolException(error).getCode()).isEqualTo(ErrorCode.RETRY_LATER);
    }
}
