package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A delta file with one large write, which may precede ADD COLUMN statements. */
@SlowTest
final class LargeBlockTest {
    private final InMemoryEnvironment environment = new InMemoryEnvironment();

    private static TableSchema createSchema(int columnCount) {
        List<Column> columns = new ArrayList<>(List.of(new Column("id", ColumnType.BIGINT, false)));
        while (columns.size() < columnCount) {
            columns.add(new Column(
                    "c" + columns.size(), columns.size() % 2 == 0 ? ColumnType.VARCHAR : ColumnType.DOUBLE, true));
        }
        return new TableSchema(columns, List.of(0), OptionalInt.empty());
    }

    private static RowBatch createKeys(int rowCount) {
        return new RowBatch(
                rowCount, List.of(new LongVector(LongStream.range(0, rowCount).toArray(), null)), null);
    }

    private FileMetadata writeDelta(int rowCount) {
        return environment.addFile(
                DeltaFile.writeEncoded("delta", List.of(BatchCodec.encode(createKeys(rowCount))), 1));
    }

    @ParameterizedTest
    @CsvSource({"1000000, 1", "50000, 300"})
    void readsBlocksOfBoundedSize(int rowCount, int columnCount) {
        DeltaReader reader = new DeltaReader(
                List.of(writeDelta(rowCount)), createSchema(columnCount).getColumnTypes(), environment);
        long nextSequence = 1;
        for (DeltaReader.Block block = reader.readBlock(); block != null; block = reader.readBlock()) {
            assertThat(block.firstSequence()).isEqualTo(nextSequence);
            assertThat(block.getRowCount()).isLessThanOrEqualTo(65_536);
            assertThat(block.batch().estimateLogicalBytes()).isLessThanOrEqualTo(16 << 20);
            nextSequence += block.getRowCount();
            reader.releaseBlocks();
        }
        assertThat(nextSequence).isEqualTo(rowCount + 1);
    }

    @Test
    void mergesDividedBlock(@TempDir Path spillDirectory) {
        TableSchema schema = createSchema(3);
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(schema.toMessage())
                .addInputs(writeDelta(300_000))
                .build();

        Checkpoint result =
                new Merger(specification, Checkpoint.getDefaultInstance(), "a-", spillDirectory, environment).run();

        assertThat(result.getOutputsCount()).isEqualTo(1);
        BaseFiles.Content content =
                BaseFiles.read(environment.files.get(result.getOutputs(0).getName()), schema);
        assertThat(content.sequences())
                .isEqualTo(LongStream.rangeClosed(1, 300_000).toArray());
        assertThat(((LongVector) content.rows().columns().getFirst()).values())
                .isEqualTo(LongStream.range(0, 300_000).toArray());
        assertThat(RowBatches.countFlags(content.rows().columns().getLast().nulls(), 300_000))
                .isEqualTo(300_000);
    }
}
