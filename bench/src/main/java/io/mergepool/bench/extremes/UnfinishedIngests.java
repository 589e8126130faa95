package io.mergepool.bench.extremes;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowDictionaryBatch;
import org.apache.arrow.vector.ipc.message.ArrowMessage;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** Opens ingests on one connection and never completes them. Closing it cancels them. */
final class UnfinishedIngests implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final ManagedChannel channel;
    private final Consumer<MergepoolException> errorHandler;

    UnfinishedIngests(String address, String token, Consumer<MergepoolException> errorHandler) {
        this.channel = new GrpcChannels(TlsSettings.DISABLED, token).createChannel(address);
        this.errorHandler = errorHandler;
    }

    void sendRows(String tableName, VectorSchemaRoot rows) throws IOException, InterruptedException {
        try (ArrowRecordBatch batch = new VectorUnloader(rows).getRecordBatch()) {
            openIngest(tableName, rows.getSchema(), batch, batch);
        }
    }

    /** Sends {@code entries} as the dictionary of the column with their name, and no row. */
    void sendDictionary(String tableName, FieldVector entries) throws IOException, InterruptedException {
        Field field = new Field(
                entries.getName(),
                new FieldType(true, entries.getField().getType(), new DictionaryEncoding(0, false, null)),
                null);
        try (ArrowRecordBatch batch = new VectorUnloader(VectorSchemaRoot.of(entries)).getRecordBatch()) {
            openIngest(tableName, new Schema(List.of(field)), new ArrowDictionaryBatch(0, batch, false), batch);
        }
    }

    /** Returns when the message has left this process, or the server has ended the call. */
    private void openIngest(String tableName, Schema schema, ArrowMessage header, ArrowRecordBatch batch)
            throws IOException, InterruptedException {
        ByteString.Output body = ByteString.newOutput();
        MessageSerializer.writeBatchBuffers(new WriteChannel(Channels.newChannel(body)), batch);
        CountDownLatch end = new CountDownLatch(1);
        ClientCall<Flight.FlightData, Flight.PutResult> call =
                channel.newCall(FlightServiceGrpc.getDoPutMethod(), CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        if (!channel.isShutdown()) {
                            errorHandler.accept(GrpcErrors.toMergepoolException(status, trailers));
                        }
                        end.countDown();
                    }
                },
                new Metadata());
        call.sendMessage(Flight.FlightData.newBuilder()
                .setFlightDescriptor(Flight.FlightDescriptor.newBuilder()
                        .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                        .setCmd(Any.pack(CommandStatementIngest.newBuilder()
                                        .setTable(tableName)
                                        .build())
                                .toByteString()))
                .setDataHeader(ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
                .build());
        call.sendMessage(Flight.FlightData.newBuilder()
                .setDataHeader(ByteString.copyFrom(MessageSerializer.serializeMetadata(header, IpcOption.DEFAULT)))
                .setDataBody(body.toByteString())
                .build());
        while (!end.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS) && !call.isReady()) {}
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
