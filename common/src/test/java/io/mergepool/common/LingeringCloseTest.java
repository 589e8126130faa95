package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.TenantToken;
import io.mergepool.protocol.TenantUpdate;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(60)
class LingeringCloseTest {
    /** The whole response fits in the window, and the client sends a WINDOW_UPDATE after half of that. */
    private static final int WINDOW_BYTES = 64 << 10;

    private static final int MESSAGE_COUNT = 60;
    private static final TenantToken MESSAGE =
            TenantToken.newBuilder().setToken("x".repeat(1000)).build();
    private static final MethodDescriptor<TenantUpdate, TenantToken> METHOD =
            AdminServiceGrpc.getCreateTenantMethod().toBuilder()
                    .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
                    .build();

    private final CompletableFuture<Void> readPermission = new CompletableFuture<>();
    private final CompletableFuture<Status> status = new CompletableFuture<>();
    private final AtomicInteger receivedCount = new AtomicInteger();

    /** Starts a call whose network thread stops reading the socket at the first message. */
    private void startCall(ManagedChannel channel) {
        ClientCall<TenantUpdate, TenantToken> call = channel.newCall(METHOD, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(TenantToken message) {
                        readPermission.join();
                        receivedCount.incrementAndGet();
                    }

                    @Override
                    public void onClose(Status result, Metadata trailers) {
                        status.complete(result);
                    }
                },
                new Metadata());
        call.request(Integer.MAX_VALUE);
        call.halfClose();
    }

    @Test
    void stoppingServerDeliversResponseThatClientReadsLate() throws Exception {
        CompletableFuture<ServerCall<TenantUpdate, TenantToken>> arrival = new CompletableFuture<>();
        Server server = GrpcServers.createBuilder(
                        CommandLine.populateCommand(new ListenerOptions()), TlsSettings.DISABLED)
                .withChildOption(ChannelOption.SO_SNDBUF, 2 * WINDOW_BYTES)
                .addService(ServerServiceDefinition.builder(AdminServiceGrpc.SERVICE_NAME)
                        .addMethod(METHOD, (call, _) -> {
                            arrival.complete(call);
                            return new ServerCall.Listener<>() {};
                        })
                        .build())
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
                .usePlaintext()
                .directExecutor()
                .flowControlWindow(WINDOW_BYTES)
                .withOption(ChannelOption.SO_RCVBUF, 4096)
                .withOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(512))
                .build();
        try {
            startCall(channel);
            ServerCall<TenantUpdate, TenantToken> call = arrival.get();
            server.shutdown();
            while (channel.getState(false) == ConnectivityState.READY) {
                Thread.sleep(10);
            }
            // The client has then also acknowledged the PING that follows GOAWAY.
            ClientPinger.findPinger(call).orElseThrow().sendPing().get();

            call.sendHeaders(new Metadata());
            for (int index = 0; index < MESSAGE_COUNT; index++) {
                call.sendMessage(MESSAGE);
            }
            call.close(Status.OK, new Metadata());
            var _ = server.awaitTermination(3, TimeUnit.SECONDS);
            readPermission.complete(null);

            assertThat(status.get()).matches(Status::isOk);
            assertThat(receivedCount).hasValue(MESSAGE_COUNT);
            server.awaitTermination();
        } finally {
            readPermission.complete(null);
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, MESSAGE_COUNT})
    void stoppingServerDoesNotWaitForFrozenClientThatHasReadItsResponse(int messageCount) throws Exception {
        CompletableFuture<ClientPinger> pinger = new CompletableFuture<>();
        Server server = GrpcServers.createBuilder(
                        CommandLine.populateCommand(new ListenerOptions()), TlsSettings.DISABLED)
                .addService(ServerServiceDefinition.builder(AdminServiceGrpc.SERVICE_NAME)
                        .addMethod(METHOD, (call, _) -> {
                            pinger.complete(ClientPinger.findPinger(call).orElseThrow());
                            call.sendHeaders(new Metadata());
                            for (int index = 0; index < messageCount; index++) {
                                call.sendMessage(MESSAGE);
                            }
                            call.close(Status.OK, new Metadata());
                            return new ServerCall.Listener<>() {};
                        })
                        .build())
                .build()
                .start();
        EventLoopGroup clientThread = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        ManagedChannel channel = NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
                .usePlaintext()
                .channelType(NioSocketChannel.class)
                .eventLoopGroup(clientThread)
                .build();
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        try {
            readPermission.complete(null);
            startCall(channel);
            assertThat(status.get()).matches(Status::isOk);
            // After two round trips, the client has acknowledged the PING that followed the response.
            pinger.get().sendPing().get();
            pinger.get().sendPing().get();
            CompletableFuture<Void> freeze = new CompletableFuture<>();
            clientThread.execute(() -> {
                freeze.complete(null);
                resumption.join();
            });
            freeze.get();

            server.shutdown();

            assertThat(server.awaitTermination(25, TimeUnit.SECONDS)).isTrue();
        } finally {
            resumption.complete(null);
            channel.shutdownNow();
            server.shutdownNow();
            var _ = clientThread.shutdownGracefully();
        }
    }
}
