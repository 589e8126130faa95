package io.mergepool.blobserver.raft;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.Threads;
import io.mergepool.blobserver.network.Peer;
import io.mergepool.blobserver.network.Peers;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.PeerResponse;
import io.mergepool.protocol.blob.RaftStatus;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election without waiting for the election timeout, once a majority has lost its connection to the leader.
 * Raft permits an election at any time, so this affects only availability.
 */
public final class LeaderFailover implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderFailover.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final BlobServerConfig config;
    private final RaftMember raft;
    private final Peers peers;
    /** One queued check covers any number of failures. */
    private final ExecutorService executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            Threads.createFactory("blob-failover"),
            new ThreadPoolExecutor.DiscardPolicy());

    public LeaderFailover(BlobServerConfig config, RaftMember raft, Peers peers) {
        this.config = config;
        this.raft = raft;
        this.peers = peers;
        peers.getPeers().forEach(peer -> peer.setFailureListener(() -> executor.execute(this::replaceLeader)));
    }

    /** Returns once the leader responds again or an election has begun, at the latest after the election timeout. */
    private void replaceLeader() {
        try {
            for (RaftStatus status = raft.getStatus();
                    !status.getUnresponsiveLeaderName().isEmpty();
                    status = raft.getStatus()) {
                if (shouldStartElection(
                        config.name(),
                        status,
                        fetchPeerStatuses(),
                        config.getServerNames().size())) {
                    raft.startElection(status.getUnresponsiveLeaderName(), status.getTerm());
                }
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (IOException | ExecutionException error) {
            LOG.info("Waiting for the election timeout: {}", error.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private Map<String, RaftStatus> fetchPeerStatuses() throws ExecutionException, InterruptedException {
        Map<String, RaftStatus> statuses = new HashMap<>();
        for (Peer peer : peers.getPeers()) {
            if (peer.isResponsive()) {
                PeerResponse response = peer.call(
                                Peer.TrafficClass.CONTROL,
                                PeerRequest.newBuilder().setGetStatus(true),
                                CALL_TIMEOUT)
                        .get();
                statuses.put(peer.getName(), response.getStatus());
            }
        }
        return statuses;
    }

    /** Selects one of the servers that have lost the leader, so that the vote does not split: the one with the best log. */
    public static boolean shouldStartElection(
            String name, RaftStatus status, Map<String, RaftStatus> peerStatuses, int serverCount) {
        Map<String, RaftStatus> voters = new HashMap<>(peerStatuses);
        voters.put(name, status);
        voters.values()
                .removeIf(voter -> voter.getTerm() != status.getTerm()
                        || voter.getUnresponsiveLeaderName().isEmpty());
        Comparator<Map.Entry<String, RaftStatus>> preference = Map.Entry.<String, RaftStatus>comparingByValue(
                        RecoveryGate.LOG_ORDER)
                .thenComparing(Map.Entry.comparingByKey());
        return voters.size() >= BlobServerConfig.computeMajority(serverCount)
                && Collections.max(voters.entrySet(), preference).getKey().equals(name);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
