package io.mergepool.query.evaluator;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;

/** Applies a {@link ValueTest} to the result of an expression. */
record TestKernel(VectorExpression input, ValueTest test, ScanBuffers buffers)
        implements VectorExpression, VectorPredicate {
    @Override
    public int selectRows(Batch batch, int[] rows, int count, int[] target) {
        return test.selectRows(input.evaluateRows(batch, rows, count), rows, count, target);
    }

    @Override
    public ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
        ColumnVector values = input.evaluateRows(batch, rows, count);
        int[] positions = buffers.getSelection(count);
        int matchCount = test.selectRows(values, Batch.ALL_ROWS, count, positions);
        long[] results = buffers.getValues(count);
        Arrays.fill(results, 0, count, 0);
        for (int index = 0; index < matchCount; index++) {
            results[positions[index]] = 1;
        }
        return new LongVector(results, test instanceof NullTest ? null : values.nulls());
    }
}
