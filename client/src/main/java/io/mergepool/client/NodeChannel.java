package io.mergepool.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** One TCP connection of a {@link NodeConnection}. The server handles all of its small requests on one thread. Thread-safe. */
final class NodeChannel {
    final NodeConnection connection;
    final ManagedChannel transport;
    final IngestStreamPool ingestStreams = new IngestStreamPool(this);
    /** The small ingests in flight. */
    final AtomicInteger ingestCount = new AtomicInteger();
    /** Whether a call has requested a probe since the last one on this channel. */
    final AtomicBoolean needsProbe = new AtomicBoolean();

    private volatile long lastReceiptNanos = System.nanoTime();

    private final CallOptions callOptions =
            CallOptions.DEFAULT.withStreamTracerFactory(new ClientStreamTracer.Factory() {
                @Override
                public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
                    return new ClientStreamTracer() {
                        @Override
                        public void inboundWireSize(long sizeBytes) {
                            lastReceiptNanos = System.nanoTime();
                        }
                    };
                }
            });

    NodeChannel(NodeConnection connection, ManagedChannel transport) {
        this.connection = connection;
        this.transport = transport;
    }

    /** Returns a call whose received bytes count for {@link #hasReceivedSince}, also within an incomplete message. */
    <Q, R> ClientCall<Q, R> createCall(MethodDescriptor<Q, R> method) {
        return transport.newCall(method, callOptions);
    }

    boolean hasReceivedSince(long startNanos) {
        return lastReceiptNanos - startNanos > 0;
    }
}
