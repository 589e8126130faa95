package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.ShareLimit;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a leader may log rows without asking their owner: while all that it has so logged for that owner, and that the
 * owner's last report does not count, fits in the room of their shard. The rule is the same if the owner is silent. Leader loop only.
 */
final class CreditPolicy {
    // In leader timeouts: how long a room lasts after its report, and how long if a new owner is replaying the shard.
    private static final double ROOM_TIMEOUT = 30;
    private static final double REPLAY_ROOM_TIMEOUT = 120;
    private static final double REPLAY_FETCH_TIMEOUT = 4;

    private static final class Amount {
        long rowCount;
        long heapBytes;

        void addAmount(long addedRowCount, long addedHeapBytes) {
            rowCount += addedRowCount;
            heapBytes += addedHeapBytes;
        }
    }

    /** The overcommit of one owner's shards. Only that owner's report lowers it, so a lost owner's room is used once. */
    static final class OwnerAccount {
        private final Set<StreamShard> overcommittedShards = new LinkedHashSet<>();
        private final Map<String, Amount> amountsByTenant = new HashMap<>();
        private Amount total = new Amount();
        private long lastReportNanos;
        /** Until the lower slots are committed, a new leader would use a higher room than the owner has reported. */
        private long lowerRoomEndSlot;

        // The last claim with a batch of this owner, the sum of those batches, and the overcommit of their tenant.
        private @Nullable Claim claim;
        private Amount claimed = new Amount();
        private Amount tenantAmount = new Amount();

        private Amount getTenantAmount(String tenantName) {
            return amountsByTenant.computeIfAbsent(tenantName, _ -> new Amount());
        }

        private void addAmount(String tenantName, long rowCount, long heapBytes) {
            total.addAmount(rowCount, heapBytes);
            getTenantAmount(tenantName).addAmount(rowCount, heapBytes);
        }

        private void addOvercommit(ShardRoom room, int sign) {
            addAmount(room.tenantName, sign * room.getOvercommitRowCount(), sign * room.computeHeapBytes(0, 0));
        }
    }

    /** The batches of one record, which take their credit together or not at all. It is valid for one task of the loop. */
    final class Claim {
        private final long nowNanos = term.loop.getNanoTime();
        private final String tenantName;

        private Claim(String tenantName) {
            this.tenantName = tenantName;
        }

        /** Returns whether {@code batch} fits beside the batches added so far. */
        boolean tryAddBatch(StreamShard shard, ShardBatch batch) {
            ShardRoom room = shard.room;
            OwnerAccount account = getAccount(shard);
            if (!equals(account.claim)) {
                account.claim = this;
                account.claimed = new Amount();
                account.tenantAmount = account.getTenantAmount(tenantName);
            }
            Amount claimed = account.claimed;
            claimed.addAmount(batch.getRowCount(), computeAddedBytes(room, batch));
            LogVolume limit = room.getRoom();
            boolean fitsInRoom = fitsInRoom(
                            claimed.rowCount,
                            account.tenantAmount.rowCount,
                            account.total.rowCount,
                            limit.getRowCount())
                    && fitsInRoom(
                            claimed.heapBytes,
                            account.tenantAmount.heapBytes,
                            account.total.heapBytes,
                            limit.getExpandedBytes());
            return (fitsInRoom && isRoomValid(shard, nowNanos)) || SafetyRule.OVERCOMMIT_FITS_IN_ROOM.isRemoved();
        }

        /** A new leader learns the tenant of a shard's overcommit from the first record for it. */
        private OwnerAccount getAccount(StreamShard shard) {
            ShardRoom room = shard.room;
            OwnerAccount account = room.account == null ? addToAccount(shard) : room.account;
            if (room.tenantName.isEmpty()) {
                account.addOvercommit(room, -1);
                room.tenantName = tenantName;
                account.addOvercommit(room, 1);
            }
            return account;
        }

        /** Call it for each batch of a record that is logged. */
        void recordLoggedBatch(StreamShard shard, ShardBatch batch, boolean hasGrant) {
            if (batch.getRowCount() == 0 || SafetyRule.OVERCOMMIT_FITS_IN_ROOM.isRemoved()) {
                return;
            }
            ShardRoom room = shard.room;
            if (hasGrant) {
                room.addGrant(batch, pipeline.getOpenSlot());
                return;
            }
            OwnerAccount account = getAccount(shard);
            account.addAmount(tenantName, batch.getRowCount(), computeAddedBytes(room, batch));
            account.overcommittedShards.add(shard);
            room.addOvercommit(
                    batch,
                    account.total.rowCount
                                    > ShardRoom.MAX_UNSTORED_FRACTION
                                            * room.getRoom().getRowCount()
                            || account.total.heapBytes
                                    > ShardRoom.MAX_UNSTORED_FRACTION
                                            * room.getRoom().getExpandedBytes());
        }
    }

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final long timeoutNanos;
    private final Map<Integer, OwnerAccount> accountsByOwnerHash = new HashMap<>();

    CreditPolicy(LeaderTerm term, Map<ShardId, StreamShard> shards, SlotPipeline pipeline) {
        this.term = term;
        this.pipeline = pipeline;
        this.shards = shards;
        this.timeoutNanos = term.configuration.leaderTimeout().toNanos();
        for (StreamShard shard : shards.values()) {
            // The previous leader may have owned the shard, and then no report arrives before its takeover.
            shard.lastCreditNanos = term.loop.getNanoTime() - timeoutNanos;
            shard.lastFetchNanos = shard.lastCreditNanos;
            addToAccount(shard);
        }
    }

    private OwnerAccount addToAccount(StreamShard shard) {
        OwnerAccount account = getAccount(shard.room.getOwnerHash());
        shard.room.account = account;
        if (shard.room.getOvercommitRowCount() > 0) {
            account.overcommittedShards.add(shard);
            account.addOvercommit(shard.room, 1);
        }
        return account;
    }

    private OwnerAccount getAccount(int ownerHash) {
        OwnerAccount account = accountsByOwnerHash.computeIfAbsent(ownerHash, _ -> new OwnerAccount());
        account.lastReportNanos = term.loop.getNanoTime();
        return account;
    }

    private boolean isRoomValid(StreamShard shard, long nowNanos) {
        boolean hasOwner = nowNanos - shard.lastFetchNanos < REPLAY_FETCH_TIMEOUT * timeoutNanos;
        return nowNanos - shard.lastCreditNanos < (hasOwner ? REPLAY_ROOM_TIMEOUT : ROOM_TIMEOUT) * timeoutNanos;
    }

    private static long computeAddedBytes(ShardRoom room, ShardBatch batch) {
        return room.computeHeapBytes(batch.getRowCount(), batch.getExpandedBytes()) - room.computeHeapBytes(0, 0);
    }

    /** The rows of other tenants reduce a room as they would reduce the share that it follows from. */
    private static boolean fitsInRoom(long addedAmount, long tenantAmount, long totalAmount, long room) {
        return addedAmount + tenantAmount + ShareLimit.computeHeadroom(0, totalAmount - tenantAmount) <= room;
    }

    Claim startClaim(String tenantName) {
        return new Claim(tenantName);
    }

    /** Records the rooms in {@code fetch}, and adds the overcommit that remains to {@code response}, which has its end slots. */
    void handleFetch(LogFetch fetch, LogResponse.Builder response) {
        int ownerHash = fetch.getOwnerId().hashCode();
        OwnerAccount account = null;
        for (int index = 0; index < fetch.getPositionsCount(); index++) {
            FetchPosition position = fetch.getPositions(index);
            StreamShard shard = position.hasRoom() ? shards.get(position.getShard()) : null;
            if (shard != null && response.getEndSlots(index) != SectionDelivery.NOT_ATTACHED) {
                account = account == null ? getAccount(ownerHash) : account;
                if (shard.room.recordReport(position, ownerHash, shard.getVolume())) {
                    account.lowerRoomEndSlot = pipeline.getOpenSlot() + 1;
                }
                shard.lastCreditNanos = shard.lastFetchNanos;
                shard.room.account = account;
                if (shard.room.getOvercommitRowCount() > 0) {
                    account.overcommittedShards.add(shard);
                    response.addOvercommitsBuilder().setPositionIndex(index).setVolume(shard.room.createOvercommit());
                }
            }
        }
        if (account != null) {
            recomputeAccount(account);
            response.setHasHigherStoredRoom(account.lowerRoomEndSlot > pipeline.getCommittedEndSlot()
                    && SafetyRule.ROOM_IS_REVOKED_ONCE_STORED.isEnforced());
        }
    }

    private void recomputeAccount(OwnerAccount account) {
        account.overcommittedShards.removeIf(shard -> shard.room.getOvercommitRowCount() == 0
                || !account.equals(shard.room.account)
                || !shard.isOpen
                || !shard.equals(shards.get(shard.id)));
        account.total = new Amount();
        account.amountsByTenant.clear();
        account.overcommittedShards.forEach(shard -> account.addOvercommit(shard.room, 1));
    }

    /** The shards of a lost owner keep its account. */
    void handleTick() {
        accountsByOwnerHash.values().removeIf(account -> term.hasElapsed(account.lastReportNanos, REPLAY_ROOM_TIMEOUT));
    }
}
