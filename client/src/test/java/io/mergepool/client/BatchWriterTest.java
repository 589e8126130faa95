package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import io.mergepool.common.ValueLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatchWriterTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final MergepoolClient client =
            MergepoolClient.connect(List.of(node.getAddress()), "token", TlsSettings.DISABLED);

    BatchWriterTest() throws IOException {}

    @Test
    void repeatsBatchOnEachCloseUntilItIsAcknowledged() {
        BatchWriter writer = new BatchWriter(client, "items");
        writer.upsertRow(1, "a");
        for (int index = 0; index < 2; index++) {
            // This retry-after exceeds the retry timeout.
            node.ingestErrors.add(new MergepoolException(ErrorCode.UNAVAILABLE, "Outage", null, Duration.ofHours(1)));
            assertThatThrownBy(writer::close).hasMessage("Outage");
        }

        writer.close();
        writer.close();

        assertThat(node.ingests).hasSize(3).containsOnly(node.ingests.getFirst());
        assertThat(node.ingests.getLast().rows()).containsExactly(List.of(1L, "a", false));
        assertThatThrownBy(() -> writer.upsertRow(2, "b")).hasMessageContaining("is closed");
    }

    @Test
    void throwsFromEveryCallAfterFinalErrorOfBatch() {
        node.ingestErrors.add(new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Refused"));
        BatchWriter writer = new BatchWriter(client, "items", 2);
        writer.upsertRow(1, "a");
        writer.upsertRow(2, "b");

        for (ThrowingCallable call : List.<ThrowingCallable>of(
                () -> writer.upsertRow(3, "c"),
                () -> writer.deleteRow(Map.of("id", 1)),
                writer::flush,
                writer::close,
                writer::close)) {
            assertThatThrownBy(call).hasMessageContainingAll("Refused", "last 2 accepted rows");
        }
        assertThat(node.ingests).hasSize(1);
    }

    @Test
    void refusesOnlyTheRowThatTheNodeWouldRefuse() {
        String longestValue = "é".repeat(ValueLimits.MAX_VALUE_BYTES / 2);
        try (BatchWriter writer = new BatchWriter(client, "items")) {
            writer.upsertRow(1, longestValue);
            assertThatThrownBy(() -> writer.upsertRow(2, longestValue + "x")).hasMessageContaining("has 1048577 bytes");
            assertThatThrownBy(() -> writer.upsertRow(3, "a\ud800")).hasMessageContaining("not valid Unicode");
            assertThatThrownBy(() -> writer.deleteRow(Map.of("name", "a")))
                    .hasMessageContaining("no value for column id");
            writer.upsertRow(4, null);
        }

        assertThat(node.ingests.getLast().rows())
                .containsExactly(List.of(1L, longestValue, false), Arrays.asList(4L, null, false));
    }

    @Test
    void appliesKeyLimitToKeyColumn() {
        node.keyColumnName = "name";
        String longestKey = "x".repeat(ValueLimits.MAX_KEY_VALUE_BYTES);
        try (BatchWriter writer = new BatchWriter(client, "items")) {
            assertThatThrownBy(() -> writer.upsertRow(1, longestKey + "x")).hasMessageContaining("the limit is 16384");
            writer.upsertRow(2, longestKey);
        }

        assertThat(node.ingests.getLast().rows()).containsExactly(List.of(2L, longestKey, false));
    }
}
