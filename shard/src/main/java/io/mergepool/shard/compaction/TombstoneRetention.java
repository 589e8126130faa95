package io.mergepool.shard.compaction;

import com.google.common.primitives.Longs;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ManifestOrBuilder;
import io.mergepool.protocol.SequenceExpiry;
import io.mergepool.shard.bulk.BulkManifests;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the tombstones of a table with a version column for their retention time, measured on the ledger's clock. An owner logs
 * their expiry, from which entry on they reject no row. Merges drop them once that entry is flushed, so no replay needs them.
 */
public final class TombstoneRetention {
    private static final int EXPIRIES_PER_RETENTION = 16;
    private static final Duration MAX_FLUSH_INTERVAL = Duration.ofHours(1);

    private TombstoneRetention() {}

    /** Returns the lowest sequence of a tombstone that must be kept even if it hides no row. */
    static long getRetainedSequence(Manifest manifest) {
        return Longs.min(
                manifest.getTombstoneHoldSequence() > 0 && SafetyRule.MERGE_KEEPS_HELD_TOMBSTONES.isEnforced()
                        ? manifest.getTombstoneHoldSequence()
                        : Long.MAX_VALUE,
                manifest.getSchema().hasVersioning() ? manifest.getExpiredSequence() + 1 : Long.MAX_VALUE,
                SafetyRule.RESERVATION_RETAINS_LATER_TOMBSTONES.isEnforced()
                        ? BulkManifests.getFirstReservedSequence(manifest)
                        : Long.MAX_VALUE,
                SafetyRule.BULK_OVERLAP_RETAINS_TOMBSTONES.isEnforced()
                        ? BulkManifests.getFirstOverlapSequence(manifest)
                        : Long.MAX_VALUE);
    }

    /**
     * Returns whether a shard without writes needs a flush: a retention has passed, that of a bulk commit's rows has not
     * started, or a restart would set the clock back by more than {@link #MAX_FLUSH_INTERVAL}.
     */
    public static boolean isFlushDue(Manifest manifest, long nowMillis) {
        if (!manifest.getSchema().hasVersioning() || isExpirySuspended(manifest.hasBulk())) {
            return false;
        }
        if (getCoveredSequence(manifest) < manifest.getFlushedSequence()) {
            return true;
        }
        return manifest.getSequenceExpiriesCount() > 0
                && nowMillis
                        >= Math.min(
                                manifest.getSequenceExpiries(0).getExpiryMillis(),
                                manifest.getLedger().getClockMillis() + MAX_FLUSH_INTERVAL.toMillis());
    }

    /**
     * Returns whether logged expiries are ignored. A key's version then never falls between the begin record and the commit
     * record of a bulk commit, so a staged row that is late at the first is also late at the second.
     */
    public static boolean isExpirySuspended(boolean hasReservation) {
        return hasReservation && SafetyRule.RESERVATION_SUSPENDS_TOMBSTONE_EXPIRY.isEnforced();
    }

    /** Makes the next flush start the retention of the rows from {@code firstSequence} on again. */
    public static Manifest restartRetention(Manifest manifest, long firstSequence) {
        return manifest.toBuilder()
                .clearSequenceExpiries()
                .addAllSequenceExpiries(manifest.getSequenceExpiriesList().stream()
                        .filter(expiry -> expiry.getSequence() < firstSequence
                                || SafetyRule.BULK_TOMBSTONE_RETENTION_STARTS_AT_COMMIT.isRemoved())
                        .toList())
                .build();
    }

    /** Returns the sequence up to which the retention has started. */
    private static long getCoveredSequence(ManifestOrBuilder manifest) {
        return manifest.getSequenceExpiriesCount() == 0
                ? manifest.getExpiredSequence()
                : manifest.getSequenceExpiriesList().getLast().getSequence();
    }

    /** Returns the sequence up to which tombstones have passed their retention. */
    public static long computeExpiredSequence(Manifest manifest, long nowMillis) {
        return manifest.getSequenceExpiriesList().stream()
                .filter(expiry -> expiry.getExpiryMillis() <= nowMillis)
                .mapToLong(SequenceExpiry::getSequence)
                .max()
                .orElse(manifest.getExpiredSequence());
    }

    /** Starts the retention of the rows that {@code manifest} has just flushed, and stores the expiry that their log has. */
    public static Manifest recordFlush(Manifest manifest, long loggedExpiredSequence) {
        if (!manifest.getSchema().hasVersioning()) {
            return manifest;
        }
        long nowMillis = manifest.getLedger().getClockMillis();
        long retentionMillis =
                TimeUnit.SECONDS.toMillis(manifest.getSchema().getVersioning().getTombstoneRetentionSeconds());
        long stepMillis = Math.max(1, retentionMillis / EXPIRIES_PER_RETENTION);
        long expiryMillis = Math.ceilDiv(nowMillis + retentionMillis, stepMillis) * stepMillis;
        long expiredSequence = SafetyRule.MERGE_DROPS_TOMBSTONES_ONLY_AFTER_LOGGED_EXPIRY.isEnforced()
                ? loggedExpiredSequence
                : computeExpiredSequence(manifest, nowMillis);
        Manifest.Builder result = manifest.toBuilder().clearSequenceExpiries().setExpiredSequence(expiredSequence);
        for (SequenceExpiry expiry : manifest.getSequenceExpiriesList()) {
            if (expiry.getSequence() > expiredSequence && expiry.getExpiryMillis() < expiryMillis) {
                result.addSequenceExpiries(expiry);
            }
        }
        if (getCoveredSequence(result) < manifest.getFlushedSequence()) {
            result.addSequenceExpiries(SequenceExpiry.newBuilder()
                    .setSequence(manifest.getFlushedSequence())
                    .setExpiryMillis(expiryMillis));
        }
        return result.build();
    }
}
