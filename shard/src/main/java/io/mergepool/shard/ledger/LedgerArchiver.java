package io.mergepool.shard.ledger;

import com.google.common.collect.Iterators;
import io.mergepool.protocol.LedgerEntries;
import io.mergepool.protocol.LedgerRun;
import io.mergepool.protocol.LedgerState;
import io.mergepool.shard.HostContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a LedgerState small by moving its entries to runs, and keeps the runs few by merging them in tiers. */
final class LedgerArchiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerArchiver.class);
    private static final int RUNS_PER_TIER = 4;
    /** A run of this size is not merged again, which limits a merge to about 10 MB. */
    private static final int FINAL_RUN_ENTRY_COUNT = 1 << 18;

    private final LedgerStore store;
    private final RequestConfiguration configuration;
    private final Supplier<String> runNames;

    /** @param runNames returns an unused object key */
    LedgerArchiver(LedgerStore store, RequestConfiguration configuration, Supplier<String> runNames) {
        this.store = store;
        this.configuration = configuration;
        this.runNames = runNames;
    }

    /** Completes on the event loop with a state that is within the limits and whose runs are stored. */
    CompletableFuture<LedgerState> archiveEntries(LedgerState state) {
        LedgerState.Builder result = state.toBuilder();
        List<CompletableFuture<Void>> uploads = new ArrayList<>();
        LedgerRun template = LedgerRun.newBuilder()
                .setExpiryMillis(
                        state.getClockMillis() + configuration.retention().toMillis())
                .build();
        boolean hasTooManyProducers = state.getProducers().getKeysCount() > configuration.maxInlineProducerCount();
        // Requests leave with their producers, so that the inline producers bound the batch numbers of a new run.
        if (state.getRequests().getKeysCount() > (hasTooManyProducers ? 0 : configuration.maxInlineRequestCount())) {
            LedgerRun requestTemplate = template.toBuilder()
                    .setMaxBatchNumber(Collections.max(state.getProducers().getValuesList()))
                    .build();
            uploads.add(appendRun(
                            state.getRequestRunsList(),
                            requestTemplate,
                            LedgerStates.toMap(state.getRequests()).entrySet())
                    .thenAccept(runs -> result.clearRequests()
                            .clearRequestExpiries()
                            .clearRequestRuns()
                            .addAllRequestRuns(runs)));
        }
        if (hasTooManyProducers) {
            List<Map.Entry<Long, Long>> producers =
                    List.copyOf(LedgerStates.toMap(state.getProducers()).entrySet());
            int archivedCount = producers.size() - configuration.maxInlineProducerCount() / 2;
            result.setProducers(LedgerStates.toEntries(producers.subList(archivedCount, producers.size())));
            uploads.add(appendRun(state.getProducerRunsList(), template, producers.subList(0, archivedCount))
                    .thenAccept(runs -> result.clearProducerRuns().addAllProducerRuns(runs)));
        }
        return HostContext.combineFutures(uploads).thenApply(_ -> result.build());
    }

    /** Returns {@code runs} with one more, which has {@code entries} and replaces the tiers that it completes. */
    private CompletableFuture<List<LedgerRun>> appendRun(
            List<LedgerRun> runs, LedgerRun template, Collection<Map.Entry<Long, Long>> entries) {
        int keptCount = runs.size();
        int tier = 0;
        while (endsWithFullTier(runs.subList(0, keptCount), tier)) {
            keptCount -= RUNS_PER_TIER - 1;
            tier++;
        }
        return replaceRuns(runs, keptCount, template.toBuilder().setTier(tier), entries)
                .exceptionallyCompose(error -> {
                    LOGGER.warn("Ledger runs stay unmerged, because one cannot be read", error);
                    return replaceRuns(runs, runs.size(), template.toBuilder(), entries);
                });
    }

    private static boolean endsWithFullTier(List<LedgerRun> runs, int tier) {
        return runs.reversed().stream()
                        .takeWhile(run -> run.getTier() == tier && run.getEntryCount() < FINAL_RUN_ENTRY_COUNT)
                        .count()
                >= RUNS_PER_TIER - 1;
    }

    private CompletableFuture<List<LedgerRun>> replaceRuns(
            List<LedgerRun> runs, int keptCount, LedgerRun.Builder output, Collection<Map.Entry<Long, Long>> entries) {
        output.setName(runNames.get());
        List<CompletableFuture<Iterator<LedgerEntries>>> reads = new ArrayList<>();
        for (LedgerRun run : runs.subList(keptCount, runs.size())) {
            output.setExpiryMillis(Math.max(output.getExpiryMillis(), run.getExpiryMillis()))
                    .setMaxBatchNumber(Math.max(output.getMaxBatchNumber(), run.getMaxBatchNumber()));
            reads.add(store.readObject(run.getName(), body -> LedgerRuns.decodeBlocks(run, body)));
        }
        return HostContext.combineFutures(reads)
                .thenCompose(_ -> store.computeInBackground(() -> {
                    List<Iterator<LedgerEntries>> inputs = new ArrayList<>();
                    reads.forEach(read -> inputs.add(read.join()));
                    inputs.add(Iterators.singletonIterator(LedgerStates.toEntries(
                            entries.stream().sorted(Map.Entry.comparingByKey()).toList())));
                    return LedgerRuns.mergeBlocks(output.build(), inputs, configuration.blockEntryCount());
                }))
                .thenCompose(encoded -> store.writeObject(encoded.run().getName(), encoded.body())
                        .thenApply(_ -> Stream.concat(runs.stream().limit(keptCount), Stream.of(encoded.run()))
                                .toList()));
    }
}
