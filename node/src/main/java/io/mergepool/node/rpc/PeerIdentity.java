package io.mergepool.node.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.stub.MetadataUtils;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.shard.ownership.PeerAdmission;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends the ids of sender and recipient with each call between storage nodes, and applies {@link PeerAdmission} to them. */
public final class PeerIdentity implements ServerInterceptor {
    private static final Metadata.Key<String> SENDER_KEY =
            Metadata.Key.of("mergepool-sender-id", Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> RECIPIENT_KEY =
            Metadata.Key.of("mergepool-recipient-id", Metadata.ASCII_STRING_MARSHALLER);

    private final String nodeId;
    private final PeerAdmission admission;

    /** @param leaseLookup tells whether a node id has a lease, revoked or not, in this node's group */
    public PeerIdentity(String nodeId, Function<String, CompletableFuture<Boolean>> leaseLookup) {
        this.nodeId = nodeId;
        this.admission = new PeerAdmission(nodeId, leaseLookup);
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
        Function<Optional<String>, ServerCall.Listener<Q>> startCall =
                refusal -> refusal.isPresent() ? refuseCall(call, refusal.get()) : next.startCall(call, headers);
        CompletableFuture<Optional<String>> lookup =
                admission.findRefusal(headers.get(SENDER_KEY), headers.get(RECIPIENT_KEY));
        if (lookup.isDone()) {
            return startCall.apply(lookup.join());
        }
        DeferredListener<Q> listener = new DeferredListener<>();
        var _ = lookup.thenAcceptAsync(
                refusal -> {
                    if (!call.isCancelled()) {
                        listener.setDelegate(startCall.apply(refusal));
                    }
                },
                Context.currentContextExecutor(requireNonNull(ThreadExecutorMap.currentExecutor())));
        return listener;
    }

    private static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, String message) {
        return GrpcErrors.refuseCall(call, new MergepoolException(ErrorCode.UNAVAILABLE, message));
    }

    /** Holds a call's events until its handler has started. The handler's request for a message may deliver that at once. */
    private static final class DeferredListener<Q> extends ServerCall.Listener<Q> {
        private final Queue<Consumer<ServerCall.Listener<Q>>> pendingEvents = new ArrayDeque<>();
        private ServerCall.@Nullable Listener<Q> delegate;

        void setDelegate(ServerCall.Listener<Q> listener) {
            // An event may cause further ones, which must follow those that are pending.
            while (!pendingEvents.isEmpty()) {
                pendingEvents.remove().accept(listener);
            }
            delegate = listener;
        }

        private void deliverEvent(Consumer<ServerCall.Listener<Q>> event) {
            if (delegate == null) {
                pendingEvents.add(event);
            } else {
                event.accept(delegate);
            }
        }

        @Override
        public void onMessage(Q message) {
            deliverEvent(listener -> listener.onMessage(message));
        }

        @Override
        public void onHalfClose() {
            deliverEvent(ServerCall.Listener::onHalfClose);
        }

        @Override
        public void onCancel() {
            deliverEvent(ServerCall.Listener::onCancel);
        }

        @Override
        public void onComplete() {
            deliverEvent(ServerCall.Listener::onComplete);
        }

        @Override
        public void onReady() {
            deliverEvent(ServerCall.Listener::onReady);
        }
    }
}
