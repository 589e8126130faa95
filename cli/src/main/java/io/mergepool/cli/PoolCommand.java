package io.mergepool.cli;

import io.mergepool.protocol.Empty;
import io.mergepool.protocol.ExecutorReference;
import io.mergepool.protocol.PoolAdminServiceGrpc;
import io.mergepool.protocol.PoolCap;
import io.mergepool.protocol.PoolStatus;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "pool", description = "Shows and resizes the executor pool. --address names the schedulers.")
final class PoolCommand {
    @Command(name = "status", description = "Shows the active scheduler and the pool's totals.")
    void showStatus(@Mixin ConnectionOptions connection, @Mixin FormatOption format) throws IOException {
        format.printRows(
                List.of(
                        "scheduler",
                        "nodes",
                        "executors",
                        "desired_executors",
                        "slots",
                        "running_jobs",
                        "queued_jobs",
                        "deferred_jobs",
                        "failing_jobs",
                        "failure_cause"),
                List.of(fetchStatus(connection)),
                status -> List.of(
                        status.getSchedulerName(),
                        status.getSummary().getNodeCount(),
                        status.getSummary().getExecutorCount(),
                        status.getSummary().getDesiredExecutorCount(),
                        status.getSummary().getSlotCount(),
                        status.getSummary().getRunningJobCount(),
                        status.getSummary().getQueuedJobCount(),
                        status.getSummary().getDeferredJobCount(),
                        status.getSummary().getFailingJobCount(),
                        status.getSummary().getFailureCause()));
    }

    @Command(name = "executors", description = "Lists the connected executors.")
    void listExecutors(@Mixin ConnectionOptions connection, @Mixin FormatOption format) throws IOException {
        format.printRows(
                List.of("executor", "slots", "running_jobs", "is_draining"),
                fetchStatus(connection).getExecutorsList(),
                executor -> List.of(
                        executor.getExecutorName(),
                        executor.getSlotCount(),
                        executor.getRunningJobsCount(),
                        executor.getIsDraining()));
    }

    @Command(name = "shares", description = "Shows each tenant's held slots against its fair share.")
    void listShares(@Mixin ConnectionOptions connection, @Mixin FormatOption format) throws IOException {
        format.printRows(
                List.of(
                        "tenant",
                        "weight",
                        "running_jobs",
                        "fair_share_slots",
                        "queued_jobs",
                        "deferred_jobs",
                        "group",
                        "held_slots"),
                fetchStatus(connection).getTenantsList(),
                tenant -> List.of(
                        tenant.getPolicy().getTenantName(),
                        tenant.getPolicy().getWeight(),
                        tenant.getRunningJobCount(),
                        Math.round(100 * tenant.getEntitledSlotCount()) / 100.0,
                        tenant.getQueuedJobCount(),
                        tenant.getDeferredJobCount(),
                        tenant.getGroupName(),
                        tenant.getHeldSlotCount()));
    }

    @Command(name = "drain", description = "Makes an executor checkpoint its jobs and exit.")
    void drainExecutor(
            @Parameters(paramLabel = "NAME", description = "From 'pool executors'.") String executorName,
            @Mixin ConnectionOptions connection)
            throws IOException {
        connection.callPool(
                PoolAdminServiceGrpc.getDrainExecutorMethod(),
                ExecutorReference.newBuilder().setExecutorName(executorName).build());
    }

    @Command(name = "cap", description = "Drains the executors above a count, for a time.")
    void capPoolSize(
            @Parameters(paramLabel = "COUNT", description = "The most executors to keep.") int executorCount,
            @Option(
                            names = "--duration-seconds",
                            required = true,
                            paramLabel = "SECONDS",
                            description = "0 lifts the cap.")
                    double durationSeconds,
            @Mixin ConnectionOptions connection)
            throws IOException {
        connection.callPool(
                PoolAdminServiceGrpc.getCapPoolSizeMethod(),
                PoolCap.newBuilder()
                        .setExecutorCount(executorCount)
                        .setDurationSeconds(durationSeconds)
                        .build());
    }

    private static PoolStatus fetchStatus(ConnectionOptions connection) throws IOException {
        return connection.callPool(PoolAdminServiceGrpc.getGetPoolStatusMethod(), Empty.getDefaultInstance());
    }
}
