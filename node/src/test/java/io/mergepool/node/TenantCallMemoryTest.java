package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.VerificationResult;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class TenantCallMemoryTest {
    @Test
    @Timeout(120)
    void runsTwoVerificationsOfTenantAtOnce(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            MergepoolClient client = group.connect(group.startNode("a"), group.createTenant("shop"));
            client.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (shard_count = 1)");
            client.execute("INSERT INTO t VALUES (1)");
            // Makes the owner fetch the row, and then flush it to a file.
            client.queryRows("SELECT * FROM t");
            client.execute("ALTER TABLE t ADD COLUMN extra INT");
            client.queryRows("SELECT * FROM t");
            TableReference table = TableReference.newBuilder().setTableName("t").build();
            StoreGate gate = group.holdRequests(
                    "getAttributes",
                    client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table)
                            .getManifests(0)
                            .getFiles(0)
                            .getName());

            List<CompletableFuture<VerificationResult>> calls = Stream.generate(() ->
                            CompletableFuture.supplyAsync(() -> client.verifyTable(table), Thread::startVirtualThread))
                    .limit(10)
                    .toList();
            while (gate.requestCount().get() < 2) {
                Thread.sleep(10);
            }
            Thread.sleep(500);
            assertThat(gate.requestCount()).hasValue(2);
            gate.release().complete(null);

            assertThat(calls)
                    .allSatisfy(
                            call -> assertThat(call.join().getProblemsList()).isEmpty());
        }
    }

    @Test
    void countsAdminCallsOfTenantTowardItsShare(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            MemoryManager memory = new MemoryManager(1 << 30, 12 << 20, Runnable::run);
            group.memoryFactory = () -> memory;
            MergepoolClient client = group.connect(group.startNode("a"), group.createTenant("shop"));
            TableReference table = TableReference.newBuilder()
                    .setTenantName("shop")
                    .setTableName("t".repeat(4 << 20))
                    .build();

            try (MemoryReservation otherMessages = memory.createReservation("shop", MemoryUse.NETWORK)) {
                otherMessages.reserveBytes(6 << 20);

                assertFails(
                        ErrorCode.RETRY_LATER, () -> client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table));
                assertFails(
                        ErrorCode.NOT_FOUND,
                        () -> group.getAdmin().callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table));
            }
        }
    }
}
