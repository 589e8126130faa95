package io.mergepool.shard.write;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.ProducerState;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ledger.RequestLedger;
import io.mergepool.shard.ledger.RequestLookup;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the log entries of format versions up to 4 as their writers meant them: it drops those whose request is in the shard's
 * ledger, and records the requests of the others. No later entry names a request, so none is dropped. Event loop only.
 */
final class DuplicateFilter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DuplicateFilter.class);
    private static final Duration LEDGER_RETRY_DELAY = Duration.ofSeconds(1);

    private final HostContext context;
    private final OwnedShard shard;
    private final Runnable continuation;
    /** Of the first unchecked entry, while the ledger reads from the store. */
    private @Nullable RequestLookup waitingLookup;

    /** @param continuation runs after each wait for the store, and calls {@link #moveNewEntries} again */
    DuplicateFilter(HostContext context, OwnedShard shard, Runnable continuation) {
        this.context = context;
        this.shard = shard;
        this.continuation = continuation;
    }

    boolean isWaitingForStore() {
        return waitingLookup != null;
    }

    /** Drains {@code uncheckedEntries} in order. Returns false if it stopped because the ledger has to read from the store. */
    boolean moveNewEntries(Deque<LogEntry> uncheckedEntries, List<LogEntry> newEntries) {
        while (!uncheckedEntries.isEmpty() && checkFirstEntry(uncheckedEntries, newEntries)) {
            uncheckedEntries.removeFirst();
        }
        return uncheckedEntries.isEmpty();
    }

    private boolean checkFirstEntry(Deque<LogEntry> uncheckedEntries, List<LogEntry> newEntries) {
        LogEntry entry = uncheckedEntries.getFirst();
        RequestLedger ledger = shard.getLedger();
        ProducerState request = findCheckedRequest(entry);
        if (request != null) {
            RequestLookup lookup = waitingLookup == null ? new RequestLookup(request) : waitingLookup;
            CompletableFuture<Void> read = ledger.readRuns(lookup);
            waitingLookup = read == null ? null : lookup;
            if (read != null) {
                prefetchLedger(uncheckedEntries);
                context.handleResult(read, _ -> continuation.run(), error -> {
                    LOGGER.warn("Cannot apply the log to {}", StoredManifest.describeShard(shard.getManifest()), error);
                    if (MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
                        shard.releaseUnreadableShard(error);
                    } else {
                        context.scheduleTask(LEDGER_RETRY_DELAY, continuation);
                    }
                });
                return false;
            }
            if (ledger.findOutcome(lookup) != null && SafetyRule.OWNER_DROPS_REPEAT_OF_EARLIER_FORMAT.isEnforced()) {
                context.metrics.duplicateWrites.increment();
                shard.getBacklog().removeUnflushedRows(entry.getRowCount(), entry.getExpandedBytes());
                return true;
            }
        }
        if (entry.hasProducer()) {
            ledger.recordRequest(entry.getProducer());
        }
        newEntries.add(entry);
        return true;
    }

    /** Starts the reads of all entries at once, so that they do not wait for the store one after another. */
    void prefetchLedger(Deque<LogEntry> uncheckedEntries) {
        for (LogEntry entry : uncheckedEntries) {
            ProducerState request = findCheckedRequest(entry);
            if (request != null) {
                var _ = shard.getLedger().readRuns(new RequestLookup(request));
            }
        }
    }

    private static @Nullable ProducerState findCheckedRequest(LogEntry entry) {
        if (entry.hasLegacyRequest()) {
            return entry.getLegacyRequest();
        }
        return entry.hasProducer() && entry.getKind() == LogEntry.Kind.BATCH ? entry.getProducer() : null;
    }
}
