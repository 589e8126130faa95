package io.mergepool.node.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.mergepool.query.TableDefinition;
import io.mergepool.store.InMemoryObjectStore;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ShardRouterTest {
    @AutoClose
    private final ThreadEventLoop loop = new ThreadEventLoop("catalog", Throwable::printStackTrace);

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
                            () -> router.executeOperations(table, List.of(ShardOperation.getDefaultInstance()))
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
