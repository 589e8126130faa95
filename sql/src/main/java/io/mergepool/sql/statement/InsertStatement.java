package io.mergepool.sql.statement;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Volatility;
import io.mergepool.query.operator.Batches;
import io.mergepool.query.operator.Operator;
import io.mergepool.query.operator.QueryContext;
import io.mergepool.query.operator.RowCursor;
import io.mergepool.query.operator.Session;
import io.mergepool.query.value.SqlErrors;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * INSERT. A row replaces the one with the same key.
 *
 * @param columnIndexes the table column of each column of {@code source}; the other columns are NULL
 */
public record InsertStatement(
        TableDefinition table, List<Integer> columnIndexes, Operator source, Volatility volatility)
        implements SqlStatement.Update {
    /** Returns the rows of the statement for each of {@code parameterRows}. */
    public BatchIterator openRows(Session session, List<@Nullable Object[]> parameterRows) {
        return Batches.fromRows(
                new SourceRows(session, parameterRows.iterator()),
                table.schema().getColumnTypes());
    }

    private final class SourceRows implements RowCursor {
        private final Session session;
        private final Iterator<@Nullable Object[]> parameterRows;
        private final Instant startTime = QueryContext.readCurrentTime();
        private @Nullable QueryContext context;
        private RowCursor cursor = () -> null;
        private long rowCount;

        SourceRows(Session session, Iterator<@Nullable Object[]> parameterRows) {
            this.session = session;
            this.parameterRows = parameterRows;
        }

        @Override
        public @Nullable Object @Nullable [] readRow() {
            @Nullable Object[] values = cursor.readRow();
            while (values == null) {
                if (!parameterRows.hasNext()) {
                    return null;
                }
                close();
                context = new QueryContext(session, parameterRows.next(), startTime);
                cursor = source.openRows(context, Operator.NO_LIMIT);
                values = cursor.readRow();
            }
            rowCount++;
            List<Column> columns = table.schema().columns();
            @Nullable Object[] row = new Object[columns.size()];
            try {
                for (int index = 0; index < columnIndexes.size(); index++) {
                    int columnIndex = columnIndexes.get(index);
                    row[columnIndex] = RowValidator.assignValue(columns.get(columnIndex), values[index]);
                }
            } catch (MergepoolException error) {
                throw SqlErrors.addLocation("Row " + rowCount, error);
            }
            return row;
        }

        @Override
        public void close() {
            cursor.close();
            cursor = () -> null;
            if (context != null) {
                context.close();
            }
        }
    }
}
