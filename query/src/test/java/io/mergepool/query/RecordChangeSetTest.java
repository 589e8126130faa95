package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.memory.MemoryManager;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class RecordChangeSetTest {
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());
    private static final int BATCH_ROW_COUNT = 10_000;

    private static RowBatch createBatch() {
        RowBatchBuilder builder = new RowBatchBuilder(List.of(ColumnType.BIGINT));
        for (long key = 0; key < BATCH_ROW_COUNT; key++) {
            builder.appendValues(List.of(key), false);
        }
        return builder.build();
    }

    @Test
    void retainsNoUnreservedCopyOfItsBatches() {
        Session session = new Session(
                null, null, null, MemoryManager.createUnlimited(), QueryCaller.createInternal("acme"), () -> false);
        TableDefinition table = new TableDefinition("acme", "events", 1, SCHEMA, 1, 1);
        try (RecordChangeSet changes = new RecordChangeSet(session)) {
            changes.addRows(table, createBatch());
            changes.addRows(table, createBatch());

            WeakReference<RowBatch> copy =
                    new WeakReference<>(changes.listRows().getFirst().rows());
            System.gc();

            assertThat(copy.get()).isNull();
            assertThat(changes.listRows().getFirst().rows().rowCount()).isEqualTo(2 * BATCH_ROW_COUNT);
        }
    }
}
