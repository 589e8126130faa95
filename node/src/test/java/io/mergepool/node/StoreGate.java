package io.mergepool.node;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Delays a {@link TestGroup}'s store requests of one method whose key contains {@code keyPart}.
 *
 * @param arrival completes at the first such request
 * @param release lets the requests proceed, or fails them
 */
record StoreGate(
        Predicate<String> isSelectedNode,
        String methodName,
        String keyPart,
        CompletableFuture<Void> arrival,
        CompletableFuture<Void> release,
        AtomicInteger requestCount) {
    StoreGate(Predicate<String> isSelectedNode, String methodName, String keyPart) {
        this(
                isSelectedNode,
                methodName,
                keyPart,
                new CompletableFuture<>(),
                new CompletableFuture<>(),
                new AtomicInteger());
    }

    boolean isHolding(String nodeName, String requestMethodName, Object key) {
        return isSelectedNode.test(nodeName)
                && methodName.equals(requestMethodName)
                && key.toString().contains(keyPart);
    }

    CompletableFuture<?> delayRequest(Callable<CompletableFuture<?>> request) {
        requestCount.incrementAndGet();
        arrival.complete(null);
        return release.thenCompose(_ -> {
            try {
                return request.call();
            } catch (Exception error) {
                throw new IllegalStateException(error);
            }
        });
    }
}
