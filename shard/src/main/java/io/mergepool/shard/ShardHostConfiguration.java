package io.mergepool.shard;

import static com.google.common.base.Preconditions.checkArgument;

import io.mergepool.common.Names;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.shard.compaction.JobConfiguration;
import io.mergepool.shard.compaction.MergePolicyConfiguration;
import io.mergepool.shard.ledger.RequestConfiguration;
import io.mergepool.shard.wal.LogConfiguration;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.store.LeaseConfiguration;
import java.time.Duration;

/**
 * The settings of one storage node's shards. All nodes of a group must use the same attempt timing.
 *
 * @param address HOST:PORT at which other nodes and executors reach this node
 * @param storeLocation passed to executors in attempt grants
 * @param tickInterval how often timeouts, age triggers and garbage are checked; a tick sends no request by itself
 * @param sweepInterval how often the bucket is listed for objects that landed after their writer was fenced
 */
public record ShardHostConfiguration(
        String groupName,
        String nodeName,
        String address,
        StoreLocation storeLocation,
        BacklogBound backlogBound,
        LeaseConfiguration lease,
        LogConfiguration log,
        JobConfiguration jobs,
        MergePolicyConfiguration mergePolicy,
        RequestConfiguration requests,
        Duration tickInterval,
        Duration sweepInterval) {
    public static final Duration DEFAULT_SWEEP_INTERVAL = Duration.ofHours(1);
    /** Short enough for the shards of a killed or paused node to be readable again within 4 s. */
    public static final LeaseConfiguration DEFAULT_LEASE = new LeaseConfiguration(
            Duration.ofSeconds(1), Duration.ofMillis(2400), Duration.ofSeconds(5), Duration.ofMillis(200));

    /** For a node whose shards could not accept writes for the duration of {@link #DEFAULT_LEASE}. It costs three more PUTs a second. */
    public static final LeaseConfiguration SHORT_LEASE = new LeaseConfiguration(
            Duration.ofMillis(250), Duration.ofMillis(750), DEFAULT_LEASE.silenceTimeout(), DEFAULT_LEASE.margin());

    public ShardHostConfiguration {
        Names.checkName("group", groupName);
        Names.checkName("node", nodeName);
        checkArgument(
                tickInterval.isPositive() && sweepInterval.isPositive(),
                "Expected positive intervals: tickInterval=%s, sweepInterval=%s",
                tickInterval,
                sweepInterval);
    }

    public static ShardHostConfiguration createDefault(
            String groupName, String nodeName, String address, StoreLocation storeLocation, BacklogBound backlogBound) {
        return new ShardHostConfiguration(
                groupName,
                nodeName,
                address,
                storeLocation,
                backlogBound,
                DEFAULT_LEASE,
                LogConfiguration.DEFAULT,
                JobConfiguration.DEFAULT,
                MergePolicyConfiguration.DEFAULT,
                RequestConfiguration.DEFAULT,
                Duration.ofMillis(250),
                DEFAULT_SWEEP_INTERVAL);
    }

    public ShardHostConfiguration withLog(LogConfiguration newLog) {
        return new ShardHostConfiguration(
                groupName,
                nodeName,
                address,
                storeLocation,
                backlogBound,
                lease,
                newLog,
                jobs,
                mergePolicy,
                requests,
                tickInterval,
                sweepInterval);
    }

    public ShardHostConfiguration withSweepInterval(Duration newSweepInterval) {
        return new ShardHostConfiguration(
                groupName,
                nodeName,
                address,
                storeLocation,
                backlogBound,
                lease,
                log,
                jobs,
                mergePolicy,
                requests,
                tickInterval,
                newSweepInterval);
    }
}
