package io.mergepool.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.VirtualEventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** A node in virtual time whose threads' delay is that of an M/M/1 queue. */
final class WriteThrottleTest {
    private static final int CAPACITY_ROWS_PER_SECOND = 500_000;
    private static final int BATCH_ROW_COUNT = 500;
    private static final Duration STEP_DURATION = Duration.ofMillis(1);
    private static final double LOAD_WINDOW_STEP_COUNT = 100;
    private static final double IDLE_DELAY_MILLIS = 0.15;

    private static final class Writer {
        final String tenantName;
        double rowsPerSecond;
        double dueRowCount;
        long admittedRowCount;
        long delayedCount;
        long refusedCount;
        long waitingCount;

        Writer(String tenantName) {
            this.tenantName = tenantName;
        }
    }

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final Writer heavyWriter = new Writer("heavy");
    private final Writer otherWriter = new Writer("other");
    private final Executor busyThread =
            task -> loop.schedule(Duration.ofNanos((long) (1e6 * computeDelayMillis())), task);
    private long queryCount;
    private boolean hasQueries = true;
    private double writeUtilization;
    private double otherUtilization;
    private final WriteThrottle throttle =
            new WriteThrottle(loop, List.of(busyThread), () -> queryCount, 4, new SimpleMeterRegistry());

    private double computeDelayMillis() {
        return IDLE_DELAY_MILLIS / Math.max(0.01, 1 - writeUtilization - otherUtilization);
    }

    private void sendBatch(Writer writer) {
        CompletableFuture<Void> admission = throttle.admitWrite(writer.tenantName, BATCH_ROW_COUNT, 0);
        writer.delayedCount += admission.isDone() ? 0 : 1;
        writer.waitingCount++;
        var _ = admission.whenComplete((_, error) -> {
            writer.waitingCount--;
            if (error == null) {
                writer.admittedRowCount += BATCH_ROW_COUNT;
                writeUtilization += 1000.0 * BATCH_ROW_COUNT / CAPACITY_ROWS_PER_SECOND / LOAD_WINDOW_STEP_COUNT;
            } else if (MergepoolException.hasCode(error, ErrorCode.RETRY_LATER)) {
                writer.refusedCount++;
            }
        });
    }

    /** Resets the writers' counts first. */
    private void runSeconds(double seconds) {
        List<Writer> writers = List.of(heavyWriter, otherWriter);
        for (Writer writer : writers) {
            writer.admittedRowCount = 0;
            writer.delayedCount = 0;
            writer.refusedCount = 0;
        }
        for (int step = 0; step < 1000 * seconds; step++) {
            for (Writer writer : writers) {
                writer.dueRowCount += writer.rowsPerSecond / 1000;
                for (; writer.dueRowCount >= BATCH_ROW_COUNT; writer.dueRowCount -= BATCH_ROW_COUNT) {
                    sendBatch(writer);
                }
            }
            queryCount += hasQueries ? 1 : 0;
            writeUtilization *= 1 - 1 / LOAD_WINDOW_STEP_COUNT;
            loop.advanceTime(STEP_DURATION);
        }
    }

    private void overloadNode() {
        heavyWriter.rowsPerSecond = 2 * CAPACITY_ROWS_PER_SECOND;
        runSeconds(10);
    }

    @Test
    void keepsDelayLowAndMostOfCapacityUnderOverload() {
        overloadNode();

        runSeconds(10);

        assertThat(computeDelayMillis()).isLessThan(3);
        assertThat(heavyWriter.admittedRowCount)
                .isBetween(7L * CAPACITY_ROWS_PER_SECOND, 10L * CAPACITY_ROWS_PER_SECOND);
        assertThat(heavyWriter.refusedCount).isPositive();
    }

    @Test
    void startsLimitSoonerAtHigherDelay() {
        heavyWriter.rowsPerSecond = 0.4 * CAPACITY_ROWS_PER_SECOND;
        otherUtilization = 0.545;
        runSeconds(2.5);
        assertThat(heavyWriter.delayedCount).isZero();
        otherUtilization = 0;
        runSeconds(1);
        otherUtilization = 1;

        runSeconds(1.5);

        assertThat(heavyWriter.delayedCount).isPositive();
    }

    @Test
    void neverDelaysLightTenant() {
        overloadNode();
        otherWriter.rowsPerSecond = 20_000;
        var _ = throttle.admitWrite("bulk", 5_000_000, 0);

        runSeconds(10);

        assertThat(otherWriter.admittedRowCount).isEqualTo(200_000);
        assertThat(otherWriter.delayedCount).isZero();
    }

    @Test
    void dividesLimitEquallyAmongHeavyTenants() {
        otherWriter.rowsPerSecond = CAPACITY_ROWS_PER_SECOND;
        overloadNode();

        runSeconds(10);

        assertThat((double) otherWriter.admittedRowCount / (double) heavyWriter.admittedRowCount)
                .isBetween(0.95, 1.05);
    }

    @Test
    void endsLimitSoonAfterOverload() {
        overloadNode();
        heavyWriter.rowsPerSecond = 0.3 * CAPACITY_ROWS_PER_SECOND;
        runSeconds(10);
        assertThat(heavyWriter.waitingCount).isZero();
        heavyWriter.rowsPerSecond = 2 * CAPACITY_ROWS_PER_SECOND;

        runSeconds(1);

        assertThat(heavyWriter.delayedCount).isZero();
    }

    @Test
    void admitsWaitingWritesOnceQueriesEnd() {
        overloadNode();
        hasQueries = false;
        runSeconds(3);

        runSeconds(5);

        assertThat(heavyWriter.waitingCount).isZero();
        assertThat(heavyWriter.delayedCount).isZero();
    }

    @Test
    void keepsMinimumRateWhileOtherWorkSaturatesNode() {
        otherUtilization = 1;
        overloadNode();

        runSeconds(10);

        assertThat(heavyWriter.admittedRowCount).isBetween(900_000L, 1_000_000L);
    }

    @Test
    void delaysNoWriteBelowMinimumRate() {
        otherUtilization = 1;
        heavyWriter.rowsPerSecond = 80_000;

        runSeconds(10);

        assertThat(heavyWriter.delayedCount).isZero();
    }
}
