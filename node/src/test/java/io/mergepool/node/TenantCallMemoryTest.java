package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.TableReference;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenantCallMemoryTest {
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
