package io.mergepool.frontend.statement;

import com.google.common.collect.Maps;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ProducerRecord;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The highest batch numbers of one producer's statements, as of one read. They stay as long as the statements' records, also
 * if a statement wrote to no shard or its table is dropped, so a producer that resumes above them sends no repeat.
 */
public final class ProducerNumbers {
    /** For one version of the record. A write that loses to another one starts the count again. */
    private static final int MAX_WRITE_COUNT = 20;

    private record Version(ProducerRecord record, @Nullable String etag) {}

    private final ObjectStore store;
    private final String key;
    private final InstantSource clock;
    private final CompletableFuture<Version> read;

    ProducerNumbers(ObjectStore store, String key, InstantSource clock) {
        this.store = store;
        this.key = key;
        this.clock = clock;
        this.read = startRead();
    }

    private CompletableFuture<Version> startRead() {
        return store.get(key)
                .thenApply(response -> response.map(object -> new Version(
                                StoredMessages.decodeMessage(key, object.body(), ProducerRecord.parser()),
                                object.etag()))
                        .orElseGet(() -> new Version(ProducerRecord.getDefaultInstance(), null)));
    }

    /** Blocks until the record is read. An empty {@code tableName} stands for all tables. */
    public OptionalLong findLastBatchNumber(String tableName) {
        return StatementStore.awaitResponse(read).record().getEntriesMap().entrySet().stream()
                .filter(entry -> tableName.isEmpty() || Identifiers.isSameName(entry.getKey(), tableName))
                .mapToLong(entry -> entry.getValue().getBatchNumber())
                .max();
    }

    /** Replaces the record by a sweep's marker if all its entries have expired, and returns whether it did. */
    CompletableFuture<Boolean> markIfExpired(long nowMillis, long deletionDeadlineMillis) {
        ByteBuffer marker = ByteBuffer.wrap(StoredMessages.encodeMessage(ProducerRecord.newBuilder()
                .setDeletionDeadlineMillis(deletionDeadlineMillis)
                .build()));
        return read.thenCompose(version -> version.etag() != null
                        && version.record().getDeletionDeadlineMillis() <= clock.millis()
                        && version.record().getEntriesMap().values().stream()
                                .allMatch(entry -> entry.getExpiryMillis() <= nowMillis)
                ? store.putIfMatch(key, marker, version.etag()).thenApply(Optional::isPresent)
                : CompletableFuture.completedFuture(false));
    }

    /**
     * Completes when the stored number is at least {@code batchNumber}, and is kept until {@code expiryMillis}.
     *
     * @param uploadClass that of the statement's record, so that statements which a full store refuses use none of its reserve
     */
    CompletableFuture<Void> raiseBatchNumber(
            String tableName, long batchNumber, long expiryMillis, TransferClass uploadClass) {
        ProducerRecord.Entry entry = ProducerRecord.Entry.newBuilder()
                .setBatchNumber(batchNumber)
                .setExpiryMillis(expiryMillis)
                .build();
        return read.thenCompose(
                version -> writeEntry(version, Identifiers.normalizeName(tableName), entry, uploadClass, 1));
    }

    private CompletableFuture<Void> writeEntry(
            Version version, String tableName, ProducerRecord.Entry entry, TransferClass uploadClass, int writeCount) {
        Map<String, ProducerRecord.Entry> entries = version.record().getEntriesMap();
        ProducerRecord.Entry previous = entries.getOrDefault(tableName, ProducerRecord.Entry.getDefaultInstance());
        ProducerRecord.Entry raised = ProducerRecord.Entry.newBuilder()
                .setBatchNumber(Math.max(previous.getBatchNumber(), entry.getBatchNumber()))
                .setExpiryMillis(Math.max(previous.getExpiryMillis(), entry.getExpiryMillis()))
                .build();
        if (raised.equals(previous)) {
            return CompletableFuture.completedFuture(null);
        }
        if (writeCount > MAX_WRITE_COUNT) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "Other statements of the producer are writing its batch number");
        }
        StatementStore.checkNotDeleting(version.record().getDeletionDeadlineMillis(), clock);
        long nowMillis = clock.millis();
        ByteBuffer body = ByteBuffer.wrap(StoredMessages.encodeMessage(ProducerRecord.newBuilder()
                .putAllEntries(Maps.filterValues(entries, other -> other.getExpiryMillis() > nowMillis))
                .putEntries(tableName, raised)
                .build()));
        return (version.etag() == null
                        ? store.putIfAbsent(key, body, uploadClass)
                        : store.putIfMatch(key, body, version.etag(), uploadClass))
                .thenCompose(etag -> etag.isPresent()
                        ? CompletableFuture.completedFuture(null)
                        : startRead()
                                .thenCompose(current -> writeEntry(
                                        current,
                                        tableName,
                                        entry,
                                        uploadClass,
                                        current.equals(version) ? writeCount + 1 : 1)));
    }
}
