package io.mergepool.shard.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConcurrentWritesTest {
    private static final int WRITE_BYTES = 16 << 20;

    private final MemoryManager memory = MemoryManager.createUnlimited();
    private final ConcurrentWrites writes = new ConcurrentWrites(memory.createReservation("shop", MemoryUse.STATEMENT));

    private static ShardWriter.Write createWrite(int sizeBytes, boolean isStatement) {
        return new ShardWriter.Write(1, new byte[sizeBytes], 0, null, isStatement, new CompletableFuture<>());
    }

    @Test
    void reservesItsWritesAndDropsThemAtItsLimit() {
        ShardWriter.Write write = createWrite(WRITE_BYTES, false);
        writes.addWrite(write);
        assertThat(memory.getReservedBytes(MemoryUse.STATEMENT)).isGreaterThanOrEqualTo(WRITE_BYTES);
        assertThat(writes.hasOverflowed()).isFalse();

        for (int index = 0; index < 200; index++) {
            writes.addWrite(write);
        }

        assertThat(writes.hasOverflowed()).isTrue();
        assertThat(writes.listUncomparedWrites(0)).isEmpty();
        assertThat(memory.getReservedBytes(MemoryUse.STATEMENT)).isLessThan(WRITE_BYTES);
    }

    @Test
    void comparesEarlierWritesAgainAfterTheFirstStatement() {
        writes.addWrite(createWrite(1, false));
        writes.markCompared();
        writes.addWrite(createWrite(1, false));
        assertThat(writes.listUncomparedWrites(0)).hasSize(1);

        writes.addWrite(createWrite(1, true));

        assertThat(writes.listUncomparedWrites(0)).hasSize(3);
    }
}
