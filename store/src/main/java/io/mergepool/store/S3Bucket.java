package io.mergepool.store;

import com.google.common.base.Strings;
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
import java.util.Comparator;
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
 * Sends each request to a bucket once, through the AWS SDK.
 *
 * <p>Conditional writes, uploads, ranged reads and other requests each have their own threads, so a WAL append
 * or a lease renewal never waits for a transfer. Futures complete on those threads.
 */
final class S3Bucket implements ObjectStore, AutoCloseable {

    private static final int THREAD_COUNT_PER_POOL = 64;
    private static final int WRITE_THREAD_COUNT = 256;
    private static final int RANGE_THREAD_COUNT = 256;
    private static final int NOT_FOUND = 404;
    private static final int PRECONDITION_FAILED = 412;

    private final String bucket;
    private final String kmsKeyId;
    private final S3Endpoints endpoints;
    private final S3Failover failover;
    private final StoreHealth health = new StoreHealth();
    private final RequestPool conditionalWritePool = new RequestPool("store-write", WRITE_THREAD_COUNT);
    private final RequestPool uploadPool = new RequestPool("store-upload", THREAD_COUNT_PER_POOL);
    private final RequestPool rangePool = new RequestPool("store-range", RANGE_THREAD_COUNT);
    private final RequestPool generalPool = new RequestPool("store-request", THREAD_COUNT_PER_POOL);
    private final MeterRegistry registry;
    private final Map<String, Counter> requestCounters = new ConcurrentHashMap<>();
    private final Counter writtenBytes;
    private final Counter readBytes;

    S3Bucket(StoreLocation location, Secrets secrets, TlsSettings tls, MeterRegistry registry) {
        this.bucket = location.getBucket();
        this.kmsKeyId = location.getKmsKeyId();
        this.endpoints = new S3Endpoints(
                location, secrets, tls, WRITE_THREAD_COUNT + RANGE_THREAD_COUNT + 2 * THREAD_COUNT_PER_POOL, health);
        this.failover = new S3Failover(endpoints);
        this.registry = registry;
        this.writtenBytes = registry.counter("mergepool.store.bytes", "direction", "write");
        this.readBytes = registry.counter("mergepool.store.bytes", "direction", "read");
    }

    @Override
    public StoreHealth getHealth() {
        return health;
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuffer body) {
        return put(key, body, TransferClass.CONTROL);
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuffer body, TransferClass smallUploadClass) {
        return writeObject(uploadPool, key, body, Map.of(), smallUploadClass).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Optional<String>> putIfAbsent(String key, ByteBuffer body) {
        return putIfAbsent(key, body, TransferClass.CONTROL);
    }

    @Override
    public CompletableFuture<Optional<String>> putIfAbsent(
            String key, ByteBuffer body, TransferClass smallUploadClass) {
        return writeObject(conditionalWritePool, key, body, Map.of("If-None-Match", "*"), smallUploadClass);
    }

    @Override
    public CompletableFuture<Optional<String>> putIfMatch(String key, ByteBuffer body, String expectedEtag) {
        return putIfMatch(key, body, expectedEtag, TransferClass.CONTROL);
    }

    @Override
    public CompletableFuture<Optional<String>> putIfMatch(
            String key, ByteBuffer body, String expectedEtag, TransferClass uploadClass) {
        return writeObject(conditionalWritePool, key, body, Map.of("If-Match", expectedEtag), uploadClass);
    }

    private CompletableFuture<Optional<String>> writeObject(
            RequestPool pool,
            String key,
            ByteBuffer body,
            Map<String, String> condition,
            TransferClass smallUploadClass) {
        ByteBuffer content = body.slice();
        return pool.submit(key, () -> {
            Map<String, String> headers = new HashMap<>(condition);
            if (smallUploadClass != TransferClass.CONTROL) {
                headers.put(TransferClass.HEADER_NAME, smallUploadClass.name());
            }
            if (!kmsKeyId.isEmpty()) {
                headers.put("x-amz-server-side-encryption", "aws:kms");
                headers.put("x-amz-server-side-encryption-aws-kms-key-id", kmsKeyId);
            }
            headers.put(ObjectChecksums.HEADER_NAME, ObjectChecksums.formatHeader(ObjectChecksums.compute(content)));
            Function<S3Endpoint, Optional<String>> request = endpoint -> {
                writtenBytes.increment(content.remaining());
                try {
                    return Optional.of(endpoint.getObjectClient().putObject(key, content, headers));
                } catch (S3Exception error) {
                    // Amazon S3 answers If-Match on a missing key with 404.
                    if (error.statusCode() == PRECONDITION_FAILED
                            || S3Failover.getErrorCode(error).equals("NoSuchKey")) {
                        return Optional.empty();
                    }
                    throw error;
                }
            };
            countRequest("put");
            return failover.executeRequest("put", key, !condition.isEmpty(), request);
        });
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key) {
        return generalPool.submit(key, () -> {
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
        return submitRangeRead(key, offset, length, allocator, ObjectRange::data);
    }

    @Override
    public CompletableFuture<ObjectRange> getRangeWithEtag(
            String key, long offset, int length, IntFunction<byte[]> allocator) {
        return submitRangeRead(key, offset, length, allocator, Function.identity());
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps the allocator's array from its start.
    private <T> CompletableFuture<T> submitRangeRead(
            String key, long offset, int length, IntFunction<byte[]> allocator, Function<ObjectRange, T> converter) {
        return rangePool.submit(() -> {
            S3ObjectClient.RangeResponse response = readObject(
                            "get@" + offset, key, client -> client.getRange(key, offset, length, allocator))
                    .orElseThrow(() -> createNotFoundError(key));
            ByteBuffer bytes = response.bytes();
            readBytes.increment(bytes.limit());
            // S3 truncates a range that ends after the object.
            if (bytes.limit() != length) {
                throw createRangeError(key, offset, length);
            }
            return converter.apply(new ObjectRange(bytes.array(), response.etag()));
        });
    }

    @Override
    public CompletableFuture<Optional<ObjectAttributes>> getAttributes(String key) {
        return generalPool.submit(key, () -> readObject("head", key, client -> client.headObject(key)));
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
                                || S3Failover.getErrorCode(error).equals("NoSuchKey"))) {
                    return Optional.empty();
                }
                throw error;
            }
        });
    }

    @Override
    public CompletableFuture<List<ObjectSummary>> list(String prefix) {
        return generalPool.submit(prefix, () -> {
            List<ObjectSummary> summaries = new ArrayList<>();
            ListObjectsV2Request.Builder builder =
                    ListObjectsV2Request.builder().bucket(bucket).prefix(prefix).encodingType(EncodingType.URL);
            while (true) {
                ListObjectsV2Response page =
                        executeRequest("list", prefix, client -> checkPage(client.listObjectsV2(builder.build())));
                page.contents().forEach(object -> summaries.add(new ObjectSummary(object.key(), object.size())));
                // A short or empty page may still be truncated.
                if (!page.isTruncated()) {
                    // A directory bucket lists in no order.
                    summaries.sort(Comparator.comparing(ObjectSummary::key, ObjectKeys.ORDER));
                    return summaries;
                }
                builder.continuationToken(page.nextContinuationToken());
            }
        });
    }

    /** A response with status 200 need not be a listing, and the SDK parses an empty body as a page without fields. */
    private static ListObjectsV2Response checkPage(ListObjectsV2Response page) {
        if (page.isTruncated() == null || (page.isTruncated() && Strings.isNullOrEmpty(page.nextContinuationToken()))) {
            throw SdkClientException.create(
                    "The listing lacks IsTruncated or NextContinuationToken: IsTruncated=" + page.isTruncated());
        }
        return page;
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return CompletableFuture.allOf(Lists.partition(List.copyOf(keys), ObjectKeys.MAX_KEYS_PER_REQUEST).stream()
                .map(batch -> generalPool.submit(() -> deleteBatch(batch)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** DeleteObjects reports failed keys in a 200 response. It continues with those as long as it deletes most keys. */
    private DeleteObjectsResponse deleteBatch(List<String> keys) {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        DeleteObjectsResponse response = executeRequest(
                "delete",
                keys.getFirst(),
                client -> client.deleteObjects(request -> request.bucket(bucket)
                        .delete(delete -> delete.objects(objects).quiet(true))));
        List<S3Error> errors = response.errors().stream()
                .filter(error -> !"NoSuchKey".equals(error.code()))
                .toList();
        if (errors.isEmpty()) {
            return response;
        }
        if (errors.size() <= keys.size() / 2) {
            return deleteBatch(errors.stream().map(S3Error::key).toList());
        }
        S3Error firstError = errors.getFirst();
        throw new MergepoolException(
                "AccessDenied".equals(firstError.code()) ? ErrorCode.PERMISSION_DENIED : ErrorCode.UNAVAILABLE,
                "Cannot delete %d keys, including key=%s: %s: %s"
                        .formatted(errors.size(), firstError.key(), firstError.code(), firstError.message()),
                null,
                "SlowDown".equals(firstError.code())
                        ? FailureKind.THROTTLED.getBackoff().initialLimit()
                        : Duration.ZERO);
    }

    private <T> T executeRequest(String operation, String key, Function<S3Client, T> request) {
        return executeOnEndpoint(operation, key, endpoint -> request.apply(endpoint.getClient()));
    }

    private <T> T executeOnEndpoint(String operation, String key, Function<S3Endpoint, T> request) {
        countRequest(operation.startsWith("get") ? "get" : operation);
        return failover.executeRequest(operation, key, false, request);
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
        List.of(conditionalWritePool, uploadPool, rangePool, generalPool).forEach(RequestPool::close);
        endpoints.close();
    }
}
