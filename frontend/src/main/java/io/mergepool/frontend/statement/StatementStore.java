package io.mergepool.frontend.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StagedPart;
import io.mergepool.protocol.StatementEpoch;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A group's statement records and staged parts in the bucket. Thread-safe. Methods block, and fail with UNAVAILABLE. */
public final class StatementStore {
    /** The interval at which one node of the group calls {@link #deleteExpiredObjects}. */
    public static final Duration SWEEP_INTERVAL = Duration.ofMinutes(5);

    /** Half an hour above the documented time, for clocks that differ. */
    public static final Duration RETENTION = Duration.ofHours(24).plusMinutes(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(StatementStore.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration DELETION_TIMEOUT = Duration.ofMinutes(5);
    private static final int PARTITION_COUNT = 256;
    private static final int SWEEP_CONCURRENCY = 32;
    private static final String PARTS_DIRECTORY = "parts/";
    private static final String PRODUCERS_DIRECTORY = "producers/";

    record StoredRecord(StatementRecord record, String etag) {}

    private final ObjectStore store;
    private final String prefix;
    private final InstantSource clock;
    private final AtomicReference<@Nullable StatementEpoch> epoch;
    /** Empty for a tenant from before format version 3. */
    private final String tenantIdDirectory;

    public StatementStore(ObjectStore store, String prefix) {
        this(store, prefix, InstantSource.system());
    }

    public StatementStore(ObjectStore store, String prefix, InstantSource clock) {
        this.store = store;
        this.prefix = prefix;
        this.clock = clock;
        this.epoch = new AtomicReference<>();
        this.tenantIdDirectory = "";
    }

    private StatementStore(StatementStore shared, long tenantId) {
        this.store = shared.store;
        this.prefix = shared.prefix;
        this.clock = shared.clock;
        this.epoch = shared.epoch;
        this.tenantIdDirectory = tenantId == 0 ? "" : HexFormat.of().toHexDigits(tenantId) + "/";
    }

    /** Returns a view whose keys differ from those of other tenants that have had the same name. */
    public StatementStore withTenantId(long tenantId) {
        return new StatementStore(this, tenantId);
    }

    StatementRecord.Builder createRecord() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return StatementRecord.newBuilder()
                .setAttemptId(new UUID(random.nextLong(), random.nextLong()).toString())
                .setExpiryMillis(clock.millis() + RETENTION.toMillis());
    }

    /** Returns a value for now(). */
    Instant readCurrentTime() {
        return clock.instant().truncatedTo(ChronoUnit.MICROS);
    }

    boolean isExpired(StatementRecord record) {
        return record.getExpiryMillis() <= clock.millis();
    }

    /** Returns the number of whole retention periods from the group's epoch to the creation of a record. */
    long computePeriod(long expiryMillis) {
        return Math.max(0, (expiryMillis - readEpochMillis()) / RETENTION.toMillis() - 1);
    }

    private long readEpochMillis() {
        String key = CharMatcher.is('/').trimTrailingFrom(prefix) + "-epoch";
        StatementEpoch current = epoch.get();
        while (current == null) {
            StatementEpoch proposal =
                    StatementEpoch.newBuilder().setStartMillis(clock.millis()).build();
            current = awaitResponse(store.get(key))
                    .map(object -> StoredMessages.decodeMessage(key, object.body(), StatementEpoch.parser()))
                    .or(() -> awaitResponse(
                                    store.putIfAbsent(key, ByteBuffer.wrap(StoredMessages.encodeMessage(proposal))))
                            .map(_ -> proposal))
                    .orElse(null);
            epoch.set(current);
        }
        return current.getStartMillis();
    }

    /** Starts reading the batch numbers of a producer's statements. */
    public ProducerNumbers readProducerNumbers(String tenantName, String producerId) {
        HashCode hash = Hashing.sha256().hashString(tenantName + "/" + producerId, StandardCharsets.UTF_8);
        return new ProducerNumbers(
                store,
                getPartitionPrefix(hash.asInt()) + getTenantDirectory(tenantName) + PRODUCERS_DIRECTORY + hash,
                clock);
    }

    /**
     * Returns the row count of a statement that was completed before format version 4, or nothing if it has no effect from then.
     * Throws INVALID_ARGUMENT if it was begun and not completed, because running it again could change a row twice.
     */
    public OptionalLong findLegacyRowCount(String tenantName, RequestId requestId) {
        StoredRecord stored = readRecord(getRecordKey(tenantName, requestId));
        if (stored == null || isExpired(stored.record()) || stored.record().hasAbort()) {
            return OptionalLong.empty();
        }
        if (!stored.record().hasCompletedRowCount()) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A release before 0.4.0 began the statement with batch_number=%d and may have applied a part of it. Check table %s, and use a new batch number for the rest"
                            .formatted(
                                    requestId.getBatchNumber(), stored.record().getTableName()));
        }
        return OptionalLong.of(stored.record().getCompletedRowCount());
    }

    String getRecordKey(String tenantName, RequestId requestId) {
        HashCode hash = Hashing.sha256()
                .hashString(
                        String.join(
                                "/",
                                tenantName,
                                Long.toString(requestId.getBatchNumber()),
                                Long.toString(requestId.getFingerprint()),
                                requestId.getProducerId()),
                        StandardCharsets.UTF_8);
        return getPartitionPrefix(hash.asInt()) + getTenantDirectory(tenantName) + hash;
    }

    /** The expiry time is in the key, because parts whose attempt failed belong to no record. */
    String getPartPrefix(String tenantName, StatementRecord record) {
        return getPartitionPrefix(record.getAttemptId().hashCode()) + getTenantDirectory(tenantName) + PARTS_DIRECTORY
                + record.getExpiryMillis() + "-" + record.getAttemptId() + "-";
    }

    private String getTenantDirectory(String tenantName) {
        return "tenant-" + tenantName + "/" + tenantIdDirectory;
    }

    private String getPartitionPrefix(long hash) {
        return prefix + HexFormat.of().toHexDigits((byte) Math.floorMod(hash, PARTITION_COUNT)) + "/";
    }

    @Nullable
    StoredRecord readRecord(String key) {
        return awaitResponse(startRead(key)).orElse(null);
    }

    CompletableFuture<Optional<StoredRecord>> startRead(String key) {
        return store.get(key)
                .thenApply(response -> response.map(object -> new StoredRecord(
                        StoredMessages.decodeMessage(key, object.body(), StatementRecord.parser()), object.etag())));
    }

    /** Replaces {@code expected}, which is null for no record, and returns {@code record} or the one that was stored first. */
    StoredRecord replaceRecord(String key, @Nullable StoredRecord expected, StatementRecord record) {
        if (expected != null) {
            checkNotDeleting(expected.record().getDeletionDeadlineMillis(), clock);
        }
        ByteBuffer body = ByteBuffer.wrap(StoredMessages.encodeMessage(record));
        Optional<String> etag = awaitResponse(
                expected == null
                        ? store.putIfAbsent(key, body, classifyRecord(record))
                        : store.putIfMatch(key, body, expected.etag()));
        StoredRecord current = etag.isPresent() ? new StoredRecord(record, etag.get()) : readRecord(key);
        if (current == null || current.equals(expected) || current.record().getDeletionDeadlineMillis() != 0) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Another attempt of the statement is writing its record");
        }
        return current;
    }

    /** A record stays for a day, so only that of DROP TABLE may use the part of a full store's reserve that a drop needs. */
    static TransferClass classifyRecord(StatementRecord record) {
        return switch (record.getDecisionCase()) {
            case CHANGES -> TransferClass.CRITICAL;
            case DROPS_TABLE -> TransferClass.CONTROL;
            default -> TransferClass.MAINTENANCE;
        };
    }

    /** Throws UNAVAILABLE if a sweep's DELETE could remove what replaces a marker with {@code deletionDeadlineMillis}. */
    static void checkNotDeleting(long deletionDeadlineMillis, InstantSource clock) {
        if (deletionDeadlineMillis > clock.millis()) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "An expired record of the producer_id is being deleted; repeat the request");
        }
    }

    void writePart(String partPrefix, int partIndex, ByteString content) {
        awaitResponse(store.put(
                partPrefix + partIndex,
                ByteBuffer.wrap(StoredMessages.encodeMessage(
                        StagedPart.newBuilder().setContent(content).build())),
                TransferClass.CRITICAL));
    }

    /** Fails with CORRUPT_DATA if the part is damaged or missing, also if another attempt has deleted it. */
    ByteString readPart(String partPrefix, int partIndex) {
        String key = partPrefix + partIndex;
        return awaitResponse(store.get(key))
                .map(object -> StoredMessages.decodeMessage(key, object.body(), StagedPart.parser())
                        .getContent())
                .orElseThrow(() -> new MergepoolException(ErrorCode.CORRUPT_DATA, "Object " + key + " is missing"));
    }

    /** Does not wait. What this fails to delete expires. */
    void deleteParts(StatementRecord.ChangesOrBuilder changes) {
        List<String> keys = IntStream.range(0, changes.getPartCount())
                .mapToObj(index -> changes.getPartPrefix() + index)
                .toList();
        if (!keys.isEmpty()) {
            var _ = store.delete(keys).exceptionally(error -> {
                LOGGER.warn("Cannot delete the staged parts at {}: {}", keys.getFirst(), error.toString());
                return null;
            });
        }
    }

    /** @param isDeletionSafe called after each listing; returns true only if no listed object can be a successor's */
    public void deleteTenantObjects(String tenantName, BooleanSupplier isDeletionSafe) {
        for (List<Integer> partitions :
                Lists.partition(IntStream.range(0, PARTITION_COUNT).boxed().toList(), SWEEP_CONCURRENCY)) {
            List<String> keys = partitions.stream()
                    .map(partition -> store.list(getPartitionPrefix(partition) + getTenantDirectory(tenantName)))
                    .toList()
                    .stream()
                    .flatMap(listing -> awaitResponse(listing).stream())
                    .map(ObjectStore.ObjectSummary::key)
                    .toList();
            if (!keys.isEmpty() && isDeletionSafe.getAsBoolean()) {
                awaitResponse(store.delete(keys));
            }
        }
    }

    /** Sweeps the one partition that is due at {@code nowMillis}, so that a record is read about twice in its life. */
    public void deleteExpiredObjects(long nowMillis) {
        // After an upgrade, this starts the first period without waiting for a statement.
        readEpochMillis();
        String partitionPrefix = getPartitionPrefix(nowMillis / SWEEP_INTERVAL.toMillis());
        for (List<ObjectStore.ObjectSummary> objects :
                Lists.partition(awaitResponse(store.list(partitionPrefix)), SWEEP_CONCURRENCY)) {
            Map<Boolean, List<String>> keysByIsPart = objects.stream()
                    .map(ObjectStore.ObjectSummary::key)
                    .collect(Collectors.partitioningBy(key -> isInDirectory(key, PARTS_DIRECTORY)));
            deleteExpiredParts(requireNonNull(keysByIsPart.get(true)), nowMillis);
            deleteExpiredRecords(requireNonNull(keysByIsPart.get(false)), nowMillis);
        }
    }

    private static boolean isInDirectory(String key, String directory) {
        return key.substring(0, key.lastIndexOf('/') + 1).endsWith("/" + directory);
    }

    private void deleteExpiredParts(List<String> keys, long nowMillis) {
        List<String> expiredKeys = keys.stream()
                .filter(key -> {
                    int nameStart = key.lastIndexOf('/') + 1;
                    return Long.parseLong(key.substring(nameStart, key.indexOf('-', nameStart))) <= nowMillis;
                })
                .toList();
        if (!expiredKeys.isEmpty()) {
            awaitResponse(store.delete(expiredKeys));
        }
    }

    /**
     * The store has no conditional DELETE, and a record's key can be written again. So the record is first replaced conditionally by
     * a marker, which no writer or sweep replaces before its deadline. The marker gets one DELETE, well before that deadline.
     */
    private void deleteExpiredRecords(List<String> keys, long nowMillis) {
        long deadlineMillis = clock.millis() + DELETION_TIMEOUT.toMillis();
        Map<String, CompletableFuture<Boolean>> marksByKey = new LinkedHashMap<>();
        keys.forEach(key -> marksByKey.put(key, markIfExpired(key, nowMillis, deadlineMillis)));
        marksByKey.values().removeIf(isMarked -> !awaitResponse(isMarked));
        if (!marksByKey.isEmpty() && deadlineMillis - clock.millis() > DELETION_TIMEOUT.toMillis() / 2) {
            awaitResponse(store.withoutRetries()
                    .delete(List.copyOf(marksByKey.keySet()))
                    .exceptionally(error -> {
                        LOGGER.warn(
                                "The markers of expired statement records stay until a later sweep: {}",
                                error.toString());
                        return null;
                    }));
        }
    }

    /** Returns whether it has replaced the record by a marker with {@code deadlineMillis}. */
    private CompletableFuture<Boolean> markIfExpired(String key, long nowMillis, long deadlineMillis) {
        if (isInDirectory(key, PRODUCERS_DIRECTORY)) {
            return new ProducerNumbers(store, key, clock).markIfExpired(nowMillis, deadlineMillis);
        }
        ByteBuffer marker = ByteBuffer.wrap(StoredMessages.encodeMessage(StatementRecord.newBuilder()
                .setDeletionDeadlineMillis(deadlineMillis)
                .build()));
        return startRead(key)
                .thenCompose(response -> response.filter(
                                stored -> stored.record().getExpiryMillis() <= nowMillis
                                        && stored.record().getDeletionDeadlineMillis() <= clock.millis())
                        .map(stored ->
                                store.putIfMatch(key, marker, stored.etag()).thenApply(Optional::isPresent))
                        .orElseGet(() -> CompletableFuture.completedFuture(false)));
    }

    static <T> T awaitResponse(CompletableFuture<T> response) {
        try {
            return response.copy()
                    .orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException error) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "Cannot access the statement's record in the object store: "
                            + GrpcErrors.toMergepoolException(error).getMessage(),
                    error);
        }
    }
}
