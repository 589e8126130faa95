package io.mergepool.storage.scan;

import io.mergepool.format.TableSchema;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ScanRequest;
import java.util.ArrayList;
import java.util.List;

/** What the readers of one scan's files and chunks share. For one thread at a time. */
final class ScanContext {
    final ScanRequest request;
    final List<ColumnPredicate> predicates;

    /** The columns that a scan reads for a row before it goes on to the next window. */
    final List<Integer> windowColumnIndexes;

    /** Receive a whole page while it is decoded. */
    final ScanBuffers decodeBuffers = new ScanBuffers();

    ScanContext(ScanRequest request, TableSchema schema) {
        this.request = request;
        this.predicates = request.getFiltersList().stream()
                .map(filter -> new ColumnPredicate(filter, schema))
                .toList();
        this.windowColumnIndexes = new ArrayList<>();
        predicates.forEach(predicate -> windowColumnIndexes.add(predicate.columnIndex));
        // An ordered scan reads its projection later, and only for the rows that it returns.
        if (!request.getIsOrdered() || request.getKeysCount() > 0) {
            windowColumnIndexes.addAll(request.getColumnIndexesList());
            for (Aggregate aggregate : request.getAggregatesList()) {
                if (aggregate.getFunction() != Aggregate.Function.COUNT_ROWS) {
                    windowColumnIndexes.add(aggregate.getColumnIndex());
                }
            }
        }
    }

    /** Returns whether the scan filters or aggregates a column that it reads. An export must not fill the page cache. */
    boolean isEvaluatedColumn(int columnIndex) {
        return request.getIsAggregation()
                || predicates.stream().anyMatch(predicate -> predicate.columnIndex == columnIndex);
    }
}
