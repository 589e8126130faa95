package io.mergepool.node.rpc;

import com.google.common.base.Ascii;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.mergepool.store.StoreHealth;

/** Adds the store's failure to UNAVAILABLE errors, which otherwise name only its effect, such as an expired lease. */
public final class StoreFailureInterceptor implements ServerInterceptor {
    private static final int MAX_CAUSE_LENGTH = 400;

    private final StoreHealth health;

    public StoreFailureInterceptor(StoreHealth health) {
        this.health = health;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return next.startCall(
                new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
                    @Override
                    public void close(Status status, Metadata trailers) {
                        super.close(status.getCode() == Status.Code.UNAVAILABLE ? addCause(status) : status, trailers);
                    }
                },
                headers);
    }

    private Status addCause(Status status) {
        if (String.valueOf(status.getDescription()).contains("Object store")) {
            return status;
        }
        return health.findRefusal()
                .or(() -> health.findProblem(System.nanoTime()))
                .map(cause -> status.withDescription(
                        status.getDescription() + "; " + Ascii.truncate(cause, MAX_CAUSE_LENGTH, "...")))
                .orElse(status);
    }
}
