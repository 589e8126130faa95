package io.mergepool.storage.scan;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.ScanRequest;
import java.util.Comparator;

/** Checks a {@link ScanRequest} against the rules of scan.proto. */
final class ScanRequests {
    private ScanRequests() {}

    static void validateRequest(TableSchema schema, ScanRequest request) {
        request.getColumnIndexesList().forEach(columnIndex -> getColumnType(schema, columnIndex));

        checkValid(
                request.getKeysCount() == 0 || request.getKeyRangesCount() == 0,
                "keys and key_ranges are both present");
        checkValid(request.getRowLimit() >= 0, "row_limit is negative");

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

    static ColumnType getColumnType(TableSchema schema, int columnIndex) {
        if (columnIndex < 0 || columnIndex >= schema.columns().size()) {
            throw createError("column_index=%d, but the table has %d columns"
                    .formatted(columnIndex, schema.columns().size()));
        }
        return schema.columns().get(columnIndex).type();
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
