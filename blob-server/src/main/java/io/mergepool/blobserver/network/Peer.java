package io.mergepool.blobserver.network;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.net.HostAndPort;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.network.PeerConnection.Reply;
import io.mergepool.common.SlowStart;
import io.mergepool.protocol.blob.PeerHandshake;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.PeerResponse;
import io.mergepool.protocol.blob.RaftStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another server. Heartbeats decide whether it is responsive; while it is not, calls fail at once, so a paused server
 * delays each caller only until it is detected. Thread-safe.
 */
public final class Peer {
    /** Each class has its own connection, so that no frame waits behind one of a later class. */
    public enum TrafficClass {
        CONTROL,
        CRITICAL_BODY,
        BULK_BODY
    }

    public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);

    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);
    private static final int AVERAGE_HEARTBEAT_COUNT = 32;
    private static final RaftStatus EMPTY_DISK_STATUS =
            RaftStatus.newBuilder().setLastEntryTerm(-1).setLastEntryIndex(-1).build();

    private final Network network;
    private final HostAndPort address;
    private final PeerHandshake handshake;
    private final Membership membership;
    /** Counted in intervals, not in time, so that a pause of this process does not count against the peer. */
    private final long maxMissedHeartbeatCount;

    private final Map<TrafficClass, PeerConnection> connections = new ConcurrentHashMap<>();
    private final AtomicInteger missedHeartbeatCount = new AtomicInteger();
    private final AtomicInteger stalledWriteCount = new AtomicInteger();
    private final AtomicBoolean isHeartbeatInFlight = new AtomicBoolean();
    private final AtomicBoolean isResponsive = new AtomicBoolean();
    private final AtomicLong roundTripNanos = new AtomicLong();
    private final SlowStart slowStart = new SlowStart(System::nanoTime);
    private volatile String lastFailure = "not connected yet";
    private volatile @Nullable RaftStatus firstStatus;
    private volatile RaftStatus latestStatus = RaftStatus.getDefaultInstance();
    private volatile boolean hasForeignDisk;
    private volatile Runnable failureListener = () -> {};

    Peer(
            Network network,
            HostAndPort address,
            PeerHandshake handshake,
            Membership membership,
            Duration silenceTimeout) {
        this.maxMissedHeartbeatCount = silenceTimeout.dividedBy(HEARTBEAT_INTERVAL);
        this.network = network;
        this.address = address;
        this.handshake = handshake;
        this.membership = membership;
    }

    public String getName() {
        return handshake.getTargetName();
    }

    public boolean isResponsive() {
        return isResponsive.get();
    }

    public SlowStart getSlowStart() {
        return slowStart;
    }

    /** Returns the peer's first answer to this process, or null before it. */
    @Nullable
    public RaftStatus getFirstStatus() {
        return firstStatus;
    }

    /** Returns the peer's answer to the last successful heartbeat. */
    public RaftStatus getLatestStatus() {
        return latestStatus;
    }

    /** Returns whether the last heartbeat gave a status. A peer on another service's disk reports an empty one. */
    public boolean hasCurrentStatus() {
        return isResponsive() || hasForeignDisk;
    }

    /** Returns whether the peer could commit entries if it is the leader. */
    public boolean canLead() {
        return isResponsive() && !latestStatus.getIsLogStalled();
    }

    /** Returns the recent mean duration of a heartbeat. */
    public long getRoundTripNanos() {
        return roundTripNanos.get();
    }

    public String getLastFailure() {
        return lastFailure;
    }

    /** Makes {@link #hasStalledWrite} true until {@code write} ends. */
    public void recordStalledWrite(CompletableFuture<?> write) {
        stalledWriteCount.incrementAndGet();
        var _ = write.whenComplete((_, _) -> stalledWriteCount.decrementAndGet());
    }

    public boolean hasStalledWrite() {
        return stalledWriteCount.get() > 0;
    }

    public int getCallCount(TrafficClass trafficClass) {
        PeerConnection connection = connections.get(trafficClass);
        return connection == null ? 0 : connection.getCallCount();
    }

    public CompletableFuture<PeerResponse> call(
            TrafficClass trafficClass, PeerRequest.Builder request, Duration timeout) {
        return call(trafficClass, request, Unpooled.EMPTY_BUFFER, timeout).thenApply(Reply::response);
    }

    /** Releases {@code payload}. The future fails with an S3Error. */
    public CompletableFuture<Reply> call(
            TrafficClass trafficClass, PeerRequest.Builder request, ByteBuf payload, Duration timeout) {
        if (!isResponsive()) {
            payload.release();
            return failedFuture(S3Error.createUnavailable(lastFailure));
        }
        return getConnection(trafficClass).call(request.setSenderIdentity(membership.getIdentity()), payload, timeout);
    }

    private PeerConnection getConnection(TrafficClass trafficClass) {
        return connections.compute(
                trafficClass,
                (_, current) -> current == null || current.isClosed() ? openConnection(trafficClass) : current);
    }

    private PeerConnection openConnection(TrafficClass trafficClass) {
        PeerConnection connection =
                PeerConnection.open(network, address, trafficClass == TrafficClass.BULK_BODY, handshake);
        if (trafficClass == TrafficClass.CONTROL) {
            // The sockets of a process that has ended close at once, well before a heartbeat is missed.
            var _ = connection
                    .getCloseCause()
                    .thenAccept(cause -> markUnresponsive("server=%s: %s".formatted(getName(), cause)));
        }
        return connection;
    }

    /**
     * Sets the peer's only failure listener.
     *
     * @param listener runs each time the peer becomes unresponsive or reports a stalled log; must not block
     */
    public void setFailureListener(Runnable listener) {
        failureListener = listener;
    }

    /** Called once per {@link #HEARTBEAT_INTERVAL}. */
    void sendHeartbeat() {
        connections.values().forEach(PeerConnection::checkTimeouts);
        if (!isHeartbeatInFlight.compareAndSet(false, true)) {
            if (missedHeartbeatCount.incrementAndGet() == maxMissedHeartbeatCount) {
                markUnresponsive("server=%s: no response to heartbeats".formatted(getName()));
            }
            return;
        }
        missedHeartbeatCount.set(0);
        long startNanos = System.nanoTime();
        PeerConnection connection = getConnection(TrafficClass.CONTROL);
        var _ = connection
                .call(membership.createHeartbeat(), Unpooled.EMPTY_BUFFER, HEARTBEAT_TIMEOUT)
                .whenComplete((reply, error) -> {
                    if (error != null) {
                        hasForeignDisk = false;
                        markUnresponsive(S3Error.convertError(error).getMessage());
                    } else {
                        long sampleNanos = System.nanoTime() - startNanos;
                        roundTripNanos.updateAndGet(mean -> mean + (sampleNanos - mean) / AVERAGE_HEARTBEAT_COUNT);
                        handleHeartbeatResponse(connection, reply.response());
                    }
                    isHeartbeatInFlight.set(false);
                });
    }

    private void handleHeartbeatResponse(PeerConnection connection, PeerResponse response) {
        Optional<String> refusal = membership.recordHeartbeat(getName(), response);
        hasForeignDisk = refusal.isPresent() && response.getIsOnForeignDisk();
        if (hasForeignDisk) {
            recordStatus(EMPTY_DISK_STATUS.toBuilder()
                    .setHasInitialBodies(response.getStatus().getHasInitialBodies())
                    .build());
        }
        if (refusal.isPresent()) {
            // The address may lead to the right server on the next connection.
            connection.close(refusal.get());
        } else {
            markResponsive(response.getStatus());
        }
    }

    private void recordStatus(RaftStatus status) {
        // In this order, latestStatus is valid once firstStatus is set.
        latestStatus = status;
        if (firstStatus == null) {
            firstStatus = status;
        }
    }

    private void markResponsive(RaftStatus status) {
        recordStatus(status);
        slowStart.recordSuccess();
        if (!isResponsive.getAndSet(true)) {
            LOG.info("Peer is responsive: server={}", getName());
        }
        if (status.getIsLogStalled()) {
            failureListener.run();
        }
    }

    private void markUnresponsive(String cause) {
        lastFailure = cause;
        if (isResponsive.getAndSet(false)) {
            slowStart.recordFailure();
            LOG.warn("Peer is unresponsive: {}", cause);
            connections.values().forEach(connection -> connection.close("unresponsive"));
            failureListener.run();
        }
    }
}
