package io.mergepool.jdbc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.arrow.driver.jdbc.shaded.com.google.protobuf.Any;
import org.apache.arrow.driver.jdbc.shaded.com.google.protobuf.ByteString;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Server;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.StatusRuntimeException;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.netty.NettyServerBuilder;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.stub.ServerCallStreamObserver;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.stub.StreamObserver;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.types.pojo.Schema;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.util.Text;

/** Leaves the calls of {@code silentCall} unanswered. Every write has one parameter. Every query is announced with the
 * columns dropped, payer and payee, sends one row without the first, and then never ends. */
final class FakeNode extends FlightServiceGrpc.FlightServiceImplBase implements AutoCloseable {
    enum Call {
        HANDSHAKE,
        ACTION,
        METADATA,
        READ,
        WRITE
    }

    private static final ByteString ANNOUNCED_SCHEMA = encodeSchema("dropped", "payer", "payee");

    final CountDownLatch silentCallStarted = new CountDownLatch(1);
    final CountDownLatch silentCallCancelled = new CountDownLatch(1);
    volatile Call silentCall = Call.WRITE;
    /** Ends each write while {@code silentCall} is another one. */
    volatile StatusRuntimeException writeError;

    /** Whether the stream of a query ends after its schema. */
    volatile boolean isResultEmpty;

    private final Server server;

    FakeNode() throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(this)
                .build()
                .start();
    }

    String getUrl() {
        return "jdbc:mergepool://127.0.0.1:" + server.getPort() + "?useEncryption=false&token=token";
    }

    @Override
    public StreamObserver<Flight.HandshakeRequest> handshake(StreamObserver<Flight.HandshakeResponse> responses) {
        return createRequestObserver(isSilent(Call.HANDSHAKE, responses) ? () -> {} : responses::onCompleted);
    }

    @Override
    public void doAction(Flight.Action action, StreamObserver<Flight.Result> responses) {
        if (!isSilent(Call.ACTION, responses)) {
            boolean isQuery = action.getBody().toStringUtf8().contains("SELECT");
            FlightSql.ActionCreatePreparedStatementResult result =
                    FlightSql.ActionCreatePreparedStatementResult.newBuilder()
                            .setParameterSchema(isQuery ? ByteString.EMPTY : encodeSchema("parameter"))
                            .setDatasetSchema(isQuery ? ANNOUNCED_SCHEMA : ByteString.EMPTY)
                            .build();
            responses.onNext(Flight.Result.newBuilder()
                    .setBody(Any.pack(result).toByteString())
                    .build());
            responses.onCompleted();
        }
    }

    @Override
    public void getFlightInfo(Flight.FlightDescriptor descriptor, StreamObserver<Flight.FlightInfo> responses) {
        if (!isSilent(Call.METADATA, responses)) {
            responses.onNext(Flight.FlightInfo.newBuilder()
                    .setSchema(ANNOUNCED_SCHEMA)
                    .setFlightDescriptor(descriptor)
                    .addEndpoint(Flight.FlightEndpoint.getDefaultInstance())
                    .build());
            responses.onCompleted();
        }
    }

    @Override
    public void doGet(Flight.Ticket ticket, StreamObserver<Flight.FlightData> responses) {
        if (isSilent(Call.READ, responses)) {
            return;
        }
        try (RootAllocator allocator = new RootAllocator();
                VectorSchemaRoot root = VectorSchemaRoot.create(createSchema("payer", "payee"), allocator)) {
            root.getFieldVectors().forEach(vector -> ((VarCharVector) vector).setSafe(0, new Text(vector.getName())));
            root.setRowCount(1);
            responses.onNext(Flight.FlightData.newBuilder()
                    .setDataHeader(ByteString.copyFrom(
                            MessageSerializer.serializeMetadata(root.getSchema(), IpcOption.DEFAULT)))
                    .build());
            if (isResultEmpty) {
                responses.onCompleted();
                return;
            }
            try (ArrowRecordBatch batch = new VectorUnloader(root).getRecordBatch()) {
                ByteString.Output body = ByteString.newOutput();
                MessageSerializer.writeBatchBuffers(new WriteChannel(Channels.newChannel(body)), batch);
                responses.onNext(Flight.FlightData.newBuilder()
                        .setDataHeader(
                                ByteString.copyFrom(MessageSerializer.serializeMetadata(batch, IpcOption.DEFAULT)))
                        .setDataBody(body.toByteString())
                        .build());
            }
        } catch (IOException error) {
            responses.onError(error);
        }
    }

    private static Schema createSchema(String... columnNames) {
        return new Schema(Stream.of(columnNames)
                .map(name -> Field.nullable(name, ArrowType.Utf8.INSTANCE))
                .toList());
    }

    private static ByteString encodeSchema(String... columnNames) {
        return ByteString.copyFrom(createSchema(columnNames).serializeAsMessage());
    }

    @Override
    public StreamObserver<Flight.FlightData> doPut(StreamObserver<Flight.PutResult> responses) {
        return createRequestObserver(isSilent(Call.WRITE, responses) ? () -> {} : () -> responses.onError(writeError));
    }

    private boolean isSilent(Call call, StreamObserver<?> responses) {
        if (call != silentCall) {
            return false;
        }
        ((ServerCallStreamObserver<?>) responses).setOnCancelHandler(silentCallCancelled::countDown);
        silentCallStarted.countDown();
        return true;
    }

    private static <T> StreamObserver<T> createRequestObserver(Runnable onCompleted) {
        return new StreamObserver<>() {
            @Override
            public void onNext(T request) {}

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {
                onCompleted.run();
            }
        };
    }

    @Override
    public void close() throws InterruptedException {
        server.shutdownNow().awaitTermination(1, TimeUnit.MINUTES);
    }
}
