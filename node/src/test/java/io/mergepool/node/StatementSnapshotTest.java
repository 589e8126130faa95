package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.client.MergepoolClient;
import io.mergepool.frontend.statement.SqlServices;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.query.Session;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An INSERT runs one query for each row of parameters. All of them read one snapshot. */
@Timeout(120)
@SlowTest
class StatementSnapshotTest {
    private static final int PRICE_COUNT = 24;

    @AutoClose
    private TestGroup group;

    private StorageNode coordinator;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        coordinator = group.startNode("a");
        group.startNode("b");
        token = group.createTenant("shop");
        client = group.connect(coordinator, token).withRetryTimeout(Duration.ofSeconds(30));
        client.execute("CREATE TABLE prices (id BIGINT PRIMARY KEY, edition BIGINT) WITH (shard_count = 4)");
        client.execute("CREATE TABLE lines (id BIGINT PRIMARY KEY, edition BIGINT)");
        writePrices(1);
    }

    private void writePrices(int edition) {
        client.execute(IntStream.range(0, PRICE_COUNT)
                .mapToObj(id -> "(%d, %d)".formatted(id, edition))
                .collect(Collectors.joining(", ", "INSERT INTO prices VALUES ", "")));
    }

    private List<QueryStatus> listQueries() {
        return group.getAdmin()
                .callAdmin(AdminServiceGrpc.getSelectQueriesMethod(), QuerySelection.getDefaultInstance())
                .getQueriesList();
    }

    /** Runs {@code action} after the first rows of the first evaluation, and returns the number of evaluations. */
    private int copyPrices(Runnable action) {
        AtomicInteger evaluationCount = new AtomicInteger();
        List<Object[]> parameterRows = new AbstractList<>() {
            @Override
            public Object[] get(int index) {
                for (QueryStatus status : listQueries()) {
                    if (status.getProgress().getRowCount() > 0
                            && evaluationCount.getAndSet(status.getProgress().getEvaluationCount()) == 0) {
                        action.run();
                    }
                }
                return new Object[] {(long) index};
            }

            @Override
            public int size() {
                return PRICE_COUNT;
            }
        };
        SqlServices services = coordinator.getSqlServices();
        Session session =
                services.createSession(coordinator.getWarehouse().authenticateTenant(token), _ -> {}, () -> false);
        long rowCount = services.statements()
                .executeUpdate(
                        session,
                        null,
                        "INSERT INTO lines SELECT * FROM prices WHERE id = ?",
                        parameterRows,
                        new BitSet(),
                        null);
        assertThat(rowCount).isEqualTo(PRICE_COUNT);
        return evaluationCount.get();
    }

    @Test
    void keepsSnapshotBeyondRetentionOfStates() throws InterruptedException {
        int evaluationCount = copyPrices(() -> {
            writePrices(2);
            // Owners retain a superseded state for 1 s.
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
        });

        assertThat(client.queryRows("SELECT DISTINCT edition FROM lines")).containsExactly(List.of(1L));
        assertThat(evaluationCount).isOne();
        while (!listQueries().isEmpty()) {
            Thread.sleep(20);
        }
    }

    @Test
    void restartsWholeAfterItsShardsHaveMoved() {
        int evaluationCount = copyPrices(() -> {
            writePrices(2);
            group.drainNode("b");
            while (coordinator.getCatalog().getSnapshot().getMessage().getTablesList().stream()
                    .anyMatch(table -> table.getNodeNamesList().contains("b"))) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
            }
        });

        assertThat(client.queryRows("SELECT DISTINCT edition FROM lines")).containsExactly(List.of(2L));
        assertThat(evaluationCount).isGreaterThan(1);
    }
}
