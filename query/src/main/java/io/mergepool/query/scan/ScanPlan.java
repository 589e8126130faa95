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
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/**
 * A condition on a table, divided into the keys to read and what remains to be tested.
 *
 * @param request has only keys or key ranges
 * @param isEmpty whether no row can match; {@code request} is then meaningless
 * @param distributionValues the only values that the distribution columns can have, or an empty list
 */
public record ScanPlan(
        TableSchema schema,
        ScanRequest request,
        List<Expression> conjuncts,
        boolean isEmpty,
        List<ScalarValue> distributionValues) {
    public static ScanPlan create(TableSchema schema, Expression condition) {
        return create(schema, condition, _ -> {});
    }

    /** @param reserveBytes is called before a list of keys or key ranges is built */
    public static ScanPlan create(TableSchema schema, Expression condition, LongConsumer reserveBytes) {
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        List<Expression> otherConjuncts = new ArrayList<>();
        List<ScalarValue> keyPrefix = findKeyPrefix(schema, conjuncts);
        List<ScalarValue> distributionValues = keyPrefix.size() < schema.distributionColumnCount()
                ? List.of()
                : keyPrefix.subList(0, schema.distributionColumnCount());
        // The most frequent condition has exactly one equality for each key column.
        if (keyPrefix.size() == schema.keyColumnIndexes().size() && keyPrefix.size() == conjuncts.size()) {
            return new ScanPlan(
                    schema,
                    ScanRequest.newBuilder()
                            .addKeys(ByteString.copyFrom(new KeyCodec(schema).encodePrefix(keyPrefix)))
                            .build(),
                    otherConjuncts,
                    false,
                    distributionValues);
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
        boolean isExact = keys.applyTo(request, reserveBytes);
        return new ScanPlan(
                schema, request.build(), isExact ? otherConjuncts : conjuncts, keys.isEmpty(), distributionValues);
    }

    /** Returns the constants that the leading key columns must equal. */
    private static List<ScalarValue> findKeyPrefix(TableSchema schema, List<Expression> conjuncts) {
        ScalarValue[] values = new ScalarValue[schema.keyColumnIndexes().size()];
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Call call
                    && call.function() == ScalarFunction.EQUAL
                    && call.arguments().getFirst() instanceof Expression.ColumnReference column
                    && call.arguments().getLast() instanceof Expression.Constant constant
                    && constant.value() != null
                    && schema.keyColumnIndexes().contains(column.index())) {
                values[schema.keyColumnIndexes().indexOf(column.index())] =
                        Values.toScalar(column.type(), constant.value());
            }
        }
        List<ScalarValue> prefix = Arrays.asList(values);
        return prefix.contains(null) ? prefix.subList(0, prefix.indexOf(null)) : prefix;
    }

    /** Returns the shards that can hold a matching row. */
    public List<Integer> selectShards(int shardCount) {
        if (isEmpty || (request.getKeysCount() == 0 && distributionValues.isEmpty())) {
            return ContiguousSet.closedOpen(0, isEmpty ? 0 : shardCount).asList();
        }
        KeyCodec keyCodec = new KeyCodec(schema);
        if (request.getKeysCount() == 0) {
            byte[] prefix = keyCodec.encodePrefix(distributionValues);
            return List.of(KeyCodec.getShardIndex(prefix, 0, prefix.length, shardCount));
        }
        Set<Integer> shardIndexes = new TreeSet<>();
        request.getKeysList()
                .forEach(key -> shardIndexes.add(keyCodec.computeShardIndex(key.toByteArray(), shardCount)));
        return List.copyOf(shardIndexes);
    }

    /** Returns the filter that completes {@link #request}, for one thread. */
    public PageFilter createFilter(List<RuntimeFilter> runtimeFilters, LongConsumer reserveBytes) {
        return conjuncts.isEmpty() && runtimeFilters.isEmpty()
                ? PageFilter.NONE
                : new ScanFilter(schema, conjuncts, runtimeFilters, reserveBytes);
    }
}
