package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.TypeKind;
import io.mergepool.storage.scan.Scans;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates random scan requests and evaluates them row by row on Java objects. */
public final class ReferenceScan {
    private ReferenceScan() {}

    static ScanRequest createRequest(RandomTable table, int keyCount, SplittableRandom random) {
        List<ColumnType> types = table.schema.getColumnTypes();
        Supplier<List<Object>> sampleRow = () -> table.createRow(random.nextInt(keyCount), random);
        ScanRequest.Builder request = ScanRequest.newBuilder();
        TreeSet<ByteString> keys = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
        int accessKind = random.nextInt(4);
        for (int count = random.nextInt(1, accessKind == 0 ? 40 : 6); count > 0; count--) {
            int keyColumnCount = table.schema.keyColumnIndexes().size();
            keys.add(table.encodeKey(
                    sampleRow.get(), accessKind == 0 ? keyColumnCount : random.nextInt(1, keyColumnCount + 1)));
        }
        if (accessKind == 0) {
            request.addAllKeys(keys);
        } else if (accessKind == 1) {
            for (List<ByteString> bounds : Lists.partition(List.copyOf(keys), 2)) {
                request.addKeyRanges(KeyRange.newBuilder()
                        .setStart(bounds.getFirst())
                        .setEnd(bounds.size() == 2 ? bounds.getLast() : ByteString.EMPTY));
            }
        } else if (accessKind == 2) {
            ByteString prefix = keys.first().substring(0, keys.first().size() - random.nextInt(3));
            request.addKeyRanges(KeyRange.newBuilder()
                    .setStart(prefix)
                    .setEnd(ByteString.copyFrom(KeyCodec.getPrefixSuccessor(prefix.toByteArray()))));
        }
        for (int count = random.nextInt(3); count > 0; count--) {
            int columnIndex = random.nextInt(types.size());
            ColumnFilter.Builder filter =
                    request.addFiltersBuilder().setColumnIndex(columnIndex).setOperatorValue(random.nextInt(1, 9));
            int valueCount = switch (filter.getOperator()) {
                case IN, NOT_IN -> random.nextInt(1, 4);
                case IS_NULL, IS_NOT_NULL -> 0;
                default -> 1;
            };
            Stream.generate(sampleRow)
                    .map(row -> row.get(columnIndex))
                    .filter(Objects::nonNull)
                    .limit(valueCount)
                    .forEach(value -> filter.addValues(Values.toScalar(types.get(columnIndex), value)));
        }
        if (random.nextInt(3) == 0) {
            request.setIsAggregation(true)
                    .addAllColumnIndexes(random.ints(random.nextInt(4), 0, types.size())
                            .boxed()
                            .toList());
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                int columnIndex = random.nextInt(types.size());
                Aggregate.Function function = Aggregate.Function.forNumber(random.nextInt(1, 6));
                boolean isNumeric = Set.of(TypeKind.INT, TypeKind.BIGINT, TypeKind.DOUBLE, TypeKind.DECIMAL)
                        .contains(types.get(columnIndex).kind());
                request.addAggregatesBuilder()
                        .setColumnIndex(columnIndex)
                        .setFunction(
                                function == Aggregate.Function.SUM && !isNumeric ? Aggregate.Function.MAX : function);
            }
            return request.build();
        }
        request.addAllColumnIndexes(
                random.ints(random.nextInt(6), 0, types.size()).boxed().toList());
        if (random.nextBoolean()) {
            request.setIsOrdered(true).addAllColumnIndexes(table.schema.keyColumnIndexes());
        }
        return request.setRowLimit(random.nextBoolean() ? 0 : random.nextInt(1, 300))
                .build();
    }

    /** Reads and closes {@code result}, and compares it with the evaluation of {@code request} on {@code rows}. */
    public static void verifyResult(
            BatchIterator result, TableSchema schema, ScanRequest request, Map<ByteString, List<Object>> rows) {
        List<List<Object>> actual = new ArrayList<>();
        try (result) {
            for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                RowBatches.toObjects(batch, Scans.getResultTypes(schema, request))
                        .forEach(row -> actual.add(normalizeRow(row)));
            }
        }
        List<List<Object>> expected = evaluateRequest(schema, request, rows);
        int expectedCount =
                (int) Math.min(expected.size(), request.getRowLimit() == 0 ? Long.MAX_VALUE : request.getRowLimit());
        assertThat(actual.size()).as(request::toString).isEqualTo(expectedCount);
        if (request.getIsOrdered()) {
            assertThat(actual).as(request::toString).isEqualTo(expected.subList(0, expectedCount));
        } else {
            assertThat(Multisets.difference(HashMultiset.create(actual), HashMultiset.create(expected)))
                    .as(request::toString)
                    .isEmpty();
        }
    }

    private static List<List<Object>> evaluateRequest(
            TableSchema schema, ScanRequest request, Map<ByteString, List<Object>> rows) {
        List<List<Object>> matches = rows.entrySet().stream()
                .filter(entry -> matchesKey(request, entry.getKey()))
                .map(entry -> normalizeRow(entry.getValue()))
                .filter(row -> request.getFiltersList().stream().allMatch(filter -> matchesFilter(schema, filter, row)))
                .toList();
        Function<List<Object>, List<Object>> project =
                row -> request.getColumnIndexesList().stream().map(row::get).toList();
        if (!request.getIsAggregation()) {
            return matches.stream().map(project).toList();
        }
        Map<List<Object>, List<List<Object>>> groups = request.getColumnIndexesCount() == 0
                ? Map.of(List.of(), matches)
                : matches.stream().collect(Collectors.groupingBy(project));
        List<List<Object>> result = new ArrayList<>();
        groups.forEach((group, members) -> result.add(normalizeRow(Stream.concat(
                        group.stream(),
                        request.getAggregatesList().stream().map(aggregate -> computeAggregate(aggregate, members)))
                .toList())));
        return result;
    }

    private static List<Object> normalizeRow(List<Object> row) {
        return row.stream()
                .map(value -> value instanceof Double number ? (Object) (number + 0.0) : value)
                .toList();
    }

    private static boolean matchesKey(ScanRequest request, ByteString key) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        if (request.getKeysCount() > 0) {
            return Collections.binarySearch(request.getKeysList(), key, order) >= 0;
        }
        return request.getKeyRangesCount() == 0
                || request.getKeyRangesList().stream()
                        .anyMatch(range -> order.compare(key, range.getStart()) >= 0
                                && (range.getEnd().isEmpty() || order.compare(key, range.getEnd()) < 0));
    }

    private static boolean matchesFilter(TableSchema schema, ColumnFilter filter, List<Object> row) {
        Object value = row.get(filter.getColumnIndex());
        if (value == null) {
            return filter.getOperator() == ColumnFilter.Operator.IS_NULL;
        }
        ColumnType type = schema.columns().get(filter.getColumnIndex()).type();
        List<Integer> orders =
                normalizeRow(Lists.transform(filter.getValuesList(), operand -> Values.fromScalar(type, operand)))
                        .stream()
                        .map(operand -> compareValues(value, operand))
                        .toList();
        return switch (filter.getOperator()) {
            case IN -> orders.contains(0);
            case NOT_IN -> !orders.contains(0);
            case LESS -> orders.getFirst() < 0;
            case LESS_OR_EQUAL -> orders.getFirst() <= 0;
            case GREATER -> orders.getFirst() > 0;
            case GREATER_OR_EQUAL -> orders.getFirst() >= 0;
            default -> filter.getOperator() == ColumnFilter.Operator.IS_NOT_NULL;
        };
    }

    @SuppressWarnings("unchecked")
    private static int compareValues(Object left, Object right) {
        return ((Comparable<Object>) left).compareTo(right);
    }

    private static Object computeAggregate(Aggregate aggregate, List<List<Object>> rows) {
        Stream<Object> values =
                rows.stream().map(row -> row.get(aggregate.getColumnIndex())).filter(Objects::nonNull);
        return switch (aggregate.getFunction()) {
            case COUNT_ROWS -> (long) rows.size();
            case COUNT -> values.count();
            case MIN -> values.min(ReferenceScan::compareValues).orElse(null);
            case MAX -> values.max(ReferenceScan::compareValues).orElse(null);
            default ->
                values.map(value -> value instanceof Double ? value : new BigDecimal(value.toString()))
                        .reduce((left, right) -> left instanceof Double sum
                                ? (Object) (sum + (Double) right)
                                : ((BigDecimal) left).add((BigDecimal) right))
                        .orElse(null);
        };
    }
}
