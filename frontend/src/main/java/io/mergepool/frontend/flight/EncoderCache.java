package io.mergepool.frontend.flight;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.frontend.arrow.ArrowResultEncoder;
import java.util.List;

/** The Arrow encoders of recent result schemas. Thread-safe. */
final class EncoderCache {
    private static final long MAX_TOTAL_WEIGHT = 1 << 20;
    private static final int ENTRY_WEIGHT = 64;

    /** The result of an update that is run as a query. */
    private static final List<Column> ROW_COUNT_COLUMNS = List.of(new Column("row_count", ColumnType.BIGINT, true));

    private final Cache<List<Column>, ArrowResultEncoder> encodersByColumns = Caffeine.newBuilder()
            .maximumWeight(MAX_TOTAL_WEIGHT)
            .weigher((List<Column> columns, ArrowResultEncoder encoder) ->
                    ENTRY_WEIGHT + encoder.getSchemaMessage().size())
            .executor(Runnable::run)
            .build();

    /** @param columns empty for a statement that changes a table */
    ArrowResultEncoder getEncoder(List<Column> columns) {
        return encodersByColumns.get(columns.isEmpty() ? ROW_COUNT_COLUMNS : columns, ArrowResultEncoder::new);
    }
}
