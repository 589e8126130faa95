package io.mergepool.shard.ledger;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.LedgerEntries;
import io.mergepool.protocol.LedgerOutcome;
import io.mergepool.protocol.LedgerRun;
import io.mergepool.protocol.LedgerState;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.UnfinishedMutation;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.StoredFileErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one tenant, or the statements of one shard, within the retention time. A request is identified by its
 * producer, batch number and fingerprint together, so the verdict is exact; see journal/retries.md.
 * A batch number above the producer's highest is new without any search. Runs on the event loop.
 */
public final class RequestLedger {
    private static final class Producer {
        long highestBatchNumber = LedgerRuns.ABSENT;
        /** Whether highestBatchNumber covers the producer runs too. */
        boolean includesRuns;
    }

    // Each with its hash table entry and boxed key.
    private static final long REQUEST_BYTES = 128;
    private static final long PRODUCER_BYTES = 72;

    private final LedgerStore store;
    private final Duration retention;
    private final LongSupplier nanoClock;
    private final LedgerArchiver archiver;
    /** Every producer of {@link #state} and of {@link #unflushedRequests}. */
    private final Map<Long, Producer> producers = new HashMap<>();
    /** The latest part of each request that {@link #state} lacks, by request hash. */
    private final Map<Long, ProducerState> unflushedRequests = new HashMap<>();

    private final Set<String> uploadingRunNames = new LinkedHashSet<>();
    /** The monotonic time at which the ledger's clock was zero. */
    private final long clockOriginNanos;

    /** Other threads read which runs it has. */
    private volatile LedgerState state;

    /**
     * Creates the ledger of a shard.
     *
     * @param runPrefix the start of the keys of new runs
     */
    public RequestLedger(HostContext context, String runPrefix, LedgerState state) {
        this(
                new LedgerStore(
                        context,
                        context.store,
                        context::executeOnLoop,
                        () -> runPrefix + context.createUniqueName() + ".ledger",
                        false),
                context.configuration.requests(),
                context.loop::getNanoTime,
                state);
    }

    RequestLedger(LedgerStore store, RequestConfiguration configuration, LongSupplier nanoClock, LedgerState state) {
        this.store = store;
        this.retention = configuration.retention();
        this.nanoClock = nanoClock;
        // Entries of earlier format versions have no expiry time. The clock continues from its stored value.
        this.state = LedgerStates.removeExpiredEntries(state, state.getClockMillis(), retention);
        this.clockOriginNanos = nanoClock.getAsLong() - TimeUnit.MILLISECONDS.toNanos(state.getClockMillis());
        this.archiver = new LedgerArchiver(store, configuration, () -> {
            String name = store.createObjectName();
            uploadingRunNames.add(name);
            return name;
        });
        LedgerStates.toMap(state.getProducers()).forEach(this::recordBatchNumber);
    }

    /**
     * Returns null if {@link #findOutcome} may be called in this task of the event loop. Otherwise the caller waits for
     * the result, which completes on any thread and may fail with UNAVAILABLE or CORRUPT_DATA, and calls this method again.
     */
    public @Nullable CompletableFuture<Void> readRuns(RequestLookup lookup) {
        CompletableFuture<Void> read = searchProducerRuns(lookup.producerSearch);
        ProducerState request = lookup.getRequest();
        return read != null || isAboveHighestNumber(lookup) || findInlineOutcome(request) != null
                ? read
                : searchRuns(lookup.requestSearch, state.getRequestRunsList(), request.getBatchNumber());
    }

    /**
     * Returns null for a new request. Throws INVALID_ARGUMENT if only format version 1, which stored no fingerprints,
     * could have applied it.
     */
    public @Nullable RequestOutcome findOutcome(RequestLookup lookup) {
        if (isAboveHighestNumber(lookup)) {
            return null;
        }
        RequestOutcome outcome = findFingerprintedOutcome(lookup);
        return outcome != null ? outcome : findVersion1Outcome(lookup.getRequest());
    }

    private @Nullable RequestOutcome findFingerprintedOutcome(RequestLookup lookup) {
        RequestOutcome outcome = findInlineOutcome(lookup.getRequest());
        return outcome == null
                        && lookup.requestSearch.value != LedgerRuns.ABSENT
                        && SafetyRule.LEDGER_SEARCHES_REQUEST_RUNS.isEnforced()
                ? RequestOutcome.fromLedgerValue(lookup.requestSearch.value)
                : outcome;
    }

    /** Reads what the ledger of a shard has of a request. Fails like {@link #readRuns} and {@link #findOutcome}. */
    public CompletableFuture<LedgerOutcome> readOutcome(RequestLookup lookup) {
        LedgerOutcome.Builder result = LedgerOutcome.newBuilder();
        if (isEmpty()) {
            return CompletableFuture.completedFuture(result.setIsLedgerEmpty(true)
                    .setLastBatchNumber(LedgerRuns.ABSENT)
                    .build());
        }
        CompletableFuture<Void> read = readRuns(lookup);
        if (read != null) {
            return store.continueOnLoop(read).thenCompose(_ -> readOutcome(lookup));
        }
        RequestOutcome outcome = findOutcome(lookup);
        if (outcome != null) {
            result.setState(
                            outcome.skippedRowCount() > 0 || isUnfinished(lookup.getRequest())
                                    ? LedgerOutcome.State.PARTLY_APPLIED
                                    : LedgerOutcome.State.APPLIED)
                    .setChangedRowCount(outcome.changedRowCount())
                    .setIsFormatVersion1(findFingerprintedOutcome(lookup) == null);
        }
        return CompletableFuture.completedFuture(result.setLastBatchNumber(getHighestBatchNumber(lookup.producerSearch))
                .build());
    }

    private boolean isUnfinished(ProducerState request) {
        ProducerState unflushed = unflushedRequests.get(request.getRequestHash());
        return unflushed != null
                ? !unflushed.getResumeKey().isEmpty()
                : state.getUnfinishedMutationsList().stream()
                        .anyMatch(mutation -> mutation.getLastPart().getRequestHash() == request.getRequestHash());
    }

    /** Returns whether {@link #findOutcome} can throw. */
    public boolean canRefuse() {
        return state.getVersion1ProducersCount() > 0;
    }

    /** Returns the highest batch number of a producer, or -1 if it has none. */
    public CompletableFuture<Long> findLastBatchNumber(long producerHash) {
        return findLastBatchNumber(new RequestLookup.RunSearch(producerHash));
    }

    private CompletableFuture<Long> findLastBatchNumber(RequestLookup.RunSearch search) {
        CompletableFuture<Void> read = searchProducerRuns(search);
        return read == null
                ? CompletableFuture.completedFuture(getHighestBatchNumber(search))
                : store.continueOnLoop(read).thenCompose(_ -> findLastBatchNumber(search));
    }

    private boolean isAboveHighestNumber(RequestLookup lookup) {
        return lookup.getRequest().getBatchNumber() > getHighestBatchNumber(lookup.producerSearch);
    }

    private long getHighestBatchNumber(RequestLookup.RunSearch search) {
        Producer producer = producers.get(search.key);
        if (producer == null && SafetyRule.LEDGER_SEARCHES_PRODUCER_RUNS.isRemoved()) {
            return LedgerRuns.ABSENT;
        }
        return producer == null ? search.value : producer.highestBatchNumber;
    }

    private @Nullable CompletableFuture<Void> searchProducerRuns(RequestLookup.RunSearch search) {
        Producer producer = producers.get(search.key);
        if (producer != null && producer.includesRuns) {
            return null;
        }
        CompletableFuture<Void> read = searchRuns(search, state.getProducerRunsList(), 0);
        if (read == null && producer != null) {
            producer.highestBatchNumber = Math.max(producer.highestBatchNumber, search.value);
            producer.includesRuns = true;
        }
        return read;
    }

    /** Returns null once {@code search} covers those of {@code runs} that reach {@code batchNumber}. */
    private @Nullable CompletableFuture<Void> searchRuns(
            RequestLookup.RunSearch search, List<LedgerRun> runs, long batchNumber) {
        if (runs.isEmpty() || runs.equals(search.searchedRuns)) {
            return null;
        }
        List<CompletableFuture<Long>> values = runs.stream()
                .filter(run -> run.getMaxBatchNumber() >= batchNumber && !search.searchedRuns.contains(run))
                .map(run -> store.findValue(run, search.key).exceptionally(error -> {
                    throw createReadError(run, error);
                }))
                .toList();
        CompletableFuture<Void> read = HostContext.combineFutures(values).thenRun(() -> {
            values.forEach(value -> search.value = Math.max(search.value, value.join()));
            search.searchedRuns = runs;
        });
        return read.state() == Future.State.SUCCESS ? null : read;
    }

    /** Runs on any thread. A run that a checkpoint has replaced meanwhile may rightly be deleted. */
    private MergepoolException createReadError(LedgerRun run, Throwable error) {
        boolean isDamaged = StoredFileErrors.isMissingOrDamaged(error)
                && LedgerStates.listRunNames(state).contains(run.getName());
        return new MergepoolException(
                isDamaged ? ErrorCode.CORRUPT_DATA : ErrorCode.UNAVAILABLE,
                "Cannot read request ids from %s: %s"
                        .formatted(run.getName(), HostContext.unwrapError(error).getMessage()),
                error);
    }

    private @Nullable RequestOutcome findInlineOutcome(ProducerState request) {
        ProducerState unflushed = unflushedRequests.get(request.getRequestHash());
        if (unflushed != null) {
            return RequestOutcome.fromState(unflushed);
        }
        LedgerEntries requests = state.getRequests();
        // A key that was recorded again has its latest value.
        for (int index = requests.getKeysCount() - 1; index >= 0; index--) {
            if (requests.getKeys(index) == request.getRequestHash()) {
                return RequestOutcome.fromLedgerValue(requests.getValues(index));
            }
        }
        return state.getUnfinishedMutationsList().stream()
                .map(UnfinishedMutation::getLastPart)
                .filter(part -> part.getRequestHash() == request.getRequestHash())
                .map(RequestOutcome::fromState)
                .findAny()
                .orElse(null);
    }

    private @Nullable RequestOutcome findVersion1Outcome(ProducerState request) {
        for (ProducerState last : state.getVersion1ProducersList()) {
            if (last.getProducerHash() == request.getProducerHash()
                    && last.getBatchNumber() >= request.getBatchNumber()) {
                if (last.getBatchNumber() == request.getBatchNumber()) {
                    return RequestOutcome.fromState(last);
                }
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        ("batch_number=%d is below %d, the producer's last before the upgrade. Release 0.1.0 stored no contents, so this may be a repeat, which must not be sent again."
                                        + " For a new request, continue above that number or use a new producer_id")
                                .formatted(request.getBatchNumber(), last.getBatchNumber()));
            }
        }
        return null;
    }

    /** Records a request, or a part of one, that is in the log. */
    public void recordRequest(ProducerState request) {
        unflushedRequests.put(request.getRequestHash(), request);
        recordBatchNumber(request.getProducerHash(), request.getBatchNumber());
    }

    private void recordBatchNumber(long producerHash, long batchNumber) {
        Producer producer = producers.computeIfAbsent(producerHash, _ -> new Producer());
        producer.highestBatchNumber = Math.max(producer.highestBatchNumber, batchNumber);
    }

    /**
     * Returns the state to store for the next recorded {@code requests}, once its runs are stored. One checkpoint is in
     * progress at a time, until {@link #commitCheckpoint}.
     */
    public CompletableFuture<LedgerState> prepareCheckpoint(List<ProducerState> requests) {
        return archiver.archiveEntries(LedgerStates.removeExpiredEntries(
                LedgerStates.addRequests(state, requests), getClockMillis(), retention));
    }

    /** Returns the current value of LedgerState.clock_millis. */
    public long getClockMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - clockOriginNanos);
    }

    /** Returns whether entries would outlive their retention, or a restart would set the clock back too far, without a checkpoint. */
    public boolean isCheckpointDue() {
        return LedgerStates.hasExpiringEntries(state)
                && getClockMillis() - state.getClockMillis() >= LedgerStates.computeExpiryStepMillis(retention);
    }

    /** Adopts {@code storedState}, which is durable, and returns the names of the runs that it no longer needs. */
    public List<String> commitCheckpoint(LedgerState storedState, List<ProducerState> requests) {
        List<String> obsoleteNames = new ArrayList<>(LedgerStates.listRunNames(state));
        obsoleteNames.removeAll(LedgerStates.listRunNames(storedState));
        uploadingRunNames.clear();
        state = storedState;
        requests.forEach(request -> unflushedRequests.remove(request.getRequestHash(), request));
        if (producers.size() > state.getProducers().getKeysCount()) {
            Set<Long> inlineHashes = new HashSet<>(state.getProducers().getKeysList());
            unflushedRequests.values().forEach(request -> inlineHashes.add(request.getProducerHash()));
            producers.keySet().retainAll(inlineHashes);
        }
        return obsoleteNames;
    }

    /** Returns the approximate heap size of the requests and producers, without the stored state. */
    public long estimateMemoryBytes() {
        return REQUEST_BYTES * unflushedRequests.size() + PRODUCER_BYTES * producers.size();
    }

    /** Returns whether every request has expired. */
    public boolean isEmpty() {
        return unflushedRequests.isEmpty() && !LedgerStates.hasExpiringEntries(state);
    }

    List<FileMetadata> listRunFiles() {
        return LedgerStates.listRunFiles(state);
    }

    /** Returns whether {@code name} is a run of the stored state or of the checkpoint in progress. */
    public boolean isRunInUse(String name) {
        return uploadingRunNames.contains(name)
                || LedgerStates.listRunNames(state).contains(name);
    }
}
