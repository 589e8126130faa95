package io.mergepool.node.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.stub.MetadataUtils;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Admits a call between storage nodes only if it names this incarnation as its recipient, and its sender has a lease in this
 * node's group and bucket. The first check detects a reused address. The second detects a node that runs on a copy of the
 * bucket, whose records name the nodes of the original.
 */
public final class PeerIdentity implements ServerInterceptor {
    private static final Metadata.Key<String> SENDER_KEY =
            Metadata.Key.of("mergepool-sender-id", Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> RECIPIENT_KEY =
            Metadata.Key.of("mergepool-recipient-id", Metadata.ASCII_STRING_MARSHALLER);

    private final String nodeId;
    private final Function<String, CompletableFuture<Boolean>> leaseLookup;

    /** @param leaseLookup tells whether a node id has a lease, revoked or not, in this node's group */
    public PeerIdentity(String nodeId, Function<String, CompletableFuture<Boolean>> leaseLookup) {
        this.nodeId = nodeId;
        this.leaseLookup = leaseLookup;
    }

    public ClientInterceptor createClientInterceptor(String recipientId) {
        Metadata headers = new Metadata();
        headers.put(SENDER_KEY, nodeId);
        headers.put(RECIPIENT_KEY, recipientId);
        return MetadataUtils.newAttachHeadersInterceptor(headers);
    }

    /** Must run on the connection's network thread. */
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String senderId = headers.get(SENDER_KEY);
        String recipientId = headers.get(RECIPIENT_KEY);
        if (senderId == null || !nodeId.equals(recipientId)) {
            return refuseCall(call, "The address of node %s now belongs to node %s".formatted(recipientId, nodeId));
        }
        Function<Boolean, ServerCall.Listener<Q>> startCall = hasLease -> hasLease
                ? next.startCall(call, headers)
                : refuseCall(
                        call, "Node %s has no lease in the group and bucket of node %s".formatted(senderId, nodeId));
        CompletableFuture<Boolean> lookup = leaseLookup.apply(senderId).exceptionally(_ -> false);
        if (lookup.isDone()) {
            return startCall.apply(lookup.join());
        }
        DeferredListener<Q> listener = new DeferredListener<>();
        var _ = lookup.thenAcceptAsync(
                hasLease -> {
                    if (!call.isCancelled()) {
                        listener.setDelegate(startCall.apply(hasLease));
                    }
                },
                Context.currentContextExecutor(requireNonNull(ThreadExecutorMap.currentExecutor())));
        return listener;
    }

    private static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, String message) {
        return GrpcErrors.refuseCall(call, new MergepoolException(ErrorCode.UNAVAILABLE, message));
    }

    /** No message arrives before the handler has started and requested it, but the end of an empty stream may. */
    private static final class DeferredListener<Q> extends ForwardingServerCallListener<Q> {
        private ServerCall.Listener<Q> delegate = new ServerCall.Listener<>() {
            @Override
            public void onHalfClose() {
                isHalfClosed = true;
            }
        };
        private boolean isHalfClosed;

        @Override
        protected ServerCall.Listener<Q> delegate() {
            return delegate;
        }

        void setDelegate(ServerCall.Listener<Q> listener) {
            delegate = listener;
            if (isHalfClosed) {
                listener.onHalfClose();
            }
        }
    }
}
