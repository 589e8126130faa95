package io.mergepool.shard.ledger;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.IndexCheckpoint;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.LedgerState;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.RecentRequests;
import io.mergepool.protocol.TenantLedger;
import io.mergepool.shard.HostContext;
import io.mergepool.store.StoredMessages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The requests that a stream has logged within the retention time, in one {@link RequestLedger} for each tenant. They are stored
 * in an IndexCheckpoint with its runs, except for the <em>recent</em> requests, which the log's checkpoints carry. See
 * journal/deduplication-index.md. Leader loop only.
 */
public final class DeduplicationIndex {
    /** A checkpoint has the inline requests of all tenants, so each gets this fraction of the configured number. */
    private static final int INLINE_REQUEST_DIVISOR = 4;

    private static final int MAX_RECENT_REQUEST_COUNT = 1 << 16;
    /** A ProducerState and its list element. */
    private static final long RECENT_REQUEST_BYTES = 80;
    /** A stored entry has at least 9 bytes, and a decoded one two longs. */
    private static final long HEAP_BYTES_PER_STORED_BYTE = 2;

    private final LedgerStore store;
    private final RequestConfiguration tenantConfiguration;
    private final int checkpointRequestCount;
    private final LongSupplier nanoClock;
    // By tenant hash.
    private final Map<Long, RequestLedger> ledgers = new LinkedHashMap<>();
    private final ListMultimap<Long, ProducerState> recentRequests =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();

    private String checkpointName;
    private long checkpointBytes;
    private long checkpointNanos;
    private boolean isLoaded;
    private CompletableFuture<Void> load = CompletableFuture.completedFuture(null);

    /** @param checkpointName as LogCheckpoint.index_name */
    public DeduplicationIndex(
            LedgerStore store, RequestConfiguration configuration, LongSupplier nanoClock, String checkpointName) {
        this.store = store;
        this.checkpointRequestCount = configuration.maxInlineRequestCount();
        this.tenantConfiguration =
                configuration.withMaxInlineRequestCount(Math.ceilDiv(checkpointRequestCount, INLINE_REQUEST_DIVISOR));
        this.nanoClock = nanoClock;
        this.checkpointName = checkpointName;
        this.checkpointNanos = nanoClock.getAsLong();
        this.isLoaded = checkpointName.isEmpty();
    }

    public String getCheckpointName() {
        return checkpointName;
    }

    public boolean isLoaded() {
        return isLoaded;
    }

    /** Reads the checkpoint, unless it is loaded or being read. After a failure, the next call reads it again. */
    public CompletableFuture<Void> loadCheckpoint() {
        if (!isLoaded && load.isDone()) {
            load = store.readObject(
                            checkpointName,
                            body -> StoredMessages.decodeMessage(checkpointName, body, IndexCheckpoint.parser()))
                    .thenAccept(this::restoreLedgers);
        }
        return load;
    }

    private void restoreLedgers(IndexCheckpoint checkpoint) {
        checkpoint
                .getLedgersList()
                .forEach(ledger -> ledgers.put(ledger.getTenantHash(), createLedger(ledger.getState())));
        recentRequests.forEach((tenantHash, request) -> getLedger(tenantHash).recordRequest(request));
        checkpointBytes = checkpoint.getSerializedSize();
        isLoaded = true;
    }

    RequestLedger getLedger(long tenantHash) {
        return ledgers.computeIfAbsent(tenantHash, _ -> createLedger(LedgerState.getDefaultInstance()));
    }

    private RequestLedger createLedger(LedgerState state) {
        return new RequestLedger(store, tenantConfiguration, nanoClock, state);
    }

    /** Adds a record that is in the log, or in a slot that is not committed yet. */
    public void addRecord(CommitRecord record) {
        addRequests(IndexEntries.selectLedger(record), IndexEntries.listEntries(record));
    }

    public void addRequests(long tenantHash, List<ProducerState> requests) {
        recentRequests.putAll(tenantHash, requests);
        if (isLoaded) {
            requests.forEach(getLedger(tenantHash)::recordRequest);
        }
    }

    /** Returns the requests that the checkpoint lacks, in messages of at most {@code maxRequestCount}. */
    public List<RecentRequests> listRecentRequests(int maxRequestCount) {
        return recentRequests.keySet().stream()
                .flatMap(tenantHash -> Lists.partition(recentRequests.get(tenantHash), maxRequestCount).stream()
                        .map(requests -> RecentRequests.newBuilder()
                                .setTenantHash(tenantHash)
                                .addAllRequests(requests)
                                .build()))
                .toList();
    }

    /** Returns whether new records must wait for a checkpoint. */
    public boolean isFull() {
        return recentRequests.size() >= MAX_RECENT_REQUEST_COUNT;
    }

    /** Completes on the loop, with -1 if there is no such value. Fails like {@link RepeatCheck#readIndex}. */
    public CompletableFuture<Long> findValue(IndexQuery query) {
        return loadCheckpoint().thenCompose(_ -> {
            if (query.hasRequest()) {
                return findRowCount(new RepeatCheck(
                        this,
                        CommitRecord.newBuilder()
                                .setTenantName(query.getTenantName())
                                .setTenantId(query.getTenantId())
                                .setRequest(query.getRequest())
                                .build()));
            }
            RequestLedger ledger = getLedger(IndexEntries.hashTenant(query.getTenantName(), query.getTenantId()));
            return ledger.findLastBatchNumber(IndexEntries.hashProducer(query.getLastBatchNumber()));
        });
    }

    private CompletableFuture<Long> findRowCount(RepeatCheck check) {
        CompletableFuture<Void> read = check.readIndex();
        if (read != null) {
            return store.continueOnLoop(read).thenCompose(_ -> findRowCount(check));
        }
        RequestOutcome outcome = check.findCommittedOutcome();
        return CompletableFuture.completedFuture(outcome == null ? LedgerRuns.ABSENT : outcome.changedRowCount());
    }

    /** Only a checkpoint removes expired requests and stores the ledgers' clocks, so an idle index needs some too. */
    public boolean isCheckpointDue() {
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - checkpointNanos);
        return recentRequests.size() >= checkpointRequestCount
                || (!ledgers.isEmpty()
                        && ageMillis >= LedgerStates.computeExpiryStepMillis(tenantConfiguration.retention()));
    }

    /**
     * Stores and adopts a checkpoint of all requests so far. They need not be committed, because a later slot will name it. Returns
     * the names of the objects that only the previous checkpoint needs. Requires a loaded index, and one call at a time.
     */
    public CompletableFuture<List<String>> writeCheckpoint() {
        ListMultimap<Long, ProducerState> requests = ImmutableListMultimap.copyOf(recentRequests);
        Map<Long, CompletableFuture<LedgerState>> states = new LinkedHashMap<>();
        ledgers.forEach(
                (tenantHash, ledger) -> states.put(tenantHash, ledger.prepareCheckpoint(requests.get(tenantHash))));
        Map<Long, LedgerState> storedStates = Maps.transformValues(states, CompletableFuture::join);
        String name = store.createObjectName();
        return HostContext.combineFutures(states.values())
                .thenCompose(_ -> store.computeInBackground(() -> encodeCheckpoint(name, storedStates)))
                .thenCompose(body -> {
                    checkpointBytes = body.length;
                    return store.writeObject(name, body);
                })
                .thenApply(_ -> adoptCheckpoint(name, storedStates, requests));
    }

    private static byte[] encodeCheckpoint(String name, Map<Long, LedgerState> states) {
        IndexCheckpoint.Builder checkpoint = IndexCheckpoint.newBuilder();
        Maps.filterValues(states, LedgerStates::hasExpiringEntries)
                .forEach((tenantHash, state) -> checkpoint.addLedgers(
                        TenantLedger.newBuilder().setTenantHash(tenantHash).setState(state)));
        return StoredMessages.encodeMessage(name, checkpoint.build());
    }

    private List<String> adoptCheckpoint(
            String name, Map<Long, LedgerState> states, ListMultimap<Long, ProducerState> requests) {
        List<String> obsoleteNames = listObjectNames();
        states.forEach((tenantHash, state) -> {
            getLedger(tenantHash).commitCheckpoint(state, requests.get(tenantHash));
            recentRequests
                    .get(tenantHash)
                    .subList(0, requests.get(tenantHash).size())
                    .clear();
        });
        if (SafetyRule.INDEX_KEEPS_REQUESTS_LOGGED_DURING_CHECKPOINT.isRemoved()) {
            recentRequests.clear();
        }
        ledgers.values().removeIf(RequestLedger::isEmpty);
        checkpointName = name;
        checkpointNanos = nanoClock.getAsLong();
        obsoleteNames.removeAll(Set.copyOf(listObjectNames()));
        return obsoleteNames;
    }

    /** Returns the names of the checkpoint and its runs. Requires a loaded index. */
    public List<String> listObjectNames() {
        List<String> names = new ArrayList<>();
        if (!checkpointName.isEmpty()) {
            names.add(checkpointName);
        }
        listRunFiles().forEach(run -> names.add(run.getName()));
        return names;
    }

    /** Requires a loaded index. */
    public List<FileMetadata> listRunFiles() {
        return ledgers.values().stream()
                .flatMap(ledger -> ledger.listRunFiles().stream())
                .toList();
    }

    public long estimateMemoryBytes() {
        return HEAP_BYTES_PER_STORED_BYTE * checkpointBytes
                + RECENT_REQUEST_BYTES * recentRequests.size()
                + ledgers.values().stream()
                        .mapToLong(RequestLedger::estimateMemoryBytes)
                        .sum();
    }
}
