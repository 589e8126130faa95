package io.mergepool.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.mergepool.common.IngestStreams;
import io.mergepool.protocol.Empty;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The channel to one server, and whether that server responds. A paused or partitioned process keeps its connection
 * open, so a probe tells it from a server that is busy with a long request. Thread-safe.
 */
final class NodeConnection {
    /** A call that has been silent for this long triggers a probe. Also the minimum interval between probes. */
    static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    // A failed probe aborts every waiting call. An overloaded server would fail one probe after another and finish no
    // call, so each failure doubles the timeout until the probes have been answered within PROBE_TIMEOUT for a while.
    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 3;
    private static final Duration TIMEOUT_RESET_INTERVAL = Duration.ofSeconds(10);

    /** A restarted server runs interpreted code at first, so its share of the requests rises over this period. */
    static final Duration SLOW_START_DURATION = Duration.ofSeconds(30);

    // The first exchange includes class loading and the TLS handshake.
    private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofSeconds(4);

    // No server implements this method. gRPC's UNIMPLEMENTED response shows that the process runs.
    private static final MethodDescriptor<Empty, Empty> PROBE_METHOD = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(Empty.getDefaultInstance()),
                    ProtoUtils.marshaller(Empty.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("mergepool.Liveness/Probe")
            .build();

    private final String address;
    private final ManagedChannel channel;
    private final LinkActivity activity = new LinkActivity();
    private final IngestStreamPool ingestStreams = new IngestStreamPool(this);
    private final AtomicBoolean isProbeRunning = new AtomicBoolean();
    private volatile long lastProbeEndNanos = System.nanoTime() - PROBE_INTERVAL.toNanos();
    private volatile long failedProbeCount;
    private volatile boolean isResponsive = true;
    private volatile boolean hasResponded;
    private volatile boolean supportsIngestStreams;
    private volatile long lastRefusalNanos = System.nanoTime() - SLOW_START_DURATION.toNanos();
    private volatile int timeoutDoublingCount;
    private volatile long lastSlowProbeNanos;

    NodeConnection(String address, ManagedChannel channel) {
        this.address = address;
        this.channel = channel;
    }

    String getAddress() {
        return address;
    }

    ManagedChannel getChannel() {
        return channel;
    }

    LinkActivity getActivity() {
        return activity;
    }

    IngestStreamPool getIngestStreams() {
        return ingestStreams;
    }

    /** Returns whether the server has announced that since its connection last failed. Release 0.3.0 does not. */
    boolean supportsIngestStreams() {
        return supportsIngestStreams;
    }

    void recordResponseHeaders(Metadata headers) {
        if (!supportsIngestStreams && headers.containsKey(IngestStreams.SUPPORT_HEADER)) {
            supportsIngestStreams = true;
        }
    }

    boolean isResponsive() {
        return isResponsive;
    }

    /** Returns the fraction, from 0 to 1, of its even share of the requests that the server should receive. */
    double computeWeight(long nowNanos) {
        return Math.clamp((double) (nowNanos - lastRefusalNanos) / SLOW_START_DURATION.toNanos(), 0, 1);
    }

    /** Rises when a probe goes unanswered, which fails the calls that were waiting. */
    long getFailedProbeCount() {
        return failedProbeCount;
    }

    /** Records the end of a call. Only a status that the server sent has trailers. */
    void recordCallEnd(Status status, Metadata trailers) {
        if (status.isOk()) {
            if (!hasResponded || !isResponsive) {
                hasResponded = true;
                isResponsive = true;
            }
        } else if (status.getCode() == Status.Code.UNAVAILABLE
                && trailers.keys().isEmpty()) {
            isResponsive = false;
            supportsIngestStreams = false;
        }
    }

    /** Starts a probe in the background, unless one is running or has just ended. */
    void requestProbe() {
        if (System.nanoTime() - lastProbeEndNanos < PROBE_INTERVAL.toNanos()
                || !isProbeRunning.compareAndSet(false, true)) {
            return;
        }
        channel.resetConnectBackoff();
        if (System.nanoTime() - lastSlowProbeNanos > TIMEOUT_RESET_INTERVAL.toNanos()) {
            timeoutDoublingCount = 0;
        }
        Duration timeout = hasResponded ? PROBE_TIMEOUT.multipliedBy(1L << timeoutDoublingCount) : FIRST_PROBE_TIMEOUT;
        long startNanos = System.nanoTime();
        ClientCall<Empty, Empty> call = channel.newCall(
                PROBE_METHOD,
                CallOptions.DEFAULT.withDeadlineAfter(
                        timeout.plus(activity.estimateUploadDelay()).toMillis(), TimeUnit.MILLISECONDS));
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        finishProbe(status.getCode(), startNanos);
                    }
                },
                new Metadata());
        call.halfClose();
    }

    private synchronized void finishProbe(Status.Code code, long startNanos) {
        boolean isSilent = code == Status.Code.DEADLINE_EXCEEDED
                && !activity.hasReceivedSince(startNanos + PROBE_TIMEOUT.toNanos() / 2);
        isResponsive = !isSilent && code != Status.Code.UNAVAILABLE;
        if (isResponsive) {
            hasResponded = true;
        }
        if (code == Status.Code.UNAVAILABLE) {
            lastRefusalNanos = System.nanoTime();
        }
        // A server in graceful shutdown refuses new calls but still completes the old ones.
        if (isSilent) {
            failedProbeCount++;
            timeoutDoublingCount = Math.min(MAX_TIMEOUT_DOUBLING_COUNT, timeoutDoublingCount + 1);
        }
        lastProbeEndNanos = System.nanoTime();
        if (isSilent || lastProbeEndNanos - startNanos > PROBE_TIMEOUT.toNanos()) {
            lastSlowProbeNanos = lastProbeEndNanos;
        }
        isProbeRunning.set(false);
    }
}
