package io.mergepool.frontend.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.RepeatSearches;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.query.LedgerOutcomes;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the longest prefix of an ingest's batches that is committed under its request id. For one thread at a time. */
final class RepeatSearch {
    /** The identity of an ingest of the first {@code rowCount} rows. */
    record Prefix(RequestId requestId, RequestIdentity identity, long rowCount) {}

    private final Session session;
    private final TableDefinition table;
    private final List<Prefix> prefixes = new ArrayList<>();

    RepeatSearch(Session session, TableDefinition table) {
        this.session = session;
        this.table = table;
    }

    /** Call it after each batch. */
    void addPrefix(Supplier<Prefix> prefix) {
        if (prefixes.size() < RepeatSearches.MAX_PREFIX_BATCH_COUNT) {
            prefixes.add(prefix.get());
        }
    }

    /** If no prefix is committed, returns 0, or -1 if the ledger of a shard may have the id with other rows. Blocks. */
    long findRepeatedRowCount(Prefix allRows) {
        prefixes.add(allRows);
        LongSummaryStatistics rowCounts = prefixes.stream().distinct().map(this::findRowCount).toList().stream()
                .mapToLong(CompletableFuture::join)
                .summaryStatistics();
        return rowCounts.getMax() > 0 ? rowCounts.getMax() : rowCounts.getMin();
    }

    private CompletableFuture<Long> findRowCount(Prefix prefix) {
        return session.warehouse()
                .isRequestLogged(prefix.requestId(), prefix.identity())
                .thenCombine(
                        session.warehouse().findLedgerOutcomes(table, prefix.requestId()), (isLogged, outcomes) -> {
                            if (isLogged || hasEqualContent(outcomes)) {
                                return prefix.rowCount();
                            }
                            return outcomes.hasReachedBatchNumber() ? -1L : 0L;
                        });
    }

    /** Format version 1 stored no fingerprints, so neither its entries nor its refusals identify a content. */
    private static boolean hasEqualContent(LedgerOutcomes outcomes) {
        for (MergepoolException error : outcomes.errors().values()) {
            if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw error;
            }
        }
        return outcomes.outcomes().values().stream().anyMatch(outcome -> !outcome.getIsFormatVersion1());
    }
}
