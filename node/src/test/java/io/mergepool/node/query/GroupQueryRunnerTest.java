package io.mergepool.node.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.memory.MemoryManager;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.query.QueryOptions;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.execution.QueryCluster;
import io.mergepool.query.execution.QueryEngine;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.store.InMemoryObjectStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GroupQueryRunnerTest {
    @AutoClose
    private final ThreadEventLoop loop = new ThreadEventLoop("catalog", Throwable::printStackTrace);

    @Test
    void repeatsQueryUntilFaultHasUsedUpTimeout() {
        MergepoolException timeoutError =
                new MergepoolException(ErrorCode.UNAVAILABLE, "Timed out", new QueryEngine.FaultTimeoutException());
        Iterator<MergepoolException> errors = List.of(
                        new MergepoolException(ErrorCode.UNAVAILABLE, "The link is broken"),
                        timeoutError,
                        new MergepoolException(ErrorCode.INTERNAL, "The query was repeated after its timeout"))
                .iterator();
        QueryCluster cluster = Reflection.newProxy(QueryCluster.class, (_, _, _) -> {
            throw errors.next();
        });

        try (QueryEngine engine = createEngine(cluster)) {
            assertThatThrownBy(() -> executeQuery(engine)).isSameAs(timeoutError);
        }
    }

    @Test
    void listsAndCancelsQueryUnderOneIdInAllItsAttempts() {
        AtomicReference<QueryEngine> engineReference = new AtomicReference<>();
        List<Long> listedIds = new ArrayList<>();
        QueryCluster cluster = Reflection.newProxy(QueryCluster.class, (_, _, _) -> {
            QuerySelection.Builder selection = QuerySelection.newBuilder();
            if (listedIds.size() == 3) {
                selection.setQueryId(listedIds.getFirst()).setCancels(true);
            }
            listedIds.add(engineReference
                    .get()
                    .selectQueries(selection.build())
                    .getQueries(0)
                    .getQueryId());
            throw new MergepoolException(ErrorCode.NOT_OWNER, "The shard is moving");
        });

        try (QueryEngine engine = createEngine(cluster)) {
            engineReference.set(engine);

            assertThatThrownBy(() -> executeQuery(engine)).hasMessageContaining("query cancel");
            assertThat(listedIds).hasSize(4).containsOnly(listedIds.getFirst());
        }
    }

    private static QueryEngine createEngine(QueryCluster cluster) {
        return new QueryEngine(
                cluster,
                MemoryManager.createUnlimited(),
                new ColumnPageCache(MemoryManager.createUnlimited()),
                _ -> Runnable::run,
                1,
                new SimpleMeterRegistry());
    }

    private BatchIterator executeQuery(QueryEngine engine) {
        TableSchema schema =
                new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());
        PlanNode plan = new PlanNode.Scan(new TableDefinition("acme", "t", 1, schema, 1), List.of(0), Expression.TRUE);
        return new GroupQueryRunner(engine, new Catalog("group", new InMemoryObjectStore(), loop), _ -> {})
                .executeQuery(plan, new QueryOptions("acme", "", Long.MAX_VALUE, Duration.ofMinutes(1)));
    }
}
