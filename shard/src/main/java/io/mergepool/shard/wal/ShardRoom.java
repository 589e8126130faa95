package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.RowCost;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardCredit;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A leader's state of one shard's credit: the room in its owner's last report, and the <em>overcommit</em>, which is the rows that were
 * logged without a grant and that the report does not count. The log records enough of both for a new leader to stay within that room.
 */
final class ShardRoom {
    /** The log may lack an overcommit of up to this fraction of the room, and its room is lower by at least as much. */
    static final double MAX_UNSTORED_FRACTION = 1.0 / 16;

    /** The stored room is below the reported one, so that a small change needs no slot. */
    private static final double STORED_ROOM_FRACTION = 0.8;

    private record SlotVolume(long slot, long rowCount, long expandedBytes) {}

    /** The granted rows of this term that the last report does not count. Their owner has reserved them. */
    private final Deque<SlotVolume> grants = new ArrayDeque<>(0);

    private LogVolume room = LogVolume.getDefaultInstance();
    private LogVolume storedRoom = LogVolume.getDefaultInstance();
    private RowCost rowCost = RowCost.getDefaultInstance();
    private int ownerHash;
    private long overcommitRowCount;
    private long overcommitBytes;
    private boolean isEmpty = true;
    private boolean isOvercommitStored;

    /** Whether the log lacks the result of {@link #createCredit}. */
    boolean hasUnloggedCredit;

    // CreditPolicy sets these.
    CreditPolicy.@Nullable OwnerAccount account;
    String tenantName = "";

    void restoreCredit(ShardCredit credit) {
        room = credit.getRoom();
        storedRoom = room;
        rowCost = credit.getRowCost();
        ownerHash = credit.getOwnerHash();
        LogVolume overcommit = SafetyRule.NEW_LEADER_RESTORES_OVERCOMMIT.isEnforced()
                ? credit.getOvercommit()
                : LogVolume.getDefaultInstance();
        overcommitRowCount = overcommit.getRowCount();
        overcommitBytes = overcommit.getExpandedBytes();
        isOvercommitStored = overcommitRowCount > 0;
    }

    ShardCredit.Builder createCredit() {
        ShardCredit.Builder credit =
                ShardCredit.newBuilder().setRoom(storedRoom).setRowCost(rowCost).setOwnerHash(ownerHash);
        return isOvercommitStored ? credit.setOvercommit(createOvercommit()) : credit;
    }

    LogVolume createOvercommit() {
        return LogVolume.newBuilder()
                .setRowCount(overcommitRowCount)
                .setExpandedBytes(overcommitBytes)
                .build();
    }

    LogVolume getRoom() {
        return room;
    }

    int getOwnerHash() {
        return ownerHash;
    }

    long getOvercommitRowCount() {
        return overcommitRowCount;
    }

    /** Returns what the overcommit and the given further rows add to the owner's backlog. */
    long computeHeapBytes(long addedRowCount, long addedExpandedBytes) {
        long rowCount = overcommitRowCount + addedRowCount;
        return (isEmpty && rowCount > 0 ? rowCost.getChunkBytes() : 0)
                + rowCount * rowCost.getRowBytes()
                + (overcommitBytes + addedExpandedBytes) * (1 + rowCost.getExtraCopyCount());
    }

    /**
     * Returns whether the stored room is too high until the next slot.
     *
     * @param loggedVolume the shard's total
     */
    boolean recordReport(FetchPosition position, int newOwnerHash, LogVolume loggedVolume) {
        room = position.getRoom();
        isEmpty = position.getIsEmpty();
        boolean isTooHigh = isTooHigh(storedRoom.getRowCount(), room.getRowCount())
                || isTooHigh(storedRoom.getExpandedBytes(), room.getExpandedBytes());
        if (isTooHigh
                || storedRoom.getRowCount() < reduceRoom(reduceRoom(room.getRowCount()))
                || storedRoom.getExpandedBytes() < reduceRoom(reduceRoom(room.getExpandedBytes()))
                || ownerHash != newOwnerHash
                || !rowCost.equals(position.getRowCost())) {
            storedRoom = LogVolume.newBuilder()
                    .setRowCount(reduceRoom(room.getRowCount()))
                    .setExpandedBytes(reduceRoom(room.getExpandedBytes()))
                    .build();
            rowCost = position.getRowCost();
            ownerHash = newOwnerHash;
            hasUnloggedCredit = true;
        }
        updateOvercommit(position, loggedVolume);
        return isTooHigh;
    }

    private static long reduceRoom(long reportedAmount) {
        return (long) (STORED_ROOM_FRACTION * reportedAmount);
    }

    private static boolean isTooHigh(long storedAmount, long reportedAmount) {
        return storedAmount > (1 - MAX_UNSTORED_FRACTION) * reportedAmount;
    }

    private void updateOvercommit(FetchPosition position, LogVolume loggedVolume) {
        long rowCount =
                loggedVolume.getRowCount() - position.getReceivedVolume().getRowCount();
        long expandedBytes =
                loggedVolume.getExpandedBytes() - position.getReceivedVolume().getExpandedBytes();
        while (!grants.isEmpty() && grants.getFirst().slot < position.getNextSlot()) {
            grants.removeFirst();
        }
        for (SlotVolume grant : grants) {
            rowCount -= grant.rowCount;
            expandedBytes -= grant.expandedBytes;
        }
        hasUnloggedCredit |= isOvercommitStored && rowCount != overcommitRowCount;
        isOvercommitStored &= rowCount > 0;
        overcommitRowCount = Math.max(0, rowCount);
        overcommitBytes = rowCount > 0 ? Math.max(0, expandedBytes) : 0;
    }

    /** @param mustBeStored whether the overcommit of all the owner's shards exceeds {@link #MAX_UNSTORED_FRACTION} */
    void addOvercommit(ShardBatch batch, boolean mustBeStored) {
        overcommitRowCount += batch.getRowCount();
        overcommitBytes += batch.getExpandedBytes();
        isOvercommitStored |= mustBeStored;
        hasUnloggedCredit |= isOvercommitStored;
    }

    void addGrant(ShardBatch batch, long slot) {
        grants.add(new SlotVolume(slot, batch.getRowCount(), batch.getExpandedBytes()));
    }
}
