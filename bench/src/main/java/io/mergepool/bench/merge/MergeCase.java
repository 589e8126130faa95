package io.mergepool.bench.merge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.parquet.ForeignParquetReader;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A directory that peers/generate_merge_input.py wrote. */
final class MergeCase {
    private static final Pattern DECIMAL_TYPE = Pattern.compile("DECIMAL\\((\\d+), ?(\\d+)\\)");
    /** A sorted input becomes base files of about the size that a merge writes. */
    private static final long MAX_FILE_LOGICAL_BYTES = 128 << 20;

    private static final int SIZE_CHECK_INTERVAL_ROWS = 1 << 15;

    private final Path directory;
    private final JsonNode description;
    private final TableSchema schema;

    MergeCase(Path directory) throws IOException {
        if (!Files.isRegularFile(directory.resolve("case.json"))) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "CASE_DIRECTORY " + directory + " has no case.json; create it with peers/generate_merge_input.py");
        }
        this.directory = directory;
        this.description = readJson("case.json");
        List<String> keyNames = description
                .required("key_columns")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
        List<Column> columns = new ArrayList<>();
        for (JsonNode column : description.required("columns")) {
            String name = column.required("name").asText();
            columns.add(new Column(name, parseType(column.required("type").asText()), !keyNames.contains(name)));
        }
        List<String> names = columns.stream().map(Column::name).toList();
        this.schema =
                new TableSchema(columns, keyNames.stream().map(names::indexOf).toList(), OptionalInt.empty());
    }

    private JsonNode readJson(String fileName) throws IOException {
        return new ObjectMapper().readTree(directory.resolve(fileName).toFile());
    }

    private static ColumnType parseType(String name) {
        Matcher decimal = DECIMAL_TYPE.matcher(name);
        if (decimal.matches()) {
            return ColumnType.createDecimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
        }
        return switch (name) {
            case "BOOLEAN" -> ColumnType.BOOLEAN;
            case "INTEGER" -> ColumnType.INT;
            case "BIGINT" -> ColumnType.BIGINT;
            case "DOUBLE" -> ColumnType.DOUBLE;
            case "VARCHAR" -> ColumnType.VARCHAR;
            case "DATE" -> ColumnType.DATE;
            case "TIMESTAMP" -> ColumnType.TIMESTAMP;
            default -> throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "case.json has unknown type " + name);
        };
    }

    String getName() {
        return description.required("case").asText();
    }

    TableSchema getSchema() {
        return schema;
    }

    long readExpectedRowCount() throws IOException {
        return readJson("expected.json").required("row_count").asLong();
    }

    /**
     * Writes the sorted inputs as base files and the others as delta files.
     *
     * @param blockRowCount the rows in each block of a delta file
     */
    List<FileMetadata> convertInputs(Path targetDirectory, int blockRowCount) throws IOException {
        List<FileMetadata> inputs = new ArrayList<>();
        for (JsonNode file : description.required("files")) {
            Path path = directory.resolve(file.required("name").asText());
            try (ForeignParquetReader rows = new ForeignParquetReader(path)) {
                for (BaseFiles.Content content = readRows(rows);
                        content.rows().rowCount() > 0;
                        content = readRows(rows)) {
                    String name = "input-" + inputs.size();
                    EncodedFile converted = file.required("sorted").asBoolean()
                            ? BaseFiles.write(name, schema, content.rows(), content.sequences())
                            : encodeDelta(name, content, blockRowCount);
                    Files.write(targetDirectory.resolve(name), converted.data());
                    inputs.add(converted.metadata());
                }
            }
        }
        return inputs;
    }

    /** Reads up to one file's worth of rows, whose columns are the table's, the sequence and the tombstone flag. */
    private BaseFiles.Content readRows(ForeignParquetReader rows) {
        int columnCount = schema.columns().size();
        RowBatchBuilder builder = new RowBatchBuilder(schema.getColumnTypes());
        ColumnBuilder sequences = new ColumnBuilder(false, 0);
        while ((builder.getRowCount() % SIZE_CHECK_INTERVAL_ROWS != 0
                        || RowBatches.estimateSizeBytes(builder.build()) < MAX_FILE_LOGICAL_BYTES)
                && rows.advanceRow()) {
            List<@Nullable Object> values = new ArrayList<>(columnCount);
            while (values.size() < columnCount) {
                values.add(rows.readValue(values.size()));
            }
            sequences.appendLong((Long) Objects.requireNonNull(rows.readValue(columnCount)));
            builder.appendValues(values, Objects.equals(rows.readValue(columnCount + 1), true));
        }
        return new BaseFiles.Content(builder.build(), ((LongVector) sequences.build()).values());
    }

    private static EncodedFile encodeDelta(String name, BaseFiles.Content content, int blockRowCount) {
        RowBatch rows = content.rows();
        long firstSequence = content.sequences()[0];
        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
            if (content.sequences()[rowIndex] != firstSequence + rowIndex) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "An unsorted input needs consecutive _seq values: got %d, expected %d"
                                .formatted(content.sequences()[rowIndex], firstSequence + rowIndex));
            }
        }
        List<byte[]> blocks = new ArrayList<>();
        for (int start = 0; start < rows.rowCount(); start += blockRowCount) {
            blocks.add(BatchCodec.encode(
                    RowBatches.sliceRows(rows, start, Math.min(blockRowCount, rows.rowCount() - start))));
        }
        return DeltaFile.writeEncoded(name, blocks, firstSequence);
    }
}
