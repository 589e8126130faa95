package io.mergepool.storage;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.storage.file.FilePins;
import io.mergepool.storage.file.FileSet;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.visibility.SnapshotStart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * The recent states of one {@link ShardTable}, by commit position. A retained state keeps its files, its in-memory rows and the
 * later change log, as a snapshot does, but costs no work until it is read. Thread-safe.
 *
 * <p>A published batch may span several slots. The state at a slot boundary within it is derived from the state before it, so the
 * positions do not limit the size of batches.
 */
public final class StateHistory {
    /** The slots below {@code position} have exactly the rows up to {@code lastSequence}. */
    public record Boundary(long position, long lastSequence) {}

    /** The state from {@code position} up to that of the next version. */
    private static final class Version {
        final long position;
        final long publicationNanos;
        ShardState state;
        int holdCount;

        Version(long position, long publicationNanos, ShardState state) {
            this.position = position;
            this.publicationNanos = publicationNanos;
            this.state = state;
        }
    }

    /** @param appendedRows those of {@code previousState} and, unsorted, those of the batch */
    private record Batch(ShardState previousState, Memtable appendedRows, long firstSequence) {
        ShardState deriveState(long lastSequence) {
            return lastSequence < firstSequence
                    ? previousState
                    : new ShardState(
                            previousState.fileSet(),
                            appendedRows.removeRowsAfter(lastSequence),
                            previousState.snapshotStart(),
                            previousState.visibility());
        }
    }

    /** Keeps one state and all later ones from expiring. Close it once. */
    public final class Hold implements AutoCloseable {
        private final Version version;

        private Hold(Version version) {
            this.version = version;
            version.holdCount++;
        }

        /** Returns the lowest position that is held. */
        public long getPosition() {
            return version.position;
        }

        @Override
        public void close() {
            synchronized (pins) {
                version.holdCount--;
            }
        }
    }

    /** Its monitor guards this object. */
    private final FilePins pins;

    /** Ascending. Empty before {@link #startRetention} and after the table is closed. */
    private final Deque<Version> versions = new ArrayDeque<>();

    /** The batches after the last version. */
    private final Deque<Batch> pendingBatches = new ArrayDeque<>();

    private ShardState latestState;

    StateHistory(FilePins pins, ShardState state) {
        this.pins = pins;
        this.latestState = state;
    }

    /** See {@link ShardTable#startHistory}. */
    void startRetention(ShardState state, long position) {
        synchronized (pins) {
            latestState = state;
            addVersion(new Version(position, 0, state));
        }
    }

    private void addVersion(Version version) {
        pins.pinFiles(version.state.fileSet());
        versions.add(version);
    }

    void addBatch(ShardState previousState, Memtable appendedRows, long firstSequence, ShardState state) {
        synchronized (pins) {
            latestState = state;
            if (versions.isEmpty()) {
                unlinkChangeLog(previousState.snapshotStart());
            } else {
                pendingBatches.add(new Batch(previousState, appendedRows, firstSequence));
            }
        }
    }

    /** A dead entry in the old generation would otherwise keep all later ones alive in young collections. */
    private void unlinkChangeLog(SnapshotStart start) {
        if (!pins.hasChangeLogReaders()) {
            start.getPosition().next = null;
        }
    }

    /** Records a state that has the same visible rows as the latest one, as after an install. */
    void replaceLatestState(ShardState state) {
        synchronized (pins) {
            if (!versions.isEmpty() && pendingBatches.isEmpty()) {
                pins.pinFiles(state.fileSet());
                pins.unpinFiles(latestState.fileSet());
                versions.getLast().state = state;
            }
            latestState = state;
        }
    }

    /**
     * Makes the published rows readable by position. The publishing thread calls it before its next install.
     *
     * @param boundaries ascending; the last one covers all published rows
     */
    public void addBoundaries(List<Boundary> boundaries, long nowNanos) {
        synchronized (pins) {
            if (versions.isEmpty()) {
                return;
            }
            for (Boundary boundary : boundaries) {
                while (!pendingBatches.isEmpty()
                        && pendingBatches.getFirst().appendedRows().lastSequence <= boundary.lastSequence()) {
                    pendingBatches.removeFirst();
                }
                addVersion(new Version(
                        boundary.position(),
                        nowNanos,
                        pendingBatches.isEmpty()
                                ? latestState
                                : pendingBatches.getFirst().deriveState(boundary.lastSequence())));
            }
            Preconditions.checkArgument(
                    pendingBatches.isEmpty(), "Published rows follow the last boundary: %s", boundaries.getLast());
        }
    }

    /** Holds the state at {@code position}. Throws POSITION_UNAVAILABLE if it is not retained. */
    public Hold holdState(long position) {
        synchronized (pins) {
            return new Hold(getVersion(position));
        }
    }

    public Hold holdLatestState() {
        return holdState(Long.MAX_VALUE);
    }

    /** The caller holds the monitor of the pins until it has pinned the result. */
    ShardState getState(long position) {
        return getVersion(SafetyRule.SNAPSHOT_EXCLUDES_LATER_SLOTS.isEnforced() ? position : Long.MAX_VALUE).state;
    }

    private Version getVersion(long position) {
        for (Version version : versions.reversed()) {
            if (version.position <= position
                    || (SafetyRule.SNAPSHOT_NEEDS_STATE_AT_POSITION.isRemoved()
                            && version.equals(versions.getFirst()))) {
                return version;
            }
        }
        throw new MergepoolException(
                ErrorCode.UNAVAILABLE,
                ErrorReason.POSITION_UNAVAILABLE,
                "A shard's owner has no state at commit_position=" + position);
    }

    /** Discards the states that were superseded up to {@code maxNanos} and that precede all held ones. */
    public void discardStates(long maxNanos) {
        discardVersions((oldest, next) -> next.publicationNanos - maxNanos <= 0
                && (oldest.holdCount == 0 || SafetyRule.HELD_STATES_DO_NOT_EXPIRE.isRemoved()));
    }

    /** Discards every superseded state, held or not. */
    public void revokeStates() {
        discardVersions((_, _) -> true);
    }

    /** @param isDiscardable receives the oldest version and the next one */
    private void discardVersions(BiPredicate<Version, Version> isDiscardable) {
        List<FileSet> fileSets = new ArrayList<>();
        synchronized (pins) {
            while (versions.size() > 1 && isDiscardable.test(versions.getFirst(), Iterables.get(versions, 1))) {
                ShardState state = versions.removeFirst().state;
                fileSets.add(state.fileSet());
                if (!state.snapshotStart().equals(versions.getFirst().state.snapshotStart())) {
                    unlinkChangeLog(state.snapshotStart());
                }
            }
        }
        fileSets.forEach(pins::unpinFiles);
    }

    /** Returns the approximate heap size of what the retained states keep alive beyond the latest state. */
    public long measureRetainedBytes() {
        List<Memtable> retainedRows = new ArrayList<>();
        ShardState oldest;
        ShardState latest;
        synchronized (pins) {
            if (versions.isEmpty() || versions.size() + pendingBatches.size() == 1) {
                return 0;
            }
            for (Version version : versions) {
                retainedRows.add(version.state.memoryRows());
            }
            pendingBatches.forEach(
                    batch -> retainedRows.add(batch.previousState().memoryRows()));
            oldest = versions.getFirst().state;
            latest = latestState;
        }
        long startOffset = oldest.snapshotStart().getPosition().getByteOffset();
        // A table edit starts a new change log. Searches for earlier snapshots may extend the former one beyond it.
        return Math.max(0, latest.snapshotStart().getPosition().getByteOffset() - startOffset)
                + latest.memoryRows().measureRemovedBytes(retainedRows);
    }

    void close() {
        List<Version> closedVersions;
        synchronized (pins) {
            closedVersions = List.copyOf(versions);
            versions.clear();
            pendingBatches.clear();
        }
        closedVersions.forEach(version -> pins.unpinFiles(version.state.fileSet()));
    }
}
