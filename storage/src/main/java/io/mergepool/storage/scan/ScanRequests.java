package io.mergepool.storage.scan;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.ScanRequest;
import java.util.Comparator;

/** Checks a {@link ScanRequest} against the rules of scan.proto. */
final class ScanRequests {
    private ScanRequests() {}

    static void validateRequest(TableSchema schema, ScanRequest request) {
        request.getColumnIndexesList().forEach(columnIndex -> getColumnType(schema, columnIndex));
        request.getFiltersList()
                .forEach(filter -> validateFilter(getColumnType(schema, filter.getColumnIndex()), filter));
        checkValid(
                request.getKeysCount() == 0 || request.getKeyRangesCount() == 0,
                "keys and key_ranges are both present");
        checkValid(request.getRowLimit() >= 0, "row_limit is negative");
        if (request.getIsAggregation()) {
            checkValid(
                    !request.getIsOrdered() && request.getRowLimit() == 0,
                    "is_aggregation excludes is_ordered and row_limit");
        } else {
            checkValid(request.getAggregatesCount() == 0, "aggregates requires is_aggregation");
        }
        checkValid(
                !request.getIsOrdered() || request.getColumnIndexesList().containsAll(schema.keyColumnIndexes()),
                "is_ordered requires every key column in column_indexes");
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        for (int index = 1; index < request.getKeysCount(); index++) {
            checkValid(order.compare(request.getKeys(index - 1), request.getKeys(index)) < 0, "keys do not ascend");
        }
        for (int index = 1; index < request.getKeyRangesCount(); index++) {
            ByteString previousEnd = request.getKeyRanges(index - 1).getEnd();
            checkValid(
                    !previousEnd.isEmpty()
                            && order.compare(
                                            previousEnd,
                                            request.getKeyRanges(index).getStart())
                                    <= 0,
                    "key_ranges overlap or do not ascend");
        }
    }

    private static void validateFilter(ColumnType type, ColumnFilter filter) {
        switch (filter.getOperator()) {
            case IN, NOT_IN, IS_NULL, IS_NOT_NULL -> {}
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                checkValid(filter.getValuesCount() == 1, "a comparison needs exactly one value");
            default -> checkValid(false, "a filter has the unknown operator " + filter.getOperatorValue());
        }
        for (ScalarValue value : filter.getValuesList()) {
            checkValid(
                    value.hasBytesValue() == type.isBytes()
                            && (!type.isWideDecimal() || value.getBytesValue().size() == ColumnType.WIDE_DECIMAL_BYTES),
                    "a filter value is not in the physical form of its column");
        }
    }

    static ColumnType getColumnType(TableSchema schema, int columnIndex) {
        if (columnIndex < 0 || columnIndex >= schema.columns().size()) {
            throw createError("column_index=%d, but the table has %d columns"
                    .formatted(columnIndex, schema.columns().size()));
        }
        return schema.columns().get(columnIndex).type();
    }

    static ColumnType getAggregateType(TableSchema schema, Aggregate aggregate) {
        if (aggregate.getFunction() == Aggregate.Function.COUNT_ROWS) {
            return ColumnType.BIGINT;
        }
        ColumnType type = getColumnType(schema, aggregate.getColumnIndex());
        return switch (aggregate.getFunction()) {
            case COUNT -> ColumnType.BIGINT;
            case MIN, MAX -> type;
            case SUM ->
                switch (type.kind()) {
                    case DOUBLE -> type;
                    case INT, BIGINT, DECIMAL -> ColumnType.createDecimal(ColumnType.MAX_PRECISION, type.scale());
                    default -> throw createError("SUM is not defined for " + type);
                };
            default -> throw createError("an aggregate has the unknown function " + aggregate.getFunctionValue());
        };
    }

    private static void checkValid(boolean isValid, String problem) {
        if (!isValid) {
            throw createError(problem);
        }
    }

    private static MergepoolException createError(String problem) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Invalid scan request: " + problem);
    }
}
