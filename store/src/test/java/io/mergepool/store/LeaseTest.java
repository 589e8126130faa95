package io.mergepool.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.NodeLeaseState;
import io.mergepool.testsupport.DetectsRemoval;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseTest {
    private static final String KEY = "lease";

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final InMemoryObjectStore bucket = new InMemoryObjectStore();
    private final List<String> lostHolderIds = new ArrayList<>();

    private Lease createLease(String holderId) {
        return createLease(holderId, bucket);
    }

    private Lease createLease(String holderId, ObjectStore store) {
        return new Lease(
                new RetryingStore(store, loop, new SplittableRandom(1)),
                loop,
                KEY,
                LeaseConfiguration.DEFAULT,
                LeaseRecord.newBuilder().setHolderId(holderId).build(),
                () -> lostHolderIds.add(holderId));
    }

    private Lease acquireLease(String holderId) {
        Lease lease = createLease(holderId);
        assertThat(loop.runUntil(lease.acquire()::isDone, Duration.ofSeconds(1)))
                .isTrue();
        return lease;
    }

    @Test
    void excludesContenderUntilTimeoutAndMarginHavePassed() {
        Lease holder = acquireLease("holder");
        CompletableFuture<Void> contender = createLease("contender").acquire();
        loop.advanceTime(Duration.ofMinutes(1));
        assertThat(holder.isValid()).isTrue();

        holder.abandon();
        loop.advanceTime(LeaseConfiguration.DEFAULT.silenceTimeout());
        assertThat(contender).isNotDone();
        loop.advanceTime(Duration.ofSeconds(2));
        assertThat(contender).isCompleted();
    }

    @Test
    void storesLongerTimeoutAtOnceAfterTheRenewalInFlight() {
        Lease holder = acquireLease("holder");
        CompletableFuture<Void> contender = createLease("contender").acquire();

        var _ = holder.storeNodeState(NodeLeaseState.getDefaultInstance(), true);
        holder.changeTiming(new LeaseConfiguration(
                Duration.ofSeconds(20), Duration.ofSeconds(30), Duration.ofSeconds(30), Duration.ofSeconds(1)));
        loop.advanceTime(Duration.ofMinutes(1));

        assertThat(contender).isNotDone();
        assertThat(holder.isValid()).isTrue();
    }

    @DetectsRemoval(SafetyRule.RENEWAL_COVERS_PROMISED_EXPIRY)
    void shorterTimeoutDoesNotExpireBeforePromisedTime() {
        Lease holder = acquireLease("holder");
        long promisedNanos = holder.promiseExpiryNanos().orElseThrow();
        holder.changeTiming(new LeaseConfiguration(
                Duration.ofMillis(250), Duration.ofMillis(750), Duration.ofSeconds(5), Duration.ofMillis(500)));
        loop.advanceTime(Duration.ofMillis(100));
        holder.abandon();
        LeaseObserver observer = new LeaseObserver(
                new RetryingStore(bucket, loop, new SplittableRandom(1)), loop, KEY, LeaseConfiguration.DEFAULT);

        while (loop.getNanoTime() < promisedNanos) {
            CompletableFuture<Optional<LeaseObserver.Observation>> read = observer.readLease();
            loop.advanceTime(Duration.ofMillis(100));
            assertThat(read.join().orElseThrow().isExpired()).isFalse();
        }
    }

    /** A lease without timeout_millis is from a version whose holders trust a renewal for 5 s. */
    @ParameterizedTest
    @CsvSource({"3000, 3500, 5500", "0, 5500, 5500", "8000, 8500, 8500"})
    void expiresLeaseAfterItsHoldersTimeout(long timeoutMillis, long expiryMillis, long abandonmentMillis) {
        LeaseRecord record =
                LeaseRecord.newBuilder().setTimeoutMillis(timeoutMillis).build();
        bucket.put(KEY, ByteBuffer.wrap(StoredMessages.encodeMessage(KEY, record)))
                .join();
        LeaseObserver observer = new LeaseObserver(
                new RetryingStore(bucket, loop, new SplittableRandom(1)), loop, KEY, LeaseConfiguration.DEFAULT);

        for (long millis = 0; millis < 10_000; millis += 100) {
            CompletableFuture<Optional<LeaseObserver.Observation>> read = observer.readLease();
            loop.advanceTime(Duration.ofMillis(100));
            LeaseObserver.Observation observation = read.join().orElseThrow();
            assertThat(observation.isExpired()).isEqualTo(millis >= expiryMillis);
            assertThat(observation.isAbandoned()).isEqualTo(millis >= abandonmentMillis);
        }
    }

    @Test
    @DetectsRemoval(SafetyRule.DAMAGED_LEASE_HAS_LONGEST_TIMEOUT)
    void takesDamagedLeaseOnlyAfterLongestTimeout() {
        bucket.put(KEY, ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5, 6})).join();

        CompletableFuture<Void> contender = createLease("contender").acquire();

        loop.advanceTime(Duration.ofSeconds(10));
        assertThat(contender).isNotDone();
        loop.advanceTime(Duration.ofSeconds(2));
        assertThat(contender).isCompleted();
    }

    @Test
    void admitsSuccessorAtOnceAfterRelease() {
        Lease holder = acquireLease("holder");
        assertThat(loop.runUntil(holder.release()::isDone, Duration.ofSeconds(1)))
                .isTrue();

        assertThat(acquireLease("successor").isValid()).isTrue();
        assertThat(holder.isValid()).isFalse();
        assertThat(lostHolderIds).isEmpty();
    }

    @Test
    void endsWhenAnotherProcessWritesTheObject() {
        Lease holder = acquireLease("holder");
        bucket.put(
                        KEY,
                        ByteBuffer.wrap(StoredMessages.encodeMessage(
                                KEY, LeaseRecord.newBuilder().setIsRevoked(true).build())))
                .join();
        CompletableFuture<Void> update = holder.storeNodeState(NodeLeaseState.getDefaultInstance(), true);
        loop.advanceTime(Duration.ofSeconds(1));

        assertThat(holder.isValid()).isFalse();
        assertThat(update).isCompletedExceptionally();
        assertThat(lostHolderIds).containsExactly("holder");
    }

    @Test
    void renewsAheadOfQueuedTasksOfItsEventLoop() {
        InMemoryObjectStore bucket = new InMemoryObjectStore();
        try (ThreadEventLoop busyLoop = new ThreadEventLoop("loop", Throwable::printStackTrace)) {
            Lease lease = new Lease(
                    new RetryingStore(bucket, busyLoop, new SplittableRandom(1)),
                    busyLoop,
                    "lease",
                    LeaseConfiguration.DEFAULT,
                    LeaseRecord.newBuilder().setHolderId("holder").build(),
                    () -> {});
            CompletableFuture.supplyAsync(lease::acquire, busyLoop).join().join();
            Supplier<String> readEtag =
                    () -> bucket.get("lease").join().orElseThrow().etag();

            // These tasks take a minute, unless the lease is renewed between them.
            boolean isRenewed = CompletableFuture.supplyAsync(
                            () -> {
                                String etag = readEtag.get();
                                for (int index = 0; index < 6000; index++) {
                                    busyLoop.execute(
                                            () -> LockSupport.parkNanos(etag.equals(readEtag.get()) ? 10_000_000 : 0));
                                }
                                return CompletableFuture.supplyAsync(() -> !etag.equals(readEtag.get()), busyLoop);
                            },
                            busyLoop)
                    .join()
                    .join();

            assertThat(isRenewed).isTrue();
        }
    }

    @Test
    void rejectsEverySingleByteChangeOfStoredRecord() {
        byte[] body = StoredMessages.encodeMessage(
                KEY, LeaseRecord.newBuilder().setHolderId("holder").build());
        for (int index = 0; index < body.length; index++) {
            byte[] damaged = body.clone();
            damaged[index] ^= 1;
            assertThatThrownBy(() -> StoredMessages.decodeMessage(KEY, damaged, LeaseRecord.parser()))
                    .hasMessage("Object lease fails its checksum");
        }
    }

    @Test
    void isValidWithTheFirstRenewalAfterAnOutage() {
        AtomicBoolean isFailing = new AtomicBoolean();
        ObjectStore store = Reflection.newProxy(
                ObjectStore.class,
                (_, method, arguments) -> isFailing.get() && method.getName().equals("putIfMatch")
                        ? CompletableFuture.failedFuture(new MergepoolException(ErrorCode.UNAVAILABLE, "Outage"))
                        : method.invoke(bucket, arguments));
        Lease lease = createLease("holder", store);
        loop.runUntil(lease.acquire()::isDone, Duration.ofSeconds(1));
        isFailing.set(true);
        loop.advanceTime(Duration.ofSeconds(10));
        assertThat(lease.isOverdue()).isTrue();
        isFailing.set(false);

        loop.runUntil(lease::isValid, Duration.ofSeconds(5));

        assertThat(StoredMessages.decodeMessage(
                                KEY, bucket.get(KEY).join().orElseThrow().body(), LeaseRecord.parser())
                        .getVersion())
                .isEqualTo(2);
        assertThat(lease.isValid()).isTrue();
    }

    @Test
    void reportsAddressOnlyOfHolderThatWritesToThisBucket() {
        LeaseRecord.Builder record =
                LeaseRecord.newBuilder().setHolderId("holder").setAddress("holder:1");
        bucket.put(KEY, ByteBuffer.wrap(StoredMessages.encodeMessage(KEY, record.build())))
                .join();
        Lease contender = createLease("contender");
        var _ = contender.acquire();
        loop.advanceTime(Duration.ofSeconds(3));
        assertThat(contender.getObservedAddress()).isEmpty();

        bucket.put(
                        KEY,
                        ByteBuffer.wrap(StoredMessages.encodeMessage(
                                KEY, record.setVersion(1).build())))
                .join();
        loop.advanceTime(Duration.ofSeconds(1));

        assertThat(contender.getObservedAddress()).isEqualTo("holder:1");
    }
}
