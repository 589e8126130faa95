package io.mergepool.frontend.arrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.Channels;
import java.util.List;
import java.util.function.Function;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowDictionaryBatch;
import org.apache.arrow.vector.ipc.message.ArrowMessage;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.arrow.vector.util.Text;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Arrow dictionaries that a stream extends and replaces. */
class DictionaryDeltaTest {
    private static final int DICTIONARY_ID = 7;
    private static final int MIB = 1 << 20;

    @AutoClose
    private final RootAllocator allocator = new RootAllocator();

    private final MemoryManager memory = MemoryManager.createUnlimited();
    private final ArrowStreamDecoder decoder =
            new ArrowStreamDecoder(memory.createReservation("acme", MemoryUse.INGEST));

    @BeforeEach
    void sendSchema() {
        decoder.decodeMessage(encodeSchema(createField("text", ArrowType.Utf8.INSTANCE)));
    }

    private static Field createField(String name, ArrowType valueType) {
        return new Field(
                name, new FieldType(true, valueType, new DictionaryEncoding(DICTIONARY_ID, false, null)), List.of());
    }

    private static Flight.FlightData encodeSchema(Field... fields) {
        Schema schema = new Schema(List.of(fields));
        return Flight.FlightData.newBuilder()
                .setDataHeader(ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
                .build();
    }

    @Test
    void acceptsSharedDictionaryOnlyForEqualValueTypes() {
        Field first = createField("a", new ArrowType.Int(64, true));
        assertThat(new ArrowStreamDecoder().decodeMessage(encodeSchema(first, createField("b", first.getType()))))
                .isNull();

        for (ArrowType otherType : List.of(new ArrowType.Int(32, true), ArrowType.Utf8.INSTANCE)) {
            assertThatThrownBy(() ->
                            new ArrowStreamDecoder().decodeMessage(encodeSchema(first, createField("b", otherType))))
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.INVALID_ARGUMENT))
                    .hasMessageContainingAll("column b", "dictionary 7", "Int(64, true)", otherType.toString());
        }
    }

    @Test
    void batchKeepsItsValuesAfterDeltaAndReplacement() throws IOException {
        decoder.decodeMessage(encodeEntries(false, "a", "bb"));
        RowBatch first = decodeIndexes(1, 0, 1);
        decoder.decodeMessage(encodeEntries(true, null, "ccc"));
        RowBatch second = decodeIndexes(3, 2, 0, 3, 3, 3, 3, 1);
        decoder.decodeMessage(encodeEntries(true));
        decoder.decodeMessage(encodeEntries(true, "d"));
        RowBatch third = decodeIndexes(4, 2);
        assertThatThrownBy(() -> decodeIndexes(5)).hasMessageContaining("outside the dictionary of 5 entries");
        decoder.decodeMessage(encodeEntries(false, "e"));

        assertThat(listValues(first)).containsExactly("bb", "a", "bb");
        assertThat(listValues(second)).containsExactly("ccc", null, "a", "ccc", "ccc", "ccc", "ccc", "bb");
        assertThat(listValues(third)).containsExactly("d", null);
        assertThat(listValues(decodeIndexes(0))).containsExactly("e");
    }

    @Test
    void deltaDoesNotCopyEarlierEntries() throws IOException {
        decoder.decodeMessage(encodeEntries(false, "x".repeat(MIB)));
        Flight.FlightData delta = encodeEntries(true, "y");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        for (int index = 1; index <= 1000; index++) {
            decoder.decodeMessage(delta);
            assertThat(listValues(decodeIndexes(index))).containsExactly("y");
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(200L * MIB);
    }

    @Test
    void deltasAreReservedAndCountTowardLimit() throws IOException {
        Flight.FlightData delta = encodeEntries(true, "x".repeat(MIB));
        for (int round = 0; round < 2; round++) {
            decoder.decodeMessage(encodeEntries(false, "a"));
            assertThat(memory.getReservedBytes(MemoryUse.INGEST)).isLessThan(4L * MIB);
            for (int index = 0; index < 63; index++) {
                decoder.decodeMessage(delta);
            }
            assertThat(memory.getReservedBytes(MemoryUse.INGEST)).isGreaterThan(63L * MIB);
        }

        assertThatThrownBy(() -> decoder.decodeMessage(delta)).hasMessageContaining("dictionaries exceed the limit");
    }

    private static List<Object> listValues(RowBatch rows) {
        return RowBatches.toObjects(rows, List.of(ColumnType.VARCHAR)).stream()
                .<Object>map(List::getFirst)
                .toList();
    }

    private RowBatch decodeIndexes(int... indexes) throws IOException {
        try (IntVector vector = new IntVector("text", allocator)) {
            for (int rowIndex = 0; rowIndex < indexes.length; rowIndex++) {
                vector.setSafe(rowIndex, indexes[rowIndex]);
            }
            vector.setValueCount(indexes.length);
            return decoder.decodeMessage(encodeVector(vector, batch -> batch)).rows();
        }
    }

    private Flight.FlightData encodeEntries(boolean isDelta, String... entries) throws IOException {
        try (VarCharVector vector = new VarCharVector("text", allocator)) {
            vector.allocateNew();
            for (int index = 0; index < entries.length; index++) {
                if (entries[index] != null) {
                    vector.setSafe(index, new Text(entries[index]));
                }
            }
            vector.setValueCount(entries.length);
            return encodeVector(vector, batch -> new ArrowDictionaryBatch(DICTIONARY_ID, batch, isDelta));
        }
    }

    private static Flight.FlightData encodeVector(
            FieldVector vector, Function<ArrowRecordBatch, ArrowMessage> createMessage) throws IOException {
        try (ArrowRecordBatch batch = new VectorUnloader(VectorSchemaRoot.of(vector)).getRecordBatch()) {
            ByteString.Output body = ByteString.newOutput();
            MessageSerializer.writeBatchBuffers(new WriteChannel(Channels.newChannel(body)), batch);
            return Flight.FlightData.newBuilder()
                    .setDataHeader(ByteString.copyFrom(
                            MessageSerializer.serializeMetadata(createMessage.apply(batch), IpcOption.DEFAULT)))
                    .setDataBody(body.toByteString())
                    .build();
        }
    }
}
