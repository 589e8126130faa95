package io.mergepool.shard.wal;

import io.mergepool.protocol.FetchPosition;

/**
 * The highest credit and room that a leader may hold for one shard: those of the last answered fetch, or of any later one. They
 * limit the rows that it acknowledges while the owner cannot fetch.
 */
final class IssuedCredit {
    private long volumeLimitRowCount;
    private long roomRowCount;

    void recordSentPosition(FetchPosition position) {
        volumeLimitRowCount =
                Math.max(volumeLimitRowCount, position.getVolumeLimit().getRowCount());
        roomRowCount = Math.max(roomRowCount, position.getRoom().getRowCount());
    }

    /** Call it before the next fetch is sent. */
    void recordAnsweredPosition(FetchPosition position) {
        if (position.hasVolumeLimit()) {
            volumeLimitRowCount = position.getVolumeLimit().getRowCount();
            roomRowCount = position.getRoom().getRowCount();
        }
    }

    long getUnusedRowCount(long receivedRowCount) {
        return Math.max(0, volumeLimitRowCount - receivedRowCount);
    }

    long getRoomRowCount() {
        return roomRowCount;
    }
}
