package io.mergepool.query.scan;

import com.google.common.collect.ContiguousSet;
import com.google.protobuf.ByteString;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.storage.scan.PageFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A condition on a table, divided into the keys to read and what remains to be tested.
 *
 * @param request has only keys or key ranges
 * @param isEmpty whether no row can match; {@code request} is then meaningless
 */
public record ScanPlan(TableSchema schema, ScanRequest request, List<Expression> conjuncts, boolean isEmpty) {
    public static ScanPlan create(TableSchema schema, Expression condition) {
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        List<Expression> otherConjuncts = new ArrayList<>();
        List<ScalarValue> wholeKey = findWholeKey(schema, conjuncts);
        if (wholeKey != null) {
            return new ScanPlan(
                    schema,
                    ScanRequest.newBuilder()
                            .addKeys(ByteString.copyFrom(new KeyCodec(schema).encodePrefix(wholeKey)))
                            .build(),
                    otherConjuncts,
                    false);
        }
        KeySelection keys = new KeySelection(schema);
        for (Expression conjunct : conjuncts) {
            if (keys.isKeyCondition(conjunct)) {
                keys.addCondition(conjunct);
            } else {
                otherConjuncts.add(conjunct);
            }
        }
        ScanRequest.Builder request = ScanRequest.newBuilder();
        boolean isExact = keys.applyTo(request);
        return new ScanPlan(schema, request.build(), isExact ? otherConjuncts : conjuncts, keys.isEmpty());
    }

    /** Recognizes the most frequent condition: exactly one equality for each key column. */
    private static @Nullable List<ScalarValue> findWholeKey(TableSchema schema, List<Expression> conjuncts) {
        ScalarValue[] values = new ScalarValue[schema.keyColumnIndexes().size()];
        for (Expression conjunct : conjuncts) {
            if (!(conjunct instanceof Expression.Call call
                    && call.function() == ScalarFunction.EQUAL
                    && call.arguments().getFirst() instanceof Expression.ColumnReference column
                    && call.arguments().getLast() instanceof Expression.Constant constant)) {
                return null;
            }
            int keyIndex = schema.keyColumnIndexes().indexOf(column.index());
            if (keyIndex < 0 || values[keyIndex] != null || constant.value() == null) {
                return null;
            }
            values[keyIndex] = Values.toScalar(column.type(), constant.value());
        }
        return conjuncts.size() == values.length ? List.of(values) : null;
    }

    /** Returns the shards that can hold a matching row. */
    public List<Integer> selectShards(int shardCount) {
        if (isEmpty || request.getKeysCount() == 0) {
            return ContiguousSet.closedOpen(0, isEmpty ? 0 : shardCount).asList();
        }
        Set<Integer> shardIndexes = new TreeSet<>();
        request.getKeysList().forEach(key -> shardIndexes.add(KeyCodec.getShardIndex(key.toByteArray(), shardCount)));
        return List.copyOf(shardIndexes);
    }

    /** Returns the filter that completes {@link #request}, for one thread. */
    public PageFilter createFilter(List<RuntimeFilter> runtimeFilters, LongConsumer reserveBytes) {
        return conjuncts.isEmpty() && runtimeFilters.isEmpty()
                ? PageFilter.NONE
                : new ScanFilter(schema, conjuncts, runtimeFilters, reserveBytes);
    }
}
