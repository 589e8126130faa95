package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.query.SqlLimits;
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

/**
 * Encodes the changes of one UPDATE or DELETE, one for each row of parameters. Changes of distinct keys commute, so those
 * that differ only in their constants become one entry with arguments, which an owner evaluates as a batch.
 */
final class ChangeEncoder {
    private static final int MAX_PENDING_BYTES = 2 << 20;

    private final MutationMessage.Builder message = MutationMessage.newBuilder();
    private final Map<RowChange, List<PendingChange>> pendingChangesByTemplate = new LinkedHashMap<>();
    private final Set<ByteString> pendingKeys = new HashSet<>();
    private long pendingBytes;
    private long sizeBytes;

    private record PendingChange(ByteString key, RowChange change, List<Expression> arguments) {}

    private ChangeEncoder() {}

    /** Omits the changes that no row can match. */
    static MutationMessage encodeChanges(TableSchema schema, Iterable<RowChange> changes) {
        ChangeEncoder encoder = new ChangeEncoder();
        for (RowChange change : changes) {
            ScanPlan scan = ScanPlan.create(schema, change.condition());
            List<ByteString> keys = scan.request().getKeysList();
            if (!scan.isEmpty()) {
                encoder.addChange(
                        keys,
                        keys.isEmpty()
                                ? change
                                : new RowChange(Expressions.combineConjuncts(scan.conjuncts()), change.assignments()));
            }
        }
        encoder.flushPendingChanges();
        return encoder.message.build();
    }

    private void addChange(List<ByteString> keys, RowChange change) {
        if (keys.size() != 1 || pendingKeys.contains(keys.getFirst()) || pendingBytes > MAX_PENDING_BYTES) {
            flushPendingChanges();
        }
        if (keys.size() != 1) {
            addEntry(MutationCodec.createEntry(change).addAllKeys(keys));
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
    private static Expression extractConstants(Expression expression, List<Expression> arguments) {
        if (expression instanceof Constant constant) {
            arguments.add(constant);
            return new ColumnReference(RowChange.FIRST_ARGUMENT_INDEX + arguments.size() - 1, constant.type());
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
            MutationMessage.Entry.Builder entry =
                    changes.size() == 1 || changes.getFirst().arguments().isEmpty()
                            ? MutationCodec.createEntry(changes.getFirst().change())
                            : MutationCodec.createEntry(template).setArguments(encodeArguments(changes));
            addEntry(entry.addAllKeys(Lists.transform(changes, PendingChange::key)));
        });
        pendingChangesByTemplate.clear();
        pendingKeys.clear();
        pendingBytes = 0;
    }

    private static ByteString encodeArguments(List<PendingChange> changes) {
        RowBatchBuilder rows =
                new RowBatchBuilder(Lists.transform(changes.getFirst().arguments(), Expression::type), changes.size());
        changes.forEach(change -> rows.appendValues(Arrays.asList(Calls.evaluateConstants(change.arguments())), false));
        return MutationCodec.encodeRows(rows.build());
    }

    private void addEntry(MutationMessage.Entry.Builder builder) {
        MutationMessage.Entry entry = builder.build();
        message.addEntries(entry);
        sizeBytes += entry.getSerializedSize();
        if (sizeBytes > SqlLimits.MAX_MUTATION_BYTES) {
            throw createInvalidArgument("The statement with its parameters has at least %d bytes; the limit is %d"
                    .formatted(sizeBytes, SqlLimits.MAX_MUTATION_BYTES));
        }
    }
}
