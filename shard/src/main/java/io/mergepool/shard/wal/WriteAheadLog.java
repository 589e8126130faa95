package io.mergepool.shard.wal;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Doubles;
import io.mergepool.common.AlignedInterval;
import io.mergepool.protocol.WalObject;
import io.mergepool.protocol.WalSection;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.NodeLease;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's log: pipelined group commit into numbered objects. A slot is committed when it and all earlier slots are
 * stored. A slot that holds anything else is a fence, and ends the host.
 */
public final class WriteAheadLog {
    /** Where a section is in the log. {@code byteOffset} counts the bytes of all earlier slots. */
    public record Position(long slot, long byteOffset, long startNanos) {}

    /** A shard with batches to append. */
    public interface Appender {
        /** Removes at least one queued batch, and no more once their size has reached {@code maxBytes}. */
        WalSection takeSection(Position position, long maxBytes);

        boolean hasQueuedBatches();

        /** Called once for each taken section, in order. */
        void handleCommittedSection();
    }

    private static final class Slot {
        final List<Appender> appenders = new ArrayList<>();
        boolean isStored;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
    private static final long TARGET_SLOT_BYTES = 8L << 20;
    private static final double PUTS_PER_SECOND = 22;

    private final HostContext context;
    private final LogConfiguration configuration;
    private final NodeLease lease;
    private final String prefix;
    private final AlignedInterval slotInterval;
    private final SlotBudget budget;
    private final SlotUploader uploader;
    private final SequencedSet<Appender> queuedAppenders = new LinkedHashSet<>();
    private final Deque<Slot> uncommittedSlots = new ArrayDeque<>();
    private Runnable slotListener = () -> {};
    private long nextSlot;
    private long nextByteOffset;
    private boolean isSlotScheduled;
    private long startSlot;
    private CompletableFuture<Void> trimming = CompletableFuture.completedFuture(null);

    public WriteAheadLog(HostContext context, NodeLease lease) {
        this.context = context;
        this.configuration = context.configuration.log();
        this.lease = lease;
        this.prefix = BucketLayout.getLogPrefix(context.nodeId);
        this.slotInterval = new AlignedInterval(context.loop::getEpochNanos, configuration.slotInterval());
        this.budget = new SlotBudget(context.loop::getNanoTime, Duration.ZERO, PUTS_PER_SECOND);
        this.uploader = new SlotUploader(context.environment.store(), context.store, context.loop, budget);
    }

    /** @param listener runs before each slot is filled, so that the appends that it requests join that slot */
    public void setSlotListener(Runnable listener) {
        slotListener = listener;
    }

    public void requestAppend(Appender appender) {
        queuedAppenders.add(appender);
        scheduleSlot();
    }

    /** Returns the age of a section as a fraction of the nearest retention limit. Above 1, its shard must be flushed. */
    public double computeRetentionFraction(Position position) {
        return Doubles.max(
                (double) (nextSlot - position.slot()) / configuration.maxRetainedSlotCount(),
                (double) (nextByteOffset - position.byteOffset()) / configuration.maxRetainedBytes(),
                (double) (context.loop.getNanoTime() - position.startNanos())
                        / configuration.maxRetainedAge().toNanos());
    }

    /** Thread-safe. The result is zero if a slot may start now. */
    public Duration getDelayUntilNextSlot() {
        return Comparators.max(slotInterval.getDelay(), budget.getDelay());
    }

    private void scheduleSlot() {
        if (!isSlotScheduled
                && !queuedAppenders.isEmpty()
                && uncommittedSlots.size() < configuration.maxInFlightSlotCount()) {
            isSlotScheduled = true;
            // Even a delay of zero lets the batches that are already queued on the event loop join the slot.
            context.scheduleTask(getDelayUntilNextSlot(), this::startSlot);
        }
    }

    private void startSlot() {
        slotListener.run();
        isSlotScheduled = false;
        slotInterval.recordEvent();
        Position position = new Position(nextSlot++, nextByteOffset, context.loop.getNanoTime());
        Slot slot = new Slot();
        WalObject.Builder object = WalObject.newBuilder();
        long remainingBytes = TARGET_SLOT_BYTES;
        while (remainingBytes > 0 && !queuedAppenders.isEmpty()) {
            Appender appender = queuedAppenders.removeFirst();
            WalSection section = appender.takeSection(position, remainingBytes);
            object.addSections(section);
            slot.appenders.add(appender);
            remainingBytes -= section.getSerializedSize();
            if (appender.hasQueuedBatches()) {
                queuedAppenders.add(appender);
            }
        }
        byte[] body = StoredMessages.encodeMessage(object.build());
        nextByteOffset += body.length;
        context.metrics.logBytes.increment(body.length);
        uncommittedSlots.add(slot);
        budget.recordSlot(body.length, uploader.getMedianLatency());
        context.handleResult(
                uploader.uploadSlot(BucketLayout.getSlotKey(prefix, position.slot()), body),
                result -> handleSlotResult(position, slot, result));
        scheduleSlot();
    }

    private void handleSlotResult(Position position, Slot slot, boolean isStored) {
        if (!isStored) {
            LOGGER.warn("Node {} found a fence in WAL slot {}", context.nodeId, position.slot());
            context.termination.complete(true);
            return;
        }
        context.metrics.logAppendDuration.record(
                context.loop.getNanoTime() - position.startNanos(), TimeUnit.NANOSECONDS);
        slot.isStored = true;
        while (!uncommittedSlots.isEmpty() && uncommittedSlots.getFirst().isStored) {
            uncommittedSlots.removeFirst().appenders.forEach(Appender::handleCommittedSection);
        }
        scheduleSlot();
    }

    /**
     * Stores a new log_start_slot with the next lease renewal, then deletes the slots below it. Does nothing while an
     * earlier call is in progress.
     *
     * @param oldestUnflushedSlot Long.MAX_VALUE if every row is flushed
     */
    public void trimLog(long oldestUnflushedSlot) {
        long newStartSlot = Math.min(oldestUnflushedSlot, nextSlot - uncommittedSlots.size());
        if (trimming.isDone() && newStartSlot > startSlot) {
            trimming = lease.storeLogStartSlot(newStartSlot, false).thenCompose(_ -> {
                List<String> keys = LongStream.range(startSlot, newStartSlot)
                        .mapToObj(slot -> BucketLayout.getSlotKey(prefix, slot))
                        .toList();
                startSlot = newStartSlot;
                return context.store.delete(keys);
            });
        }
    }

    /** Deletes the whole log. Every shard must be released. */
    public CompletableFuture<Void> deleteLog() {
        checkState(uncommittedSlots.isEmpty(), "WAL has %s uncommitted slots", uncommittedSlots.size());
        return lease.storeLogStartSlot(nextSlot, true).thenCompose(_ -> {
            startSlot = nextSlot;
            return sweepLog();
        });
    }

    /** Deletes the slots below the stored log_start_slot, which a delayed request may have created again. */
    public CompletableFuture<Void> sweepLog() {
        String startKey = BucketLayout.getSlotKey(prefix, startSlot);
        return context.store
                .list(prefix)
                .thenCompose(objects -> context.store.delete(objects.stream()
                        .map(ObjectSummary::key)
                        .filter(key -> key.compareTo(startKey) < 0)
                        .toList()));
    }
}
