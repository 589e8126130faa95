package io.mergepool.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.routing.RemoteShardOwner;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.ShardOperations;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NetworkThreadsTest {
    /** The server is never shut down, so the call stands for one that survives shutdownNow. */
    @Test
    void failsACallThatTheServerNeverAnswers() throws Exception {
        CompletableFuture<StreamObserver<Empty>> callArrival = new CompletableFuture<>();
        NetworkThreads threads = new NetworkThreads();
        Server server = threads.createServerBuilder(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new PeerServiceGrpc.PeerServiceImplBase() {
                    @Override
                    public void drain(SenderLease request, StreamObserver<Empty> observer) {
                        callArrival.complete(observer);
                    }
                })
                .build()
                .start();
        ManagedChannel channel = ManagedChannelBuilder.forAddress("127.0.0.1", server.getPort())
                .usePlaintext()
                .build();
        try {
            CompletableFuture<Status> status = CompletableFuture.supplyAsync(
                            () -> PeerServiceGrpc.newBlockingStub(channel).drain(SenderLease.getDefaultInstance()))
                    .handle((_, error) -> error == null ? Status.OK : Status.fromThrowable(error));
            StreamObserver<Empty> observer = callArrival.get();

            threads.closeSockets(Duration.ofSeconds(30));

            assertThat(status.get().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
            assertThatCode(() -> observer.onError(Status.UNAVAILABLE.asException()))
                    .doesNotThrowAnyException();
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void failsAWriteAsUnavailableAfterTheThreadsHaveEnded() {
        NetworkThreads threads = new NetworkThreads();
        RemoteShardOwner owner =
                new RemoteShardOwner(NettyChannelBuilder.forAddress("127.0.0.1", 1), threads, UnaryOperator.identity());
        threads.closeSockets(Duration.ofSeconds(30));

        assertThatThrownBy(owner.executeOperations(ShardOperations.getDefaultInstance())::join)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
        owner.close();
    }
}
