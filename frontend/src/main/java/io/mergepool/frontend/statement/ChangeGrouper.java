package io.mergepool.frontend.statement;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.RowChange;
import io.mergepool.query.scan.ScanPlan;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.relation.Calls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Groups the changes of one UPDATE or DELETE, one for each row of parameters. Changes of distinct keys commute, so those that
 * differ only in their constants become one change with arguments, which is evaluated as a batch.
 */
final class ChangeGrouper {
    /**
     * @param change its columns after those of the table are the arguments
     * @param keys if there are any, the change applies only to these normalized keys
     * @param arguments one row for each key
     */
    record Group(
            RowChange change,
            List<ByteString> keys,
            @Nullable RowBatch arguments) {}

    private record PendingChange(ByteString key, RowChange change, List<Expression> arguments) {}

    private static final int MAX_PENDING_BYTES = 2 << 20;

    /** The heap size of an expression node, or of {@link Expressions#CHARACTERS_PER_NODE} characters of a constant. */
    private static final long NODE_BYTES = 64;

    /** The heap size of a key's entry in the sorted list, and of its equality in the scan's condition for each key column. */
    private static final long KEY_COLUMN_BYTES = 4 * NODE_BYTES;

    private final TableSchema schema;
    private final MemoryReservation memory;
    private final List<Group> groups = new ArrayList<>();
    private final Map<RowChange, List<PendingChange>> pendingChangesByTemplate = new LinkedHashMap<>();
    private final Set<ByteString> pendingKeys = new HashSet<>();
    private long pendingBytes;

    private ChangeGrouper(TableSchema schema, MemoryReservation memory) {
        this.schema = schema;
        this.memory = memory;
    }

    /** Returns the groups in the order in which they apply, without the changes that no row can match. */
    static List<Group> groupChanges(TableSchema schema, Iterable<RowChange> changes, MemoryReservation memory) {
        ChangeGrouper grouper = new ChangeGrouper(schema, memory);
        for (RowChange change : changes) {
            ScanPlan scan = ScanPlan.create(schema, change.condition());
            List<ByteString> keys = scan.request().getKeysList();
            if (!scan.isEmpty()) {
                grouper.addChange(
                        keys,
                        keys.isEmpty()
                                ? change
                                : new RowChange(Expressions.combineConjuncts(scan.conjuncts()), change.assignments()));
            }
        }
        grouper.flushPendingChanges();
        return grouper.groups;
    }

    private void addChange(List<ByteString> keys, RowChange change) {
        if (keys.size() != 1 || pendingKeys.contains(keys.getFirst()) || pendingBytes > MAX_PENDING_BYTES) {
            flushPendingChanges();
        }
        if (keys.size() != 1) {
            addGroup(new Group(change, keys, null));
            return;
        }
        List<Expression> arguments = new ArrayList<>();
        RowChange template = change.mapExpressions(expression -> extractConstants(expression, arguments));
        pendingKeys.add(keys.getFirst());
        pendingBytes += SqlValues.estimateSizeBytes(Calls.evaluateConstants(arguments));
        pendingChangesByTemplate
                .computeIfAbsent(template, _ -> new ArrayList<>())
                .add(new PendingChange(keys.getFirst(), change, arguments));
    }

    /** Replaces each constant by an argument, unless its function requires a constant. */
    private Expression extractConstants(Expression expression, List<Expression> arguments) {
        if (expression instanceof Constant constant) {
            arguments.add(constant);
            return new ColumnReference(schema.columns().size() + arguments.size() - 1, constant.type());
        }
        if (!(expression instanceof Call call)) {
            return expression;
        }
        return switch (call.function()) {
            case IN, LIKE, EXTRACT, DATE_TRUNC, DATE_DIFF, TIMESTAMP_DIFF -> call;
            default ->
                new Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> extractConstants(argument, arguments))
                                .toList(),
                        call.type());
        };
    }

    private void flushPendingChanges() {
        pendingChangesByTemplate.forEach((template, changes) -> {
            List<ByteString> keys = changes.stream().map(PendingChange::key).toList();
            addGroup(
                    changes.size() == 1 || changes.getFirst().arguments().isEmpty()
                            ? new Group(changes.getFirst().change(), keys, null)
                            : new Group(template, keys, collectArguments(changes)));
        });
        pendingChangesByTemplate.clear();
        pendingKeys.clear();
        pendingBytes = 0;
    }

    private static RowBatch collectArguments(List<PendingChange> changes) {
        RowBatchBuilder rows =
                new RowBatchBuilder(Lists.transform(changes.getFirst().arguments(), Expression::type), changes.size());
        changes.forEach(change -> rows.appendValues(Arrays.asList(Calls.evaluateConstants(change.arguments())), false));
        return rows.build();
    }

    private void addGroup(Group group) {
        long nodeCount = group.change()
                .streamExpressions()
                .mapToLong(Expressions::measureSize)
                .sum();
        long keyBytes = group.keys().stream()
                .mapToLong(key -> key.size()
                        + KEY_COLUMN_BYTES * schema.keyColumnIndexes().size())
                .sum();
        memory.reserveBytes(NODE_BYTES * nodeCount
                + keyBytes
                + (group.arguments() == null ? 0 : RowBatches.estimateSizeBytes(group.arguments())));
        groups.add(group);
    }
}
