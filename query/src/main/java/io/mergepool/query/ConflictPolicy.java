package io.mergepool.query;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.ReadSet.BlindWriteRule;
import io.mergepool.protocol.RequestId;
import java.time.Duration;
import java.util.Optional;

/**
 * Escalates one statement from each evaluation to the next, so that it commits beside other statements and feeds.
 *
 * <ol>
 *   <li>After any conflict, the statements that would conflict with the next evaluation wait for it.
 *   <li>After the first conflict of a short statement, blind writes wait too.
 *   <li>Otherwise the next evaluation commits as of its snapshot.
 *   <li>If that may insert keys and is refused too, the leader makes merges keep the tombstones of later blind writes.
 * </ol>
 *
 * <p>A transaction follows the same steps, unless the leader finds a common key at its first conflict. For one thread at a time.
 */
public final class ConflictPolicy {
    private static final Duration MAX_SHORT_EVALUATION = Duration.ofMillis(50);
    private static final Duration MIN_PRIORITY = Duration.ofMillis(150);
    private static final Duration MAX_PRIORITY = Duration.ofMinutes(10);
    private static final int MAX_DOUBLING_COUNT = 4;

    private final long statementId;
    private final boolean mayInsertKeys;
    private boolean isTransaction;
    private int conflictCount;
    private int outdatedPlanCount;
    private boolean wasShort;

    /**
     * @param statementId random, or the result of {@link #computeStatementId}
     * @param mayInsertKeys false only if every key that the statement writes has a live row in its snapshot
     */
    public ConflictPolicy(long statementId, boolean mayInsertKeys) {
        // A blind write has the id 0.
        this.statementId = statementId | 1;
        this.mayInsertKeys = mayInsertKeys;
    }

    /** Each evaluation after the first must confirm the rows of the first one. */
    public static ConflictPolicy createForTransaction(long statementId) {
        ConflictPolicy policy = new ConflictPolicy(statementId, /* mayInsertKeys= */ true);
        policy.isTransaction = true;
        return policy;
    }

    /** Returns the id with which all attempts of a request share one position in the leader's queue. */
    public static long computeStatementId(RequestId requestId) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(requestId.toByteArray())
                .asLong();
    }

    /** Returns whether the batches of the current evaluation need their {@code snapshot_sequence}. */
    public boolean isAsOfSnapshot() {
        return conflictCount > (wasShort ? 1 : 0);
    }

    /**
     * @param reads has the position and the tables of the current evaluation
     * @param remainingTime until the request's deadline
     */
    public ReadSet completeReadSet(ReadSet reads, Duration evaluationTime, Duration remainingTime) {
        if (conflictCount == 0) {
            wasShort = evaluationTime.compareTo(MAX_SHORT_EVALUATION) <= 0;
        }
        Duration priority = MIN_PRIORITY
                .plus(evaluationTime.multipliedBy(2))
                .multipliedBy(1L << Math.min(conflictCount + outdatedPlanCount, MAX_DOUBLING_COUNT));
        BlindWriteRule asOfRule = mayInsertKeys ? BlindWriteRule.SKIP_UPSERTED_KEYS : BlindWriteRule.SKIP_READ_KEYS;
        return reads.toBuilder()
                .setStatementId(statementId)
                .setPriorityMillis(Comparators.min(priority, MAX_PRIORITY).toMillis())
                .setTimeoutMillis(remainingTime.toMillis() + 1)
                .setEndsAtKeyConflict(isTransaction && conflictCount == 0)
                .setDelaysBlindWrites(conflictCount == 0 && wasShort)
                .setBlindWriteRule(isAsOfSnapshot() ? asOfRule : BlindWriteRule.REFUSE)
                .build();
    }

    /** Call it after a refusal with the reason CONFLICT, before the next evaluation. */
    public void recordConflict() {
        conflictCount++;
    }

    /** Call it after an error with the reason STALE_CATALOG. If a partition drop has caused that, the statement has priority. */
    public void recordOutdatedPlan() {
        outdatedPlanCount++;
    }

    /**
     * Returns the read set of a record without rows that ends the statement's priority before its expiry. Send it if the current
     * evaluation fails or needs no record.
     */
    public Optional<ReadSet> createRelease() {
        return conflictCount + outdatedPlanCount == 0
                ? Optional.empty()
                : Optional.of(ReadSet.newBuilder().setStatementId(statementId).build());
    }
}
