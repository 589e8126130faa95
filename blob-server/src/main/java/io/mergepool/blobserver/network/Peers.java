package io.mergepool.blobserver.network;

import static java.util.Objects.requireNonNull;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.Threads;
import io.mergepool.protocol.blob.PeerHandshake;
import java.io.Closeable;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ScheduledExecutorService;

/** The other servers and their heartbeat timer. */
public final class Peers implements Closeable {
    private static final long SLOW_MARGIN_NANOS = 2_000_000;

    private final Map<String, Peer> peersByName = new TreeMap<>();
    private final ScheduledExecutorService scheduler = Threads.createScheduler("blob-heartbeat");
    private volatile long minRoundTripNanos;

    public Peers(BlobServerConfig config, String clusterSecret, Network network, Membership membership) {
        config.peerAddresses().forEach((name, address) -> {
            if (!name.equals(config.name())) {
                Peer peer = new Peer(
                        network,
                        address,
                        createHandshake(config, clusterSecret, name),
                        membership,
                        config.timing().electionTimeout());
                peersByName.put(name, peer);
            }
        });
    }

    /** Call it once the {@link CommitHistory} is loaded. No peer is responsive before that. */
    public void startHeartbeats() {
        Threads.scheduleRepeatedly(scheduler, Peer.HEARTBEAT_INTERVAL, this::sendHeartbeats);
    }

    private void sendHeartbeats() {
        getPeers().forEach(Peer::sendHeartbeat);
        minRoundTripNanos = getPeers().stream()
                .filter(Peer::isResponsive)
                .mapToLong(Peer::getRoundTripNanos)
                .min()
                .orElse(0);
    }

    /** Returns whether the heartbeats of {@code peer} take over twice as long as those of the fastest, plus a margin. */
    public boolean isSlow(Peer peer) {
        return peer.getRoundTripNanos() > 2 * minRoundTripNanos + SLOW_MARGIN_NANOS;
    }

    public static PeerHandshake createHandshake(BlobServerConfig config, String clusterSecret, String targetName) {
        return PeerHandshake.newBuilder()
                .setClusterSecret(clusterSecret)
                .setTargetName(targetName)
                .addAllServerNames(config.getServerNames())
                .build();
    }

    public Peer getPeer(String name) {
        return requireNonNull(peersByName.get(name), name);
    }

    public Collection<Peer> getPeers() {
        return peersByName.values();
    }

    @Override
    public void close() {
        scheduler.close();
    }
}
