package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class UploadFrameListenerTest {
    private static final MethodDescriptor<BytesValue, BytesValue> METHOD = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(BytesValue.getDefaultInstance()),
                    ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("arrow.flight.protocol.FlightService/Unknown")
            .build();

    @Test
    void endsClientStreamOfLargeRequestThatIsRefusedEarly() throws Exception {
        Server server = GrpcServers.createBuilder(
                        CommandLine.populateCommand(new ListenerOptions(), "--port=0"), TlsSettings.DISABLED)
                .build()
                .start();
        ManagedChannel channel =
                new GrpcChannels(TlsSettings.DISABLED, null).createChannel("127.0.0.1:" + server.getPort());
        try {
            assertThatThrownBy(() -> ClientCalls.futureUnaryCall(
                                    channel.newCall(METHOD, CallOptions.DEFAULT),
                                    BytesValue.of(ByteString.copyFrom(new byte[8 << 20])))
                            .get())
                    .hasMessageContaining("UNIMPLEMENTED");
            // A graceful shutdown waits for streams that still have frames to send.
            assertThat(channel.shutdown().awaitTermination(20, TimeUnit.SECONDS))
                    .isTrue();
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }
}
