package io.mergepool.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.TenantList;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallExecutorsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    @Timeout(120)
    void refusesCallsAboveTheLimitWithoutCountingWaitingQueries(int waitingQueryCount) throws Exception {
        int admittedCallCount = CallExecutors.MAX_BUSY_THREAD_COUNT + waitingQueryCount;
        CountDownLatch startedCalls = new CountDownLatch(admittedCallCount);
        CompletableFuture<TenantList> response = new CompletableFuture<>();
        ExecutorService threads = Executors.newCachedThreadPool();
        Server server = new CallExecutors(
                        new RequestThreads(() -> threads),
                        new NetworkThreads(),
                        () -> CatalogSnapshot.EMPTY,
                        () -> waitingQueryCount)
                .configureBuilder(
                        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)))
                .addService(new AdminServiceGrpc.AdminServiceImplBase() {
                    @Override
                    public void listTenants(Empty request, StreamObserver<TenantList> observer) {
                        startedCalls.countDown();
                        Futures.respondNow(observer, response::join);
                    }
                })
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        server.getListenSockets().getFirst())
                .usePlaintext()
                .build();
        try {
            List<CompletableFuture<TenantList>> calls = Stream.generate(() -> listTenants(channel))
                    .limit(admittedCallCount)
                    .toList();
            startedCalls.await();

            assertThatThrownBy(listTenants(channel)::join).hasMessageContaining("512 requests");
            response.complete(TenantList.getDefaultInstance());
            assertThat(Futures.collectResults(calls).join()).hasSize(admittedCallCount);
        } finally {
            channel.shutdownNow();
            server.shutdownNow().awaitTermination();
            threads.shutdownNow();
        }
    }

    private static CompletableFuture<TenantList> listTenants(ManagedChannel channel) {
        return Futures.startCall(
                observer -> AdminServiceGrpc.newStub(channel).listTenants(Empty.getDefaultInstance(), observer));
    }
}
