package io.mergepool.shard;

import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.shard.compaction.InstallLatency;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The meters of one host. Thread-safe, except for installLatency. */
public final class HostMetrics {
    public final Counter acknowledgedRows;
    public final Counter refusedWrites;
    public final Counter duplicateWrites;
    public final Counter mutationConflicts;
    public final Counter logBytes;
    public final Counter assembledBytes;
    public final Counter headroomDemands;
    public final Counter commitRetries;
    public final Counter leaderTerms;
    public final Counter flushedFiles;
    public final Counter installedJobs;
    public final Counter failedAttempts;
    public final Counter rejectedResults;
    public final Counter mergeInputRows;
    public final Counter mergeOutputRows;
    public final Counter deletedFiles;
    public final Counter takeovers;
    public final Timer logAppendDuration;
    public final Timer installDuration;
    public final InstallLatency installLatency;

    private final MeterRegistry registry;
    private final List<Gauge> gauges = new ArrayList<>();

    HostMetrics(MeterRegistry registry) {
        this.registry = registry;
        acknowledgedRows = registry.counter("mergepool.acknowledged.rows");
        refusedWrites = registry.counter("mergepool.refused.writes");
        duplicateWrites = registry.counter("mergepool.duplicate.writes");
        mutationConflicts = registry.counter("mergepool.mutation.conflicts");
        logBytes = registry.counter("mergepool.wal.bytes");
        assembledBytes = registry.counter("mergepool.wal.assembled.bytes");
        headroomDemands = registry.counter("mergepool.wal.headroom.demands");
        commitRetries = registry.counter("mergepool.wal.commit.retries");
        leaderTerms = registry.counter("mergepool.wal.leader.terms");
        flushedFiles = registry.counter("mergepool.flushed.files");
        installedJobs = registry.counter("mergepool.installed.jobs");
        failedAttempts = registry.counter("mergepool.failed.attempts");
        rejectedResults = registry.counter("mergepool.rejected.results");
        mergeInputRows = registry.counter("mergepool.merge.input.rows");
        mergeOutputRows = registry.counter("mergepool.merge.output.rows");
        deletedFiles = registry.counter("mergepool.deleted.files");
        takeovers = registry.counter("mergepool.takeovers");
        logAppendDuration = registry.timer("mergepool.wal.append");
        installDuration = registry.timer("mergepool.install");
        installLatency = new InstallLatency(registry);
    }

    void registerGauges(Supplier<NodeStatus> status, BooleanSupplier isLeaseValid) {
        Map<String, ToLongFunction<NodeStatus>> figures = Map.of(
                "owned.shards", NodeStatus::getOwnedShardCount,
                "backlog.rows", NodeStatus::getBacklogRowCount,
                "backlog.bytes", NodeStatus::getBacklogBytes,
                "backlog.files", NodeStatus::getBacklogFileCount,
                "backlog.bound.rows", NodeStatus::getMaxBacklogRowCount,
                "backlog.bound.bytes", NodeStatus::getMaxBacklogBytes,
                "backlog.bound.files", NodeStatus::getMaxBacklogFileCount,
                "node.jobs", NodeStatus::getJobsCount,
                "quarantined.jobs", HostMetrics::countQuarantinedJobs,
                "lease.valid", _ -> isLeaseValid.getAsBoolean() ? 1 : 0);
        registerGauge("backlog.unfetched.rows", () -> status.get().getMaxUnfetchedRowCount());
        registerGauge("admission.limit.rows", () -> status.get().getAdmissionLimitRowCount());
        registerGauge("admission.limit.bytes", () -> status.get().getAdmissionLimitBytes());
        registerGauge("admission.limit.files", () -> status.get().getAdmissionLimitFileCount());
        figures.forEach((name, figure) -> registerGauge(name, () -> figure.applyAsLong(status.get())));
    }

    public void registerGauge(String name, Supplier<Number> value) {
        gauges.add(Gauge.builder("mergepool." + name, value).register(registry));
    }

    private static long countQuarantinedJobs(NodeStatus status) {
        return status.getJobsList().stream()
                .filter(job -> job.getState() == JobStatus.State.QUARANTINED)
                .count();
    }

    /** Lets the next incarnation in this process register its own gauges. */
    void removeGauges() {
        gauges.forEach(registry::remove);
    }
}
