package io.mergepool.query.pipeline;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.task.Task;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.vector.ArrayLimits;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.StringEncoder;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Rows with random access: one vector for each column, in its physical form. Immutable. */
public record RowStore(List<ColumnType> types, List<ColumnVector> columns, int rowCount) {
    /** Copies {@code rows} to memory that is reserved from {@code memory}, and releases them. */
    public static RowStore concatenateRows(MaterializedRows rows, MemoryReservation memory, TaskGroup tasks) {
        int rowCount = ArrayLimits.checkLength(rows.countRows());
        ColumnVector[] columns = new ColumnVector[rows.types().size()];
        AtomicInteger nextColumnIndex = new AtomicInteger();
        tasks.runTasks(Math.clamp(columns.length, 1, tasks.computeWorkerCount(rowCount)), rowCount, _ -> new Task() {
            private @Nullable ColumnWriter writer;

            @Override
            public boolean runStep() {
                if (writer == null) {
                    int columnIndex = nextColumnIndex.getAndIncrement();
                    writer =
                            columnIndex < columns.length ? new ColumnWriter(rows, columnIndex, rowCount, memory) : null;
                    return writer != null;
                }
                if (!writer.copyNextBatch()) {
                    columns[writer.columnIndex] = writer.getVector();
                    writer = null;
                }
                return true;
            }
        });
        rows.releaseRows();
        return new RowStore(rows.types(), List.of(columns), rowCount);
    }

    /** Sets the columns of {@code target} from {@code firstColumnIndex} on to the rows of {@code selection}. */
    public void selectRows(int[] selection, Batch target, int firstColumnIndex) {
        for (int index = 0; index < columns.size(); index++) {
            target.setPage(firstColumnIndex + index, new VectorColumn(columns.get(index)), selection);
        }
    }

    /** Builds one column. Byte strings that mostly arrive with small dictionaries get one dictionary. */
    private static final class ColumnWriter {
        final int columnIndex;
        private final Iterator<RowBatch> batches;
        private final boolean @Nullable [] nulls;
        private final ScanBuffers scratch = new ScanBuffers();
        private long @Nullable [] values;
        private @Nullable StringEncoder encoder;

        /** Codes if there is an encoder, and otherwise offsets. */
        private int[] indexes = new int[0];

        private byte[] data = new byte[0];
        private int position;

        ColumnWriter(MaterializedRows rows, int columnIndex, int rowCount, MemoryReservation memory) {
            this.columnIndex = columnIndex;
            this.batches = rows.batches().iterator();
            boolean hasNulls = false;
            boolean hasCodes = false;
            long dataLength = 0;
            for (RowBatch batch : rows.batches()) {
                ColumnVector column = batch.columns().get(columnIndex);
                hasNulls |= column.nulls() != null;
                if (column instanceof BytesVector strings) {
                    hasCodes |= strings.codes() != null;
                    dataLength += strings.codes() == null ? strings.offsets()[batch.rowCount()] : 0;
                }
            }
            memory.reserveBytes(hasNulls ? rowCount : 0);
            nulls = hasNulls ? new boolean[rowCount] : null;
            if (!rows.types().get(columnIndex).isBytes()) {
                memory.reserveBytes((long) Long.BYTES * rowCount);
                values = new long[rowCount];
            } else {
                memory.reserveBytes((long) Integer.BYTES * rowCount + (hasCodes ? 0 : dataLength));
                indexes = new int[rowCount + 1];
                encoder = hasCodes ? new StringEncoder(memory::reserveBytes) : null;
                data = new byte[hasCodes ? 0 : ArrayLimits.checkLength(dataLength)];
            }
        }

        boolean copyNextBatch() {
            if (!batches.hasNext()) {
                return false;
            }
            RowBatch batch = batches.next();
            int count = batch.rowCount();
            ColumnVector column = batch.columns().get(columnIndex);
            boolean[] flags = column.nulls();
            if (nulls != null && flags != null) {
                System.arraycopy(flags, 0, nulls, position, count);
            }
            if (values != null) {
                System.arraycopy(((LongVector) column).values(), 0, values, position, count);
            } else if (encoder != null) {
                long[] codes = scratch.getValues(count);
                encoder.encodeRows((BytesVector) column, count, codes);
                for (int index = 0; index < count; index++) {
                    indexes[position + index] = (int) codes[index];
                }
            } else {
                BytesVector strings = (BytesVector) column;
                int dataStart = indexes[position];
                System.arraycopy(strings.data(), 0, data, dataStart, strings.offsets()[count]);
                for (int index = 1; index <= count; index++) {
                    indexes[position + index] = dataStart + strings.offsets()[index];
                }
            }
            position += count;
            return true;
        }

        ColumnVector getVector() {
            if (values != null) {
                return new LongVector(values, nulls);
            }
            return encoder != null ? encoder.decodeRows(indexes, nulls) : new BytesVector(data, indexes, null, nulls);
        }
    }
}
