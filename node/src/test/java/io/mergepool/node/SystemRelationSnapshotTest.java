package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query reads its system relations and its tables at one position. */
@Timeout(120)
@SlowTest
class SystemRelationSnapshotTest {
    private static final int RENAME_COUNT = 40;

    @AutoClose
    private TestGroup group;

    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        client = group.connect(group.startNode("a"), group.createTenant("shop"));
        client.execute("CREATE TABLE t0 (k INT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute("CREATE TABLE registry (k INT PRIMARY KEY) WITH (shard_count = 1)");
    }

    /** Runs {@code sql} repeatedly while table t0 is renamed to t1, t2 and so on. */
    private void verifyNoRowDuringRenames(String sql, IntConsumer renameListener) {
        CompletableFuture<Void> renames = CompletableFuture.runAsync(
                () -> IntStream.rangeClosed(1, RENAME_COUNT).forEach(number -> {
                    client.execute("ALTER TABLE t%d RENAME TO t%d".formatted(number - 1, number));
                    renameListener.accept(number);
                }),
                Thread::startVirtualThread);
        do {
            assertThat(client.queryRows(sql)).isEmpty();
        } while (!renames.isDone());
        renames.join();
    }

    @Test
    void systemRelationsHaveOneVersion() {
        verifyNoRowDuringRenames(
                "SELECT t.table_name FROM information_schema.tables t LEFT JOIN information_schema.columns c ON c.table_name = t.table_name WHERE c.column_name IS NULL",
                _ -> {});
    }

    /** The registry never has a number before the table has it. The long list delays the snapshot after the lookup of the names. */
    @Test
    void tablesAreReadAtVersionOfSystemRelation() {
        String slowCondition = IntStream.range(0, 20_000)
                .mapToObj(value -> "-1 - " + value)
                .collect(Collectors.joining(", ", "r.k NOT IN (", ")"));
        verifyNoRowDuringRenames(
                "SELECT r.k FROM information_schema.tables t, registry r WHERE r.k > CASE WHEN t.table_name = 'registry' THEN 1000 ELSE CAST(substring(t.table_name, 2) AS INT) END AND "
                        + slowCondition,
                number -> client.execute("INSERT INTO registry (k) VALUES (?)", number));
    }
}
