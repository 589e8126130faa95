package io.mergepool.frontend.flight;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.mergepool.common.IngestStreams;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementUpdate;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.junit.jupiter.api.Test;

class SmallIngestFilterTest {
    @Test
    void acceptsOnlyTheSchemaAndTheFirstBatch() {
        assertThat(testMessages(createIngest("cached"), createBatch(10, 100), createBatch(10, 100)))
                .containsExactly(true, true, false);
    }

    @Test
    void acceptsEverySmallBatchOfAnIngestStream() {
        Flight.FlightData command = createCommand(CommandStatementIngest.newBuilder()
                .setTable("cached")
                .putOptions(IngestStreams.OPTION_NAME, "true")
                .build());
        assertThat(testMessages(
                        command,
                        createBatch(10, 100),
                        createBatch(10, 100),
                        createBatch(SmallIngestFilter.MAX_ROW_COUNT + 1, 0)))
                .containsExactly(true, true, true, false);
    }

    @Test
    void acceptsOneRowOfParametersOfQuery() {
        Flight.FlightData command = createCommand(CommandPreparedStatementQuery.getDefaultInstance());

        assertThat(testMessages(command, createBatch(1, 8))).containsExactly(true, true);
        assertThat(testMessages(command, createBatch(2, 16))).containsExactly(true, false);
        assertThat(testMessages(createCommand(CommandPreparedStatementUpdate.getDefaultInstance())))
                .containsExactly(false);
    }

    @Test
    void rejectsCommandsThatMayBlock() {
        assertThat(testMessages(createIngest("unknown"))).containsExactly(false);
        assertThat(testMessages(createCommand(CommandStatementUpdate.getDefaultInstance())))
                .containsExactly(false);
    }

    @Test
    void rejectsLargeAndMalformedBatches() {
        Flight.FlightData malformed = Flight.FlightData.newBuilder()
                .setDataHeader(ByteString.copyFromUtf8("not a flatbuffer"))
                .build();
        for (Flight.FlightData batch : List.of(
                createBatch(SmallIngestFilter.MAX_ROW_COUNT + 1, 0),
                createBatch(1, IngestStreams.MAX_SMALL_MESSAGE_BYTES),
                malformed)) {
            assertThat(testMessages(createIngest("cached"), batch)).containsExactly(true, false);
        }
    }

    private static List<Boolean> testMessages(Flight.FlightData... messages) {
        SmallIngestFilter filter = new SmallIngestFilter("cached"::equals);
        return Stream.of(messages).map(filter::test).toList();
    }

    private static Flight.FlightData createIngest(String tableName) {
        return createCommand(
                CommandStatementIngest.newBuilder().setTable(tableName).build());
    }

    private static Flight.FlightData createCommand(Message command) {
        return Flight.FlightData.newBuilder()
                .setFlightDescriptor(Flight.FlightDescriptor.newBuilder()
                        .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                        .setCmd(Any.pack(command).toByteString()))
                .build();
    }

    private static Flight.FlightData createBatch(int rowCount, int bodyBytes) {
        try (ArrowRecordBatch batch = new ArrowRecordBatch(rowCount, List.of(), List.of())) {
            return Flight.FlightData.newBuilder()
                    .setDataHeader(ByteString.copyFrom(MessageSerializer.serializeMetadata(batch, IpcOption.DEFAULT)))
                    .setDataBody(ByteString.copyFrom(new byte[bodyBytes]))
                    .build();
        }
    }
}
