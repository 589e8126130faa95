package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.SafetyRule;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No definition treats a name as free while a node still resolves it to the renamed table. */
@Timeout(120)
@SlowTest
class PendingRenameTest {
    @AutoClose
    private TestGroup group;

    private MergepoolClient client;
    private MergepoolClient staleClient;
    private volatile CompletableFuture<Void> rename;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        StorageNode owner = group.startNode("a");
        String token = group.createTenant("shop");
        client = group.connect(owner, token);
        client.execute("CREATE TABLE t (id INT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute("INSERT INTO t VALUES (1)");
        staleClient = group.connect(group.startNode("b"), token);
    }

    /** Returns once the catalog has the new name, which node b reads only three seconds later. */
    private void startRename() {
        StoreGate update = group.holdRequests("a"::equals, "putIfMatch", "/catalog");
        rename = CompletableFuture.runAsync(
                () -> client.execute("ALTER TABLE t RENAME TO live"), Thread::startVirtualThread);
        update.arrival().join();
        var _ = group.holdRequests("b"::equals, "get", "/catalog")
                .release()
                .completeOnTimeout(null, 3, TimeUnit.SECONDS);
        update.release().complete(null);
        while (catchThrowable(() -> client.getTableSchema("t")) == null) {
            Thread.yield();
        }
    }

    private void assertRenamedTableIsUnchanged() {
        rename.join();
        assertThat(client.queryRows("SELECT id FROM live")).containsExactly(List.of(1));
    }

    @DetectsRemoval(SafetyRule.DEFINITION_WAITS_FOR_PENDING_RENAME)
    void writeAfterCreationUnderPreviousNameReachesNewTable() {
        startRename();

        client.execute("CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR) WITH (shard_count = 1)");
        assertThat(staleClient.queryRows("SELECT note FROM t")).isEmpty();
        staleClient.execute("INSERT INTO t (id) VALUES (2)");

        assertRenamedTableIsUnchanged();
        assertThat(client.queryRows("SELECT id FROM t")).containsExactly(List.of(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE IF EXISTS t", "ALTER TABLE IF EXISTS t RENAME TO live"})
    void missingNameIsMissingOnEveryNode(String sql) {
        startRename();

        client.execute(sql);

        assertPreviousNameIsMissing();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE IF EXISTS t", "ALTER TABLE IF EXISTS t ADD note VARCHAR"})
    void nameThatIsLostAfterEvaluationIsMissingOnEveryNode(String sql) {
        group.runBeforeNextStatementRecord(this::startRename);

        client.execute(sql);

        assertPreviousNameIsMissing();
    }

    @Test
    void secondRenameFailsOnlyWhenNameIsMissingOnEveryNode() {
        startRename();

        assertFails(ErrorCode.NOT_FOUND, () -> client.execute("ALTER TABLE t RENAME TO live"));

        assertPreviousNameIsMissing();
    }

    private void assertPreviousNameIsMissing() {
        assertFails(ErrorCode.NOT_FOUND, () -> staleClient.execute("DELETE FROM t"));
        assertRenamedTableIsUnchanged();
    }
}
