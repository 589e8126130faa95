package io.mergepool.store;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.common.ShutdownSignal;
import io.mergepool.common.StatusServer;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.StoreLocation;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A bucket on Amazon S3 or on S3-compatible servers. A request is repeated until the retry timeout, unless the store
 * refuses it, and a slow read is hedged. Futures complete on the client's threads.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(S3ObjectStore.class);
    private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration STARTUP_RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final S3Bucket bucket;
    private final ThreadEventLoop timers =
            new ThreadEventLoop("store-timer", error -> LOGGER.error("Cannot repeat a store request", error));
    private final StoreRetries retries;
    private final boolean isForQueries;
    private final HedgingPolicy readHedging = new HedgingPolicy();

    /** Uses the SDK's default credentials if {@code secrets} has no S3 access key. Opens no connection. */
    public S3ObjectStore(StoreLocation location, Secrets secrets, TlsSettings tls, MeterRegistry registry) {
        this(location, secrets, tls, registry, DEFAULT_RETRY_TIMEOUT);
    }

    /** @param retryTimeout the time after which a request that keeps failing ends with UNAVAILABLE */
    public S3ObjectStore(
            StoreLocation location, Secrets secrets, TlsSettings tls, MeterRegistry registry, Duration retryTimeout) {
        this(location, secrets, tls, registry, retryTimeout, false);
    }

    private S3ObjectStore(
            StoreLocation location,
            Secrets secrets,
            TlsSettings tls,
            MeterRegistry registry,
            Duration retryTimeout,
            boolean isForQueries) {
        this.isForQueries = isForQueries;
        this.bucket = new S3Bucket(location, secrets, tls, registry);
        this.retries = createRetries(retryTimeout);
        bucket.getHealth().registerMetrics(registry);
    }

    /**
     * Returns a store whose refused reads, as after a 403 or for a missing bucket, fail at once with UNAVAILABLE. The store's own
     * code would tell a tenant that its token or statement is wrong, or that a file is truncated.
     */
    public static S3ObjectStore createForQueries(
            StoreLocation location, Secrets secrets, TlsSettings tls, MeterRegistry registry) {
        return new S3ObjectStore(location, secrets, tls, registry, DEFAULT_RETRY_TIMEOUT, true);
    }

    private StoreRetries createRetries(Duration timeout) {
        return new StoreRetries(timers, Runnable::run, new SplittableRandom(), bucket.getHealth(), timeout);
    }

    /**
     * Starts a role's use of the bucket: reports the store's failures in /health, and blocks until the store is known to
     * enforce the conditions of writes or {@code shutdown} is requested. Throws if it does not, or refuses this process.
     */
    public void checkAndMonitor(StatusServer status, ShutdownSignal shutdown) {
        status.setProblemCheck(() -> getHealth().findProblem(System.nanoTime()));
        try (StoreRetries startupRetries = createRetries(STARTUP_RETRY_TIMEOUT)) {
            CompletableFuture<Void> check = new ConditionalWriteCheck(bucket, startupRetries).runCheck();
            CompletableFuture.anyOf(check, shutdown.getRequest()).join();
        } catch (CompletionException error) {
            throw GrpcErrors.toMergepoolException(error);
        }
    }

    @Override
    public ObjectStore withoutRetries() {
        return bucket;
    }

    @Override
    public StoreHealth getHealth() {
        return bucket.getHealth();
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuffer body) {
        return put(key, body, TransferClass.CONTROL);
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuffer body, TransferClass smallUploadClass) {
        return sendWrite(body, content -> bucket.put(key, content, smallUploadClass));
    }

    @Override
    public CompletableFuture<Optional<String>> putIfAbsent(String key, ByteBuffer body) {
        return putIfAbsent(key, body, TransferClass.CONTROL);
    }

    @Override
    public CompletableFuture<Optional<String>> putIfAbsent(
            String key, ByteBuffer body, TransferClass smallUploadClass) {
        return sendWrite(body, content -> bucket.putIfAbsent(key, content, smallUploadClass));
    }

    @Override
    public CompletableFuture<Optional<String>> putIfMatch(String key, ByteBuffer body, String expectedEtag) {
        return putIfMatch(key, body, expectedEtag, TransferClass.CONTROL);
    }

    @Override
    public CompletableFuture<Optional<String>> putIfMatch(
            String key, ByteBuffer body, String expectedEtag, TransferClass uploadClass) {
        return sendWrite(body, content -> bucket.putIfMatch(key, content, expectedEtag, uploadClass));
    }

    /** Sends no hedge, because the caller may reuse {@code body} after the first success. */
    private <T> CompletableFuture<T> sendWrite(ByteBuffer body, Function<ByteBuffer, CompletableFuture<T>> attempt) {
        ByteBuffer content = body.slice();
        return retries.createRequest(() -> attempt.apply(content)).markAsWrite().sendRequest();
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key) {
        return sendRead(() -> bucket.get(key), 0);
    }

    @Override
    public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
        return getRange(key, offset, length, byte[]::new);
    }

    @Override
    public CompletableFuture<byte[]> getRange(String key, long offset, int length, IntFunction<byte[]> allocator) {
        return sendRangeRead(() -> bucket.getRange(key, offset, length, allocator), length);
    }

    @Override
    public CompletableFuture<ObjectRange> getRangeWithEtag(
            String key, long offset, int length, IntFunction<byte[]> allocator) {
        return sendRangeRead(() -> bucket.getRangeWithEtag(key, offset, length, allocator), length);
    }

    @Override
    public CompletableFuture<Optional<ObjectAttributes>> getAttributes(String key) {
        return sendRead(() -> bucket.getAttributes(key), 0);
    }

    /** The store's proof that a range is lost is final, like a wrong checksum of its bytes. */
    private <T> CompletableFuture<T> sendRangeRead(Supplier<CompletableFuture<T>> attempt, int length) {
        return sendRead(() -> attempt.get().exceptionallyCompose(S3ObjectStore::convertDamage), length);
    }

    private static <T> CompletableFuture<T> convertDamage(Throwable failure) {
        MergepoolException error = GrpcErrors.toMergepoolException(failure);
        return CompletableFuture.failedFuture(
                StoreHealth.isObjectDamaged(error)
                        ? new MergepoolException(ErrorCode.CORRUPT_DATA, String.valueOf(error.getMessage()))
                        : error);
    }

    private <T> CompletableFuture<T> sendRead(Supplier<CompletableFuture<T>> attempt, int expectedBytes) {
        CompletableFuture<T> read = retries.createRequest(attempt)
                .setHedging(readHedging, expectedBytes)
                .sendRequest();
        return isForQueries
                ? read.exceptionallyCompose(error -> CompletableFuture.failedFuture(convertRefusal(error)))
                : read;
    }

    /** Keeps the errors that describe the object: it is missing, or ends before the range. */
    private static MergepoolException convertRefusal(Throwable failure) {
        MergepoolException error = GrpcErrors.toMergepoolException(failure);
        return error.getCause() instanceof S3Exception response
                        && response.statusCode() != RANGE_NOT_SATISFIABLE
                        && error.getCode() != ErrorCode.UNAVAILABLE
                ? new MergepoolException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error)
                : error;
    }

    @Override
    public CompletableFuture<List<ObjectSummary>> list(String prefix) {
        return retries.createRequest(() -> bucket.list(prefix)).sendRequest();
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        List<String> deletedKeys = List.copyOf(keys);
        return retries.createRequest(() -> bucket.delete(deletedKeys))
                .markAsWrite()
                .sendRequest();
    }

    /** Fails every unfinished request with UNAVAILABLE. */
    @Override
    public void close() {
        retries.close();
        bucket.close();
        timers.close();
    }
}
