package io.mergepool.store;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.store.ObjectStore.ObjectAttributes;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.ObjectStore.StoredObject;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats store requests until their outcome is known. Call it on the event loop; futures complete there. A future
 * without a timeout fails only after {@link #close}, with UNAVAILABLE.
 */
public final class RetryingStore implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetryingStore.class);
    private static final int FAILURES_BEFORE_FALLBACK = 3;

    /** Longer than a blob server's failover. */
    private static final Duration UNREADABLE_OBJECT_TIMEOUT = Duration.ofSeconds(5);

    private static final byte[] UNREADABLE_BODY = new byte[0];

    /**
     * The outcome of a conditional write.
     *
     * @param isApplied if false, no transmission of the write can land any more, but one may have landed and been
     *     replaced
     * @param current the written object, or else the object that made the write impossible
     */
    public record WriteResult(boolean isApplied, Optional<StoredObject> current) {}

    /** @param sendTime the store did not apply the write before this time */
    record LeaseWrite(WriteResult result, SendTime sendTime) {}

    private record ReadResult(
            Optional<StoredObject> object, @Nullable MergepoolException error) {
        Optional<StoredObject> getObjectOrThrow() {
            if (error != null) {
                throw new MergepoolException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error);
            }
            return object;
        }
    }

    private final ObjectStore store;
    private final EventLoop loop;
    private final StoreHealth health;
    private final ReadLimiter readLimiter;
    private final StoreRetries retries;
    private final StoreRetries leaseRetries;
    private final PendingWrites pendingWrites;
    private final HedgingPolicy readHedging = new HedgingPolicy();
    private final HedgingPolicy listHedging = new HedgingPolicy();
    private final HedgingPolicy writeHedging = new HedgingPolicy();

    public RetryingStore(ObjectStore store, EventLoop loop, RandomGenerator random) {
        this(store, loop, random, ReadLimiter.createUnlimited());
    }

    /** @param readLimiter admits each attempt to read an object whose size is known, and the read-back of each conditional write */
    public RetryingStore(ObjectStore store, EventLoop loop, RandomGenerator random, ReadLimiter readLimiter) {
        this.readLimiter = readLimiter;
        this.store = store instanceof S3ObjectStore s3Store ? s3Store.withoutRetries() : store;
        this.loop = loop;
        this.health = store.getHealth();
        this.pendingWrites = new PendingWrites(loop);
        this.retries = new StoreRetries(loop, loop, random, health, null);
        this.leaseRetries = new StoreRetries(loop.getUrgentView(), loop.getUrgentView(), random, health, null);
    }

    /** Returns whether the store has asked this process for fewer requests in the last few seconds. Thread-safe. */
    public boolean isThrottled() {
        return health.isThrottled(loop.getNanoTime());
    }

    /** See {@link StoreHealth#findRefusal}. Thread-safe. */
    public Optional<String> findRefusal() {
        return health.findRefusal();
    }

    /** Returns the writes other than those of leases. */
    public PendingWrites getPendingWrites() {
        return pendingWrites;
    }

    public CompletableFuture<Optional<StoredObject>> get(String key) {
        return retries.createRequest(() -> store.get(key))
                .setHedging(readHedging, 0)
                .sendRequest();
    }

    /** Like {@link #get(String)}, but fails with UNAVAILABLE if an attempt fails after {@code retryTimeout}. */
    public CompletableFuture<Optional<StoredObject>> get(String key, Duration retryTimeout) {
        return get(key, 0, retryTimeout, () -> true);
    }

    /**
     * Like {@link #get(String, Duration)}, for an object of {@code expectedBytes}.
     *
     * @param isNeeded is asked before each attempt, on any thread. If it is false, the result is empty
     */
    public CompletableFuture<Optional<StoredObject>> get(
            String key, long expectedBytes, Duration retryTimeout, BooleanSupplier isNeeded) {
        long startNanos = loop.getNanoTime();
        return retries.<ReadResult>createRequest(isPending -> readObject(
                                key, expectedBytes, () -> isPending.getAsBoolean() && isNeeded.getAsBoolean())
                        .thenApply(object -> new ReadResult(object, null))
                        .exceptionallyCompose(error -> loop.getNanoTime() - startNanos < retryTimeout.toNanos()
                                ? CompletableFuture.failedFuture(error)
                                : CompletableFuture.completedFuture(
                                        new ReadResult(Optional.empty(), GrpcErrors.toMergepoolException(error)))))
                .setHedging(readHedging, expectedBytes)
                .sendRequest()
                .thenApply(ReadResult::getObjectOrThrow);
    }

    /** Sends one attempt once the limiter admits it, unless {@code isNeeded} is false by then. */
    private CompletableFuture<Optional<StoredObject>> readObject(
            String key, long expectedBytes, BooleanSupplier isNeeded) {
        return readLimiter.runRead(
                expectedBytes,
                () -> isNeeded.getAsBoolean() ? store.get(key) : CompletableFuture.completedFuture(Optional.empty()));
    }

    /** Returns the time after which the transfer of {@code sizeBytes} is slow enough for a hedge. */
    public static Duration computeTransferTimeout(long sizeBytes) {
        return HedgingPolicy.computeTransferTime(sizeBytes);
    }

    /**
     * Like {@link #get(String)}, but can also end if the store has lost the body and kept the metadata, which it reports as a server error.
     *
     * @param fallback after each failed attempt from the third on, may return a body for the object's attributes. Runs on any thread
     */
    public CompletableFuture<Optional<StoredObject>> getWithFallback(
            String key, Function<ObjectAttributes, Optional<byte[]>> fallback) {
        return getWithFallback(key, 0, fallback);
    }

    /** Like {@link #getWithFallback(String, Function)}, for an object of {@code expectedBytes}. */
    public CompletableFuture<Optional<StoredObject>> getWithFallback(
            String key, long expectedBytes, Function<ObjectAttributes, Optional<byte[]>> fallback) {
        return readWithFallback(key, expectedBytes, (attributes, _) -> fallback.apply(attributes));
    }

    /** @param fallback also gets the error of the last attempt */
    private CompletableFuture<Optional<StoredObject>> readWithFallback(
            String key, long expectedBytes, BiFunction<ObjectAttributes, Throwable, Optional<byte[]>> fallback) {
        AtomicInteger failureCount = new AtomicInteger();
        return retries.<Optional<StoredObject>>createRequest(isPending -> readObject(key, expectedBytes, isPending)
                        .exceptionallyCompose(error -> failureCount.incrementAndGet() < FAILURES_BEFORE_FALLBACK
                                ? CompletableFuture.failedFuture(error)
                                : applyFallback(key, attributes -> fallback.apply(attributes, error), error)))
                .setHedging(readHedging, expectedBytes)
                .sendRequest();
    }

    /**
     * Like {@link #get(String)}, but ends once the store has failed to return the body for 5 s, although it returns the metadata. The
     * result then {@link #isUnreadable}, and fails any checksum. If the store proves that it has lost the body, that is empty instead.
     */
    public CompletableFuture<Optional<StoredObject>> getUnlessUnreadable(String key) {
        return readUnlessUnreadable(
                key,
                (_, error) -> Optional.of(new byte[0])
                        .filter(_ -> StoreHealth.isObjectDamaged(GrpcErrors.toMergepoolException(error))));
    }

    /** Like {@link #getUnlessUnreadable(String)}, but only the {@code fallback} of {@link #getWithFallback} replaces a lost body. */
    public CompletableFuture<Optional<StoredObject>> getUnlessUnreadable(
            String key, Function<ObjectAttributes, Optional<byte[]>> fallback) {
        return readUnlessUnreadable(key, (attributes, _) -> fallback.apply(attributes));
    }

    private CompletableFuture<Optional<StoredObject>> readUnlessUnreadable(
            String key, BiFunction<ObjectAttributes, Throwable, Optional<byte[]>> fallback) {
        long startNanos = loop.getNanoTime();
        AtomicInteger metadataReadCount = new AtomicInteger();
        // An outage may end between one failed GET and its HEAD.
        BooleanSupplier isUnreadable = () -> metadataReadCount.incrementAndGet() >= FAILURES_BEFORE_FALLBACK
                && loop.getNanoTime() - startNanos >= UNREADABLE_OBJECT_TIMEOUT.toNanos();
        return readWithFallback(
                key,
                0,
                (attributes, error) -> fallback.apply(attributes, error)
                        .or(() -> Optional.of(UNREADABLE_BODY).filter(_ -> isUnreadable.getAsBoolean())));
    }

    public static boolean isUnreadable(StoredObject object) {
        return object.body() == UNREADABLE_BODY;
    }

    /** Throws UNAVAILABLE if {@code object} {@link #isUnreadable}, which proves no damage, and makes this process unhealthy for a while. */
    public void checkReadable(String key, Optional<StoredObject> object) {
        if (object.filter(RetryingStore::isUnreadable).isPresent()) {
            String message = "The object store keeps failing to read " + key;
            long nowNanos = loop.getNanoTime();
            health.recordFailedRead(nowNanos - UNREADABLE_OBJECT_TIMEOUT.toNanos(), message, nowNanos);
            throw new MergepoolException(ErrorCode.UNAVAILABLE, message);
        }
    }

    private CompletableFuture<Optional<StoredObject>> applyFallback(
            String key, Function<ObjectAttributes, Optional<byte[]>> fallback, Throwable readError) {
        return store.getAttributes(key)
                .thenApply(result -> result.flatMap(attributes ->
                        fallback.apply(attributes).map(body -> new StoredObject(body, attributes.etag()))))
                .thenCompose(object -> object.isPresent()
                        ? CompletableFuture.completedFuture(object)
                        : CompletableFuture.failedFuture(readError));
    }

    public CompletableFuture<Optional<ObjectAttributes>> getAttributes(String key) {
        return retries.createRequest(() -> store.getAttributes(key))
                .setHedging(readHedging, 0)
                .sendRequest();
    }

    public CompletableFuture<List<ObjectSummary>> list(String prefix) {
        return retries.createRequest(() -> store.list(prefix))
                .setHedging(listHedging, 0)
                .sendRequest();
    }

    /** Writes a data file, which has the class {@link TransferClass#MAINTENANCE} if it is small. */
    public CompletableFuture<Void> put(String key, ByteBuffer body) {
        return putWhileNeeded(key, body, () -> true);
    }

    public CompletableFuture<Void> put(String key, ByteBuffer body, TransferClass smallUploadClass) {
        return pendingWrites.trackWrite(
                body.remaining(),
                retries.createRequest(() -> store.put(key, body.duplicate(), smallUploadClass))
                        .sendRequest());
    }

    /** Like {@link #put(String, ByteBuffer)}, but completes without the object once {@code isNeeded} is false before an attempt. */
    public CompletableFuture<Void> putWhileNeeded(String key, ByteBuffer body, BooleanSupplier isNeeded) {
        return pendingWrites.trackWrite(
                body.remaining(),
                retries.<Void>createRequest(() -> isNeeded.getAsBoolean()
                                ? store.put(key, body.duplicate(), TransferClass.MAINTENANCE)
                                : CompletableFuture.completedFuture(null))
                        .sendRequest());
    }

    /**
     * Deletes garbage. Keys whose deletion the store denies stay, for a later sweep to find: repeating the request would
     * stop the caller's other deletions, and make {@link #findRefusal} refuse every write.
     */
    public CompletableFuture<Void> delete(List<String> keys) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : retries.createRequest(() -> store.delete(keys).exceptionallyCompose(RetryingStore::ignoreDenial))
                        .sendRequest();
    }

    private static CompletableFuture<Void> ignoreDenial(Throwable error) {
        MergepoolException cause = GrpcErrors.toMergepoolException(error);
        if (cause.getCode() != ErrorCode.PERMISSION_DENIED) {
            return CompletableFuture.failedFuture(error);
        }
        LOGGER.warn("Garbage stays in the bucket until a later sweep: {}", cause.getMessage());
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Repeats one conditional write until it has succeeded or another write has made it impossible. The write is
     * recognized by its {@code body}, which must therefore identify the writer unless any writer's copy will do.
     *
     * @param expectedEtag null if {@code key} must not exist
     */
    public CompletableFuture<WriteResult> writeConditionally(String key, byte[] body, @Nullable String expectedEtag) {
        return writeConditionally(key, body, expectedEtag, TransferClass.CONTROL);
    }

    public CompletableFuture<WriteResult> writeConditionally(
            String key, byte[] body, @Nullable String expectedEtag, TransferClass smallUploadClass) {
        return pendingWrites.trackWrite(
                body.length,
                retries.createRequest(() -> writeOnce(key, body, expectedEtag, smallUploadClass))
                        .setHedging(writeHedging, body.length)
                        .sendRequest());
    }

    /**
     * Like {@link #writeConditionally} for a {@code key} that must not exist, but the result is empty once the store refuses
     * an attempt because it is full or denies access. An earlier attempt may then still land.
     */
    public CompletableFuture<Optional<WriteResult>> createUnlessRefused(
            String key, byte[] body, TransferClass smallUploadClass) {
        return writeUnlessRefused(key, body, null, smallUploadClass);
    }

    /** Like {@link #createUnlessRefused}, with the {@code expectedEtag} of {@link #writeConditionally}. */
    public CompletableFuture<Optional<WriteResult>> writeUnlessRefused(
            String key, byte[] body, @Nullable String expectedEtag, TransferClass smallUploadClass) {
        return pendingWrites.trackWrite(
                body.length,
                retries.createRequest(() -> writeOnce(key, body, expectedEtag, smallUploadClass)
                                .thenApply(Optional::of)
                                .exceptionallyCompose(RetryingStore::ignoreRefusal))
                        .setHedging(writeHedging, body.length)
                        .sendRequest());
    }

    private static CompletableFuture<Optional<WriteResult>> ignoreRefusal(Throwable error) {
        return FailureKind.classifyError(GrpcErrors.toMergepoolException(error)).isRefusal()
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(error);
    }

    /** Like {@link #writeConditionally}, but takes precedence on the event loop, and while the store throttles. */
    CompletableFuture<LeaseWrite> writeLease(String key, byte[] body, @Nullable String expectedEtag) {
        SendTime firstSendTime = SendTime.readClocks(loop);
        return leaseRetries
                .createRequest(() -> {
                    SendTime sendTime = SendTime.readClocks(loop);
                    // A body that is only read back may be that of any earlier attempt.
                    return sendPut(key, body, expectedEtag, TransferClass.CONTROL)
                            .thenCompose(etag -> resolveOutcome(key, body, expectedEtag, etag)
                                    .thenApply(result -> new LeaseWrite(
                                            result,
                                            etag.isPresent()
                                                            || SafetyRule.READ_BACK_RENEWAL_COUNTS_FROM_FIRST_ATTEMPT
                                                                    .isRemoved()
                                                    ? sendTime
                                                    : firstSendTime)));
                })
                .setHedging(writeHedging, body.length)
                .setUrgent(true)
                .sendRequest();
    }

    private CompletableFuture<WriteResult> writeOnce(
            String key, byte[] body, @Nullable String expectedEtag, TransferClass smallUploadClass) {
        return sendPut(key, body, expectedEtag, smallUploadClass)
                .thenCompose(etag -> resolveOutcome(key, body, expectedEtag, etag));
    }

    private CompletableFuture<Optional<String>> sendPut(
            String key, byte[] body, @Nullable String expectedEtag, TransferClass smallUploadClass) {
        return expectedEtag == null
                ? store.putIfAbsent(key, ByteBuffer.wrap(body), smallUploadClass)
                : store.putIfMatch(key, ByteBuffer.wrap(body), expectedEtag);
    }

    private CompletableFuture<WriteResult> resolveOutcome(
            String key, byte[] body, @Nullable String expectedEtag, Optional<String> newEtag) {
        return newEtag.isPresent()
                ? CompletableFuture.completedFuture(
                        new WriteResult(true, Optional.of(new StoredObject(body, newEtag.get()))))
                : readObject(key, body.length, () -> true)
                        .thenApply(current -> classifyReadBack(key, body, expectedEtag, current));
    }

    private static WriteResult classifyReadBack(
            String key, byte[] body, @Nullable String expectedEtag, Optional<StoredObject> current) {
        if (current.map(StoredObject::etag).equals(Optional.ofNullable(expectedEtag))
                && SafetyRule.WRITE_THAT_IS_NOT_FOUND_IS_REPEATED.isEnforced()) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Object " + key + " is unchanged, so the write may still land");
        }
        return new WriteResult(
                current.isPresent()
                        && Arrays.equals(current.get().body(), body)
                        && SafetyRule.FAILED_CONDITION_MAY_HIDE_OWN_WRITE.isEnforced(),
                current);
    }

    /** Stops repeating requests. Those already sent may still land. Thread-safe. */
    @Override
    public void close() {
        retries.close();
        leaseRetries.close();
    }
}
