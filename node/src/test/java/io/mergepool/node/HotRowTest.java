package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@SlowTest
class HotRowTest {
    private static final int PRODUCER_COUNT = 8;

    /** Two clients send each request, so chains contain repeats, whose successors must not be logged. */
    @Test
    void countsEachConcurrentIncrementOnce(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<StorageNode> nodes = List.of(group.startNode("a"), group.startNode("b"));
            String token = group.createTenant("shop");
            MergepoolClient reader = group.connect(nodes.getFirst(), token);
            reader.execute("CREATE TABLE stock (id BIGINT PRIMARY KEY, sold BIGINT)");
            reader.execute("INSERT INTO stock VALUES (1, 0)");

            List<Future<List<Long>>> rowCounts = new ArrayList<>();
            for (int index = 0; index < 2 * PRODUCER_COUNT; index++) {
                MergepoolClient client = group.connect(nodes.get(index % 3 % 2), token);
                String producerId = "producer-" + index % PRODUCER_COUNT;
                rowCounts.add(executor.submit(() -> LongStream.rangeClosed(1, 30)
                        .mapToObj(batchNumber -> client.executeWithId(
                                producerId,
                                batchNumber,
                                "UPDATE stock SET sold = sold + 1 WHERE id = 1 AND sold < 200"))
                        .toList()));
            }

            long totalRowCount = 0;
            for (int index = 0; index < PRODUCER_COUNT; index++) {
                List<Long> producerRowCounts = rowCounts.get(index).get();
                assertThat(rowCounts.get(PRODUCER_COUNT + index).get()).isEqualTo(producerRowCounts);
                totalRowCount +=
                        producerRowCounts.stream().mapToLong(Long::longValue).sum();
            }
            assertThat(totalRowCount).isEqualTo(200);
            assertThat(reader.queryRows("SELECT sold FROM stock")).isEqualTo(List.of(List.of(200L)));
        }
    }

    @Test
    void reportsNoResultOfRowThatIsNeverCommitted(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            MergepoolClient client = group.connect(group.startNode("a"), group.createTenant("shop"));
            client.execute("CREATE TABLE stock (id BIGINT PRIMARY KEY, sold BIGINT)");
            client.execute("INSERT INTO stock VALUES (1, 0)");
            CompletableFuture<Void> arrival = new CompletableFuture<>();
            CompletableFuture<Void> release = new CompletableFuture<>();
            group.runBeforeNextStatementRecord(() -> {
                arrival.complete(null);
                release.join();
            });
            // This statement offers sold = 5 to the next ones, and is then evaluated again and changes nothing.
            Future<Long> head =
                    executor.submit(() -> client.execute("UPDATE stock SET sold = 5 WHERE id = 1 AND sold = 0"));
            arrival.join();
            client.execute("INSERT INTO stock VALUES (1, 100)");

            List<Future<Long>> rowCounts = Stream.of(
                            "UPDATE stock SET sold = sold + 1 + 0 / (sold - 5) WHERE id = 1",
                            "UPDATE stock SET sold = sold + 1 WHERE id = 1 AND sold >= 100",
                            "DELETE FROM stock WHERE id = 1 AND sold < 100")
                    .map(sql -> executor.submit(() -> client.execute(sql)))
                    .toList();
            // They get this time to be evaluated on the uncommitted row.
            Thread.sleep(300);
            release.complete(null);

            assertThat(head.get()).isZero();
            assertThat(rowCounts).map(Future::get).containsExactly(1L, 1L, 0L);
            assertThat(client.queryRows("SELECT sold FROM stock")).isEqualTo(List.of(List.of(102L)));
        }
    }
}
