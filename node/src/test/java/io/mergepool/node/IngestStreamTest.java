package io.mergepool.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Any;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.TenantReference;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.SyncPutListener;
import org.apache.arrow.flight.auth2.BearerCredentialWriter;
import org.apache.arrow.flight.grpc.CredentialCallOption;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutUpdateResult;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** DoPut calls that commit each batch, from Arrow's client and from ours. */
@Timeout(120)
@SlowTest
class IngestStreamTest {
    @AutoClose
    private TestGroup group;

    private StorageNode node;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        node = group.startNode("a");
        token = group.createTenant("shop");
        client = group.connect(node, token);
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT) WITH (shard_count = 2)");
    }

    @Test
    void commitsEachBatchWhileTheCallIsOpen() throws Exception {
        try (Stream stream = new Stream()) {
            stream.sendBatch("", 1, "10", "20");
            assertThat(stream.readRowCount()).isEqualTo(2);
            assertThat(readRows()).isEqualTo("[[1, 10], [2, 20]]");
            stream.sendBatch("", 2, "21");
            assertThat(stream.readRowCount()).isOne();
            assertThat(readRows()).isEqualTo("[[1, 10], [2, 21]]");
            stream.finishCall();
        }
    }

    @Test
    void commitsPipelinedBatchesInOrderAlsoAfterTheEndOfTheInput() throws Exception {
        try (Stream stream = new Stream()) {
            StoreGate gate = group.holdRequests("putIfAbsent", "/wal/");
            for (int number = 1; number <= 30; number++) {
                stream.sendBatch("", 1, Integer.toString(number));
            }
            stream.endInput();
            gate.arrival().join();
            gate.release().complete(null);
            for (int number = 1; number <= 30; number++) {
                assertThat(stream.readRowCount()).isOne();
            }
            assertThat(stream.results.read()).isNull();
        }
        assertThat(readRows()).isEqualTo("[[1, 30]]");
    }

    @Test
    void errorEndsTheCallAndKeepsOnlyTheEarlierBatches() throws Exception {
        try (Stream stream = new Stream()) {
            stream.sendBatch("", 1, "10", "20");
            stream.sendBatch("", 3, "30", "x");
            stream.sendBatch("", 5, "50");
            assertThat(stream.readRowCount()).isEqualTo(2);
            assertThatThrownBy(stream::readRowCount).hasMessageContaining("Row 2, column n");
        }
        assertThat(readRows()).isEqualTo("[[1, 10], [2, 20]]");
    }

    @Test
    void repeatOfABatchChangesNothing() throws Exception {
        try (Stream stream = new Stream()) {
            stream.sendBatch("1,,a,b", 1, "10");
            stream.sendBatch("2,,a,b", 1, "11");
            stream.sendBatch("1,,a,b", 1, "10");
            for (int count = 0; count < 3; count++) {
                assertThat(stream.readRowCount()).isOne();
            }
        }
        assertThat(readRows()).isEqualTo("[[1, 11]]");
        assertThat(client.findLastBatchNumber("a,b")).hasValue(2);
    }

    @Test
    void finalErrorEndsTheAttemptsWithLowerNumbers() throws Exception {
        assertThat(readError(Map.of(), "1,5,p", "x")).contains("Row 1, column n");
        assertThat(readError(Map.of(), "1,4,p", "10")).contains("attempt_number=4 is below 5");
        assertThat(readRows()).isEqualTo("[]");
    }

    @Test
    void refusesMalformedRequestIds() throws Exception {
        assertThat(readError(Map.of(), "1,p", "10")).contains("BATCH_NUMBER,ATTEMPT_NUMBER,PRODUCER_ID");
        assertThat(readError(Map.of(), "x,,p", "10")).contains("batch_number=x");
        assertThat(readError(Map.of(), "1,x,p", "10")).contains("attempt_number=x");
        assertThat(readError(Map.of("producer_id", "p", "batch_number", "1"), "", "10"))
                .contains("app_metadata");
        assertThat(readError(Map.of("commit_each_batch", "yes"), "", "10")).contains("Expected true or false");
        assertThat(readRows()).isEqualTo("[]");
    }

    @Test
    void eachBatchGoesToTheTableThatHasTheName() throws Exception {
        try (Stream stream = new Stream()) {
            stream.sendBatch("", 1, "10");
            stream.readRowCount();
            client.execute("ALTER TABLE t RENAME TO old");
            client.execute("CREATE TABLE t (n INT, k INT PRIMARY KEY)");
            stream.sendBatch("", 2, "20");
            stream.readRowCount();
        }
        assertThat(readRows()).isEqualTo("[[2, 20]]");
        assertThat(client.queryRows("SELECT k FROM old")).containsExactly(List.of(1));
    }

    @Test
    void rotationOfTheTokenEndsTheCall() throws Exception {
        try (Stream stream = new Stream()) {
            stream.sendBatch("", 1, "10");
            stream.readRowCount();
            client = client.withToken(group.getAdmin()
                    .callAdmin(
                            AdminServiceGrpc.getRotateTokenMethod(),
                            TenantReference.newBuilder().setTenantName("shop").build())
                    .getToken());
            stream.sendBatch("", 2, "20");
            assertThatThrownBy(stream::readRowCount).hasMessageContaining("token");
        }
        assertThat(readRows()).isEqualTo("[[1, 10]]");
    }

    @Test
    void concurrentWritersOfTheJavaClientGetTheirOwnOutcomes() throws Exception {
        int writerCount = 8;
        int batchCount = 40;
        try (ExecutorService threads = Executors.newFixedThreadPool(writerCount)) {
            List<Future<?>> writers = new ArrayList<>();
            for (int writerIndex = 0; writerIndex < writerCount; writerIndex++) {
                int firstKey = writerIndex * batchCount;
                writers.add(threads.submit(() -> writeKeys(firstKey, firstKey + batchCount)));
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
        assertThat(client.queryRows("SELECT count(*), count(*) FILTER (WHERE n = k) FROM t"))
                .containsExactly(List.of(288L, 288L));
    }

    /** Writes a batch for each key. That of every tenth is invalid. */
    private void writeKeys(int startKey, int endKey) {
        try (VectorSchemaRoot rows = createRows(client.getAllocator())) {
            for (int key = startKey; key < endKey; key++) {
                fillRows(rows, key, key % 10 == 5 ? "x" : Integer.toString(key));
                if (key % 10 == 5) {
                    TestGroup.assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.ingest("t", rows));
                } else {
                    client.ingest("t", rows);
                }
            }
        }
    }

    private String readRows() {
        return client.queryRows("SELECT k, n FROM t ORDER BY k").toString();
    }

    private String readError(Map<String, String> options, String appMetadata, String value) throws Exception {
        try (Stream stream = new Stream(options)) {
            return assertThatThrownBy(() -> {
                        stream.sendBatch(appMetadata, 1, value);
                        stream.readRowCount();
                    })
                    .actual()
                    .getMessage();
        }
    }

    private static VectorSchemaRoot createRows(BufferAllocator allocator) {
        return new VectorSchemaRoot(List.of(new IntVector("k", allocator), new VarCharVector("n", allocator)));
    }

    private static void fillRows(VectorSchemaRoot rows, int firstKey, String... values) {
        rows.allocateNew();
        for (int index = 0; index < values.length; index++) {
            ((IntVector) rows.getVector("k")).setSafe(index, firstKey + index);
            ((VarCharVector) rows.getVector("n")).setSafe(index, values[index].getBytes(UTF_8));
        }
        rows.setRowCount(values.length);
    }

    private final class Stream implements AutoCloseable {
        final SyncPutListener results = new SyncPutListener();
        private final FlightClient.ClientStreamListener batches;
        private final BufferAllocator allocator = new RootAllocator();
        private final VectorSchemaRoot rows = createRows(allocator);
        private final FlightClient flightClient;
        private boolean hasEndedInput;

        Stream() throws Exception {
            this(Map.of());
        }

        Stream(Map<String, String> options) throws Exception {
            flightClient = FlightClient.builder(allocator, new Location("grpc://" + node.getAddress()))
                    .build();
            CommandStatementIngest command = CommandStatementIngest.newBuilder()
                    .setTable("t")
                    .putOptions("commit_each_batch", "true")
                    .putAllOptions(options)
                    .build();
            batches = flightClient.startPut(
                    FlightDescriptor.command(Any.pack(command).toByteArray()),
                    rows,
                    results,
                    new CredentialCallOption(new BearerCredentialWriter(token)));
        }

        void sendBatch(String appMetadata, int firstKey, String... values) {
            fillRows(rows, firstKey, values);
            ArrowBuf metadata = allocator.buffer(appMetadata.length());
            metadata.writeBytes(appMetadata.getBytes(UTF_8));
            batches.putNext(metadata);
        }

        long readRowCount() throws Exception {
            try (PutResult result = results.read()) {
                return DoPutUpdateResult.parseFrom(
                                result.getApplicationMetadata().nioBuffer())
                        .getRecordCount();
            }
        }

        void endInput() {
            if (!hasEndedInput) {
                hasEndedInput = true;
                batches.completed();
            }
        }

        void finishCall() {
            endInput();
            batches.getResult();
        }

        /** Waits for the end of the call, before which Arrow's thread may still hold the buffer of the last result. */
        @Override
        public void close() throws InterruptedException {
            var _ = catchThrowable(this::finishCall);
            flightClient.close();
            results.close();
            rows.close();
        }
    }
}
