package io.mergepool.shard.compaction;

import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.SequenceExpiry;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Keeps the tombstones of a table with a version column for their retention time, measured on the ledger's clock. */
public final class TombstoneRetention {
    private static final int EXPIRIES_PER_RETENTION = 16;
    private static final Duration MAX_FLUSH_INTERVAL = Duration.ofHours(1);

    private TombstoneRetention() {}

    /** Returns the lowest sequence of a tombstone that must be kept even if it hides no row. */
    static long getRetainedSequence(Manifest manifest) {
        return manifest.getSchema().hasVersioning() ? manifest.getExpiredSequence() + 1 : Long.MAX_VALUE;
    }

    /**
     * Returns whether a shard without writes needs a flush: a retention has passed, or a restart would set the clock back by
     * more than {@link #MAX_FLUSH_INTERVAL}.
     */
    public static boolean isFlushDue(Manifest manifest, long nowMillis) {
        return manifest.getSequenceExpiriesCount() > 0
                && nowMillis
                        >= Math.min(
                                manifest.getSequenceExpiries(0).getExpiryMillis(),
                                manifest.getLedger().getClockMillis() + MAX_FLUSH_INTERVAL.toMillis());
    }

    /** Starts the retention of the rows that {@code manifest} has just flushed, and ends those that have passed. */
    public static Manifest recordFlush(Manifest manifest) {
        if (!manifest.getSchema().hasVersioning()) {
            return manifest;
        }
        long nowMillis = manifest.getLedger().getClockMillis();
        long retentionMillis =
                TimeUnit.SECONDS.toMillis(manifest.getSchema().getVersioning().getTombstoneRetentionSeconds());
        long stepMillis = Math.max(1, retentionMillis / EXPIRIES_PER_RETENTION);
        long expiryMillis = Math.ceilDiv(nowMillis + retentionMillis, stepMillis) * stepMillis;
        Manifest.Builder result = manifest.toBuilder().clearSequenceExpiries();
        for (SequenceExpiry expiry : manifest.getSequenceExpiriesList()) {
            if (expiry.getExpiryMillis() <= nowMillis) {
                result.setExpiredSequence(expiry.getSequence());
            } else if (expiry.getExpiryMillis() < expiryMillis) {
                result.addSequenceExpiries(expiry);
            }
        }
        long coveredSequence = result.getSequenceExpiriesCount() == 0
                ? result.getExpiredSequence()
                : result.getSequenceExpiriesList().getLast().getSequence();
        if (coveredSequence < manifest.getFlushedSequence()) {
            result.addSequenceExpiries(SequenceExpiry.newBuilder()
                    .setSequence(manifest.getFlushedSequence())
                    .setExpiryMillis(expiryMillis));
        }
        return result.build();
    }
}
