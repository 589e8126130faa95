package io.mergepool.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@SlowTest
class LargeRowTest {
    private static final int COLUMN_COUNT = 12;
    private static final int VALUE_BYTES = 1_000_000;

    /** One each to read, encode, log and publish the row, and one for the test's store. */
    private static final int MAX_COPY_COUNT = 5;

    @Test
    @ExpectedFailure("The copies of an updated row are garbage that stalls a node with few CPUs")
    void updatesRowWithFewCopies(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode node = group.startNode("a");
            MergepoolClient client = group.connect(node, group.createTenant("shop"));
            client.execute(IntStream.range(0, COLUMN_COUNT)
                    .mapToObj(index -> "c" + index + " VARCHAR")
                    .collect(joining(
                            ", ",
                            "CREATE TABLE items (id BIGINT PRIMARY KEY, amount BIGINT, ",
                            ") WITH (shard_count = 1)")));
            try (BatchWriter writer = new BatchWriter(client, "items")) {
                writer.upsertRow(Stream.concat(
                                Stream.of(1L, 0L),
                                Stream.generate(() -> "x".repeat(VALUE_BYTES)).limit(COLUMN_COUNT))
                        .toArray());
            }
            // The first statement loads the planner's classes.
            client.execute("UPDATE items SET amount = 1 WHERE id = 2");
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            long startBytes = threads.getTotalThreadAllocatedBytes();

            client.execute("UPDATE items SET amount = 1 WHERE id = 1");

            assertThat(threads.getTotalThreadAllocatedBytes() - startBytes)
                    .isLessThan((long) MAX_COPY_COUNT * COLUMN_COUNT * VALUE_BYTES);
        }
    }
}
