package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ReadSet;
import java.util.LinkedHashMap;

/** The progress of a term's latest chains of records; see "Conflicts" in docs/internals/commit-log.md. Leader loop only. */
final class RecordChains {
    private static final class Chain {
        long position;
        int loggedCount;
        boolean hasEnded;
        boolean hasWaitingRecord;
    }

    private static final int MAX_CHAIN_COUNT = 8192;

    private static final long CHAIN_BYTES = 112;

    private final LinkedHashMap<Long, Chain> chainsById = new LinkedHashMap<>();
    private long maxEvictedPosition = -1;

    private Chain getChain(ReadSet readSet) {
        if (chainsById.size() > MAX_CHAIN_COUNT) {
            maxEvictedPosition =
                    Math.max(maxEvictedPosition, chainsById.pollFirstEntry().getValue().position);
        }
        return chainsById.computeIfAbsent(readSet.getChainId(), _ -> {
            Chain chain = new Chain();
            chain.position = readSet.getPosition();
            chain.hasEnded = chain.position <= maxEvictedPosition;
            return chain;
        });
    }

    /** Returns whether the record has a predecessor, and no copy of it may be logged. A true result stays true. */
    boolean hasEnded(ReadSet readSet) {
        return readSet.getChainIndex() > 0
                && getChain(readSet).hasEnded
                && SafetyRule.ENDED_CHAIN_TAKES_NO_RECORD.isEnforced();
    }

    /** Returns true, and remembers that the record waits, if its predecessor is not logged. */
    boolean waitForPredecessor(ReadSet readSet) {
        if (readSet.getChainIndex() == 0 || SafetyRule.CHAINED_RECORD_FOLLOWS_ITS_PREDECESSOR.isRemoved()) {
            return false;
        }
        Chain chain = getChain(readSet);
        boolean isWaiting = chain.loggedCount < readSet.getChainIndex();
        chain.hasWaitingRecord |= isWaiting;
        return isWaiting;
    }

    /** Call it when the record is logged. Returns whether a record of its chain may be waiting. */
    boolean extendChain(ReadSet readSet) {
        if (readSet.getChainId() == 0) {
            return false;
        }
        Chain chain = getChain(readSet);
        chain.loggedCount = readSet.getChainIndex() + 1;
        return chain.hasWaitingRecord;
    }

    /** Does nothing if the record was logged. Returns whether a record of its chain may be waiting for that in vain. */
    boolean endChain(ReadSet readSet) {
        if (readSet.getChainId() == 0) {
            return false;
        }
        Chain chain = getChain(readSet);
        if (chain.hasEnded || chain.loggedCount > readSet.getChainIndex()) {
            return false;
        }
        chain.hasEnded = true;
        return chain.hasWaitingRecord;
    }

    long getSizeBytes() {
        return CHAIN_BYTES * chainsById.size();
    }
}
