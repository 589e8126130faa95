package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ReadSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;

/** The progress of a term's latest chains of records; see "Conflicts" in docs/internals/commit-log.md. Leader loop only. */
final class RecordChains {
    private static final class Chain {
        long position;
        int loggedCount;
        boolean hasEnded;
    }

    private static final int MAX_CHAIN_COUNT = 8192;

    private static final long CHAIN_BYTES = 112;

    private final LinkedHashMap<Long, Chain> chainsById = new LinkedHashMap<>();
    private final Consumer<WaitCondition> changeListener;
    private long maxEvictedPosition = -1;

    RecordChains(Consumer<WaitCondition> changeListener) {
        this.changeListener = changeListener;
    }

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

    /** Returns what the record waits for, which is nothing unless it has a predecessor that is not logged. */
    List<WaitCondition> listWaitConditions(ReadSet readSet) {
        if (readSet.getChainIndex() == 0
                || SafetyRule.CHAINED_RECORD_FOLLOWS_ITS_PREDECESSOR.isRemoved()
                || getChain(readSet).loggedCount >= readSet.getChainIndex()) {
            return List.of();
        }
        return List.of(
                new WaitCondition.ChainProgress(readSet.getChainId(), readSet.getChainIndex()),
                new WaitCondition.ChainEnd(readSet.getChainId()));
    }

    /** Call it when the record is logged. */
    void extendChain(ReadSet readSet) {
        if (readSet.getChainId() != 0) {
            getChain(readSet).loggedCount = readSet.getChainIndex() + 1;
            changeListener.accept(new WaitCondition.ChainProgress(readSet.getChainId(), readSet.getChainIndex() + 1));
        }
    }

    /** Does nothing if the record was logged. */
    void endChain(ReadSet readSet) {
        if (readSet.getChainId() == 0) {
            return;
        }
        Chain chain = getChain(readSet);
        if (!chain.hasEnded && chain.loggedCount <= readSet.getChainIndex()) {
            chain.hasEnded = true;
            changeListener.accept(new WaitCondition.ChainEnd(readSet.getChainId()));
        }
    }

    long getSizeBytes() {
        return CHAIN_BYTES * chainsById.size();
    }
}
