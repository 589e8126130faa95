package io.mergepool.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class LargeCommitCallTest {
    private static final int LARGE_ROW_BYTES = 2 << 20;

    /** Reads nothing more from a stream that has carried a large request, as if that were still arriving. */
    private static final class SmallRequestResponder extends PeerServiceGrpc.PeerServiceImplBase {
        @Override
        public StreamObserver<ShardOperations> executeOperations(StreamObserver<ShardResults> responses) {
            return new StreamObserver<>() {
                private boolean isBlocked;

                @Override
                public void onNext(ShardOperations request) {
                    isBlocked |= request.getSerializedSize() > LARGE_ROW_BYTES;
                    if (!isBlocked) {
                        responses.onNext(ShardResults.newBuilder()
                                .setCallId(request.getCallId())
                                .build());
                    }
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {}
            };
        }
    }

    private static LogRequest createCommit(int rowBytes) {
        LogRequest.Builder request = LogRequest.newBuilder();
        request.getCommitBuilder()
                .addWritesBuilder()
                .addBatchesBuilder()
                .setRows(ByteString.copyFrom(new byte[rowBytes]));
        return request.build();
    }

    @Test
    void sendsSmallRecordBesideLargeOne() throws Exception {
        InetAddress address = InetAddress.getLoopbackAddress();
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(address, 0))
                .addService(new SmallRequestResponder())
                .build()
                .start();
        NetworkThreads threads = new NetworkThreads();
        RemoteShardOwner leader = new RemoteShardOwner(
                NettyChannelBuilder.forAddress(new InetSocketAddress(address, server.getPort()))
                        .usePlaintext(),
                threads,
                UnaryOperator.identity());
        try {
            CompletableFuture<LogResponse> largeCall = leader.callLeader(createCommit(LARGE_ROW_BYTES));

            assertThat(leader.callLeader(createCommit(100)).get(30, TimeUnit.SECONDS))
                    .isEqualTo(LogResponse.getDefaultInstance());
            assertThat(largeCall).isNotDone();
        } finally {
            leader.close();
            threads.closeSockets(Duration.ofSeconds(10));
            server.shutdownNow();
        }
    }
}
