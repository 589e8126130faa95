package io.mergepool.sql.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.operator.Session;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** DROP TABLE; {@code ignoresMissing} is IF EXISTS. */
public record DropTableStatement(String tableName, boolean ignoresMissing) implements SqlStatement.Update {
    @Override
    public long executeUpdate(Session session, List<@Nullable Object[]> parameterRows, @Nullable RequestId requestId) {
        try {
            session.warehouse().dropTable(session.tenantName(), tableName);
        } catch (MergepoolException error) {
            if (!ignoresMissing || error.getCode() != ErrorCode.NOT_FOUND) {
                throw error;
            }
        }
        return 0;
    }
}
