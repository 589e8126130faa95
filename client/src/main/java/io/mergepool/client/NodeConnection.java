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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The channels to one server, and whether that server responds. A paused or partitioned process keeps its connection
 * open, so a probe tells it from a server that is busy with a long request. Thread-safe.
 */
final class NodeConnection {
    /** A call that has been silent for this long triggers a probe, and checks the probe's state again. */
    static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    /** The minimum time between probes. */
    static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** The part of a probe's timeout after which requests prefer the other servers, unless two round trips are longer. */
    private static final double SUSPICION_FRACTION = 0.4;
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

    /**
     * A node decodes each small ingest on the thread of its connection, which one busy client would saturate. So concurrent
     * ingests use further channels, and other requests do not wait behind them. See journal/node-cpu.md.
     */
    static final int CHANNEL_COUNT = 4;

    /** A client with at most this many concurrent ingests opens only one connection. */
    static final int MAX_MAIN_CHANNEL_INGEST_COUNT = 2;
    /** A further channel is filled up to this count before the next is used, because requests that share one share wake-ups. */
    static final int TARGET_CHANNEL_INGEST_COUNT = 12;

    private record Probe(NodeChannel channel, long startNanos, long suspicionNanos) {}

    private final String address;
    private final BooleanSupplier hasUnsuspectedServer;
    /** The main channel, and then those for ingests only. */
    private final List<NodeChannel> channels;

    private final LinkActivity activity = new LinkActivity();

    private final AtomicBoolean isProbeRunning = new AtomicBoolean();
    private volatile long lastProbeEndNanos = System.nanoTime() - PROBE_INTERVAL.toNanos();
    private volatile long failedProbeCount;
    private volatile @Nullable Probe runningProbe;
    private volatile boolean isResponsive = true;
    private volatile boolean hasResponded;
    private volatile boolean supportsIngestStreams;
    private volatile long lastRefusalNanos = System.nanoTime() - SLOW_START_DURATION.toNanos();
    private volatile int timeoutDoublingCount;
    private volatile long lastSlowProbeNanos;
    /** The round trip of the slowest answered probe within the last TIMEOUT_RESET_INTERVAL or so. */
    private volatile long roundTripNanos;

    private long roundTripExpiryNanos = System.nanoTime();
    /** The server counts as responsive again once this channel answers. */
    private volatile NodeChannel lastProbedChannel;

    /** @param hasUnsuspectedServer whether any of the client's servers is responsive and not {@link #isSuspected} */
    NodeConnection(String address, List<ManagedChannel> transports, BooleanSupplier hasUnsuspectedServer) {
        this.hasUnsuspectedServer = hasUnsuspectedServer;
        this.address = address;
        this.channels = transports.stream()
                .map(transport -> new NodeChannel(this, transport))
                .toList();
        this.lastProbedChannel = channels.getFirst();
    }

    String getAddress() {
        return address;
    }

    NodeChannel getMainChannel() {
        return channels.getFirst();
    }

    /** Returns the channel for a small ingest. The caller decrements its ingestCount when the attempt has ended. */
    synchronized NodeChannel acquireIngestChannel() {
        NodeChannel channel = getMainChannel();
        if (channel.ingestCount.get() >= MAX_MAIN_CHANNEL_INGEST_COUNT) {
            List<NodeChannel> ingestChannels = channels.subList(1, channels.size());
            // A node assigns consecutive connections to different threads, so all connect at once.
            ingestChannels.forEach(other -> other.transport.getState(/* requestConnection= */ true));
            channel = Collections.min(
                    ingestChannels,
                    Comparator.comparingInt(
                            other -> Math.max(TARGET_CHANNEL_INGEST_COUNT - 1, other.ingestCount.get())));
        }
        channel.ingestCount.incrementAndGet();
        return channel;
    }

    boolean isClosed() {
        return getMainChannel().transport.isShutdown();
    }

    void close() {
        channels.forEach(channel -> channel.transport.shutdownNow());
    }

    LinkActivity getActivity() {
        return activity;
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

    /** Returns whether nothing has arrived during the first part of the running probe's timeout. */
    boolean isSuspected() {
        Probe probe = runningProbe;
        return probe != null
                && System.nanoTime() - probe.suspicionNanos() > 0
                && !probe.channel().hasReceivedSince(probe.startNanos());
    }

    /** Returns whether a request that is cheap to repeat should go to another server. */
    boolean shouldBeAvoided() {
        return isSuspected() && hasUnsuspectedServer.getAsBoolean();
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

    void requestProbe() {
        requestProbe(lastProbedChannel);
    }

    /** Channels take turns, because the calls on one that responds could otherwise start every probe. */
    private NodeChannel selectProbedChannel(NodeChannel requestedChannel) {
        int lastIndex = channels.indexOf(lastProbedChannel);
        for (int offset = 1; offset <= channels.size(); offset++) {
            NodeChannel channel = channels.get((lastIndex + offset) % channels.size());
            if (channel.needsProbe.getAndSet(false)) {
                return channel;
            }
        }
        return requestedChannel;
    }

    /** Starts a probe in the background, unless one is running or has just ended. {@code requestedChannel} gets one in its turn. */
    void requestProbe(NodeChannel requestedChannel) {
        requestedChannel.needsProbe.set(true);
        if (System.nanoTime() - lastProbeEndNanos < PROBE_INTERVAL.toNanos()
                || !isProbeRunning.compareAndSet(false, true)) {
            return;
        }
        NodeChannel channel = selectProbedChannel(requestedChannel);
        lastProbedChannel = channel;
        channels.forEach(other -> other.transport.resetConnectBackoff());
        if (System.nanoTime() - lastSlowProbeNanos > TIMEOUT_RESET_INTERVAL.toNanos()) {
            timeoutDoublingCount = 0;
        }
        Duration timeout = hasResponded ? PROBE_TIMEOUT.multipliedBy(1L << timeoutDoublingCount) : FIRST_PROBE_TIMEOUT;
        long startNanos = System.nanoTime();
        Duration uploadDelay = activity.estimateUploadDelay();
        runningProbe = new Probe(
                channel,
                startNanos,
                startNanos
                        + uploadDelay.toNanos()
                        + Math.max((long) (SUSPICION_FRACTION * timeout.toNanos()), 2 * roundTripNanos));
        ClientCall<Empty, Empty> call = channel.transport.newCall(
                PROBE_METHOD,
                CallOptions.DEFAULT.withDeadlineAfter(timeout.plus(uploadDelay).toMillis(), TimeUnit.MILLISECONDS));
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        finishProbe(channel, status.getCode(), startNanos);
                    }
                },
                new Metadata());
        call.halfClose();
    }

    private synchronized void finishProbe(NodeChannel channel, Status.Code code, long startNanos) {
        boolean isSilent = code == Status.Code.DEADLINE_EXCEEDED
                && !channel.hasReceivedSince(startNanos + PROBE_TIMEOUT.toNanos() / 2);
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
            // Every waiting call fails now, and the silent channel must be the next to answer.
            channels.forEach(other -> other.needsProbe.set(false));
            timeoutDoublingCount = Math.min(MAX_TIMEOUT_DOUBLING_COUNT, timeoutDoublingCount + 1);
        }
        lastProbeEndNanos = System.nanoTime();
        if (isResponsive
                && (lastProbeEndNanos - startNanos > roundTripNanos || lastProbeEndNanos - roundTripExpiryNanos > 0)) {
            roundTripNanos = lastProbeEndNanos - startNanos;
            roundTripExpiryNanos = lastProbeEndNanos + TIMEOUT_RESET_INTERVAL.toNanos();
        }
        if (isSilent || lastProbeEndNanos - startNanos > PROBE_TIMEOUT.toNanos()) {
            lastSlowProbeNanos = lastProbeEndNanos;
        }
        runningProbe = null;
        isProbeRunning.set(false);
    }
}
