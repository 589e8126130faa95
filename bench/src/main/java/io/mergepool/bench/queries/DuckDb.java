package io.mergepool.bench.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** An embedded DuckDB database in a file, which generates the tables and gives the expected answers. */
final class DuckDb implements AutoCloseable {
    private final String url;
    private final Connection connection;

    DuckDb(Path file, int threadCount) throws SQLException {
        url = "jdbc:duckdb:" + file;
        connection = openConnection();
        executeStatement("SET autoinstall_known_extensions = false");
        executeStatement("SET threads = " + threadCount);
    }

    private Connection openConnection() throws SQLException {
        return DriverManager.getConnection(url);
    }

    void executeStatement(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Returns the CREATE TABLE statement of each table, by its name. */
    Map<String, String> generateTables(BigDecimal scale) throws IOException, SQLException {
        executeStatement("SET VARIABLE scale = " + scale.toPlainString());
        Map<String, List<String>> sections = SqlScript.readSections("tables.sql");
        executeStatement(String.join(";", sections.remove("macros")));
        for (Map.Entry<String, List<String>> table : sections.entrySet()) {
            // DuckDB's own TPC-H tables have no primary keys either.
            executeStatement(table.getValue().getFirst().replaceFirst(",\\s+PRIMARY KEY .*", ")"));
            executeStatement(
                    "INSERT INTO " + table.getKey() + " " + table.getValue().getLast());
        }
        executeStatement("CHECKPOINT");
        return Maps.transformValues(sections, List::getFirst);
    }

    List<List<@Nullable Object>> queryRows(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<List<@Nullable Object>> rows = new ArrayList<>();
            int columnCount = result.getMetaData().getColumnCount();
            while (result.next()) {
                rows.add(new ArrayList<>(columnCount));
                for (int column = 1; column <= columnCount; column++) {
                    rows.getLast().add(result.getObject(column));
                }
            }
            return rows;
        }
    }

    /** Fills {@code batch} with the leading columns of a result without NULLs. Thread-safe. */
    void readBatch(String sql, VectorSchemaRoot batch) throws SQLException {
        try (Connection reader = openConnection();
                Statement statement = reader.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            List<FieldVector> vectors = batch.getFieldVectors();
            int rowIndex = 0;
            for (; rows.next(); rowIndex++) {
                for (int column = 1; column <= vectors.size(); column++) {
                    switch (vectors.get(column - 1)) {
                        case BaseIntVector vector -> vector.setWithPossibleTruncate(rowIndex, rows.getLong(column));
                        case BitVector vector -> vector.setSafe(rowIndex, rows.getBoolean(column) ? 1 : 0);
                        case DecimalVector vector ->
                            vector.setSafe(
                                    rowIndex,
                                    rows.getBigDecimal(column)
                                            .movePointRight(vector.getScale())
                                            .longValueExact());
                        case DateDayVector vector ->
                            vector.setSafe(rowIndex, (int) ((LocalDate) rows.getObject(column)).toEpochDay());
                        case FieldVector vector ->
                            ((VarCharVector) vector)
                                    .setSafe(rowIndex, rows.getString(column).getBytes(UTF_8));
                    }
                }
            }
            batch.setRowCount(rowIndex);
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
