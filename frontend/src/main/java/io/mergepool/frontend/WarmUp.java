package io.mergepool.frontend;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Any;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.frontend.arrow.ArrowResultEncoder;
import io.mergepool.frontend.arrow.ArrowStreamDecoder;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.sql.bind.Catalog;
import io.mergepool.sql.bind.StatementPlanner;
import io.mergepool.sql.parse.ParsedStatement;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.arrow.flight.sql.impl.FlightSql;

/** Runs typical statements without a real table, to load their classes. */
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
            "SELECT 1, 1.5, 1::DOUBLE, 'a', TRUE, DATE '2000-01-01', TIMESTAMP '2000-01-01 00:00:00', CAST(NULL AS BIGINT)";

    private WarmUp() {}

    static void runStatements(Session session) {
        StatementSyntax.CreateTable definition = (StatementSyntax.CreateTable)
                SqlParser.parseStatement(DEFINITION).syntax();
        Catalog catalog = new SingleTableCatalog(new TableDefinition("", "t", 1, definition.schema(), 1));
        STATEMENTS.forEach(sql -> planStatement(sql, catalog));
        StatementPlan.Query query = (StatementPlan.Query) planStatement(CONSTANT_QUERY, catalog);
        ArrowResultEncoder encoder = new ArrowResultEncoder(query.columns());
        ArrowStreamDecoder decoder = new ArrowStreamDecoder();
        decoder.decodeMessage(encoder.getSchemaData());
        try (BatchIterator result = session.executeQuery(query.plan(), CONSTANT_QUERY)) {
            encoder.encodeBatch(requireNonNull(result.readBatch())).forEachRemaining(decoder::decodeMessage);
        }
        // Packing a message builds the descriptors of its whole .proto file.
        var _ = List.of(
                Any.pack(FlightSql.CommandStatementIngest.getDefaultInstance()),
                Any.pack(StatementHandle.getDefaultInstance()));
    }

    private static StatementPlan planStatement(String sql, Catalog catalog) {
        ParsedStatement statement = SqlParser.parseStatement(sql);
        return StatementPlanner.planStatement(
                statement, catalog, Collections.singletonList(new Object[statement.parameterCount()]), Instant.EPOCH);
    }

    private record SingleTableCatalog(TableDefinition definition) implements Catalog {
        @Override
        public Optional<TableDefinition> findTable(String tableName) {
            return Optional.of(definition);
        }

        @Override
        public List<TableDefinition> listTables() {
            return List.of(definition);
        }

        @Override
        public TableStatistics getStatistics(TableDefinition table) {
            return new TableStatistics(0, Map.of());
        }
    }
}
