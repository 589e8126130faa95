package io.mergepool.poolclient;

import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.function.Function;

/** Adapts gRPC channels to {@link SchedulerEndpoint}. */
final class GrpcEndpoints {
    private GrpcEndpoints() {}

    static <U, D> List<SchedulerEndpoint<U, D>> createEndpoints(
            List<ManagedChannel> channels, Function<ManagedChannel, SchedulerEndpoint<U, D>> stubMethod) {
        return channels.stream()
                .map(channel -> createEndpoint(channel, stubMethod.apply(channel)))
                .toList();
    }

    private static <U, D> SchedulerEndpoint<U, D> createEndpoint(ManagedChannel channel, SchedulerEndpoint<U, D> stub) {
        return new SchedulerEndpoint<>() {
            @Override
            public StreamObserver<U> openStream(StreamObserver<D> directives) {
                return stub.openStream(directives);
            }

            // This also resets gRPC's reconnection backoff, which grows to two minutes.
            @Override
            public void closeConnection() {
                channel.enterIdle();
            }
        };
    }
}
