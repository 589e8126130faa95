package io.mergepool.shard.ledger;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.FailedAttempts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The search of a {@link DeduplicationIndex} for the earlier attempts of one commit record. Leader loop only. */
public final class RepeatCheck {
    private final DeduplicationIndex index;
    private final long tenantHash;
    private final CommitRecord record;
    private final RequestLookup outcomeLookup;
    /** Of the type key and the typed outcome. Empty without a TypedContent. */
    private final List<RequestLookup> typedLookups;
    /** Of the failure count and the failed attempt number. Empty without a client's request id. */
    private final List<RequestLookup> failureLookups;

    public RepeatCheck(DeduplicationIndex index, CommitRecord record) {
        this.index = index;
        this.record = record;
        this.failureLookups = record.getTableName().isEmpty()
                ? List.of()
                : List.of(
                        new RequestLookup(
                                IndexEntries.createFailureCountKey(record).build()),
                        new RequestLookup(
                                IndexEntries.createFailedAttemptKey(record).build()));
        this.typedLookups = record.getRequest().hasTypedContent()
                ? List.of(
                        new RequestLookup(
                                IndexEntries.createTypeKey(record.getRequest()).build()),
                        new RequestLookup(IndexEntries.createTypedOutcomeKey(record.getRequest())
                                .build()))
                : List.of();
        this.tenantHash = IndexEntries.hashTenant(record.getTenantName(), record.getTenantId());
        this.outcomeLookup = new RequestLookup(
                IndexEntries.createOutcomeKey(record.getRequest()).build());
    }

    /**
     * Returns null if {@link #findOutcome} may be called in this task of the loop. Otherwise the caller waits for the result,
     * which completes on any thread and may fail with UNAVAILABLE or CORRUPT_DATA, and calls this method again.
     */
    public @Nullable CompletableFuture<Void> readIndex() {
        if (!index.isLoaded()) {
            return index.loadCheckpoint();
        }
        CompletableFuture<Void> read = index.getLedger(tenantHash).readRuns(outcomeLookup);
        for (int lookupIndex = 0; read == null && lookupIndex < typedLookups.size(); lookupIndex++) {
            read = index.getLedger(tenantHash).readRuns(typedLookups.get(lookupIndex));
        }
        for (int lookupIndex = 0; read == null && lookupIndex < failureLookups.size(); lookupIndex++) {
            read = getFailureLedger().readRuns(failureLookups.get(lookupIndex));
        }
        return read;
    }

    /** Returns null if the record is to be logged. Otherwise the result answers it, once all logged records are durable. */
    public @Nullable CommitOutcome findOutcome() {
        RequestOutcome outcome = findCommittedOutcome();
        if (outcome != null) {
            return CommitOutcome.newBuilder()
                    .setRowCount(outcome.changedRowCount())
                    .build();
        }
        FailedAttempts failures = findFailures();
        return failures.getFailureCount() > record.getCheckedFailureCount()
                        && !record.getOutcome().hasFailedAttempts()
                        && SafetyRule.LEADER_REPORTS_FAILED_ATTEMPTS.isEnforced()
                ? CommitOutcome.newBuilder().setFailedAttempts(failures).build()
                : null;
    }

    /** The fingerprint in a former type decides only if no such ingest was committed in the current types. */
    @Nullable
    RequestOutcome findCommittedOutcome() {
        RequestLedger ledger = index.getLedger(tenantHash);
        boolean hasTypedEntry = !typedLookups.isEmpty() && ledger.findOutcome(typedLookups.getFirst()) != null;
        return ledger.findOutcome(hasTypedEntry ? typedLookups.getLast() : outcomeLookup);
    }

    /** Returns the record to log, in the task in which {@link #findOutcome} has returned null. */
    public CommitRecord createLoggedRecord() {
        if (!record.getOutcome().hasFailedAttempts()) {
            return record;
        }
        FailedAttempts earlier = findFailures();
        CommitRecord.Builder logged = record.toBuilder();
        FailedAttempts.Builder failures = logged.getOutcomeBuilder().getFailedAttemptsBuilder();
        failures.setFailureCount(earlier.getFailureCount() + 1)
                .setAttemptNumber(Math.max(earlier.getAttemptNumber(), failures.getAttemptNumber()));
        return logged.build();
    }

    private FailedAttempts findFailures() {
        return failureLookups.isEmpty()
                ? FailedAttempts.getDefaultInstance()
                : FailedAttempts.newBuilder()
                        .setFailureCount(findFailureValue(failureLookups.getFirst()))
                        .setAttemptNumber(findFailureValue(failureLookups.getLast()))
                        .build();
    }

    private long findFailureValue(RequestLookup lookup) {
        RequestOutcome outcome = getFailureLedger().findOutcome(lookup);
        return outcome == null ? 0 : outcome.toLedgerValue();
    }

    private RequestLedger getFailureLedger() {
        return index.getLedger(IndexEntries.hashFailureLedger(tenantHash));
    }
}
