package io.mergepool.cli;

import com.google.common.primitives.Ints;
import io.grpc.MethodDescriptor;
import io.mergepool.client.ConditionalChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.ExecutorReference;
import io.mergepool.protocol.PoolAdminServiceGrpc;
import io.mergepool.protocol.PoolCap;
import io.mergepool.protocol.PoolRecordServiceGrpc;
import io.mergepool.protocol.PoolReservation;
import io.mergepool.protocol.PoolReservations;
import io.mergepool.protocol.PoolStatus;
import io.mergepool.protocol.ReservationReference;
import io.mergepool.protocol.TenantUsage;
import io.mergepool.protocol.UsageQuery;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "pool", description = "Shows and resizes the executor pool. --address names the schedulers.")
final class PoolCommand {
    private static final int MAX_USAGE_DAY_COUNT = 93;

    @Spec
    private CommandSpec spec;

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
        ConditionalChanges.applyChange(
                () -> fetchStatus(connection).getCapVersion(),
                version -> connection.callPool(
                        PoolAdminServiceGrpc.getCapPoolSizeMethod(),
                        PoolCap.newBuilder()
                                .setExecutorCount(executorCount)
                                .setDurationSeconds(durationSeconds)
                                .setExpectedVersion(version)
                                .build()));
    }

    @Command(
            name = "reserve",
            description = "Raises the pool's minimum size for a period, and prints the reservation's name.")
    void reserveExecutors(
            @Parameters(paramLabel = "COUNT", description = "The fewest executors to keep.") int executorCount,
            @Option(
                            names = "--start",
                            paramLabel = "TIME",
                            description = "With an offset, as in 2027-11-11T00:00+08:00. Default: now.")
                    Optional<OffsetDateTime> start,
            @Option(
                            names = "--duration-seconds",
                            required = true,
                            paramLabel = "SECONDS",
                            description = "The length of the period.")
                    int durationSeconds,
            @Option(
                            names = "--name",
                            paramLabel = "NAME",
                            description = "Replaces the reservation of this name. Default: a new name.")
                    Optional<String> name,
            @Mixin ConnectionOptions connection)
            throws IOException {
        Instant startTime = start.map(OffsetDateTime::toInstant).orElseGet(Instant::now);
        PoolReservation reservation = PoolReservation.newBuilder()
                .setName(name.orElseGet(() -> "reservation-"
                        + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt())))
                .setExecutorCount(executorCount)
                .setStartEpochMillis(startTime.toEpochMilli())
                .setEndEpochMillis(startTime.plusSeconds(durationSeconds).toEpochMilli())
                .build();
        changeReservations(
                connection,
                PoolRecordServiceGrpc.getSetReservationMethod(),
                version -> reservation.toBuilder().setExpectedVersion(version).build());
        spec.commandLine().getOut().println(reservation.getName());
    }

    @Command(name = "reservations", description = "Lists the reservations that have not ended.")
    void listReservations(@Mixin ConnectionOptions connection, @Mixin FormatOption format) throws IOException {
        format.printRows(
                List.of("name", "executors", "start", "end"),
                fetchReservations(connection).getReservationsList(),
                reservation -> List.of(
                        reservation.getName(),
                        reservation.getExecutorCount(),
                        Instant.ofEpochMilli(reservation.getStartEpochMillis()).toString(),
                        Instant.ofEpochMilli(reservation.getEndEpochMillis()).toString()));
    }

    @Command(name = "unreserve", description = "Deletes a reservation.")
    void deleteReservation(
            @Parameters(paramLabel = "NAME", description = "From 'pool reservations'.") String name,
            @Mixin ConnectionOptions connection)
            throws IOException {
        if (fetchReservations(connection).getReservationsList().stream()
                .noneMatch(reservation -> reservation.getName().equals(name))) {
            throw new MergepoolException(ErrorCode.NOT_FOUND, "No current or future reservation: name=" + name);
        }
        changeReservations(
                connection,
                PoolRecordServiceGrpc.getDeleteReservationMethod(),
                version -> ReservationReference.newBuilder()
                        .setName(name)
                        .setExpectedVersion(version)
                        .build());
    }

    private static <Q> void changeReservations(
            ConnectionOptions connection, MethodDescriptor<Q, Empty> method, LongFunction<Q> requestFactory)
            throws IOException {
        ConditionalChanges.applyChange(
                () -> fetchReservations(connection).getVersion(),
                version -> connection.callPool(method, requestFactory.apply(version)));
    }

    @Command(name = "usage", description = "Shows the stored slot time and bytes by hour and tenant.")
    void listUsage(
            @Option(
                            names = "--from",
                            paramLabel = "DATE",
                            description = "The first day in UTC, as in 2027-11-01. Default: the last day.")
                    Optional<LocalDate> firstDateOption,
            @Option(names = "--to", paramLabel = "DATE", description = "The last day in UTC. Default: today.")
                    Optional<LocalDate> lastDateOption,
            @Option(names = "--tenant", paramLabel = "NAME", description = "Default: all tenants.")
                    Optional<String> tenantName,
            @Mixin ConnectionOptions connection,
            @Mixin FormatOption format)
            throws IOException {
        LocalDate lastDate = lastDateOption.orElseGet(() -> LocalDate.now(ZoneOffset.UTC));
        LocalDate firstDate = firstDateOption.orElse(lastDate);
        long dayCount = lastDate.toEpochDay() - firstDate.toEpochDay() + 1;
        if (dayCount < 1 || dayCount > MAX_USAGE_DAY_COUNT) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected a period of 1 to %d days: from=%s, to=%s"
                            .formatted(MAX_USAGE_DAY_COUNT, firstDate, lastDate));
        }
        List<TenantUsage> entries = new ArrayList<>();
        for (long epochDay = firstDate.toEpochDay(); epochDay <= lastDate.toEpochDay(); epochDay++) {
            UsageQuery query = UsageQuery.newBuilder()
                    .setEpochDay(Ints.saturatedCast(epochDay))
                    .setTenantName(tenantName.orElse(""))
                    .build();
            entries.addAll(connection
                    .callPool(PoolRecordServiceGrpc.getGetUsageMethod(), query)
                    .getTenantsList());
        }
        format.printRows(
                List.of("hour", "tenant", "slot_seconds", "read_bytes", "written_bytes", "deployment"),
                entries,
                usage -> List.of(
                        Instant.EPOCH
                                .plus(Duration.ofHours(usage.getEpochHour()))
                                .toString(),
                        usage.getTenantName(),
                        Math.round(1000 * usage.getSlotSeconds()) / 1000.0,
                        usage.getReadBytes(),
                        usage.getWrittenBytes(),
                        usage.getDeploymentId()));
    }

    private static PoolReservations fetchReservations(ConnectionOptions connection) throws IOException {
        return connection.callPool(PoolRecordServiceGrpc.getListReservationsMethod(), Empty.getDefaultInstance());
    }

    private static PoolStatus fetchStatus(ConnectionOptions connection) throws IOException {
        return connection.callPool(PoolAdminServiceGrpc.getGetPoolStatusMethod(), Empty.getDefaultInstance());
    }
}
