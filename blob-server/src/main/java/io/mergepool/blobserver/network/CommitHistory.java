package io.mergepool.blobserver.network;

import io.mergepool.protocol.blob.CommitPosition;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Records which leader process wrote each committed log entry, beyond log purges. Raft identifies an entry by its term and
 * index, but two services that start from copies of the same directories count both independently. Their processes' random
 * writer ids differ. Thread-safe.
 */
public final class CommitHistory {
    static final int MAX_WRITER_CHANGE_COUNT = 10_000;

    /** Has no gap after its first key. An entry without a writer id counts as one of the preceding writer. */
    private final NavigableMap<Long, Long> writerIdsByFirstIndex = new TreeMap<>();

    private long lastIndex = -1;

    /** Adds the next committed entry, or ignores one that is already recorded. A {@code writerId} of 0 denotes none. */
    public synchronized void recordEntry(long logIndex, long writerId) {
        if (logIndex <= lastIndex) {
            return;
        }
        lastIndex = logIndex;
        if (writerId != 0 && writerId != getWriterId(logIndex)) {
            writerIdsByFirstIndex.put(logIndex, writerId);
            if (writerIdsByFirstIndex.size() > MAX_WRITER_CHANGE_COUNT) {
                writerIdsByFirstIndex.pollFirstEntry();
            }
        }
    }

    /** Returns the first entry after each change of the writer, for a snapshot at {@code snapshotIndex}. */
    public synchronized List<CommitPosition> listWriterChanges(long snapshotIndex) {
        return writerIdsByFirstIndex.headMap(snapshotIndex, true).keySet().stream()
                .map(this::getPosition)
                .toList();
    }

    /** Replaces the history with a snapshot's, unless that ends earlier. One of an earlier release has no {@code writerChanges}. */
    public synchronized void restoreSnapshot(long snapshotIndex, List<CommitPosition> writerChanges) {
        if (snapshotIndex > lastIndex) {
            lastIndex = snapshotIndex;
            writerIdsByFirstIndex.clear();
            writerChanges.forEach(change -> writerIdsByFirstIndex.put(change.getLogIndex(), change.getWriterId()));
        }
    }

    public synchronized CommitPosition getLastPosition() {
        return getPosition(lastIndex);
    }

    /** Returns whether a different entry is committed at {@code position}. Of two servers, only the one that is ahead can tell. */
    synchronized boolean conflictsWith(CommitPosition position) {
        long writerId = position.getLogIndex() <= lastIndex ? getWriterId(position.getLogIndex()) : 0;
        return writerId != 0 && position.getWriterId() != 0 && writerId != position.getWriterId();
    }

    private CommitPosition getPosition(long logIndex) {
        return CommitPosition.newBuilder()
                .setLogIndex(logIndex)
                .setWriterId(getWriterId(logIndex))
                .build();
    }

    private long getWriterId(long logIndex) {
        Map.Entry<Long, Long> change = writerIdsByFirstIndex.floorEntry(logIndex);
        return change == null ? 0 : change.getValue();
    }
}
