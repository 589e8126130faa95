package io.mergepool.frontend;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Any;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.frontend.arrow.ArrowResultEncoder;
import io.mergepool.frontend.arrow.ArrowStreamDecoder;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.operator.QueryContext;
import io.mergepool.query.operator.Session;
import io.mergepool.sql.plan.StatementPlanner;
import io.mergepool.sql.statement.CreateTableStatement;
import io.mergepool.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import org.apache.arrow.flight.sql.impl.FlightSql;

/** Runs typical statements without a real table, to load classes and to let Calcite generate its metadata handlers. */
final class WarmUp {
    private static final String DEFINITION =
            "CREATE TABLE t (d DATE, k BIGINT, s VARCHAR, n DECIMAL(12, 2), x DOUBLE, b BOOLEAN, u TIMESTAMP, i INT, PRIMARY KEY (d, k))";

    private static final List<String> STATEMENTS = List.of(
            "SELECT * FROM t WHERE d = ? AND k = ?",
            "SELECT * FROM t WHERE (d, k) >= (?, ?) ORDER BY d, k LIMIT 10",
            "SELECT count(*), sum(n), avg(i) FROM t WHERE d = DATE '2000-01-01' AND s IN ('a', 'b') AND x IS NULL",
            "SELECT s, count(*), sum(i), max(u) FROM t WHERE d >= ? AND b = TRUE GROUP BY s HAVING min(x) > 0 ORDER BY s",
            "SELECT t.k FROM t JOIN t AS other ON t.k = other.i WHERE t.n > (SELECT max(n) FROM t)",
            "INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            "UPDATE t SET n = n + 1, s = ? WHERE d = ? AND k = ?",
            "DELETE FROM t WHERE s = 'a'");

    private static final String CONSTANT_QUERY =
            "SELECT 1, 1.5, 1e0, 'a', TRUE, DATE '2000-01-01', TIMESTAMP '2000-01-01 00:00:00', CAST(NULL AS BIGINT)";

    private WarmUp() {}

    static void runStatements(Session session) {
        CreateTableStatement definition = (CreateTableStatement) planStatement(DEFINITION, Optional.empty());
        Optional<TableDefinition> table = Optional.of(new TableDefinition("", "t", 1, definition.schema(), 1));
        STATEMENTS.forEach(sql -> planStatement(sql, table));
        SqlStatement.Query query = (SqlStatement.Query) planStatement(CONSTANT_QUERY, table);
        ArrowResultEncoder encoder = new ArrowResultEncoder(query.columns());
        ArrowStreamDecoder decoder = new ArrowStreamDecoder();
        decoder.decodeMessage(encoder.getSchemaData());
        try (QueryContext context = new QueryContext(session, Expression.EMPTY_ROW);
                BatchIterator result = query.openResult(context)) {
            encoder.encodeBatch(requireNonNull(result.readBatch())).forEachRemaining(decoder::decodeMessage);
        }
        // Packing a message builds the descriptors of its whole .proto file.
        var _ = List.of(
                Any.pack(FlightSql.CommandStatementIngest.getDefaultInstance()),
                Any.pack(StatementHandle.getDefaultInstance()));
    }

    private static SqlStatement planStatement(String sql, Optional<TableDefinition> table) {
        return StatementPlanner.planStatement(
                        sql, name -> table.filter(found -> found.name().equals(name)))
                .statement();
    }
}
