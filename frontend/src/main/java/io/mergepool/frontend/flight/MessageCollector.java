package io.mergepool.frontend.flight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.mergepool.frontend.arrow.ArrowSchemas;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flight.FlightProducer;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Collects small results, made with Arrow's vectors, as Flight messages. */
class MessageCollector implements FlightProducer.ServerStreamListener {
    private final List<Flight.FlightData> messages = new ArrayList<>();
    private @Nullable VectorSchemaRoot root;

    List<Flight.FlightData> getMessages() {
        return messages;
    }

    VectorSchemaRoot getRoot() {
        return requireNonNull(root);
    }

    /** Adds a whole result. A value is null, a String, an Integer, a Boolean, a byte array or a list of strings. */
    void addRows(Schema schema, List<List<?>> rows) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot vectors = VectorSchemaRoot.create(schema, allocator)) {
            vectors.allocateNew();
            for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
                for (int columnIndex = 0; columnIndex < rows.get(rowIndex).size(); columnIndex++) {
                    setValue(
                            vectors.getVector(columnIndex),
                            rowIndex,
                            rows.get(rowIndex).get(columnIndex));
                }
            }
            vectors.setRowCount(rows.size());
            start(vectors);
            putNext();
        }
    }

    private static void setValue(FieldVector vector, int rowIndex, @Nullable Object value) {
        switch (value) {
            case null -> {}
            case String text -> ((VarCharVector) vector).setSafe(rowIndex, text.getBytes(UTF_8));
            case Integer number -> ((IntVector) vector).setSafe(rowIndex, number);
            case Boolean flag -> ((BitVector) vector).setSafe(rowIndex, flag ? 1 : 0);
            case byte[] bytes -> ((VarBinaryVector) vector).setSafe(rowIndex, bytes);
            case List<?> elements -> {
                ListVector list = (ListVector) vector;
                int offset = list.startNewValue(rowIndex);
                for (Object element : elements) {
                    setValue(list.getDataVector(), offset++, element);
                }
                list.endValue(rowIndex, elements.size());
            }
            default -> throw new IllegalArgumentException("Unexpected value " + value);
        }
    }

    @Override
    public void start(VectorSchemaRoot newRoot, DictionaryProvider dictionaries, IpcOption option) {
        root = newRoot;
        messages.add(ArrowSchemas.createSchemaData(newRoot.getSchema()));
    }

    @Override
    public void putNext() {
        ByteString.Output body = ByteString.newOutput();
        try (ArrowRecordBatch batch = new VectorUnloader(getRoot()).getRecordBatch()) {
            MessageSerializer.writeBatchBuffers(new WriteChannel(java.nio.channels.Channels.newChannel(body)), batch);
            messages.add(Flight.FlightData.newBuilder()
                    .setDataHeader(ByteString.copyFrom(MessageSerializer.serializeMetadata(batch, IpcOption.DEFAULT)))
                    .setDataBody(body.toByteString())
                    .build());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    @Override
    public void putNext(ArrowBuf metadata) {
        throw new UnsupportedOperationException("Metadata results carry no application metadata");
    }

    @Override
    public void putMetadata(ArrowBuf metadata) {
        putNext(metadata);
    }

    @Override
    public void error(Throwable error) {
        throw new IllegalStateException("Building a metadata result failed", error);
    }

    @Override
    public void completed() {}

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public boolean isCancelled() {
        return false;
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {}
}
