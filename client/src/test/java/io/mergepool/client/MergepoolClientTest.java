package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MergepoolClientTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    private final List<ErrorCode> retriedCodes = new ArrayList<>();
    private final List<Duration> retryDelays = new ArrayList<>();

    MergepoolClientTest() throws IOException {}

    @Test
    void streamsMoreBatchesThanItPrefetches() {
        try (MergepoolClient client = connect(node.getAddress())) {
            assertThat(client.queryRows("SELECT 1"))
                    .extracting(List::getFirst)
                    .isEqualTo(LongStream.range(0, FakeNode.RESULT_BATCH_COUNT)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void repeatsBatchWithSameRequestIdAndHonorsRetryAfter() {
        node.ingestErrors.add(createError(ErrorCode.UNAVAILABLE));
        node.ingestErrors.add(new MergepoolException(ErrorCode.RETRY_LATER, "Full", null, Duration.ofMillis(300)));

        writeRow(node.getAddress());

        assertThat(node.ingests).hasSize(3).containsOnly(node.ingests.getFirst());
        assertThat(retriedCodes).containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.RETRY_LATER);
        assertThat(retryDelays.getLast()).isGreaterThanOrEqualTo(Duration.ofMillis(300));
    }

    @Test
    void returnsRowCountOfStatementWhoseStreamFailsAfterIt() {
        node.failsAfterRowCount = true;

        try (MergepoolClient client = connect(node.getAddress())) {
            assertThat(client.execute("DELETE FROM items")).isEqualTo(7);
        }
    }

    @Test
    void doesNotRepeatInvalidRequest() {
        node.ingestErrors.add(createError(ErrorCode.INVALID_ARGUMENT));

        assertThatThrownBy(() -> writeRow(node.getAddress()))
                .hasMessage(
                        "Scripted INVALID_ARGUMENT. The batch of the last 1 accepted rows has failed; write them again with a new BatchWriter");
        assertThat(node.ingests).hasSize(1);
    }

    @Test
    void ingestEndsEarlierAttemptsOnlyAfterUnknownOutcome() {
        node.ingestErrors.addAll(List.of(createError(ErrorCode.RETRY_LATER), createError(ErrorCode.UNAVAILABLE)));
        try (MergepoolClient client = connect(node.getAddress());
                BatchWriter writer = new BatchWriter(client, "items")) {
            writer.upsertRow(1, "a");
            writer.flush();
        }

        assertThat(node.endsEarlierAttemptsFlags).containsExactly(false, false, true);
    }

    @Test
    void reportsUnknownOutcomeEvenIfLaterAttemptsAreRefused() {
        node.ingestErrors.add(createError(ErrorCode.UNAVAILABLE));
        node.ingestErrors.add(new MergepoolException(ErrorCode.RETRY_LATER, "Full", null, Duration.ofHours(1)));
        try (MergepoolClient client = connect(node.getAddress());
                BatchWriter writer = new BatchWriter(client, "items")) {
            writer.upsertRow(1, "a");

            assertThatThrownBy(writer::flush).hasMessage("Scripted UNAVAILABLE");
        }
    }

    @Test
    void reportsUnknownOutcomeOfWriteWhoseRepeatFailsWithFinalError() {
        List<MergepoolException> errors =
                List.of(createError(ErrorCode.UNAVAILABLE), createError(ErrorCode.INVALID_ARGUMENT));
        String expectedMessage = "The outcome of an earlier attempt is unknown, and the latest failed with"
                + " INVALID_ARGUMENT: Scripted INVALID_ARGUMENT";
        try (MergepoolClient client = connect(node.getAddress());
                BatchWriter writer = new BatchWriter(client, "items")) {
            node.statementErrors.addAll(errors);
            assertThatThrownBy(() -> client.queryRows("/* a */ update items SET id = id + 1"))
                    .hasMessage(expectedMessage)
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);

            node.ingestErrors.addAll(errors);
            writer.upsertRow(1, "a");
            assertThatThrownBy(writer::flush).hasMessage(expectedMessage);

            node.statementErrors.addAll(errors);
            assertThatThrownBy(() -> client.queryRows("SELECT updated_at FROM items"))
                    .hasMessage("Scripted INVALID_ARGUMENT");
        }
    }

    @Test
    void reportsFinalErrorOfWriteWhoseEarlierAttemptCouldNotConnect() throws IOException, InterruptedException {
        String closedAddress;
        try (FakeNode stoppedNode = new FakeNode()) {
            closedAddress = stoppedNode.getAddress();
        }
        try (MergepoolClient client = connect(closedAddress, node.getAddress())) {
            while (retriedCodes.isEmpty()) {
                node.statementErrors.add(createError(ErrorCode.INVALID_ARGUMENT));
                assertThatThrownBy(() -> client.execute("DELETE FROM items")).hasMessage("Scripted INVALID_ARGUMENT");
            }
        }
    }

    @Test
    void failsOverFromClosedPortAndFromSilentServer() throws IOException, InterruptedException {
        String closedAddress;
        try (FakeNode stoppedNode = new FakeNode()) {
            closedAddress = stoppedNode.getAddress();
        }
        // Like a paused process, this socket completes TCP handshakes and never responds.
        try (ServerSocket silentSocket = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                MergepoolClient client =
                        connect(closedAddress, "127.0.0.1:" + silentSocket.getLocalPort(), node.getAddress())) {
            for (int index = 0; index < 30; index++) {
                assertThat(client.queryRows("SELECT 1")).hasSize(FakeNode.RESULT_BATCH_COUNT);
            }
        }
        assertThat(retriedCodes)
                .as("each failed server is tried once")
                .containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE);
    }

    @Test
    void repeatsSmallIngestOnAnotherServerBeforeTheProbeFails() throws IOException {
        List<String> messages = new CopyOnWriteArrayList<>();
        try (ServerSocket silentSocket = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                MergepoolClient client = connect("127.0.0.1:" + silentSocket.getLocalPort(), node.getAddress());
                VectorSchemaRoot rows = VectorSchemaRoot.create(FakeNode.SCHEMA, client.getAllocator())) {
            MergepoolClient listeningClient = client.withRetryListener((error, _) -> messages.add(error.getMessage()));
            for (int index = 0; index < 6; index++) {
                listeningClient.ingest("items", rows);
            }
        }

        assertThat(messages).singleElement().asString().endsWith("while another server does");
    }

    @Test
    void waitsForSlowRequestWhileServerAnswersProbes() {
        node.beforeIngestResponse =
                () -> Uninterruptibles.sleepUninterruptibly(NodeConnection.PROBE_TIMEOUT.multipliedBy(2));

        writeRow(node.getAddress());

        assertThat(node.ingests).hasSize(1);
    }

    @Test
    void batchesUpsertsAndDeletesInOrder() {
        try (MergepoolClient client = connect(node.getAddress());
                BatchWriter writer = new BatchWriter(client, "items", 2)) {
            writer.upsertRow(1, "é");
            assertThatThrownBy(() -> writer.upsertRow(9, 9)).hasMessageContaining("Column name cannot hold 9");
            assertThatThrownBy(() -> writer.upsertRow(null, "a")).hasMessageContaining("Column id cannot hold NULL");
            writer.upsertRow(2, null);
            writer.deleteRow(Map.of("ID", 1));
        }

        assertThat(node.ingests)
                .extracting(FakeNode.Ingest::rows)
                .containsExactly(
                        List.of(List.of(1L, "é", false), Arrays.asList(2L, null, false)),
                        List.of(Arrays.asList(1L, null, true)));
        assertThat(node.ingests)
                .extracting(ingest -> ingest.options().get("batch_number"))
                .containsExactly("1", "2");
    }

    @Test
    void repeatsFailedBatchUnchangedBeforeAddingRows() {
        node.ingestErrors.add(createError(ErrorCode.UNAVAILABLE));
        try (MergepoolClient client = connect(node.getAddress());
                BatchWriter writer = new BatchWriter(client.withRetryTimeout(Duration.ZERO), "items")) {
            writer.upsertRow(1, "a");
            assertThatThrownBy(writer::flush).hasMessage("Scripted UNAVAILABLE");
            writer.upsertRow(2, "b");
        }

        assertThat(node.ingests).hasSize(3);
        assertThat(node.ingests.get(1)).isEqualTo(node.ingests.getFirst());
        assertThat(node.ingests.getLast().rows()).containsExactly(List.of(2L, "b", false));
    }

    private void writeRow(String address) {
        try (MergepoolClient client = connect(address);
                BatchWriter writer = new BatchWriter(client, "items")) {
            writer.upsertRow(1, "a");
        }
    }

    private MergepoolClient connect(String... addresses) {
        return MergepoolClient.connect(List.of(addresses), "token", TlsSettings.DISABLED)
                .withRetryListener((error, delay) -> {
                    retriedCodes.add(error.getCode());
                    retryDelays.add(delay);
                });
    }

    private static MergepoolException createError(ErrorCode code) {
        return new MergepoolException(code, "Scripted " + code);
    }
}
