package io.mergepool.blobserver.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.Threads;
import io.mergepool.blobserver.disk.BodyVolumeMarker;
import io.mergepool.blobserver.network.Peer;
import io.mergepool.blobserver.network.Peers;
import io.mergepool.protocol.blob.MetadataRequest;
import io.mergepool.protocol.blob.MetadataResponse;
import io.mergepool.protocol.blob.MetadataResponse.Outcome;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.PeerResponse;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs linearizable metadata requests on the leader, wherever it is, and tracks this server's catch-up. Thread-safe. */
public final class MetadataService implements Closeable {
    public static final MetadataRequest BARRIER =
            MetadataRequest.newBuilder().setBarrier(true).build();

    private static final Logger LOG = LoggerFactory.getLogger(MetadataService.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final int ATTEMPTS_PER_LOG_MESSAGE = 250;
    private static final MetadataResponse NOT_LEADER =
            MetadataResponse.newBuilder().setOutcome(Outcome.NOT_LEADER).build();

    private final String name;
    private final RaftMember raft;
    private final ObjectIndex index;
    private final Peers peers;
    private final BodyVolumeMarker volumeMarker;
    private final RequestBatcher batcher;
    private final Duration leaderTimeout;
    private final ScheduledExecutorService scheduler = Threads.createScheduler("blob-metadata");
    private volatile boolean isCaughtUp;

    public MetadataService(
            BlobServerConfig config,
            RaftMember raft,
            ObjectIndex index,
            Peers peers,
            BodyVolumeMarker volumeMarker,
            MeterRegistry registry) {
        this.name = config.name();
        this.raft = raft;
        this.index = index;
        this.peers = peers;
        this.volumeMarker = volumeMarker;
        this.batcher = new RequestBatcher(raft, index, config, registry);
        this.leaderTimeout = config.timing().electionTimeout().multipliedBy(2);
        Gauge.builder("mergepool.blob.objects", index::getObjectCount).register(registry);
        Gauge.builder("mergepool.blob.stored.bytes", index::getStoredBytes).register(registry);
        Gauge.builder("mergepool.blob.is.leader", () -> raft.isLeader() ? 1 : 0).register(registry);
        scheduler.execute(() -> requestCatchUpIndex(1));
    }

    /** This server has caught up once it has applied an entry that it proposed itself after starting. */
    private void requestCatchUpIndex(int attemptNumber) {
        var _ = sendToLeader(BARRIER).whenComplete((response, error) -> {
            if (error == null && response.getOutcome() == Outcome.SUCCEEDED) {
                scheduler.execute(() -> completeCatchUp(response.getLogIndex()));
                return;
            }
            if (attemptNumber % ATTEMPTS_PER_LOG_MESSAGE == 0) {
                LOG.warn("Waiting for the other servers and a leader: {}", describePeers());
                raft.findMissingLogProblem().ifPresent(LOG::error);
            }
            scheduleRetry(() -> requestCatchUpIndex(attemptNumber + 1));
        });
    }

    private void completeCatchUp(long catchUpIndex) {
        if (raft.getAppliedIndex() < catchUpIndex) {
            scheduleRetry(() -> completeCatchUp(catchUpIndex));
            return;
        }
        raft.deleteRecoveryMarker();
        try {
            verifyBodyVolume();
            isCaughtUp = true;
        } catch (IOException error) {
            getFailure().complete("Cannot store bodies: " + error.getMessage());
        }
    }

    /** A directory without a marker has no body, so the index must list none that this server has synced. */
    private void verifyBodyVolume() throws IOException {
        if (volumeMarker.isPresent()) {
            return;
        }
        if (index.createSnapshot().objects().stream()
                .anyMatch(object -> ObjectIndex.isInWriteMajority(object.getBody(), name))) {
            throw new IOException(volumeMarker.describeMissingVolume());
        }
        volumeMarker.createFiles();
    }

    private List<String> describePeers() {
        return peers.getPeers().stream()
                .map(peer -> peer.isResponsive() ? "server=" + peer.getName() + ": responsive" : peer.getLastFailure())
                .toList();
    }

    /** Fails with a 503 S3Error if there is no leader or the outcome is unknown. A write is submitted at most once. */
    public CompletableFuture<MetadataResponse> execute(MetadataRequest request) {
        return execute(request, () -> {});
    }

    /**
     * Runs a request on the Raft group's leader.
     *
     * @param rejectionListener runs before the failure if {@code request} is certain never to be applied
     */
    public CompletableFuture<MetadataResponse> execute(MetadataRequest request, Runnable rejectionListener) {
        CompletableFuture<MetadataResponse> result = new CompletableFuture<>();
        executeUntil(System.nanoTime() + leaderTimeout.toNanos(), request, result);
        return result.thenApply(response -> switch (response.getOutcome()) {
            case NOT_LEADER -> {
                rejectionListener.run();
                throw S3Error.createUnavailable("server=%s reaches no leader: %s".formatted(name, describePeers()));
            }
            case QUEUE_FULL -> {
                rejectionListener.run();
                throw new S3Error(503, "SlowDown", "The leader's request queue is full");
            }
            default -> response;
        });
    }

    private void executeUntil(long deadlineNanos, MetadataRequest request, CompletableFuture<MetadataResponse> result) {
        var _ = sendToLeader(request).whenComplete((response, error) -> {
            if (error == null && response.getOutcome() != Outcome.NOT_LEADER) {
                result.complete(response);
            } else if (error != null && !RequestBatcher.isRead(request)) {
                result.completeExceptionally(error);
            } else if (System.nanoTime() - deadlineNanos > 0 || !reachesMajority()) {
                result.complete(NOT_LEADER);
            } else {
                scheduleRetry(() -> executeUntil(deadlineNanos, request, result));
            }
        });
    }

    /** A server that is cut off will get no leader, so its clients should try another server at once. */
    private boolean reachesMajority() {
        return 1 + countResponsivePeers() >= computeServerMajority();
    }

    private long countResponsivePeers() {
        return peers.getPeers().stream().filter(Peer::isResponsive).count();
    }

    private int computeServerMajority() {
        return BlobServerConfig.computeMajority(1 + peers.getPeers().size());
    }

    private void scheduleRetry(Runnable task) {
        var _ = scheduler.schedule(task, RETRY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }

    private CompletableFuture<MetadataResponse> sendToLeader(MetadataRequest request) {
        return findRemoteLeader()
                .map(leader -> leader.call(
                                Peer.TrafficClass.CONTROL,
                                PeerRequest.newBuilder().setMetadata(request),
                                CALL_TIMEOUT)
                        .thenApply(PeerResponse::getMetadata))
                .orElseGet(() -> executeAsLeader(request));
    }

    private Optional<Peer> findRemoteLeader() {
        return raft.getLeaderName()
                .filter(leader -> !leader.equals(name))
                .map(peers::getPeer)
                .filter(Peer::canLead);
    }

    public CompletableFuture<MetadataResponse> executeAsLeader(MetadataRequest request) {
        return raft.isLeader() && reachesMajority() ? batcher.submitRequest(request) : completedFuture(NOT_LEADER);
    }

    public boolean isCaughtUp() {
        return isCaughtUp;
    }

    public boolean canStoreBodies() {
        return volumeMarker.isPresent();
    }

    public boolean isServing() {
        return isCaughtUp()
                && reachesMajority()
                && !raft.isDiskStalled()
                && (raft.isLeader() || findRemoteLeader().isPresent());
    }

    /** Returns whether this server's disk hangs, while enough other servers respond to serve without it. */
    public boolean shouldRefuseUploads() {
        return raft.isDiskStalled() && countResponsivePeers() >= computeServerMajority();
    }

    public boolean isLeader() {
        return raft.isLeader();
    }

    public CompletableFuture<String> getFailure() {
        return raft.getFailure();
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        batcher.close();
    }
}
