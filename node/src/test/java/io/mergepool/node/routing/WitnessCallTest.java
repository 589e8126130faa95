package io.mergepool.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.mergepool.node.rpc.NetworkThreads;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class WitnessCallTest {
    private static final class EmptyResponder extends PeerServiceGrpc.PeerServiceImplBase {
        @Override
        public StreamObserver<ShardOperations> executeOperations(StreamObserver<ShardResults> responses) {
            return new StreamObserver<>() {
                @Override
                public void onNext(ShardOperations request) {
                    responses.onNext(ShardResults.newBuilder()
                            .setCallId(request.getCallId())
                            .build());
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {}
            };
        }
    }

    @Test
    void callsWitnessWhileRequestsBlockEveryNetworkThread() throws Exception {
        InetAddress address = InetAddress.getLoopbackAddress();
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(address, 0))
                .addService(new EmptyResponder())
                .build()
                .start();
        NetworkThreads threads = new NetworkThreads();
        RemoteShardOwner witness = new RemoteShardOwner(
                NettyChannelBuilder.forAddress(new InetSocketAddress(address, server.getPort()))
                        .usePlaintext(),
                threads,
                UnaryOperator.identity());
        CompletableFuture<Void> requestEnd = new CompletableFuture<>();
        EventLoop anyThread = threads.selectThread();
        anyThread.parent().forEach(thread -> thread.execute(requestEnd::join));
        try {
            assertThat(witness.callLeader(
                                    LogRequest.newBuilder().setWitnessedTerm(1).build())
                            .get(60, TimeUnit.SECONDS))
                    .isEqualTo(LogResponse.getDefaultInstance());
        } finally {
            requestEnd.complete(null);
            witness.close();
            threads.closeSockets(Duration.ofSeconds(10));
            server.shutdownNow();
        }
    }
}
