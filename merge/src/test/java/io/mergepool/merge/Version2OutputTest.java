package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.3.0 reads only RLE booleans, and definition levels that are one run. */
final class Version2OutputTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.BIGINT, false), new Column("flag", ColumnType.BOOLEAN, true)),
            List.of(0),
            OptionalInt.empty());

    @TempDir
    Path spillDirectory;

    @ParameterizedTest
    @CsvSource({"true, RLE, 130", "false, PLAIN, 20"})
    void writesTheEncodingsOfTheRequestedVersion(
            boolean writesVersion2, Encoding expectedEncoding, int expectedLevelsLength) throws IOException {
        RowBatchBuilder builder = new RowBatchBuilder(SCHEMA.getColumnTypes());
        for (long id = 0; id < 1024; id++) {
            builder.appendValues(Arrays.asList(id, id % 256 == 0 ? id == 0 : null), false);
        }
        RowBatch rows = builder.build();
        InMemoryEnvironment environment = new InMemoryEnvironment();
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(SCHEMA.toMessage())
                .addInputs(environment.addFile(DeltaFile.write("delta", SCHEMA, List.of(rows), 1)))
                .setWritesVersion2Files(writesVersion2)
                .build();

        FileMetadata output = new Merger(
                        specification, Checkpoint.getDefaultInstance(), "", spillDirectory, environment)
                .run()
                .getOutputs(0);

        byte[] data = environment.files.get(output.getName());
        BaseFileReader reader = BaseFileReader.open(RandomAccessSource.wrap(data), SCHEMA);
        BaseFileReader.ByteRange page = reader.getPagesRange(1, 0, 1);
        DataPageHeaderV2 header = Util.readPageHeader(
                        new ByteArrayInputStream(data, (int) page.offset(), page.length()))
                .getData_page_header_v2();
        assertThat(header.encoding).isEqualTo(expectedEncoding);
        assertThat(header.definition_levels_byte_length).isEqualTo(expectedLevelsLength);
        assertThat(output.getKeyIndexOffset()).isPositive();
        assertThat(reader.hasKeyIndex()).isEqualTo(!writesVersion2);
        assertThat(RowBatches.toObjects(BaseFiles.read(data, SCHEMA).rows(), SCHEMA.getColumnTypes()))
                .isEqualTo(RowBatches.toObjects(rows, SCHEMA.getColumnTypes()));
    }
}
