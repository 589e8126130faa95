package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadEventLoopTest {
    @Test
    void runsUnorderedTaskOnCallerOnlyWhileNoTaskIsRunning() {
        try (ThreadEventLoop loop = new ThreadEventLoop("loop", Throwable::printStackTrace)) {
            List<String> events = new ArrayList<>();
            CompletableFuture<Void> end = new CompletableFuture<>();

            loop.executeUnordered(() -> {
                for (String name : List.of("next", "nested")) {
                    loop.executeUnordered(() ->
                            events.add(name + " on " + Thread.currentThread().getName()));
                }
                CompletableFuture.runAsync(() -> loop.executeUnordered(() -> {
                            events.add("concurrent on " + Thread.currentThread().getName());
                            end.complete(null);
                        }))
                        .join();
                events.add("first on " + Thread.currentThread().getName());
            });
            end.join();

            assertThat(events)
                    .containsExactly(
                            "first on " + Thread.currentThread().getName(),
                            "next on " + Thread.currentThread().getName(),
                            "nested on loop",
                            "concurrent on loop");
        }
    }
}
