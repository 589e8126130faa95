package io.mergepool.blobserver;

import com.google.common.net.HostAndPort;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.StoreLatency;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The settings of one server.
 *
 * @param peerAddresses the replication address of every server, this one included; empty for a single server
 * @param isRecoveryGateDisabled whether to vote without first asking the other servers what they know
 */
public record BlobServerConfig(
        String name,
        Path dataDirectory,
        String bucket,
        Map<String, HostAndPort> peerAddresses,
        int replicaCount,
        StoreLatency addedLatency,
        SpaceLimits spaceLimits,
        long cacheBytes,
        Timing timing,

        boolean isRecoveryGateDisabled) {
    /**
     * The limits at which a server refuses new bodies.
     *
     * @param minFreeBytes disk space that bodies leave for the Raft log, so that deletes work on a full disk
     */
    public record SpaceLimits(long maxStoredBytes, long minFreeBytes) {
        public static final SpaceLimits DEFAULT = new SpaceLimits(Long.MAX_VALUE, 256L << 20);
    }

    /**
     * The timeouts and intervals of replication.
     *
     * @param electionTimeout the shortest silence after which a follower starts an election
     * @param uploadTimeout the longest time from the start of an upload to its commit
     * @param replicationDelay the age at which a body is copied to the holders beyond the write majority
     * @param snapshotEntryCount the number of log entries between snapshots
     */
    public record Timing(
            Duration electionTimeout,
            Duration uploadTimeout,
            Duration replicationDelay,
            Duration repairInterval,
            Duration scrubInterval,
            int snapshotEntryCount) {
        public static final Timing DEFAULT = new Timing(
                Duration.ofMillis(350),
                Duration.ofMinutes(5),
                Duration.ofSeconds(60),
                Duration.ofSeconds(5),
                Duration.ofHours(6),
                20_000);

        public Timing withElectionTimeout(Duration timeout) {
            return new Timing(
                    timeout, uploadTimeout, replicationDelay, repairInterval, scrubInterval, snapshotEntryCount);
        }
    }

    public BlobServerConfig {
        peerAddresses = Map.copyOf(peerAddresses);
        int serverCount = Math.max(1, peerAddresses.size());
        checkSetting(
                peerAddresses.isEmpty() || peerAddresses.containsKey(name),
                "Expected a --peer for this server: --name=%s, peers=%s".formatted(name, peerAddresses.keySet()));
        checkSetting(
                replicaCount >= 1 && replicaCount <= serverCount,
                "Expected 1 <= --replica-count <= %d servers: --replica-count=%d".formatted(serverCount, replicaCount));

        checkSetting(cacheBytes >= 0, "Expected --cache-bytes >= 0: " + cacheBytes);

        checkSetting(
                timing.electionTimeout().toMillis() >= 50,
                "Expected --election-timeout-millis >= 50: "
                        + timing.electionTimeout().toMillis());
        checkSetting(
                spaceLimits.maxStoredBytes() > 0 && spaceLimits.minFreeBytes() >= 0,
                "Expected --max-stored-bytes > 0 and --min-free-bytes >= 0: " + spaceLimits);
    }

    /** Returns the sorted names of all servers. */
    public List<String> getServerNames() {
        return peerAddresses.isEmpty()
                ? List.of(name)
                : peerAddresses.keySet().stream().sorted().toList();
    }

    public static int computeMajority(int memberCount) {
        return memberCount / 2 + 1;
    }

    public static void checkSetting(boolean isValid, String message) {
        if (!isValid) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, message);
        }
    }
}
