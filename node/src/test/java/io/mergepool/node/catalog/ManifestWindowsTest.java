package io.mergepool.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.node.rpc.Futures;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ManifestWindowsTest {
    private final ManifestWindows windows = new ManifestWindows();
    private final BlockingQueue<CompletableFuture<Boolean>> requests = new LinkedBlockingQueue<>();

    @Test
    void boundsRequestsOfOneTenantWithoutDelayingAnother() throws InterruptedException {
        List<CompletableFuture<List<Boolean>>> calls =
                Stream.generate(this::startCall).limit(4).toList();

        for (int answeredCount = 0; answeredCount < 4 * 1000; answeredCount++) {
            CompletableFuture<Boolean> request = requests.take();
            assertThat(requests).hasSizeLessThan(256);
            assertThat(windows.runCall("other", 1000, () -> "started")).isEqualTo("started");
            request.complete(true);
        }

        assertThat(Futures.collectResults(calls).join())
                .allSatisfy(results -> assertThat(results).hasSize(1000));
    }

    private CompletableFuture<List<Boolean>> startCall() {
        return CompletableFuture.supplyAsync(
                () -> windows.runCall(
                        "shop",
                        1000,
                        () -> ManifestWindows.requestManifests(
                                CatalogSnapshot.listShardIds(1, 1000),
                                _ -> {
                                    CompletableFuture<Boolean> request = new CompletableFuture<>();
                                    requests.add(request);
                                    return request;
                                },
                                "read")),
                Thread::startVirtualThread);
    }
}
