package io.mergepool.shard.ledger;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LedgerRun;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.StoredFileErrors;
import io.mergepool.store.RetryingStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** The immutable objects of a shard's ledger or of a stream's deduplication index. Called on one event loop. */
public final class LedgerStore {
    private static final String COPY_SUFFIX = ".copy";
    /** A store that finds an object damaged answers each attempt with a server error. */
    private static final Duration READ_RETRY_TIMEOUT = Duration.ofSeconds(1);

    private final HostContext context;
    private final RetryingStore store;
    private final Executor loop;
    private final Supplier<String> objectNames;
    private final boolean hasCopies;

    /**
     * @param loop the event loop of {@code store}
     * @param objectNames returns an unused object key
     * @param hasCopies whether each object is stored under two keys
     */
    public LedgerStore(
            HostContext context, RetryingStore store, Executor loop, Supplier<String> objectNames, boolean hasCopies) {
        this.context = context;
        this.store = store;
        this.loop = loop;
        this.objectNames = objectNames;
        this.hasCopies = hasCopies;
    }

    public String createObjectName() {
        return objectNames.get();
    }

    /** Returns the keys under which the object {@code name} is stored. */
    public List<String> listKeys(String name) {
        return hasCopies ? List.of(name, name + COPY_SUFFIX) : List.of(name);
    }

    public CompletableFuture<Void> writeObject(String name, byte[] body) {
        return HostContext.combineFutures(listKeys(name).stream()
                .map(key -> store.put(key, ByteBuffer.wrap(body)))
                .toList());
    }

    /**
     * Completes on the loop. Fails with CORRUPT_DATA if every copy is missing or damaged, and otherwise with UNAVAILABLE.
     *
     * @param decoder throws CORRUPT_DATA for a damaged body
     */
    public <T> CompletableFuture<T> readObject(String name, Function<byte[], T> decoder) {
        return readAnyCopy(
                name,
                key -> store.get(key, READ_RETRY_TIMEOUT)
                        .thenApply(object -> decoder.apply(object.orElseThrow(() -> new MergepoolException(
                                        ErrorCode.CORRUPT_DATA, "Object " + name + " is missing"))
                                .body())));
    }

    /** See {@link LedgerBlockCache#findValue}. Completes on any thread. */
    CompletableFuture<Long> findValue(LedgerRun run, long key) {
        return context.ledgerBlocks.findValue(run, key, blockIndex -> {
            int start = LedgerRuns.getBlockStart(run, blockIndex);
            return readAnyCopy(
                    run.getName(),
                    objectKey -> context.environment
                            .store()
                            .getRange(objectKey, start, run.getBlockEndOffsets(blockIndex) - start)
                            .thenApply(block -> LedgerRuns.decodeBlock(run, blockIndex, block)));
        });
    }

    private <T> CompletableFuture<T> readAnyCopy(String name, Function<String, CompletableFuture<T>> reader) {
        CompletableFuture<T> read = reader.apply(name);
        if (!hasCopies) {
            return read;
        }
        return read.exceptionallyCompose(error -> reader.apply(name + COPY_SUFFIX)
                .exceptionallyCompose(copyError -> CompletableFuture.failedFuture(
                        StoredFileErrors.isMissingOrDamaged(copyError) ? error : copyError)));
    }

    /** Runs {@code task} on a background thread, and completes on the loop. */
    public <T> CompletableFuture<T> computeInBackground(Supplier<T> task) {
        return continueOnLoop(context.computeInBackground(task));
    }

    <T> CompletableFuture<T> continueOnLoop(CompletableFuture<T> future) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = future.whenComplete((_, _) -> loop.execute(() -> HostContext.forwardOutcome(future, result)));
        return result;
    }
}
