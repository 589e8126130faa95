package io.mergepool.shard.ledger;

import static io.mergepool.shard.ledger.CommitRecords.hashWords;

import com.google.common.hash.Hashing;
import io.mergepool.common.Identifiers;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.TypedContent;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Maps commit records to ledger entries. A tenant's final errors have a ledger of their own, which is empty for most tenants. The
 * hashes are stored, so they must not change between versions.
 */
final class IndexEntries {
    /** In place of a table id. */
    private static final long ALL_STATEMENTS = 0;

    private IndexEntries() {}

    static long hashTenant(String tenantName, long tenantId) {
        return hashWords(hashName(tenantName), tenantId);
    }

    static long hashFailureLedger(long tenantHash) {
        return hashWords(tenantHash);
    }

    private static long hashName(String name) {
        return Hashing.sha256().hashString(name, StandardCharsets.UTF_8).asLong();
    }

    private static long hashTableName(String tableName) {
        return hashName(Identifiers.normalizeName(tableName));
    }

    /** Returns the hash of the ledger that {@link #listEntries} belong to. */
    static long selectLedger(CommitRecord record) {
        long tenantHash = hashTenant(record.getTenantName(), record.getTenantId());
        return record.getOutcome().hasFailedAttempts() ? hashFailureLedger(tenantHash) : tenantHash;
    }

    static List<ProducerState> listEntries(CommitRecord record) {
        CommitOutcome outcome = record.getOutcome();
        if (outcome.hasFailedAttempts()) {
            return List.of(
                    createFailureCountKey(record)
                            .setChangedRowCount(outcome.getFailedAttempts().getFailureCount())
                            .build(),
                    createFailedAttemptKey(record)
                            .setChangedRowCount(outcome.getFailedAttempts().getAttemptNumber())
                            .build());
        }
        RequestIdentity request = record.getRequest();
        ProducerState entry = createOutcomeKey(request)
                .setChangedRowCount(outcome.getRowCount())
                .build();
        if (request.hasTypedContent()) {
            return List.of(
                    entry,
                    createTypeKey(request).build(),
                    createTypedOutcomeKey(request)
                            .setChangedRowCount(outcome.getRowCount())
                            .build());
        }
        // A statement's other entries only raise the producer's number for its table.
        return request.hasTableId()
                ? List.of(entry)
                : List.of(
                        entry,
                        createKey(request, record.getTableId(), entry.getRequestHash())
                                .build(),
                        createKey(request, hashTableName(record.getTableName()), entry.getRequestHash())
                                .build());
    }

    /** Returns the entry that holds the outcome of {@code request}, without that outcome. */
    static ProducerState.Builder createOutcomeKey(RequestIdentity request) {
        return createKey(
                request, request.hasTableId() ? request.getTableId() : ALL_STATEMENTS, request.getFingerprint());
    }

    /** Returns the entry that all ingests share whose fingerprints and current types are those of {@code request}. */
    static ProducerState.Builder createTypeKey(RequestIdentity request) {
        return createKey(
                request,
                request.getTableId(),
                hashWords(request.getFingerprint(), request.getTypedContent().getTypeHash()));
    }

    /** Like {@link #createOutcomeKey}, for the rows of {@code request} in their current types. */
    static ProducerState.Builder createTypedOutcomeKey(RequestIdentity request) {
        TypedContent content = request.getTypedContent();
        return createKey(
                request,
                request.getTableId(),
                hashWords(request.getFingerprint(), content.getTypeHash(), content.getRowHash()));
    }

    static ProducerState.Builder createFailureCountKey(CommitRecord record) {
        return createFailureKey(record, 0);
    }

    static ProducerState.Builder createFailedAttemptKey(CommitRecord record) {
        return createFailureKey(record, 1);
    }

    /** An ingest can fail before it has a table id or a fingerprint. */
    private static ProducerState.Builder createFailureKey(CommitRecord record, int valueIndex) {
        RequestIdentity request = record.getRequest();
        return createKey(
                request,
                hashTableName(record.getTableName()),
                hashWords(request.hasTableId() ? 0 : request.getFingerprint(), valueIndex));
    }

    private static ProducerState.Builder createKey(RequestIdentity request, long scope, long contentHash) {
        long producerKey = hashWords(request.getProducerHash(), scope);
        return ProducerState.newBuilder()
                .setProducerHash(producerKey)
                .setBatchNumber(request.getBatchNumber())
                .setRequestHash(hashWords(producerKey, request.getBatchNumber(), contentHash));
    }

    static long hashProducer(IndexQuery.LastBatchNumber query) {
        long statementScope =
                query.getStatementTableName().isEmpty() ? ALL_STATEMENTS : hashTableName(query.getStatementTableName());
        return hashWords(query.getProducerHash(), query.hasTableId() ? query.getTableId() : statementScope);
    }
}
