package io.mergepool.storage.cache;

import static io.mergepool.storage.cache.StoreReader.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class StoreReaderTest {
    private final byte[] content = new byte[40 * BLOCK_BYTES + 5];
    private final FileMetadata file = FileMetadata.newBuilder()
            .setName("file")
            .setSizeBytes(content.length)
            .build();
    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final List<Integer> requestLengths = new ArrayList<>();
    private final StoreReader reader =
            new StoreReader(Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                requestLengths.add((Integer) arguments[2]);
                return method.invoke(store, arguments);
            }));

    private void storeFile() {
        new SplittableRandom(1).nextBytes(content);
        store.put(file.getName(), ByteBuffer.wrap(content)).join();
    }

    private void verifyRange(int position, int length) {
        byte[] target = new byte[length];
        reader.readRange(file, position, target, 0, length, new AtomicLong());
        assertThat(target).isEqualTo(Arrays.copyOfRange(content, position, position + length));
    }

    @Test
    void fetchesAdjacentMissingBlocksWithOneBoundedRequest() {
        storeFile();
        verifyRange(3 * BLOCK_BYTES + 1, 10);
        verifyRange(7, content.length - 7);
        verifyRange(0, content.length);
        assertThat(requestLengths).containsExactly(BLOCK_BYTES, 3 * BLOCK_BYTES, 32 * BLOCK_BYTES, 4 * BLOCK_BYTES + 5);
    }

    @Test
    void doesNotCacheAFailedRequest() {
        assertThatThrownBy(() -> verifyRange(0, 2 * BLOCK_BYTES)).hasMessageContaining("Object does not exist");
        storeFile();
        verifyRange(0, 2 * BLOCK_BYTES);
    }
}
