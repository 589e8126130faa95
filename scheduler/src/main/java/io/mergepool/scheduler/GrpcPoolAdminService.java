package io.mergepool.scheduler;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.ExecutorReference;
import io.mergepool.protocol.PoolAdminServiceGrpc;
import io.mergepool.protocol.PoolCap;
import io.mergepool.protocol.PoolStatus;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** The operator's calls. */
final class GrpcPoolAdminService extends PoolAdminServiceGrpc.PoolAdminServiceImplBase {
    private static final long MAX_CAP_SECONDS = Duration.ofDays(365).toSeconds();

    private final SchedulerHost host;

    /** Starts at a random value, so that a version of another process does not match. Event loop only. */
    private long capVersion = ThreadLocalRandom.current().nextLong();

    GrpcPoolAdminService(SchedulerHost host) {
        this.host = host;
    }

    @Override
    public void getPoolStatus(Empty request, StreamObserver<PoolStatus> response) {
        answerCall(
                response,
                scheduler -> PoolStatus.newBuilder()
                        .setSchedulerName(host.getName())
                        .setSummary(scheduler.getSummary())
                        .addAllExecutors(scheduler.listExecutors())
                        .addAllTenants(scheduler.listTenants())
                        .setCapVersion(capVersion)
                        .build());
    }

    @Override
    public void capPoolSize(PoolCap cap, StreamObserver<Empty> response) {
        answerCall(response, scheduler -> {
            double seconds = cap.getDurationSeconds();
            if (cap.getExecutorCount() < 0 || !(seconds >= 0 && seconds <= MAX_CAP_SECONDS)) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Expected executor_count >= 0 and 0 <= duration_seconds <= %d: executor_count=%d, duration_seconds=%s"
                                .formatted(MAX_CAP_SECONDS, cap.getExecutorCount(), seconds));
            }
            if (cap.hasExpectedVersion() && cap.getExpectedVersion() != capVersion) {
                throw new MergepoolException(
                        ErrorCode.FENCED, "The cap was changed after expected_version=" + cap.getExpectedVersion());
            }
            capVersion++;
            scheduler.capPoolSize(cap.getExecutorCount(), Duration.ofMillis((long) (seconds * 1000)));
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public void drainExecutor(ExecutorReference executor, StreamObserver<Empty> response) {
        answerCall(response, scheduler -> {
            scheduler.drainExecutor(executor.getExecutorName());
            return Empty.getDefaultInstance();
        });
    }

    private <T> void answerCall(StreamObserver<T> response, Function<Scheduler, T> action) {
        GrpcErrors.sendResult(response, host.callScheduler(action));
    }
}
