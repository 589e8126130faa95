package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.mergepool.client.MergepoolClient;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@SlowTest
class MutationCancellationTest {

    /** The statement would run until its timeout of 300 s. One of the two coordinators is the shard's owner. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void stopsEvaluatingUpdateThatClientHasCancelled(int coordinatorIndex, @TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode owner = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient client = group.connect(owner, token);
            client.execute("CREATE TABLE notes (id INT PRIMARY KEY, body VARCHAR) WITH (shard_count = 1)");
            client.execute("INSERT INTO notes VALUES (1, ?)", "a".repeat(1_000_000));
            MergepoolClient coordinator =
                    group.connect(List.of(owner, group.startNode("b")).get(coordinatorIndex), token);
            String sql = IntStream.range(0, 5000)
                    .mapToObj(index -> "body NOT LIKE '%" + "a_".repeat(50) + index + "%'")
                    .collect(Collectors.joining(" AND ", "UPDATE notes SET body = NULL WHERE id = 1 AND ", ""));

            try (Context.CancellableContext call = Context.ROOT.withCancellation()) {
                var _ = CompletableFuture.runAsync(
                        call.wrap(() -> {
                            coordinator.execute(sql);
                        }),
                        Thread::startVirtualThread);
                waitUntil(
                        group,
                        statements -> statements.stream()
                                .anyMatch(statement -> statement.getProgress().getEvaluationCount() > 0));
                // The evaluation reads the row and reaches the condition in this time.
                Thread.sleep(Duration.ofSeconds(2));
            }

            waitUntil(group, List::isEmpty);
            assertThat(client.queryRows("SELECT count(body) FROM notes")).containsExactly(List.of(1L));
        }
    }

    private static void waitUntil(TestGroup group, Predicate<List<QueryStatus>> condition) throws InterruptedException {
        while (!condition.test(group.getAdmin()
                .callAdmin(AdminServiceGrpc.getSelectQueriesMethod(), QuerySelection.getDefaultInstance())
                .getQueriesList())) {
            Thread.sleep(Duration.ofMillis(50));
        }
    }
}
