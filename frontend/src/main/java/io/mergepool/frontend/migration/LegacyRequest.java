package io.mergepool.frontend.migration;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LedgerOutcome;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.LedgerOutcomes;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.RowChange;
import io.mergepool.query.scan.ScanPlan;
import io.mergepool.sql.plan.StatementPlan;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An ingest or statement, and the shards to which a release before format version 4 has applied it. Those releases applied a request
 * to each shard separately, so its repeat commits only the rows of the other shards. No owner filters them later.
 */
public final class LegacyRequest {
    private final TableDefinition table;
    private final RequestId requestId;
    private final LedgerOutcomes outcomes;

    /** The shards that an UPDATE or DELETE may change. Empty for any other request. */
    private final Set<Integer> mutatedShardIndexes;

    private LegacyRequest(
            TableDefinition table, RequestId requestId, LedgerOutcomes outcomes, Set<Integer> mutatedShardIndexes) {
        this.table = table;
        this.requestId = requestId;
        this.outcomes = outcomes;
        this.mutatedShardIndexes = mutatedShardIndexes;
    }

    public static LegacyRequest fromIngest(TableDefinition table, RequestId requestId, LedgerOutcomes outcomes) {
        return new LegacyRequest(table, requestId, outcomes, Set.of());
    }

    public static LegacyRequest fromStatement(
            StatementPlan.RowChanges plan, RequestId requestId, LedgerOutcomes outcomes) {
        TableDefinition table = plan.table();
        Stream<Expression> conditions = outcomes.isEmpty() ? Stream.empty() : streamConditions(plan);
        return new LegacyRequest(
                table,
                requestId,
                outcomes,
                conditions
                        .flatMap(condition ->
                                ScanPlan.create(table.schema(), condition).selectShards(table.shardCount()).stream())
                        .collect(Collectors.toSet()));
    }

    private static Stream<Expression> streamConditions(StatementPlan.RowChanges plan) {
        return switch (plan) {
            case StatementPlan.Insert _ -> Stream.empty();
            case StatementPlan.Mutation mutation ->
                Streams.stream(mutation.changes()).map(RowChange::condition);
            case StatementPlan.QueryMutation mutation ->
                mutation.rowPlan().listScans().stream()
                        .filter(scan -> scan.table().tableId() == plan.table().tableId())
                        .map(PlanNode.Scan::filter);
        };
    }

    static MergepoolException createPartlyAppliedError(RequestId requestId, String tableName) {
        return new MergepoolException(
                ErrorCode.INVALID_ARGUMENT,
                "A release before 0.4.0 began the statement with batch_number=%d and may have applied a part of it. Check table %s, and use a new batch number for the rest"
                        .formatted(requestId.getBatchNumber(), tableName));
    }

    /** Returns the row count of an UPDATE or DELETE that all its shards have applied. Call it before the evaluation. */
    public OptionalLong findCompletedRowCount() {
        long appliedCount = mutatedShardIndexes.stream().filter(this::isApplied).count();
        return appliedCount > 0 && appliedCount == mutatedShardIndexes.size()
                ? OptionalLong.of(countMutatedRows())
                : OptionalLong.empty();
    }

    private boolean isApplied(int shardIndex) {
        return switch (outcomes.findOutcome(shardIndex)
                .map(LedgerOutcome::getState)
                .orElse(LedgerOutcome.State.ABSENT)) {
            case ABSENT -> false;
            case APPLIED -> true;
            case PARTLY_APPLIED, UNRECOGNIZED -> throw createPartlyAppliedError(requestId, table.name());
        };
    }

    private long countMutatedRows() {
        return mutatedShardIndexes.stream()
                .flatMap(shardIndex -> outcomes.findOutcome(shardIndex).stream())
                .mapToLong(LedgerOutcome::getChangedRowCount)
                .sum();
    }

    /**
     * Removes the rows of the shards that have applied the request, and returns the row count of the whole request.
     *
     * @param rowCount the rows in {@code changes}
     * @param hasReads whether the rows were computed from stored ones
     */
    public long removeAppliedRows(ChangeSet changes, long rowCount, boolean hasReads) {
        if (outcomes.isEmpty()) {
            return rowCount;
        }
        if (mutatedShardIndexes.isEmpty() && hasReads) {
            removeSelectedRows(changes);
            return rowCount;
        }
        if (mutatedShardIndexes.isEmpty()) {
            removeConstantRows(changes);
            return rowCount;
        }
        return changes.retainShards(shardIndex -> !isApplied(shardIndex)) + countMutatedRows();
    }

    /**
     * An entry of format version 1 has no content. It still belongs to another request if it counts updated rows, or if this one has
     * no rows for its shard. A producer that has used one number for several requests may be repeating any, so no row is stored.
     */
    private void removeConstantRows(ChangeSet changes) {
        Set<Integer> writtenShardIndexes = new HashSet<>();
        var _ = changes.retainShards(shardIndex -> {
            writtenShardIndexes.add(shardIndex);
            return !isApplied(shardIndex);
        });
        Map<Integer, LedgerOutcome> version1Outcomes = selectVersion1Outcomes();
        boolean hasOtherRequest = !writtenShardIndexes.containsAll(version1Outcomes.keySet())
                || version1Outcomes.values().stream().anyMatch(outcome -> outcome.getChangedRowCount() > 0);
        if (hasOtherRequest && !Collections.disjoint(writtenShardIndexes, version1Outcomes.keySet())) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Release 0.1.0 has stored another request with batch_number=%d in table %s. Continue above that number or use a new producer_id"
                            .formatted(requestId.getBatchNumber(), table.name()));
        }
    }

    private Map<Integer, LedgerOutcome> selectVersion1Outcomes() {
        return Maps.filterValues(outcomes.outcomes(), LedgerOutcome::getIsFormatVersion1);
    }

    /**
     * From format version 2 on, an INSERT that reads a table had a statement record, and its ledger entry may have outlived that.
     * In version 1 it had none. The rows for further shards may then be new in its source, or the rest of an interrupted statement.
     */
    private void removeSelectedRows(ChangeSet changes) {
        LedgerOutcomes version1Outcomes =
                new LedgerOutcomes(selectVersion1Outcomes(), outcomes.hasReachedBatchNumber(), outcomes.errors());
        long remainingCount = changes.retainShards(
                shardIndex -> version1Outcomes.findOutcome(shardIndex).isEmpty());
        if (remainingCount > 0 && !version1Outcomes.outcomes().isEmpty()) {
            throw createPartlyAppliedError(requestId, table.name());
        }
    }
}
