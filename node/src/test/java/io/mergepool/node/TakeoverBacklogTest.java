package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No pool merges the backlog. */
@Timeout(180)
@SlowTest
class TakeoverBacklogTest {
    private static final int MAX_ROW_COUNT = 1000;
    private static final int LARGE_MAX_ROW_COUNT = 4000;
    private static final int BATCH_ROW_COUNT = 100;

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void staysWithinBoundAfterLossOfOneMember(int nodeCount, @TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            List<StorageNode> nodes = new ArrayList<>();
            for (int index = 0; index < nodeCount; index++) {
                nodes.add(group.startNode("node-" + index, new ListenerOptions(), MAX_ROW_COUNT));
            }
            for (StorageNode node : nodes) {
                awaitAdmissionLimit(group, node, MAX_ROW_COUNT / 2);
            }
            MergepoolClient client = group.connect(nodes.getFirst(), group.createTenant("shop"));
            MergepoolClient retryingClient = client.withRetryTimeout(Duration.ofMinutes(1));
            long[] rowCounts = new long[nodeCount];
            for (int index = 0; index < nodeCount; index++) {
                retryingClient.execute(
                        "CREATE TABLE items_%d (id BIGINT PRIMARY KEY) WITH (shard_count = 1)".formatted(index));
            }
            for (int index = 0; index < nodeCount; index++) {
                rowCounts[index] = insertUntilRefused(retryingClient, client, "items_" + index);
            }

            nodes.removeLast().close();

            for (int index = 0; index < nodeCount; index++) {
                assertThat(retryingClient.queryRows("SELECT count(*) FROM items_" + index))
                        .containsExactly(List.of(rowCounts[index]));
            }
            assertThat(nodes.stream().map(node -> readStatus(group, node).getPeakBacklogRowCount()))
                    .allSatisfy(peakRowCount -> assertThat(peakRowCount).isLessThanOrEqualTo(MAX_ROW_COUNT))
                    .anySatisfy(peakRowCount -> assertThat(peakRowCount).isGreaterThan(MAX_ROW_COUNT / 2));
        }
    }

    @Test
    void admitsMoreThanHalfOfSpreadBacklogAndStaysWithinBound(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            List<StorageNode> nodes = startThreeNodes(group);
            MergepoolClient client = group.connect(nodes.getFirst(), group.createTenant("shop"));
            MergepoolClient retryingClient = client.withRetryTimeout(Duration.ofMinutes(1));
            retryingClient.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 12)");
            insertUntilRefused(retryingClient, client, "items");
            for (StorageNode node : nodes) {
                awaitAdmissionLimit(group, node, LARGE_MAX_ROW_COUNT * 65 / 100);
            }
            long rowCount = insertUntilRefused(retryingClient, client, "items");
            assertThat(rowCount).isGreaterThan(3 * LARGE_MAX_ROW_COUNT * 54 / 100);

            nodes.removeLast().close();

            assertThat(retryingClient.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(rowCount));
            assertThat(nodes.stream().map(node -> readStatus(group, node).getPeakBacklogRowCount()))
                    .allSatisfy(peakRowCount -> assertThat(peakRowCount).isLessThanOrEqualTo(LARGE_MAX_ROW_COUNT));
            awaitAdmissionLimit(group, nodes.getFirst(), LARGE_MAX_ROW_COUNT / 2);
        }
    }

    @Test
    void givesHalfOfBoundBackToTableWithOneShard(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            List<StorageNode> nodes = startThreeNodes(group);
            MergepoolClient client = group.connect(nodes.getFirst(), group.createTenant("shop"));
            MergepoolClient retryingClient = client.withRetryTimeout(Duration.ofMinutes(1));
            retryingClient.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 12)");
            retryingClient.execute("CREATE TABLE events (id BIGINT PRIMARY KEY) WITH (shard_count = 1)");
            insertUntilRefused(retryingClient, client, "items");
            for (StorageNode node : nodes) {
                awaitAdmissionLimit(group, node, LARGE_MAX_ROW_COUNT * 65 / 100);
            }
            retryingClient.execute("TRUNCATE items");

            while (insertUntilRefused(retryingClient, client, "events") < LARGE_MAX_ROW_COUNT * 45 / 100) {
                Thread.sleep(100);
            }

            for (StorageNode node : nodes) {
                awaitAdmissionLimit(group, node, LARGE_MAX_ROW_COUNT / 2);
            }
        }
    }

    private static List<StorageNode> startThreeNodes(TestGroup group) throws Exception {
        List<StorageNode> nodes = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            nodes.add(group.startNode("node-" + index, new ListenerOptions(), LARGE_MAX_ROW_COUNT));
        }
        for (StorageNode node : nodes) {
            awaitAdmissionLimit(group, node, LARGE_MAX_ROW_COUNT / 2);
        }
        return nodes;
    }

    @Test
    void admitsWholeBoundAsLastMember(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode node = group.startNode("a", new ListenerOptions(), MAX_ROW_COUNT);
            StorageNode otherNode = group.startNode("b", new ListenerOptions(), MAX_ROW_COUNT);
            awaitAdmissionLimit(group, node, MAX_ROW_COUNT / 2);

            otherNode.close();

            awaitAdmissionLimit(group, node, MAX_ROW_COUNT);
            MergepoolClient client = group.connect(node, group.createTenant("shop"));
            MergepoolClient retryingClient = client.withRetryTimeout(Duration.ofMinutes(1));
            retryingClient.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 1)");
            assertThat(insertUntilRefused(retryingClient, client, "items")).isEqualTo(900);
        }
    }

    private static void awaitAdmissionLimit(TestGroup group, StorageNode node, long expectedRowCount)
            throws InterruptedException {
        while (readStatus(group, node).getAdmissionLimitRowCount() != expectedRowCount) {
            Thread.sleep(100);
        }
    }

    /** Returns the table's row count. */
    private static long insertUntilRefused(MergepoolClient retryingClient, MergepoolClient client, String tableName) {
        while (true) {
            long rowCount = (Long) retryingClient
                    .queryRows("SELECT count(*) FROM " + tableName)
                    .getFirst()
                    .getFirst();
            String values = LongStream.range(rowCount, rowCount + BATCH_ROW_COUNT)
                    .mapToObj("(%d)"::formatted)
                    .collect(Collectors.joining(", "));
            try {
                client.execute("INSERT INTO %s VALUES %s".formatted(tableName, values));
            } catch (MergepoolException error) {
                if (MergepoolException.hasCode(error, ErrorCode.RETRY_LATER)) {
                    return rowCount;
                }
                throw error;
            }
        }
    }

    private static NodeStatus readStatus(TestGroup group, StorageNode node) {
        return group.connect(node, group.secrets.adminToken())
                .callAdmin(AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance());
    }
}
