package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.mergepool.node.rpc.PeerIdentity;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.ProbeResponse;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The first call of a new node waits while its recipient reads that node's lease. */
class DeferredPeerCallTest {
    @Test
    void handlerReceivesMessageThatArrivedDuringLeaseLookup() throws Exception {
        CompletableFuture<Boolean> lookup = new CompletableFuture<>();
        InetAddress address = InetAddress.getLoopbackAddress();
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(address, 0))
                .directExecutor()
                .addService(new PeerServiceGrpc.PeerServiceImplBase() {
                    @Override
                    public void probe(Empty request, StreamObserver<ProbeResponse> responses) {
                        responses.onNext(ProbeResponse.getDefaultInstance());
                        responses.onCompleted();
                    }
                })
                .intercept(new PeerIdentity(
                        "recipient",
                        senderId -> senderId.equals("new") ? lookup : CompletableFuture.completedFuture(true)))
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress(new InetSocketAddress(address, server.getPort()))
                .usePlaintext()
                .build();
        try {
            sendProbe(channel, "known").get(60, TimeUnit.SECONDS);
            Future<ProbeResponse> response = sendProbe(channel, "new");
            // The connection keeps the order of the calls, so the deferred one's message has arrived after this.
            sendProbe(channel, "known").get(60, TimeUnit.SECONDS);

            lookup.complete(true);

            assertThat(response.get(60, TimeUnit.SECONDS)).isEqualTo(ProbeResponse.getDefaultInstance());
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    private static Future<ProbeResponse> sendProbe(ManagedChannel channel, String senderId) {
        return PeerServiceGrpc.newFutureStub(channel)
                .withInterceptors(
                        new PeerIdentity(senderId, _ -> new CompletableFuture<>()).createClientInterceptor("recipient"))
                .probe(Empty.getDefaultInstance());
    }
}
