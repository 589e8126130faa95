package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients append unique ids to one object with If-Match while servers stop, lose their disks and are cut off. The
 * object's value is then its whole history, so linearizability can be checked without a search.
 */
@Timeout(240)
@SlowTest
final class LinearizabilityTest {
    /** A read that returned {@code ids}, or a write that was acknowledged with them. */
    private record Observation(long startNanos, long endNanos, String ids, boolean isWrite) {}

    private static final int CLIENT_COUNT = 4;

    private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
    private final AtomicInteger lastId = new AtomicInteger();
    private final AtomicInteger acknowledgedWriteCount = new AtomicInteger();
    private volatile boolean isStopped;

    @Test
    void conditionalWritesAreLinearizableUnderFaults(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            ObjectStore store = cluster.createClient();
            store.put("register", encodeText(";")).join();
            List<Future<?>> clients = new ArrayList<>();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                // Three clients stay with one server each, even while it is cut off.
                ObjectStore client = index < 3 ? cluster.createClient(Duration.ZERO, index) : store;
                clients.add(executor.submit(() -> runClient(client)));
            }
            try {
                injectFaults(cluster);
            } finally {
                isStopped = true;
            }
            for (Future<?> client : clients) {
                client.get();
            }
            assertThat(findViolations(List.copyOf(observations), ObjectStoreContract.readText(store, "register")))
                    .isEmpty();
        }
    }

    private void injectFaults(TestCluster cluster) throws IOException {
        for (int faultIndex = 0; faultIndex < 6; faultIndex++) {
            waitForWrites();
            int target = (cluster.waitForLeader() + faultIndex / 3) % 3;
            if (faultIndex % 3 == 0) {
                cluster.isolateServer(target);
            } else {
                cluster.stopServer(target);
            }
            if (faultIndex % 3 == 2) {
                cluster.deleteDisk(target);
            }
            waitForWrites();
            cluster.healNetwork();
            cluster.startAll();
        }
        cluster.stopAll();
        cluster.startAll();
        waitForWrites();
    }

    private void waitForWrites() {
        int expectedCount = acknowledgedWriteCount.get() + 20;
        TestCluster.waitUntil("more writes are acknowledged", () -> acknowledgedWriteCount.get() >= expectedCount);
    }

    private void runClient(ObjectStore store) {
        while (!isStopped) {
            try {
                long readNanos = System.nanoTime();
                ObjectStore.StoredObject current = store.get("register").join().orElseThrow();
                String ids = new String(current.body(), StandardCharsets.UTF_8);
                long writeNanos = System.nanoTime();
                observations.add(new Observation(readNanos, writeNanos, ids, false));
                String newIds = ids + lastId.incrementAndGet() + ";";
                if (store.putIfMatch("register", encodeText(newIds), current.etag())
                        .join()
                        .isPresent()) {
                    observations.add(new Observation(writeNanos, System.nanoTime(), newIds, true));
                    acknowledgedWriteCount.incrementAndGet();
                }
            } catch (CompletionException error) {
                assertThat(MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE))
                        .as("%s", error)
                        .isTrue();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
            }
        }
    }

    /** Every value must be a prefix of the final one, and no operation may precede one that ended before it started. */
    private static List<String> findViolations(List<Observation> history, String finalIds) {
        List<String> violations = new ArrayList<>();
        for (Observation later : history) {
            if (!finalIds.startsWith(later.ids())) {
                violations.add("lost: " + later);
            }
            int maxEarlierLength = later.ids().length() - (later.isWrite() ? 1 : 0);
            if (history.stream()
                    .anyMatch(earlier -> earlier.endNanos() - later.startNanos() < 0
                            && earlier.ids().length() > maxEarlierLength)) {
                violations.add("stale: " + later);
            }
        }
        return violations;
    }

    @Test
    void checkerFindsLostWriteAndStaleRead() {
        Observation write = new Observation(0, 1, ";1;", true);

        assertThat(findViolations(List.of(write), ";2;"))
                .singleElement()
                .asString()
                .startsWith("lost");
        assertThat(findViolations(List.of(write, new Observation(2, 3, ";", false)), ";1;"))
                .singleElement()
                .asString()
                .startsWith("stale");
    }
}
