package io.mergepool.frontend.migration;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ProducerRecord;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.StoredMessages;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads and deletes the objects in which a group stored its statements before format version 4. Nothing writes them any more.
 * Thread-safe. Methods block, and fail with UNAVAILABLE. A {@code tenantId} is 0 for a tenant from before format version 3.
 */
public record LegacyStatements(ObjectStore store, String prefix) {
    /** The interval at which one node of the group calls {@link #deleteExpiredObjects}. */
    public static final Duration SWEEP_INTERVAL = Duration.ofMinutes(5);

    /** The time from the creation of a record to its expiry. */
    public static final Duration RETENTION = Duration.ofHours(24).plusMinutes(30);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final int PARTITION_COUNT = 256;
    private static final int MAX_CONCURRENT_REQUEST_COUNT = 32;
    private static final String PARTS_DIRECTORY = "parts/";
    private static final String PRODUCERS_DIRECTORY = "producers/";

    /**
     * Returns the row count of a completed statement, or nothing if it has had no effect. Throws INVALID_ARGUMENT if it was begun
     * and not completed, because running it again could change a row twice.
     *
     * @param requestId has the statement's fingerprint
     * @param completionCheck returns the row count of a complete statement whose record has none
     */
    public OptionalLong findRowCount(
            String tenantName,
            long tenantId,
            RequestId requestId,
            Function<StatementRecord, OptionalLong> completionCheck) {
        HashCode hash = hashParts(
                tenantName,
                Long.toString(requestId.getBatchNumber()),
                Long.toString(requestId.getFingerprint()),
                requestId.getProducerId());
        StatementRecord record = awaitResponse(readMessage(
                        getTenantPrefix(hash.asInt(), tenantName, tenantId) + hash, StatementRecord.parser()))
                .orElse(StatementRecord.getDefaultInstance());
        if (record.getExpiryMillis() <= System.currentTimeMillis() || record.hasAbort()) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(
                record.hasCompletedRowCount()
                        ? record.getCompletedRowCount()
                        : completionCheck
                                .apply(record)
                                .orElseThrow(() ->
                                        LegacyRequest.createPartlyAppliedError(requestId, record.getTableName())));
    }

    /** Returns the highest batch number of a producer's statements. An empty {@code tableName} stands for all tables. */
    public OptionalLong findLastBatchNumber(String tenantName, long tenantId, String producerId, String tableName) {
        HashCode hash = hashParts(tenantName, producerId);
        String key = getTenantPrefix(hash.asInt(), tenantName, tenantId) + PRODUCERS_DIRECTORY + hash;
        return awaitResponse(readMessage(key, ProducerRecord.parser())).stream()
                .flatMap(record -> record.getEntriesMap().entrySet().stream())
                .filter(entry -> tableName.isEmpty() || Identifiers.isSameName(entry.getKey(), tableName))
                .mapToLong(entry -> entry.getValue().getBatchNumber())
                .max();
    }

    /** Deletes the objects of all tenants that have had this name. */
    public void deleteTenantObjects(String tenantName) {
        deleteObjects(sendRequests(
                        IntStream.range(0, PARTITION_COUNT).boxed().toList(),
                        partition -> store.list(getTenantPrefix(partition, tenantName, 0)))
                .stream()
                .flatMap(List::stream)
                .map(ObjectStore.ObjectSummary::key)
                .toList());
    }

    /** Sweeps the one partition that is due at {@code nowMillis}. */
    public void deleteExpiredObjects(long nowMillis) {
        List<String> keys = Lists.transform(
                awaitResponse(store.list(getPartitionPrefix(nowMillis / SWEEP_INTERVAL.toMillis()))),
                ObjectStore.ObjectSummary::key);
        List<Long> expiryTimes = sendRequests(keys, this::readExpiryMillis);
        deleteObjects(IntStream.range(0, keys.size())
                .filter(index -> expiryTimes.get(index) <= nowMillis)
                .mapToObj(keys::get)
                .toList());
    }

    private CompletableFuture<Long> readExpiryMillis(String key) {
        int nameStart = key.lastIndexOf('/') + 1;
        String directory = key.substring(0, nameStart);
        if (directory.endsWith("/" + PARTS_DIRECTORY)) {
            return CompletableFuture.completedFuture(
                    Long.parseLong(key.substring(nameStart, key.indexOf('-', nameStart))));
        }
        if (directory.endsWith("/" + PRODUCERS_DIRECTORY)) {
            return readMessage(key, ProducerRecord.parser())
                    .thenApply(response -> response.stream()
                            .flatMap(record -> record.getEntriesMap().values().stream())
                            .map(ProducerRecord.Entry::getExpiryMillis)
                            .reduce(0L, Math::max));
        }
        return readMessage(key, StatementRecord.parser())
                .thenApply(response ->
                        response.map(StatementRecord::getExpiryMillis).orElse(0L));
    }

    private static HashCode hashParts(String... parts) {
        return Hashing.sha256().hashString(String.join("/", parts), StandardCharsets.UTF_8);
    }

    private String getTenantPrefix(long hash, String tenantName, long tenantId) {
        return getPartitionPrefix(hash) + "tenant-" + tenantName + "/"
                + (tenantId == 0 ? "" : HexFormat.of().toHexDigits(tenantId) + "/");
    }

    private String getPartitionPrefix(long hash) {
        return prefix + HexFormat.of().toHexDigits((byte) Math.floorMod(hash, PARTITION_COUNT)) + "/";
    }

    private <T extends Message> CompletableFuture<Optional<T>> readMessage(String key, Parser<T> parser) {
        return store.get(key)
                .thenApply(
                        response -> response.map(object -> StoredMessages.decodeMessage(key, object.body(), parser)));
    }

    private void deleteObjects(List<String> keys) {
        if (!keys.isEmpty()) {
            awaitResponse(store.delete(keys));
        }
    }

    private static <T, R> List<R> sendRequests(List<T> inputs, Function<T, CompletableFuture<R>> request) {
        return Lists.partition(inputs, MAX_CONCURRENT_REQUEST_COUNT).stream()
                .flatMap(group -> group.stream().map(request).toList().stream())
                .map(LegacyStatements::awaitResponse)
                .toList();
    }

    private static <T> T awaitResponse(CompletableFuture<T> response) {
        try {
            return response.copy()
                    .orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException error) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "Cannot access the statement records of an earlier release: "
                            + GrpcErrors.toMergepoolException(error).getMessage(),
                    error);
        }
    }
}
