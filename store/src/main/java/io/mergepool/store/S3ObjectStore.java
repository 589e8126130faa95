package io.mergepool.store;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.StoreLocation;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A bucket on Amazon S3 or on S3-compatible servers, through the AWS SDK.
 *
 * <p>Conditional writes, file transfers and other requests each have their own threads, so a WAL append
 * or a lease renewal never waits for a transfer. Futures complete on those threads.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
    private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(10);
    private static final int THREAD_COUNT_PER_POOL = 64;
    private static final int WRITE_THREAD_COUNT = 256;
    private static final int NOT_FOUND = 404;
    private static final int PRECONDITION_FAILED = 412;

    private final String bucket;
    private final S3Endpoints endpoints;
    private final S3Retries retries;
    private final RequestPool conditionalWritePool = new RequestPool("store-write", WRITE_THREAD_COUNT);
    private final RequestPool transferPool = new RequestPool("store-transfer", THREAD_COUNT_PER_POOL);
    private final RequestPool generalPool = new RequestPool("store-request", THREAD_COUNT_PER_POOL);
    private final MeterRegistry registry;
    private final Map<String, Counter> requestCounters = new ConcurrentHashMap<>();
    private final Counter writtenBytes;
    private final Counter readBytes;

    /** Uses the SDK's default credentials if {@code secrets} has no S3 access key. Opens no connection. */
    public S3ObjectStore(StoreLocation location, Secrets secrets, TlsSettings tls, MeterRegistry registry) {
        this(location, secrets, tls, registry, DEFAULT_RETRY_TIMEOUT);
    }

    /** @param retryTimeout the time after which a request that keeps failing ends with UNAVAILABLE */
    public S3ObjectStore(
            StoreLocation location, Secrets secrets, TlsSettings tls, MeterRegistry registry, Duration retryTimeout) {
        this.bucket = location.getBucket();
        this.endpoints = new S3Endpoints(location, secrets, tls, WRITE_THREAD_COUNT + 2 * THREAD_COUNT_PER_POOL);
        this.retries = new S3Retries(endpoints, retryTimeout, registry);
        this.registry = registry;
        this.writtenBytes = registry.counter("mergepool.store.bytes", "direction", "write");
        this.readBytes = registry.counter("mergepool.store.bytes", "direction", "read");
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuffer body) {
        return writeObject(transferPool, key, body, Map.of()).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Optional<String>> putIfAbsent(String key, ByteBuffer body) {
        return writeObject(conditionalWritePool, key, body, Map.of("If-None-Match", "*"));
    }

    @Override
    public CompletableFuture<Optional<String>> putIfMatch(String key, ByteBuffer body, String expectedEtag) {
        return writeObject(conditionalWritePool, key, body, Map.of("If-Match", expectedEtag));
    }

    private CompletableFuture<Optional<String>> writeObject(
            RequestPool pool, String key, ByteBuffer body, Map<String, String> condition) {
        ByteBuffer content = body.slice();
        return pool.submit(() -> {
            Map<String, String> headers = new HashMap<>(condition);
            headers.put(ObjectChecksums.HEADER_NAME, ObjectChecksums.formatHeader(ObjectChecksums.compute(content)));
            Function<S3Endpoint, Optional<String>> request = endpoint -> {
                writtenBytes.increment(content.remaining());
                try {
                    return Optional.of(endpoint.getObjectClient().putObject(key, content, headers));
                } catch (S3Exception error) {
                    // Amazon S3 answers If-Match on a missing key with 404.
                    if (error.statusCode() == PRECONDITION_FAILED
                            || S3Retries.getErrorCode(error).equals("NoSuchKey")) {
                        return Optional.empty();
                    }
                    throw error;
                }
            };
            countRequest("put");
            return condition.isEmpty()
                    ? retries.execute("put", key, request)
                    : retries.executeConditionalWrite(key, request);
        });
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key) {
        return generalPool.submit(() -> {
            Optional<StoredObject> object = readObject("get", key, client -> client.getObject(key));
            object.ifPresent(stored -> readBytes.increment(stored.body().length));
            return object;
        });
    }

    @Override
    public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
        return getRange(key, offset, length, byte[]::new);
    }

    @Override
    public CompletableFuture<byte[]> getRange(String key, long offset, int length, IntFunction<byte[]> allocator) {
        if (offset < 0 || length < 0) {
            return CompletableFuture.failedFuture(createRangeError(key, offset, length));
        }
        if (length == 0) {
            // HTTP has no empty range.
            return getAttributes(key).thenApply(attributes -> {
                if (offset
                        > attributes.orElseThrow(() -> createNotFoundError(key)).sizeBytes()) {
                    throw createRangeError(key, offset, length);
                }
                return new byte[0];
            });
        }
        return transferPool.submit(() -> {
            ByteBuffer bytes = readObject("get", key, client -> client.getRange(key, offset, length, allocator))
                    .orElseThrow(() -> createNotFoundError(key));
            readBytes.increment(bytes.limit());
            // S3 truncates a range that ends after the object.
            if (bytes.limit() != length) {
                throw createRangeError(key, offset, length);
            }
            return bytes.array();
        });
    }

    @Override
    public CompletableFuture<Optional<ObjectAttributes>> getAttributes(String key) {
        return generalPool.submit(() -> readObject("head", key, client -> client.headObject(key)));
    }

    /** Returns an empty result if {@code key} does not exist. */
    private <T> Optional<T> readObject(String operation, String key, Function<S3ObjectClient, T> request) {
        return executeOnEndpoint(operation, key, endpoint -> {
            try {
                return Optional.of(request.apply(endpoint.getObjectClient()));
            } catch (S3Exception error) {
                // The response to HEAD has no body, and therefore no error code.
                if (error.statusCode() == NOT_FOUND
                        && (operation.equals("head")
                                || S3Retries.getErrorCode(error).equals("NoSuchKey"))) {
                    return Optional.empty();
                }
                throw error;
            }
        });
    }

    @Override
    public CompletableFuture<List<ObjectSummary>> list(String prefix) {
        return generalPool.submit(() -> {
            List<ObjectSummary> summaries = new ArrayList<>();
            ListObjectsV2Request.Builder builder =
                    ListObjectsV2Request.builder().bucket(bucket).prefix(prefix).encodingType(EncodingType.URL);
            while (true) {
                ListObjectsV2Response page =
                        executeRequest("list", prefix, client -> client.listObjectsV2(builder.build()));
                page.contents().forEach(object -> summaries.add(new ObjectSummary(object.key(), object.size())));
                // A short or empty page may still be truncated.
                if (!Boolean.TRUE.equals(page.isTruncated())) {
                    return summaries;
                }
                builder.continuationToken(page.nextContinuationToken());
            }
        });
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return CompletableFuture.allOf(Lists.partition(List.copyOf(keys), ObjectKeys.MAX_KEYS_PER_REQUEST).stream()
                .map(batch -> generalPool.submit(() -> deleteBatch(batch)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** DeleteObjects reports failed keys in a 200 response. Each retry repeats only those. */
    private DeleteObjectsResponse deleteBatch(List<String> keys) {
        List<String> remainingKeys = new ArrayList<>(keys);
        return executeRequest("delete", keys.getFirst(), client -> {
            List<ObjectIdentifier> objects = remainingKeys.stream()
                    .map(key -> ObjectIdentifier.builder().key(key).build())
                    .toList();
            DeleteObjectsResponse response = client.deleteObjects(request -> request.bucket(bucket)
                    .delete(delete -> delete.objects(objects).quiet(true)));
            List<S3Error> errors = response.errors().stream()
                    .filter(error -> !"NoSuchKey".equals(error.code()))
                    .toList();
            if (errors.isEmpty()) {
                return response;
            }
            remainingKeys.clear();
            errors.forEach(error -> remainingKeys.add(error.key()));
            S3Error firstError = errors.getFirst();
            String message = "Cannot delete %d keys, including key=%s: %s: %s"
                    .formatted(errors.size(), firstError.key(), firstError.code(), firstError.message());
            if ("AccessDenied".equals(firstError.code())) {
                throw new MergepoolException(ErrorCode.PERMISSION_DENIED, message);
            }
            throw SdkClientException.create(message);
        });
    }

    private <T> T executeRequest(String operation, String key, Function<S3Client, T> request) {
        return executeOnEndpoint(operation, key, endpoint -> request.apply(endpoint.getClient()));
    }

    private <T> T executeOnEndpoint(String operation, String key, Function<S3Endpoint, T> request) {
        countRequest(operation);
        return retries.execute(operation, key, request);
    }

    private void countRequest(String operation) {
        requestCounters
                .computeIfAbsent(operation, _ -> registry.counter("mergepool.store.requests", "operation", operation))
                .increment();
    }

    private static MergepoolException createNotFoundError(String key) {
        return new MergepoolException(ErrorCode.NOT_FOUND, "Object does not exist: key=" + key);
    }

    private static MergepoolException createRangeError(String key, long offset, int length) {
        return new MergepoolException(
                ErrorCode.INVALID_ARGUMENT,
                "Range is outside the object: key=%s, offset=%d, length=%d".formatted(key, offset, length));
    }

    /** Fails every unfinished request with UNAVAILABLE. */
    @Override
    public void close() {
        List.of(conditionalWritePool, transferPool, generalPool).forEach(RequestPool::close);
        endpoints.close();
    }
}
