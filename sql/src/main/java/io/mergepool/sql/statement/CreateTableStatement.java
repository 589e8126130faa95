package io.mergepool.sql.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.operator.Session;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** CREATE TABLE; {@code ignoresExisting} is IF NOT EXISTS. */
public record CreateTableStatement(
        String tableName, TableSchema schema, OptionalInt shardCount, boolean ignoresExisting)
        implements SqlStatement.Update {
    @Override
    public long executeUpdate(Session session, List<@Nullable Object[]> parameterRows, @Nullable RequestId requestId) {
        try {
            session.warehouse().createTable(session.tenantName(), tableName, schema, shardCount);
        } catch (MergepoolException error) {
            if (!ignoresExisting || error.getCode() != ErrorCode.ALREADY_EXISTS) {
                throw error;
            }
        }
        return 0;
    }
}
