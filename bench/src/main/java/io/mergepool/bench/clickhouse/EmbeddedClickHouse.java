package io.mergepool.bench.clickhouse;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.jspecify.annotations.Nullable;

/** ClickHouse in this process, for analytical queries with FINAL. One thread may query while another inserts. */
public final class EmbeddedClickHouse implements AutoCloseable {
    /** The others are ClickHouse's defaults. The last three give the results of standard SQL. */
    private static final String QUERY_SETTINGS =
            "final = 1, max_threads = %1$d, max_final_threads = %1$d, output_format_arrow_compression_method = 'none', "
                    + "join_use_nulls = 1, group_by_use_nulls = 1, aggregate_functions_null_for_empty = 1";

    private final ChdbLibrary library;
    private final BufferAllocator allocator;
    private final MemorySegment queryConnection;
    private final MemorySegment insertConnection;

    public EmbeddedClickHouse(Path libraryFile, Path dataDirectory, int threadCount, BufferAllocator allocator)
            throws IOException {
        ClickHouseSettings settings = ClickHouseSettings.readDefaults(Map.of());
        this.library = new ChdbLibrary(
                libraryFile,
                dataDirectory,
                Files.writeString(
                        Files.createDirectories(dataDirectory).resolve("config.xml"),
                        settings.formatServerConfiguration()));
        this.allocator = allocator;
        this.queryConnection = library.openConnection(QUERY_SETTINGS.formatted(threadCount));
        this.insertConnection = library.openConnection(settings.formatAssignments("insert"));
    }

    public List<List<@Nullable Object>> queryRows(String sql) {
        byte[] stream = library.runQuery(queryConnection, sql);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        try (ArrowStreamReader reader = new ArrowStreamReader(new ByteArrayInputStream(stream), allocator)) {
            while (stream.length > 0 && reader.loadNextBatch()) {
                VectorSchemaRoot batch = reader.getVectorSchemaRoot();
                for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
                    rows.add(new ArrayList<>());
                    for (FieldVector vector : batch.getFieldVectors()) {
                        rows.getLast().add(vector.isNull(rowIndex) ? null : readValue(vector, rowIndex));
                    }
                }
            }
            return rows;
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot parse the result of " + sql, error);
        }
    }

    private static Object readValue(FieldVector vector, int rowIndex) {
        return switch (vector) {
            case BaseIntVector integers -> integers.getValueAsLong(rowIndex);
            case DateDayVector dates -> LocalDate.ofEpochDay(dates.get(rowIndex));
            case VarCharVector _ -> String.valueOf(vector.getObject(rowIndex));
            default -> requireNonNull(vector.getObject(rowIndex));
        };
    }

    /** Matches the columns of {@code rows} by name. */
    public void insertRows(String tableName, VectorSchemaRoot rows) {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        try (ArrowStreamWriter writer = new ArrowStreamWriter(rows, null, stream)) {
            writer.writeBatch();
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot encode rows of table " + tableName, error);
        }
        library.insertRows(insertConnection, "INSERT INTO " + tableName, stream.toByteArray());
    }

    @Override
    public void close() {
        library.closeConnections();
    }
}
