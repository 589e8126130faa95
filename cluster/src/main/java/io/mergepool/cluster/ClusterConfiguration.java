package io.mergepool.cluster;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.TlsSettings;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The shape of a local cluster.
 *
 * @param replicaCount copies of each blob; 0 for the blob server's default
 * @param maxBacklogRows each storage node's backlog bound; 0 for the storage node's default
 * @param blobLatencyMillis median delay added to each request to the blob service; needs {@code isFaultInjectionEnabled}
 * @param blobLatencyP99Millis the 99th percentile of that delay; 0 for a constant delay
 * @param isShortLived trades peak speed for start-up time and compiler CPU, for a cluster that runs for a minute
 * @param tls one certificate, valid for 127.0.0.1, for every process
 */
public record ClusterConfiguration(
        int storageNodeCount,
        int schedulerCount,
        int blobServerCount,
        int replicaCount,
        int minExecutorCount,
        int maxExecutorCount,
        int slotsPerExecutor,
        long maxBacklogRows,
        int blobLatencyMillis,
        int blobLatencyP99Millis,
        boolean isFaultInjectionEnabled,
        boolean isShortLived,
        TlsSettings tls,
        Map<Role, RoleSettings> roles) {
    private static final int MAX_PROCESS_COUNT = 100;

    public ClusterConfiguration {
        checkRange("storageNodeCount", storageNodeCount, 1, MAX_PROCESS_COUNT);
        checkRange("schedulerCount", schedulerCount, 1, MAX_PROCESS_COUNT);
        checkRange("blobServerCount", blobServerCount, 1, MAX_PROCESS_COUNT);
        checkRange("replicaCount", replicaCount, 0, blobServerCount);
        checkRange("maxExecutorCount", maxExecutorCount, 0, 10 * MAX_PROCESS_COUNT);
        checkRange("minExecutorCount", minExecutorCount, 0, maxExecutorCount);
        checkRange("slotsPerExecutor", slotsPerExecutor, 1, 1024);
        checkRange("maxBacklogRows", maxBacklogRows, 0, Long.MAX_VALUE);
        if (blobLatencyMillis != 0 && !isFaultInjectionEnabled) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "--store-latency needs --enable-fault-injection");
        }
        roles = Map.copyOf(roles);
    }

    public static Builder createBuilder() {
        return new Builder();
    }

    public Builder toBuilder() {
        Builder builder = new Builder()
                .setStorageNodeCount(storageNodeCount)
                .setSchedulerCount(schedulerCount)
                .setBlobServerCount(blobServerCount)
                .setReplicaCount(replicaCount)
                .setMinExecutorCount(minExecutorCount)
                .setMaxExecutorCount(maxExecutorCount)
                .setSlotsPerExecutor(slotsPerExecutor)
                .setMaxBacklogRows(maxBacklogRows)
                .setStoreLatency(getStoreLatency())
                .setFaultInjectionEnabled(isFaultInjectionEnabled)
                .setShortLived(isShortLived)
                .setTls(tls);
        builder.roles.putAll(roles);
        return builder;
    }

    StoreLatency getStoreLatency() {
        return new StoreLatency(blobLatencyMillis, Math.max(blobLatencyMillis, blobLatencyP99Millis));
    }

    public RoleSettings getRoleSettings(Role role) {
        return roles.getOrDefault(role, RoleSettings.DEFAULT);
    }

    /** Returns the number of processes of {@code role}; for executors, the maximum. */
    public int getProcessCount(Role role) {
        return switch (role) {
            case STORAGE_NODE -> storageNodeCount;
            case SCHEDULER -> schedulerCount;
            case EXECUTOR -> maxExecutorCount;
            case BLOB_SERVER -> blobServerCount;
        };
    }

    private static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected %d <= %s <= %d: %s=%d".formatted(min, name, max, name, value));
        }
    }

    /** Starts from the defaults of {@code cluster start}. */
    public static final class Builder {
        private int storageNodeCount = 3;
        private int schedulerCount = 2;
        private int blobServerCount = 3;
        private int replicaCount;
        private int minExecutorCount = 1;
        private int maxExecutorCount = 4;
        private int slotsPerExecutor = 2;
        private long maxBacklogRows;
        private StoreLatency storeLatency = StoreLatency.NONE;
        private boolean isFaultInjectionEnabled;
        private boolean isShortLived;
        private TlsSettings tls = TlsSettings.DISABLED;
        private final Map<Role, RoleSettings> roles = new EnumMap<>(Role.class);

        private Builder() {}

        public Builder setStorageNodeCount(int value) {
            storageNodeCount = value;
            return this;
        }

        public Builder setSchedulerCount(int value) {
            schedulerCount = value;
            return this;
        }

        public Builder setBlobServerCount(int value) {
            blobServerCount = value;
            return this;
        }

        public Builder setReplicaCount(int value) {
            replicaCount = value;
            return this;
        }

        public Builder setMinExecutorCount(int value) {
            minExecutorCount = value;
            return this;
        }

        public Builder setMaxExecutorCount(int value) {
            maxExecutorCount = value;
            return this;
        }

        public Builder setSlotsPerExecutor(int value) {
            slotsPerExecutor = value;
            return this;
        }

        public Builder setMaxBacklogRows(long value) {
            maxBacklogRows = value;
            return this;
        }

        public Builder setStoreLatency(StoreLatency value) {
            storeLatency = value;
            return this;
        }

        public Builder setFaultInjectionEnabled(boolean value) {
            isFaultInjectionEnabled = value;
            return this;
        }

        public Builder setShortLived(boolean value) {
            isShortLived = value;
            return this;
        }

        public Builder setTls(TlsSettings value) {
            tls = value;
            return this;
        }

        public Builder updateRole(Role role, UnaryOperator<RoleSettings> update) {
            roles.put(role, update.apply(roles.getOrDefault(role, RoleSettings.DEFAULT)));
            return this;
        }

        public ClusterConfiguration build() {
            return new ClusterConfiguration(
                    storageNodeCount,
                    schedulerCount,
                    blobServerCount,
                    replicaCount,
                    minExecutorCount,
                    maxExecutorCount,
                    slotsPerExecutor,
                    maxBacklogRows,
                    storeLatency.p50Millis(),
                    storeLatency.p99Millis(),
                    isFaultInjectionEnabled,
                    isShortLived,
                    tls,
                    roles);
        }
    }
}
