package io.mergepool.frontend.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.RequestId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
    private static final RequestId ID = RequestId.getDefaultInstance();

    private static RowBatchBuilder createRows() {
        return new RowBatchBuilder(List.of(ColumnType.BIGINT, ColumnType.VARCHAR));
    }

    private static long hashRows(RowBatch... batches) {
        IngestFingerprint fingerprint = new IngestFingerprint(
                List.of(new Column("n", ColumnType.BIGINT, true), new Column("s", ColumnType.VARCHAR, true)));
        Arrays.stream(batches).forEach(fingerprint::addRows);
        return fingerprint.computeHash(Map.of());
    }

    @Test
    void doesNotDependOnDivisionIntoBatches() {
        RowBatch rows = createRows()
                .appendUpsert(1L, null)
                .appendTombstone(2L, null)
                .appendUpsert(null, "a")
                .appendTombstone(4L, null)
                .build();

        assertThat(IntStream.range(1, rows.rowCount())
                        .mapToLong(index -> hashRows(
                                RowBatches.sliceRows(rows, 0, index),
                                RowBatches.sliceRows(rows, index, rows.rowCount() - index))))
                .containsOnly(hashRows(rows));
    }

    @Test
    void distinguishesAllPairsOfSimilarRows() {
        List<Long> numbers = Arrays.asList(null, 0L, 1L, -1L, Long.MIN_VALUE);
        List<String> texts = Arrays.asList(null, "", "\0", "a", "aa", "a".repeat(9), "a".repeat(10));
        RowBatchBuilder builder = createRows();
        numbers.forEach(number ->
                texts.forEach(text -> builder.appendUpsert(number, text).appendTombstone(number, text)));
        RowBatch rows = builder.build();

        assertThat(IntStream.range(0, rows.rowCount() * rows.rowCount())
                        .mapToLong(index -> hashRows(RowBatches.selectRows(
                                rows, new int[] {index / rows.rowCount(), index % rows.rowCount()}, 2))))
                .doesNotHaveDuplicates();
    }

    @Test
    void dependsOnlyOnValuesAndIsStableAcrossVersions() {
        boolean[] nulls = {false, true};
        RowBatch dictionaryRows = new RowBatch(
                2,
                List.of(
                        new LongVector(new long[] {7, 99}, nulls),
                        new BytesVector(new byte[] {'z', 'a'}, new int[] {0, 1, 2}, new int[] {1, 0}, nulls)),
                new boolean[2]);

        assertThat(hashRows(createRows()
                        .appendUpsert(7L, "a")
                        .appendUpsert(null, null)
                        .build()))
                .isEqualTo(hashRows(dictionaryRows))
                .isEqualTo(-2265489140031774294L);
    }

    @Test
    void hashesAStatementStablyAcrossVersions() {
        assertThat(Fingerprints.identifyStatement(
                                ID,
                                "DELETE FROM t WHERE k = ?",
                                Collections.singletonList(new Object[] {7L}),
                                new BitSet())
                        .getFingerprint())
                .isEqualTo(1242703378200373380L);
    }
}
