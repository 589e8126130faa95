package io.mergepool.query.evaluator;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.ScanBuffers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Repeats one value. */
final class ConstantKernel implements VectorExpression {
    private final Expression.Constant constant;
    private final ScanBuffers buffers;
    private @Nullable ColumnVector vector;
    private int capacity;

    ConstantKernel(Expression.Constant constant, ScanBuffers buffers) {
        this.constant = constant;
        this.buffers = buffers;
    }

    @Override
    public ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
        if (vector == null || capacity < count) {
            capacity = Math.clamp(2L * capacity, count, Batch.MAX_ROW_COUNT);
            vector = createVector();
        }
        return vector;
    }

    private ColumnVector createVector() {
        Object value = constant.value();
        boolean[] nulls = null;
        if (value == null) {
            nulls = buffers.getNulls(capacity);
            Arrays.fill(nulls, true);
        }
        BigInteger unscaled = value instanceof BigDecimal decimal
                ? decimal.setScale(constant.type().scale(), RoundingMode.UNNECESSARY)
                        .unscaledValue()
                : null;
        if (constant.type().kind() == TypeKind.VARCHAR || (unscaled != null && unscaled.bitLength() >= Long.SIZE)) {
            byte[] data = value == null ? new byte[0] : Values.toBytes(constant.type(), value);
            return new BytesVector(data, new int[] {0, data.length}, buffers.getCodes(capacity), nulls);
        }
        long[] values = buffers.getValues(capacity);
        Arrays.fill(
                values,
                value == null ? 0 : unscaled != null ? unscaled.longValue() : Values.toLong(constant.type(), value));
        return new LongVector(values, nulls);
    }
}
