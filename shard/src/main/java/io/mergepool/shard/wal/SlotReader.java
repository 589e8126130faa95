package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.LogSlot;
import io.mergepool.shard.HostContext;
import io.mergepool.store.RetryingStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a stream's slots, or their copies, during one term. Leader loop only. */
final class SlotReader {
    /** The period from the start of a slot's first failed read to the end of its last. */
    private record Failure(long startNanos, long endNanos) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(SlotReader.class);

    // A store that finds an object damaged answers each attempt with a server error.
    private static final Duration COPY_READ_DELAY = Duration.ofSeconds(1);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FAILED_SLOT_READ_INTERVAL = Duration.ofSeconds(2);

    private final LeaderTerm term;
    private final Map<Long, Failure> failuresBySlot = new HashMap<>();
    /** A replay and the {@link SectionArchiver} share these. */
    private final Map<Long, CompletableFuture<LogSlot>> readsBySlot = new HashMap<>();

    /** From the recovery's listing, and of the slots that this term has sent. */
    private final NavigableMap<Long, Long> sizesBySlot = new TreeMap<>();

    SlotReader(LeaderTerm term) {
        this.term = term;
    }

    void recordSize(long slot, long sizeBytes) {
        sizesBySlot.merge(slot, sizeBytes, Math::max);
        sizesBySlot.headMap(term.getStream().record().getStartSlot()).clear();
    }

    /** A slot that no listing has shown may have any size, and is read alone. */
    long estimateSizeBytes(long slot) {
        return sizesBySlot.getOrDefault(slot, term.memory.getReadBatchBytes());
    }

    /** Reads as many of the first {@code slots} as fit in the leader's read batch, and at least one. See {@link #readSlot}. */
    List<CompletableFuture<LogSlot>> readBatch(LongStream slots) {
        List<CompletableFuture<LogSlot>> reads = new ArrayList<>();
        MemoryReservation memory =
                term.host.environment.memory().createReservation(MemoryManager.NO_TENANT, MemoryUse.LOG);
        for (long slot : slots.toArray()) {
            long sizeBytes = estimateSizeBytes(slot);
            if (!reads.isEmpty()
                    && memory.getUsedBytes() + sizeBytes > term.memory.getReadBatchBytes()
                    && SafetyRule.LOG_READS_ARE_LIMITED_BY_BYTES.isEnforced()) {
                break;
            }
            memory.forceReserveBytes(sizeBytes);
            reads.add(readSlot(slot));
        }
        var _ = HostContext.combineFutures(reads).whenComplete((_, _) -> memory.close());
        return reads;
    }

    /** Returns false shortly after a read of {@code slot} has failed with UNAVAILABLE. */
    boolean isReadDue(long slot) {
        Failure failure = failuresBySlot.get(slot);
        return failure == null
                || term.loop.getNanoTime() - failure.endNanos() >= FAILED_SLOT_READ_INTERVAL.toNanos()
                || SafetyRule.UNREADABLE_SLOT_BLOCKS_NO_OTHER_REPLAY.isRemoved();
    }

    /**
     * Fails with CORRUPT_DATA if both the slot and its copy are damaged or missing. A later leader may have trimmed them. Fails with
     * UNAVAILABLE if the store keeps failing instead. The next reads of that slot then repeat no attempt.
     */
    CompletableFuture<LogSlot> readSlot(long slot) {
        return readSlot(slot, term.getStream().getObjectKeys(slot));
    }

    /** Like {@link #readSlot(long)}, for a {@code slot} that may be below start_slot. */
    CompletableFuture<LogSlot> readSlot(long slot, List<String> keys) {
        CompletableFuture<LogSlot> read = readsBySlot.get(slot);
        if (read == null) {
            read = startRead(slot, keys);
            readsBySlot.put(slot, read);
            var _ = read.whenComplete((_, _) -> readsBySlot.remove(slot));
        }
        return read;
    }

    private CompletableFuture<LogSlot> startRead(long slot, List<String> keys) {
        Failure failure = failuresBySlot.remove(slot);
        long startNanos = failure == null ? term.loop.getNanoTime() : failure.startNanos();
        Duration retryTimeout = failure == null ? RETRY_TIMEOUT : Duration.ZERO;
        CompletableFuture<LogSlot> result = new CompletableFuture<>();
        CompletableFuture<LogSlot> slotRead = readObject(keys.getFirst(), slot, retryTimeout, result);
        CompletableFuture<Void> isCopyNeeded = new CompletableFuture<>();
        CompletableFuture<LogSlot> copyRead =
                isCopyNeeded.thenCompose(_ -> readObject(keys.getLast(), slot, retryTimeout, result));
        EventLoop.Timer hedge = term.loop.schedule(
                COPY_READ_DELAY.plus(RetryingStore.computeTransferTimeout(estimateSizeBytes(slot))),
                () -> isCopyNeeded.complete(null));
        var _ = copyRead.thenAccept(content -> {
            if (result.complete(content)) {
                // A crash between the two PUTs leaves only a copy too.
                LOGGER.info("Read the copy {} in place of its slot", keys.getLast());
            }
        });
        var _ = slotRead.whenComplete((content, error) -> {
            hedge.cancel();
            if (error == null) {
                result.complete(content);
                return;
            }
            isCopyNeeded.complete(null);
            var _ = copyRead.whenComplete((_, copyError) -> {
                if (copyError != null && !result.isDone()) {
                    MergepoolException slotError = createSlotError(error, keys.getLast(), copyError);
                    recordFailure(slot, startNanos, slotError);
                    result.completeExceptionally(slotError);
                }
            });
        });
        return result;
    }

    private static MergepoolException createSlotError(Throwable slotError, String copyKey, Throwable copyError) {
        boolean isDamaged = MergepoolException.hasCode(slotError, ErrorCode.CORRUPT_DATA)
                && MergepoolException.hasCode(copyError, ErrorCode.CORRUPT_DATA);
        return new MergepoolException(
                isDamaged || SafetyRule.FAILED_SLOT_READ_IS_NOT_DAMAGE.isRemoved()
                        ? ErrorCode.CORRUPT_DATA
                        : ErrorCode.UNAVAILABLE,
                "%s, and its copy %s is not readable either"
                        .formatted(HostContext.unwrapError(slotError).getMessage(), copyKey));
    }

    private void recordFailure(long slot, long startNanos, MergepoolException error) {
        if (error.getCode() == ErrorCode.UNAVAILABLE && !term.termination.isDone()) {
            long nowNanos = term.loop.getNanoTime();
            failuresBySlot.put(slot, new Failure(startNanos, nowNanos));
            term.host
                    .environment
                    .store()
                    .getHealth()
                    .recordFailedRead(startNanos, String.valueOf(error.getMessage()), nowNanos);
        }
    }

    /** @param result no attempt starts once it is done */
    private CompletableFuture<LogSlot> readObject(
            String key, long slot, Duration retryTimeout, CompletableFuture<LogSlot> result) {
        return term.store
                .get(key, estimateSizeBytes(slot), retryTimeout, () -> !result.isDone())
                .thenApply(object -> {
                    LogSlot content = object.map(stored -> SlotCodec.decodeSlot(key, stored.body()))
                            .orElseThrow(() ->
                                    new MergepoolException(ErrorCode.CORRUPT_DATA, "Log slot " + key + " is missing"));
                    if (content.equals(LogSlot.getDefaultInstance())
                            || content.getSectionsList().stream()
                                    .anyMatch(section -> section.getSlot() != slot
                                            && SafetyRule.SLOT_HOLDS_ITS_OWN_SECTIONS.isEnforced())) {
                        throw new MergepoolException(
                                ErrorCode.CORRUPT_DATA, "Log slot " + key + " holds a fence or another slot");
                    }
                    return content;
                });
    }
}
