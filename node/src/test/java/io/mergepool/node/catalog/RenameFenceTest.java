package io.mergepool.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ThreadEventLoop;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.store.InMemoryObjectStore;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RenameFenceTest {
    @AutoClose
    private final ThreadEventLoop loop = new ThreadEventLoop("catalog", Throwable::printStackTrace);

    @Test
    void awaitsOperationDuringRenameAndRefusesOldNameAfterIt() {
        Catalog catalog = new Catalog("g", new InMemoryObjectStore(), loop);
        RunningOperations operations = new RunningOperations();
        CompletableFuture<ShardResults> ownerResults = new CompletableFuture<>();
        RenameFence fence = new RenameFence(_ -> ownerResults, catalog, operations);
        StatementSyntax.CreateTable creation = (StatementSyntax.CreateTable)
                SqlParser.parseStatement("CREATE TABLE t (k INT PRIMARY KEY)").syntax();
        CatalogSnapshot pending = catalog.applyUpdate(
                null,
                (_, builder) -> builder.addTables(CatalogTable.newBuilder()
                        .setTableId(1)
                        .setName("live")
                        .setSchema(creation.schema().toMessage())
                        .setPendingRenameId(7)));

        CompletableFuture<ShardResults> running = fence.executeOperations(createRequest("staging"));
        CompletableFuture<Void> confirmation = operations.awaitOutdatedOperations(_ -> true, pending);
        assertThat(confirmation).isNotDone();
        ownerResults.complete(ShardResults.getDefaultInstance());
        assertThat(confirmation).isDone();
        assertThat(running.join().getResultsList()).isEmpty();
        catalog.applyUpdate(null, (_, builder) -> builder.getTablesBuilder(0).clearPendingRenameId());

        assertThat(fence.executeOperations(createRequest("staging"))
                        .join()
                        .getResults(0)
                        .getErrorCode())
                .isEqualTo("PARTLY_APPLIED");
        assertThat(fence.executeOperations(createRequest("LIVE")).join().getResultsList())
                .isEmpty();
    }

    private static ShardOperations createRequest(String tableName) {
        return ShardOperations.newBuilder()
                .setTableId(1)
                .setTableName(tableName)
                .setRequestId(RequestId.getDefaultInstance())
                .addOperations(ShardOperation.getDefaultInstance())
                .build();
    }
}
