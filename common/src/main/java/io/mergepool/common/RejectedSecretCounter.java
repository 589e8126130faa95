package io.mergepool.common;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Set;

/** Counts the calls between roles that were refused because the caller has another cluster secret. */
public final class RejectedSecretCounter implements ServerInterceptor {
    private final Counter counter;
    private final Set<String> serviceNames;

    /** @param serviceNames the services that require the cluster secret */
    public RejectedSecretCounter(MeterRegistry registry, Set<String> serviceNames) {
        this.counter = registry.counter("mergepool.rejected.secrets");
        this.serviceNames = serviceNames;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (!serviceNames.contains(call.getMethodDescriptor().getServiceName())) {
            return next.startCall(call, headers);
        }
        return next.startCall(
                new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
                    @Override
                    public void close(Status status, Metadata trailers) {
                        if (status.getCode() == Status.Code.UNAUTHENTICATED) {
                            counter.increment();
                        }
                        super.close(status, trailers);
                    }
                },
                headers);
    }
}
