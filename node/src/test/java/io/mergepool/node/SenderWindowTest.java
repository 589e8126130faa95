package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.mergepool.common.Secrets;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.node.catalog.TenantCredential;
import io.mergepool.node.routing.BatchRouter;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.query.value.Batches;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.wal.CommitSender;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A record that waits at the leader holds no window that another one needs. The leader answers no record. */
@SlowTest
final class SenderWindowTest {
    private static final int SHARD_COUNT = 16;
    /** Their shard batches fill the window. */
    private static final int WINDOW_RECORD_COUNT = 4096 / SHARD_COUNT;

    private static final CommitRequest BLIND_WRITE = CommitRequest.getDefaultInstance();
    private static final CommitRequest STATEMENT = CommitRequest.newBuilder()
            .setReadSet(ReadSet.newBuilder().setStatementId(1))
            .build();

    private final List<CommitSender.RetryCheck> sentRecords = new ArrayList<>();

    @AutoClose
    private TestGroup group;

    private BatchRouter router;
    private TenantCredential caller;
    private TableRows write;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        StorageNode node = group.startNode("a");
        String token = group.createTenant("shop");
        group.connect(node, token)
                .execute("CREATE TABLE t (k BIGINT PRIMARY KEY) WITH (shard_count = %d)".formatted(SHARD_COUNT));
        ShardHost host = Reflection.newProxy(ShardHost.class, (_, method, arguments) -> {
            if (method.getName().equals("getNodeId")) {
                return "a";
            }
            sentRecords.add((CommitSender.RetryCheck) arguments[2]);
            return new CompletableFuture<CommitOutcome>();
        });
        router = new BatchRouter(node.getCatalog(), host, null, Duration.ofHours(1), Runnable::run);
        caller = node.getCatalog()
                .getSnapshot()
                .findCredential(Secrets.hashToken(token))
                .orElseThrow();
        TableDefinition table =
                node.getCatalogLog().readTenant("shop").listTables().getFirst().definition();
        write = new TableRows(
                table,
                new RowBatch(1000, List.of(Batches.computeColumn(ColumnType.BIGINT, 1000, key -> (long) key)), null));
    }

    private void sendRecords(CommitRequest header, int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            var _ = router.commitRecord(caller, List.of(write), null, header);
        }
    }

    @Test
    void statementsNeitherHoldNorNeedWindow() {
        sendRecords(STATEMENT, WINDOW_RECORD_COUNT);
        sendRecords(BLIND_WRITE, WINDOW_RECORD_COUNT + 1);
        assertThat(sentRecords).hasSize(2 * WINDOW_RECORD_COUNT);

        sendRecords(STATEMENT, 1);
        assertThat(sentRecords).hasSize(2 * WINDOW_RECORD_COUNT + 1);
    }

    @Test
    void writeToUnavailableShardLeavesWindow() {
        sendRecords(BLIND_WRITE, WINDOW_RECORD_COUNT + 2);

        sentRecords.getFirst().checkRetry(Optional.of(ShardId.getDefaultInstance()));
        sentRecords.getFirst().checkRetry(Optional.of(ShardId.getDefaultInstance()));

        assertThat(sentRecords).hasSize(WINDOW_RECORD_COUNT + 1);
    }
}
