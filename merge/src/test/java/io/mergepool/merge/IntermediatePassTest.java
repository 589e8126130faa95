package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.MergeSpecification;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Merges of eight files with a budget for two at a time. */
final class IntermediatePassTest {
    private static final int FILE_COUNT = 8;
    private static final int FILE_ROW_COUNT = 100;
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.BIGINT, false), new Column("version", ColumnType.BIGINT, false)),
            List.of(0),
            OptionalInt.empty());

    @TempDir
    Path spillDirectory;

    private final InMemoryEnvironment environment = new InMemoryEnvironment();

    /** The highest version of key k is in file k mod FILE_COUNT. */
    private MergeSpecification.Builder writeFiles(long keyOffsetPerFile) {
        environment.budget = new MergeBudget(0, Long.MAX_VALUE);
        MergeSpecification.Builder specification =
                MergeSpecification.newBuilder().setSchema(SCHEMA.toMessage());
        for (long fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
            RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
            for (long id = 0; id < FILE_ROW_COUNT; id++) {
                rows.appendUpsert(fileIndex * keyOffsetPerFile + id, id % FILE_COUNT == fileIndex ? 1L : 0L);
            }
            long[] sequences = LongStream.rangeClosed(fileIndex * FILE_ROW_COUNT + 1, (fileIndex + 1) * FILE_ROW_COUNT)
                    .toArray();
            specification.addInputs(
                    environment.addFile(BaseFiles.write("input-" + fileIndex, SCHEMA, rows.build(), sequences)));
        }
        return specification;
    }

    private Checkpoint runMerge(MergeSpecification.Builder specification) {
        return new Merger(specification.build(), Checkpoint.getDefaultInstance(), "", spillDirectory, environment)
                .run();
    }

    @Test
    void passesKeepHighestVersionAndCountEveryRow() {
        MergeSpecification.Builder specification = writeFiles(0).setOrdersByVersion(true);
        specification
                .getSchemaBuilder()
                .getVersioningBuilder()
                .setColumnIndex(1)
                .setTombstoneRetentionSeconds(60);

        Checkpoint result = runMerge(specification);

        assertThat(environment.intermediateRowCount).isPositive();
        assertThat(result.getSupersededRowCount()).isEqualTo((FILE_COUNT - 1) * FILE_ROW_COUNT);
        assertThat(BaseFiles.read(environment.files.get(result.getOutputs(0).getName()), SCHEMA)
                        .sequences())
                .isEqualTo(LongStream.range(0, FILE_ROW_COUNT)
                        .map(id -> id % FILE_COUNT * FILE_ROW_COUNT + id + 1)
                        .toArray());
        assertThat(environment.acquiredBuffers).isEmpty();
    }

    @Test
    void filesWithDisjointKeysNeedNoPass() {
        Checkpoint result = runMerge(writeFiles(FILE_ROW_COUNT));

        assertThat(environment.intermediateRowCount).isZero();
        assertThat(result.getOutputsList())
                .singleElement()
                .matches(output -> output.getRowCount() == FILE_COUNT * FILE_ROW_COUNT);
    }
}
