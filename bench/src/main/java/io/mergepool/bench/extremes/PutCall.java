package io.mergepool.bench.extremes;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowMessage;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/** One DoPut call, for the streams that the Java client does not send. */
final class PutCall {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final ClientCall<Flight.FlightData, Flight.PutResult> call;
    private final CountDownLatch end = new CountDownLatch(1);
    private volatile boolean isAcknowledged;

    /** @param outcomeHandler receives the call's status and trailers, unless {@code channel} is shut down first */
    PutCall(ManagedChannel channel, Message command, Schema schema, BiConsumer<Status, Metadata> outcomeHandler) {
        call = channel.newCall(FlightServiceGrpc.getDoPutMethod(), CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        if (!channel.isShutdown()) {
                            outcomeHandler.accept(status, trailers);
                        }
                        isAcknowledged = status.isOk();
                        end.countDown();
                    }
                },
                new Metadata());
        call.request(Integer.MAX_VALUE);
        call.sendMessage(Flight.FlightData.newBuilder()
                .setFlightDescriptor(Flight.FlightDescriptor.newBuilder()
                        .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                        .setCmd(Any.pack(command).toByteString()))
                .setDataHeader(ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
                .build());
    }

    /** Returns true when the message has left this process, or false when the server has ended the call. */
    @CanIgnoreReturnValue
    boolean sendBatch(ArrowMessage header, ArrowRecordBatch batch) throws IOException, InterruptedException {
        ByteString.Output body = ByteString.newOutput();
        MessageSerializer.writeBatchBuffers(new WriteChannel(Channels.newChannel(body)), batch);
        call.sendMessage(Flight.FlightData.newBuilder()
                .setDataHeader(ByteString.copyFrom(MessageSerializer.serializeMetadata(header, IpcOption.DEFAULT)))
                .setDataBody(body.toByteString())
                .build());
        while (!call.isReady() && !end.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {}
        return end.getCount() > 0;
    }

    /** Ends the stream, waits for the status, and returns whether it is OK. */
    @CanIgnoreReturnValue
    boolean completeStream() throws InterruptedException {
        call.halfClose();
        end.await();
        return isAcknowledged;
    }
}
