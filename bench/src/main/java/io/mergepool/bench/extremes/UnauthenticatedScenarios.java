package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcErrors;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.apache.arrow.flight.impl.FlightServiceGrpc;

/** The {@link Scenario}s that send requests without credentials to the benchmark's own cluster. */
final class UnauthenticatedScenarios {
    /** Field 15 as a group that holds field 1 with the value 0. */
    private static final byte[] UNKNOWN_GROUP = {0x7b, 0x08, 0x00, 0x7c};

    private static final Duration CONNECTION_INTERVAL = Duration.ofMillis(200);

    private static final MethodDescriptor.Marshaller<InputStream> STREAM_MARSHALLER =
            new MethodDescriptor.Marshaller<>() {
                @Override
                public InputStream stream(InputStream value) {
                    return value;
                }

                @Override
                public InputStream parse(InputStream stream) {
                    return stream;
                }
            };

    private UnauthenticatedScenarios() {}

    /** A message of unknown fields compresses to a thousandth. Every second call has the tenant's token. */
    static void sendCompressedMessages(ScenarioContext context) throws InterruptedException {
        int groupCount = context.drawSize(1 << 20, ScenarioContext.MAX_BATCH_BYTES) / UNKNOWN_GROUP.length;
        byte[] message =
                Bytes.concat(Collections.nCopies(groupCount, UNKNOWN_GROUP).toArray(byte[][]::new));
        List<ManagedChannel> channels = List.of(context.openChannel(null), context.openChannel());
        MethodDescriptor<InputStream, InputStream> method = FlightServiceGrpc.getGetFlightInfoMethod().toBuilder(
                        STREAM_MARSHALLER, STREAM_MARSHALLER)
                .build();
        context.repeatStep(
                2,
                number -> context.runRequest("compressed message", () -> {
                    try {
                        ClientCalls.blockingUnaryCall(
                                channels.get((int) (number % 2)),
                                method,
                                CallOptions.DEFAULT.withCompression("gzip"),
                                new ByteArrayInputStream(message));
                    } catch (StatusRuntimeException error) {
                        throw GrpcErrors.toMergepoolException(error);
                    }
                }));
    }

    /** The connections to the blob server read no response. */
    static void pipelineStoreRequests(ScenarioContext context) throws InterruptedException {
        HostAndPort address = GrpcChannels.parseAddress(context.getBlobServerAddress());
        byte[] requests = "GET /mergepool/key HTTP/1.1\r\n\r\n".repeat(100).getBytes(US_ASCII);
        context.runThreads(context.drawSize(1, 8), () -> {
            while (context.isRunning()) {
                try (SocketChannel socket =
                        SocketChannel.open(new InetSocketAddress(address.getHost(), address.getPort()))) {
                    while (context.isRunning()) {
                        socket.write(ByteBuffer.wrap(requests));
                    }
                } catch (IOException error) {
                    context.countOutcome("Connection ended: " + error.getClass().getSimpleName());
                    Thread.sleep(CONNECTION_INTERVAL);
                }
            }
        });
    }
}
