package io.mergepool.node.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.TestCatalogs;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.ShardResults;
import io.mergepool.query.TableDefinition;
import io.mergepool.store.InMemoryObjectStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ShardRouterTest {
    @AutoClose
    private final ThreadEventLoop loop = new ThreadEventLoop("catalog", Throwable::printStackTrace);

    @Test
    void sendsFewCopiesOfLargeMutationAtATime() {
        Catalog catalog = new Catalog("g", new InMemoryObjectStore(), loop);
        TableDefinition table = createTable(catalog);
        ByteString mutation = ByteString.copyFrom(new byte[ShardRouter.MAX_RUNNING_MUTATION_BYTES / 2]);
        Queue<CompletableFuture<ShardResults>> calls = new ArrayDeque<>();
        ShardOwner owner = request -> {
            assertThat(request.getOperationsCount()).isEqualTo(1);
            calls.add(new CompletableFuture<>());
            return Iterables.getLast(calls);
        };

        var results = new ShardRouter(catalog, null, "node", owner, Runnable::run)
                .executeOperations(
                        table,
                        IntStream.range(0, table.shardCount())
                                .mapToObj(index -> ShardOperation.newBuilder()
                                        .setShardIndex(index)
                                        .setCheck(mutation)
                                        .build())
                                .toList(),
                        null);

        while (!calls.isEmpty()) {
            assertThat(calls).hasSizeLessThanOrEqualTo(2);
            calls.remove()
                    .complete(ShardResults.newBuilder()
                            .addResults(ShardResult.getDefaultInstance())
                            .build());
        }
        assertThat(results.join()).hasSize(table.shardCount());
    }

    @Test
    void stopsRetryingWhenTheClientCancelsItsCall() {
        Catalog catalog = new Catalog("g", new InMemoryObjectStore(), loop);
        TableDefinition table = createTable(catalog);
        AtomicInteger attemptCount = new AtomicInteger();
        try (Context.CancellableContext callContext = Context.current().withCancellation()) {
            ShardOwner owner = _ -> {
                if (attemptCount.incrementAndGet() == 3) {
                    callContext.cancel(null);
                }
                return CompletableFuture.failedFuture(new MergepoolException(ErrorCode.NOT_OWNER, "Scripted refusal"));
            };
            // The group has no members, so every request goes to the local owner and none to a peer.
            ShardRouter router = new ShardRouter(catalog, null, "node", owner, Runnable::run);

            assertThatThrownBy(() -> callContext.call(
                            () -> router.executeOperations(table, List.of(ShardOperation.getDefaultInstance()), null)
                                    .join()))
                    .hasMessageContaining("Scripted refusal");
        }
        assertThat(attemptCount).hasValue(3);
    }

    private static TableDefinition createTable(Catalog catalog) {
        return TestCatalogs.createTable(
                catalog,
                new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty()),
                10);
    }
}
