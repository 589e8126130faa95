package io.mergepool.blobserver.network;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.Threads;
import io.mergepool.blobserver.disk.ServiceIdentityFile;
import io.mergepool.protocol.blob.CommitPosition;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.PeerResponse;
import io.mergepool.protocol.blob.ServiceIdentity;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which servers belong to this server's service, because names and secrets may equal those of another. Thread-safe.
 *
 * <p>Each directory draws a random id. Once all other servers have reported their identities, it joins: it stores its own
 * id and those that they hold. Two joined directories are of one service if they share an id. Unlike a single id, this
 * needs no agreement, so no crash or disk replacement during the first start can divide a service.
 *
 * <p>An empty directory takes no part until it has joined. One of an earlier release does, so that a rolling upgrade
 * works, but only in a service that an earlier release created.
 *
 * <p>A service that was started from a copy of the directories has the same ids. Each heartbeat therefore also compares the
 * two servers' {@link CommitHistory}, and a server sends no other request to a peer before a heartbeat has succeeded.
 */
public final class Membership implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final String DIVERGENCE_MESSAGE =
            "the directories have committed different Raft log entries, as after a copy"
                    + " of the service has run. Correct --peer, or start the server that differs from the others on its own or an"
                    + " empty directory";

    private final ServiceIdentityFile file;
    private final CommitHistory history;
    private final Set<String> divergedPeerNames = ConcurrentHashMap.newKeySet();
    private final int serverCount;
    private final boolean isRecoveryGateDisabled;
    private final Map<String, ServiceIdentity> reportsByName = new ConcurrentHashMap<>();
    private final ScheduledExecutorService scheduler = Threads.createScheduler("blob-membership");
    private volatile ServiceIdentity identity = ServiceIdentity.getDefaultInstance();

    public Membership(BlobServerConfig config, CommitHistory history) throws IOException {
        this.history = history;
        file = new ServiceIdentityFile(config.dataDirectory().resolve("raft"));
        serverCount = config.getServerNames().size();
        isRecoveryGateDisabled = config.isRecoveryGateDisabled();
        if (serverCount > 1) {
            identity = file.loadOrCreate();
            Threads.scheduleRepeatedly(scheduler, Peer.HEARTBEAT_INTERVAL, this::updateIdentity);
        }
    }

    public ServiceIdentity getIdentity() {
        return identity;
    }

    PeerRequest.Builder createHeartbeat() {
        return PeerRequest.newBuilder()
                .setGetStatus(true)
                .setSenderIdentity(identity)
                .setSenderPosition(history.getLastPosition());
    }

    /** Returns the response to a heartbeat, without the Raft status. */
    public PeerResponse.Builder answerHeartbeat(PeerRequest request) {
        // Read first: if the caller's position is too late for the comparison below, the caller can compare this one.
        CommitPosition position = history.getLastPosition();
        return PeerResponse.newBuilder()
                .setSenderIdentity(identity)
                .setSenderPosition(position)
                .setHasDiverged(history.conflictsWith(request.getSenderPosition()))
                .setIsOnForeignDisk(isOutvotedBy(request.getSenderIdentity()));
    }

    /** Records the heartbeat response from the address of {@code peerName}, and returns the cause if that server is refused. */
    Optional<String> recordHeartbeat(String peerName, PeerResponse response) {
        ServiceIdentity report = response.getSenderIdentity();
        ServiceIdentity previous = reportsByName.put(peerName, report);
        if (!report.equals(previous)) {
            findConflict(report).ifPresent(conflict -> LOG.error("Refusing server={}: {}", peerName, conflict));
        }
        Optional<String> refusal = findRefusal(report);
        if (refusal.isPresent()
                || !(response.getHasDiverged() || history.conflictsWith(response.getSenderPosition()))) {
            divergedPeerNames.remove(peerName);
            return refusal;
        }
        if (divergedPeerNames.add(peerName)) {
            LOG.error("Refusing server={}: {}", peerName, DIVERGENCE_MESSAGE);
        }
        return Optional.of(DIVERGENCE_MESSAGE);
    }

    /** Returns why this server exchanges nothing but identities with {@code other}, or an empty result if it accepts it. */
    public Optional<String> findRefusal(ServiceIdentity other) {
        if (isPending(identity) || isPending(other)) {
            return Optional.of("an empty directory joins once all servers respond and belong to one blob service");
        }
        return findConflict(other);
    }

    private Optional<String> findConflict(ServiceIdentity other) {
        if (areCompatible(identity, other)) {
            return Optional.empty();
        }
        return Optional.of(("the directories belong to different blob services: local_ids=%s, remote_ids=%s. Correct"
                        + " --peer, or start the server that differs from the others on its own or an empty directory")
                .formatted(formatIds(identity), formatIds(other)));
    }

    /**
     * Returns whether a majority of this server's own --peer addresses lead to the service of {@code other}. This server
     * is then a member of that service on a wrong disk, and not a server of another one that a wrong address has reached.
     */
    private boolean isOutvotedBy(ServiceIdentity other) {
        long peerCount = findRefusal(other).isEmpty()
                ? divergedPeerNames.size()
                : reportsByName.values().stream()
                        .filter(report -> !areCompatible(identity, report) && areCompatible(other, report))
                        .count();
        return peerCount >= BlobServerConfig.computeMajority(serverCount);
    }

    private void updateIdentity() {
        List<ServiceIdentity> reports = List.copyOf(reportsByName.values());
        // Empty directories alone would form a new service, which excludes a remaining server that has the only log.
        boolean hasExistingService = !reports.stream().allMatch(Membership::isPending);
        int requiredServerCount = isRecoveryGateDisabled && isPending(identity) && hasExistingService
                ? BlobServerConfig.computeMajority(serverCount)
                : serverCount;
        if (1 + reports.size() < requiredServerCount) {
            return;
        }
        ServiceIdentity next = computeNextIdentity(identity, reports);
        if (!next.equals(identity)) {
            try {
                file.store(next);
                identity = next;
            } catch (IOException error) {
                LOG.warn("Cannot store the service identity: {}", error.toString());
            }
        }
        if (identity.getHasJoined()) {
            scheduler.shutdown();
        }
    }

    /** Returns {@code own} unchanged if it has joined, or if {@code reports} are of several services. */
    static ServiceIdentity computeNextIdentity(ServiceIdentity own, List<ServiceIdentity> reports) {
        List<ServiceIdentity> sources = new ArrayList<>(reports);
        sources.add(own);
        if (own.getHasJoined()
                || !sources.stream()
                        .allMatch(first -> sources.stream().allMatch(second -> areCompatible(first, second)))) {
            return own;
        }
        if (reports.stream().anyMatch(ServiceIdentity::getHasJoined)) {
            sources.removeIf(source -> !source.getHasJoined() && !source.equals(own));
        } else if (reports.contains(ServiceIdentity.getDefaultInstance())) {
            // A server still runs an earlier release.
            return own.toBuilder().setIsCreatedWithIdentity(false).build();
        }
        return ServiceIdentity.newBuilder()
                .addAllDirectoryIds(sources.stream()
                        .flatMap(source -> source.getDirectoryIdsList().stream())
                        .distinct()
                        .sorted()
                        .toList())
                .setHasJoined(true)
                .setIsCreatedWithIdentity(sources.stream().allMatch(ServiceIdentity::getIsCreatedWithIdentity))
                .build();
    }

    /** Returns whether the two directories may belong to one service. */
    static boolean areCompatible(ServiceIdentity first, ServiceIdentity second) {
        if (isPending(first)
                || isPending(second)
                || !Collections.disjoint(first.getDirectoryIdsList(), second.getDirectoryIdsList())) {
            return true;
        }
        return !(first.getHasJoined() && second.getHasJoined())
                && !first.getIsCreatedWithIdentity()
                && !second.getIsCreatedWithIdentity();
    }

    /** Returns whether the directory has never taken part in any service. */
    private static boolean isPending(ServiceIdentity identity) {
        return identity.getIsCreatedWithIdentity() && !identity.getHasJoined();
    }

    private static List<String> formatIds(ServiceIdentity identity) {
        return identity.getDirectoryIdsList().stream().map(Long::toHexString).toList();
    }

    /** Waits for a write of the file, so that none follows the release of the directory's lock. */
    @Override
    public void close() {
        scheduler.close();
    }
}
