package io.mergepool.shard.wal;

import com.google.common.hash.Hashing;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogSlot;
import io.mergepool.shard.ledger.DeduplicationIndex;
import io.mergepool.shard.ledger.LedgerStore;
import io.mergepool.store.ObjectStore;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recovers a stream's deduplication index, schedules its checkpoints and deletes its obsolete objects. Leader loop only. */
final class IndexCheckpointer {
    private static final String INDEX_DIRECTORY = "index/";
    private static final Pattern OBJECT_KEY = Pattern.compile("/index/\\p{XDigit}{16}-\\p{XDigit}{16}(\\.copy)?$");

    private final LeaderTerm term;
    private final String prefix;
    private final LedgerStore store;
    private final DeduplicationIndex index;
    private long objectCount;
    private long nextSweepNanos;
    /** From the start of a checkpoint until a committed slot names it. */
    private boolean isCheckpointing;
    /** Set while a stored checkpoint waits for that slot. */
    private @Nullable List<String> obsoleteNames;

    /** @param lastSlots the end of the log, from the first slot with recent requests of its last checkpoint */
    IndexCheckpointer(LeaderTerm term, Collection<LogSlot> lastSlots) {
        this.term = term;
        prefix = term.getStream().prefix() + INDEX_DIRECTORY;
        store = new LedgerStore(
                term.host,
                term.store,
                term::executeOnLoop,
                () -> formatName(objectCount++),
                SafetyRule.INDEX_OBJECTS_HAVE_COPIES.isEnforced());
        String checkpointName = lastSlots.stream()
                .filter(LogSlot::hasCheckpoint)
                .map(slot -> slot.getCheckpoint().getIndexName())
                .findFirst()
                .orElse("");
        index = new DeduplicationIndex(
                store, term.host.configuration.requests(), term.loop::getNanoTime, checkpointName);
        nextSweepNanos = term.loop.getNanoTime();
        replaySlots(lastSlots);
        // Only commit records wait for this read, and they report its failure.
        var _ = index.loadCheckpoint();
    }

    private void replaySlots(Collection<LogSlot> lastSlots) {
        boolean isAfterCheckpoint = false;
        for (LogSlot slot : lastSlots) {
            if (!isAfterCheckpoint) {
                slot.getRecentRequestsList()
                        .forEach(recent -> index.addRequests(recent.getTenantHash(), recent.getRequestsList()));
            } else if (SafetyRule.NEW_LEADER_INDEXES_RECORDS_AFTER_CHECKPOINT.isEnforced()) {
                slot.getRecordsList().forEach(index::addRecord);
            }
            isAfterCheckpoint |= slot.hasCheckpoint();
        }
    }

    /** Names sort in the order of their creation. */
    private String formatName(long objectNumber) {
        return prefix + HexFormat.of().toHexDigits(term.number) + "-"
                + HexFormat.of().toHexDigits(objectNumber);
    }

    DeduplicationIndex getIndex() {
        return index;
    }

    void handleTick() {
        if (isCheckpointing || !index.isLoaded()) {
            return;
        }
        if (term.loop.getNanoTime() - nextSweepNanos >= 0) {
            nextSweepNanos = term.loop.getNanoTime()
                    + term.host.configuration.sweepInterval().toNanos();
            sweepObjects();
        }
        if (index.isCheckpointDue() && term.findRefusal().isEmpty()) {
            isCheckpointing = true;
            term.handleResult(index.writeCheckpoint().thenAccept(this::handleStoredCheckpoint), _ -> {});
        }
    }

    private void handleStoredCheckpoint(List<String> names) {
        obsoleteNames = names;
        if (SafetyRule.INDEX_DELETION_WAITS_FOR_LOG_CHECKPOINT.isRemoved()) {
            term.handleResult(term.store.delete(listKeys(names)), _ -> {});
        }
    }

    /** Every later leader recovers from the checkpoint of {@code slot}, if it has one, or from a later one. */
    void handleCommittedSlot(LogSlot slot) {
        if (obsoleteNames != null && slot.getCheckpoint().getIndexName().equals(index.getCheckpointName())) {
            term.handleResult(term.store.delete(listKeys(obsoleteNames)), _ -> {});
            obsoleteNames = null;
            isCheckpointing = false;
        }
    }

    /** Returns the checkpoint and its runs, or nothing until the index is loaded. */
    Stream<CopiedObject> listObjects() {
        if (!index.isLoaded() || index.getCheckpointName().isEmpty()) {
            return Stream.of();
        }
        return Stream.concat(
                Stream.of(CopiedObject.createMessage(store.listKeys(index.getCheckpointName()))),
                index.listRunFiles().stream()
                        .map(run -> new CopiedObject(
                                store.listKeys(run.getName()),
                                body -> Hashing.crc32c().hashBytes(body).asInt() == run.getChecksum(),
                                UnaryOperator.identity())));
    }

    private List<String> listKeys(List<String> names) {
        return names.stream().map(store::listKeys).flatMap(List::stream).toList();
    }

    /** Deletes what earlier leaders left behind, and what delayed requests created again. */
    private void sweepObjects() {
        Set<String> liveKeys = Set.copyOf(listKeys(index.listObjectNames()));
        String nextName = formatName(objectCount);
        term.handleResult(
                term.store
                        .list(prefix)
                        .thenCompose(objects -> term.store.delete(objects.stream()
                                .map(ObjectStore.ObjectSummary::key)
                                .filter(key -> OBJECT_KEY.matcher(key).find() && !liveKeys.contains(key))
                                .filter(key -> key.compareTo(nextName) < 0
                                        || SafetyRule.INDEX_SWEEP_SKIPS_LATER_OBJECTS.isRemoved())
                                .toList())),
                _ -> {});
    }
}
