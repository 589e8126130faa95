package io.mergepool.query.evaluator;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.query.vector.DictionaryMemo;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.List;

/** Evaluates an expression of one text column once for each dictionary entry that occurs, instead of for each row. */
final class DictionaryKernel implements VectorExpression {
    /** Above this size, the remembered results are discarded before the next batch. */
    private final int maxResultBytes;

    private final VectorExpression column;
    private final VectorExpression expression;
    private final DictionaryMemo memo;
    private final ColumnAppender entryResults;
    private final Batch input;
    private final ScanBuffers buffers;
    private int knownClearCount;

    /** @param expression reads the text as column 0 */
    DictionaryKernel(VectorExpression column, VectorExpression expression, ColumnType type, VectorCompiler compiler) {
        this.maxResultBytes = compiler.getMaxDictionaryResultBytes();
        this.column = column;
        this.expression = expression;
        this.memo = new DictionaryMemo(compiler.getReservation());
        this.entryResults = new ColumnAppender(type, compiler.getReservation());
        this.input = new Batch(List.of(ColumnType.VARCHAR), compiler.getReservation());
        this.buffers = compiler.createBuffers();
    }

    @Override
    public ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
        BytesVector text = (BytesVector) column.evaluateRows(batch, rows, count);
        input.setRowCount(count);
        input.setVector(0, text);
        int[] resultNumbers = memo.findResults(text, count);
        if (resultNumbers == null) {
            return expression.evaluateRows(input, Batch.ALL_ROWS, count);
        }
        // The last offset belongs to no entry, so its index can stand for NULL.
        int nullCode = text.offsets().length - 1;
        if (memo.getClearCount() != knownClearCount || entryResults.getSizeBytes() > maxResultBytes) {
            knownClearCount = memo.getClearCount();
            Arrays.fill(resultNumbers, 0, nullCode + 1, 0);
            entryResults.clearRows(true);
        }
        int[] codes = requireNonNull(text.codes());
        boolean[] nulls = text.nulls();
        int[] resultIndexes = buffers.getSelection(count);
        int[] newRows = buffers.getCodes(count);
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            int code = nulls != null && nulls[index] ? nullCode : codes[index];
            if (resultNumbers[code] == 0) {
                newRows[newCount++] = index;
                resultNumbers[code] = entryResults.getRowCount() + newCount;
            }
            resultIndexes[index] = resultNumbers[code] - 1;
        }
        if (newCount > 0) {
            entryResults.appendRows(expression.evaluateRows(input, newRows, newCount), Batch.ALL_ROWS, 0, newCount);
        }
        return new VectorColumn(entryResults.getVector()).gatherRows(resultIndexes, count, buffers);
    }
}
