package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.reflect.Reflection;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.PoolReservation;
import io.mergepool.protocol.PoolReservations;
import io.mergepool.protocol.PoolUsage;
import io.mergepool.protocol.ReservationReference;
import io.mergepool.protocol.TenantUsage;
import io.mergepool.protocol.UsageQuery;
import io.mergepool.scheduler.records.PoolRecords;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolRecordsTest {
    private final ObjectStore store = new InMemoryObjectStore();

    /** Its virtual clock starts at the epoch, and it does nothing more once the test stops advancing that. */
    private final class SchedulerProcess {
        final SchedulerFixture fixture = new SchedulerFixture();
        final PoolRecords records;

        SchedulerProcess() {
            this(store);
        }

        SchedulerProcess(ObjectStore processStore) {
            records = new PoolRecords(processStore, fixture.loop, 100);
            records.start();
            records.setTerm(Optional.of(fixture.scheduler));
        }

        <T> CompletableFuture<T> callService(Consumer<StreamObserver<T>> call) {
            CompletableFuture<T> result = new CompletableFuture<>();
            call.accept(new StreamObserver<>() {
                @Override
                public void onNext(T value) {
                    result.complete(value);
                }

                @Override
                public void onError(Throwable error) {
                    result.completeExceptionally(error);
                }

                @Override
                public void onCompleted() {}
            });
            fixture.advanceSeconds(0);
            return result;
        }

        CompletableFuture<Empty> reserveExecutors(String name, int executorCount, int startSeconds, int endSeconds) {
            PoolReservation reservation = PoolReservation.newBuilder()
                    .setName(name)
                    .setExecutorCount(executorCount)
                    .setStartEpochMillis(1000L * startSeconds)
                    .setEndEpochMillis(1000L * endSeconds)
                    .build();
            return callService(response -> records.setReservation(reservation, response));
        }

        /** Reserves from now for 300 s, or deletes the reservation if {@code executorCount} is 0. */
        CompletableFuture<Empty> changeReservation(String name, int executorCount, long expectedVersion) {
            return callService(response -> {
                if (executorCount == 0) {
                    records.deleteReservation(
                            ReservationReference.newBuilder()
                                    .setName(name)
                                    .setExpectedVersion(expectedVersion)
                                    .build(),
                            response);
                } else {
                    records.setReservation(
                            PoolReservation.newBuilder()
                                    .setName(name)
                                    .setExecutorCount(executorCount)
                                    .setEndEpochMillis(300_000)
                                    .setExpectedVersion(expectedVersion)
                                    .build(),
                            response);
                }
            });
        }

        CompletableFuture<PoolReservations> listReservations() {
            return callService(response -> records.listReservations(Empty.getDefaultInstance(), response));
        }

        long readVersion() {
            return listReservations().join().getVersion();
        }

        int getDesiredCountAfter(int seconds) {
            fixture.advanceSeconds(seconds);
            return fixture.scheduler.getSummary().getDesiredExecutorCount();
        }

        void startJobs(String tenantName, int jobCount) {
            fixture.new FakeExecutor(tenantName, jobCount);
            fixture.new FakeNode().submitJobs(tenantName, jobCount);
        }

        CompletableFuture<PoolUsage> readUsage(String tenantName) {
            return callService(response -> records.getUsage(
                    UsageQuery.newBuilder().setTenantName(tenantName).build(), response));
        }
    }

    @Test
    void largestCurrentReservationIsTheMinimumOfALaterScheduler() {
        SchedulerProcess first = new SchedulerProcess();
        assertThat(first.reserveExecutors("sale", 7, 100, 300)).isCompleted();
        assertThat(first.reserveExecutors("peak", 9, 150, 200)).isCompleted();

        SchedulerProcess second = new SchedulerProcess();
        assertThat(List.of(95, 10, 50, 50, 100).stream().map(second::getDesiredCountAfter))
                .containsExactly(0, 7, 9, 7, 0);
        assertThat(second.<PoolReservations>callService(
                        response -> second.records.listReservations(Empty.getDefaultInstance(), response)))
                .isCompletedWithValueMatching(list -> list.getReservationsCount() == 0);
    }

    @Test
    void activeSchedulerFollowsChangesByAnotherOne() {
        SchedulerProcess active = new SchedulerProcess();
        SchedulerProcess other = new SchedulerProcess();
        assertThat(other.reserveExecutors("sale", 7, 0, 300)).isCompleted();
        assertThat(active.getDesiredCountAfter(3)).isEqualTo(7);
        assertThat(other.reserveExecutors("sale", 5, 0, 300)).isCompleted();
        assertThat(active.getDesiredCountAfter(3)).isEqualTo(5);

        assertThat(other.<Empty>callService(response -> other.records.deleteReservation(
                        ReservationReference.newBuilder().setName("sale").build(), response)))
                .isCompleted();
        assertThat(active.getDesiredCountAfter(3)).isZero();
    }

    @Test
    void cancelledCallReplacesNoLaterReservation() throws Exception {
        CompletableFuture<Void> reconnection = new CompletableFuture<>();
        SchedulerProcess disconnected = new SchedulerProcess(Reflection.newProxy(
                ObjectStore.class,
                (_, method, arguments) -> method.getName().equals("get")
                        ? reconnection.thenCompose(_ -> store.get((String) arguments[0]))
                        : method.invoke(store, arguments)));
        SchedulerProcess active = new SchedulerProcess();
        try (Context.CancellableContext call = Context.current().withCancellation()) {
            var _ = call.call(() -> disconnected.reserveExecutors("sale", 8, 0, 300));
        }
        disconnected.fixture.advanceSeconds(25);
        active.reserveExecutors("sale", 50, 0, 300).join();

        reconnection.complete(null);
        disconnected.fixture.advanceSeconds(5);

        assertThat(active.getDesiredCountAfter(3)).isEqualTo(50);
    }

    /** A count of 0 is no reservation, or its deletion. */
    @ParameterizedTest
    @CsvSource({"0, 8, 50", "50, 8, 50", "4, 8, 0", "0, 8, 0", "4, 0, 50"})
    void lateCallChangesNothing(int initialCount, int lateCount, int laterCount) {
        SchedulerProcess process = new SchedulerProcess();
        process.changeReservation("sale", initialCount, 0).join();
        long version = process.readVersion();
        process.changeReservation("sale", laterCount, version).join();

        assertThat(process.changeReservation("sale", lateCount, version).exceptionNow())
                .hasMessageContaining("expected_version=");
        assertThat(process.getDesiredCountAfter(3)).isEqualTo(laterCount);
    }

    @Test
    void lateCallDoesNotOutliveReservationThatHasEnded() {
        SchedulerProcess process = new SchedulerProcess();
        process.reserveExecutors("sale", 50, 0, 10).join();
        process.fixture.advanceSeconds(20);
        process.reserveExecutors("other", 1, 0, 300).join();

        assertThat(process.changeReservation("sale", 8, 0)).isCompletedExceptionally();
    }

    @Test
    void changesOfDifferentNamesDoNotConflict() {
        SchedulerProcess process = new SchedulerProcess();

        assertThat(process.changeReservation("first", 1, 0)).isCompleted();
        assertThat(process.changeReservation("second", 2, 0)).isCompleted();
    }

    /** On Amazon S3 an ETag is a digest of the body, so a late PUT would match a body that returns. */
    @Test
    void neverStoresSameBodyTwice() {
        SchedulerProcess process = new SchedulerProcess();
        Set<ByteBuffer> bodies = new HashSet<>();
        for (int executorCount : List.of(4, 0, 4, 0)) {
            process.changeReservation("sale", executorCount, process.readVersion())
                    .join();
            bodies.add(ByteBuffer.wrap(
                    store.get("scheduler/reservations").join().orElseThrow().body()));
        }

        assertThat(bodies).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"true, 4, scheduler/reservations", "false, 11, has not answered"})
    void failsCallsWhileStoreIsUnavailable(boolean isRefused, int waitSeconds, String expectedMessage) {
        SchedulerProcess process = new SchedulerProcess(Reflection.newProxy(
                ObjectStore.class,
                (_, method, arguments) -> !method.getName().equals("get")
                        ? method.invoke(store, arguments)
                        : isRefused
                                ? CompletableFuture.failedFuture(
                                        new MergepoolException(ErrorCode.UNAVAILABLE, "key=" + arguments[0]))
                                : new CompletableFuture<>()));

        CompletableFuture<?> call = process.listReservations();
        process.fixture.advanceSeconds(waitSeconds);

        assertThat(call.exceptionNow()).hasMessageContaining("UNAVAILABLE").hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesInvalidReservations() {
        SchedulerProcess process = new SchedulerProcess();
        process.fixture.advanceSeconds(20);
        assertThat(process.reserveExecutors("sale", 101, 0, 30).exceptionNow())
                .hasMessageContaining("executor_count=101");
        assertThat(process.reserveExecutors("sale", 1, 0, 10).exceptionNow())
                .hasMessageContaining("end=1970-01-01T00:00:10Z");
        assertThat(process.reserveExecutors("a b", 1, 0, 30).exceptionNow()).hasMessageContaining("name=a b");
    }

    @Test
    void damagedReservationsAreNamedAndKept() {
        store.put("scheduler/reservations", ByteBuffer.wrap(new byte[9])).join();
        SchedulerProcess process = new SchedulerProcess();
        assertThat(process.reserveExecutors("sale", 1, 0, 30).exceptionNow())
                .hasMessageContaining("scheduler/reservations");
        assertThat(store.get("scheduler/reservations").join().orElseThrow().body())
                .isEqualTo(new byte[9]);
    }

    @Test
    void sumsUsageOfAllSchedulersByHourAndTenant() {
        SchedulerProcess crashed = new SchedulerProcess();
        crashed.startJobs("shop", 2);
        crashed.fixture.advanceSeconds(109);
        SchedulerProcess stopped = new SchedulerProcess();
        stopped.fixture.advanceSeconds(3550);
        stopped.startJobs("shop", 1);
        stopped.startJobs("bank", 3);
        stopped.fixture.advanceSeconds(75);
        stopped.records.setTerm(Optional.empty());
        stopped.fixture.advanceSeconds(30);

        SchedulerProcess reader = new SchedulerProcess();
        List<TenantUsage> entries = reader.readUsage("shop").join().getTenantsList();
        assertThat(entries).extracting(TenantUsage::getEpochHour).containsExactly(0L, 1L);
        assertThat(entries.get(0).getSlotSeconds()).isCloseTo(2 * 100 + 50, within(1.0));
        assertThat(entries.get(1).getSlotSeconds()).isCloseTo(25, within(1.0));
        assertThat(reader.readUsage("").join().getTenantsList())
                .extracting(TenantUsage::getTenantName)
                .containsExactly("bank", "shop", "bank", "shop");
    }
}
