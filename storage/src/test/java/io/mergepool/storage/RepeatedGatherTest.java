package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.scan.PageFilter;
import io.mergepool.storage.scan.ScanBuffers;
import io.mergepool.storage.scan.ScanContext;
import io.mergepool.storage.scan.ScanSplits;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A query that returns one column many times gathers the same rows of its page for each result column. */
final class RepeatedGatherTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("k", ColumnType.BIGINT, false), new Column("text", ColumnType.VARCHAR, true)),
            List.of(0),
            OptionalInt.empty());

    @Test
    void sharesLargeValueOfSparseWindow() {
        // So many distinct values get no dictionary, which the reads would share anyway.
        String value = "1" + "x".repeat(10_000);
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        for (long key = 1; key <= 40; key++) {
            rows.appendUpsert(key, key + value.substring(1));
        }
        InMemoryFileCache cache = new InMemoryFileCache();
        FileMetadata file = cache.addFile(BaseFiles.write(
                "base", SCHEMA, rows.build(), LongStream.rangeClosed(1, 40).toArray()));
        ScanRequest request = ScanRequest.newBuilder().addColumnIndexes(1).build();
        Set<byte[]> arrays = Sets.newIdentityHashSet();

        try (ShardTable table = ShardTable.open(SCHEMA, List.of(file), cache);
                ShardSnapshot snapshot = table.acquireSnapshot()) {
            ColumnPage page = ScanSplits.listSplits(List.of(snapshot), request)
                    .getFirst()
                    .readWindows(new ScanContext(request, PageFilter.NONE, null, false, _ -> {}))
                    .next()
                    .getPage(1);
            for (int index = 0; index < 100; index++) {
                BytesVector strings = (BytesVector) page.gatherRows(new int[] {0}, 1, new ScanBuffers());
                int length = strings.getEnd(0) - strings.getStart(0);
                assertThat(new String(strings.data(), strings.getStart(0), length, StandardCharsets.UTF_8))
                        .isEqualTo(value);
                arrays.add(strings.data());
            }
        }

        assertThat(arrays.size()).isLessThanOrEqualTo(2);
    }
}
