package io.mergepool.query.evaluator;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.vector.Batch;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Chooses a kernel for each node of an expression. {@link CallKernel} computes what has no faster one. */
public final class VectorCompiler {
    private static final int MAX_DICTIONARY_RESULT_BYTES = 4 << 20;

    /** Each of this many text calls in a condition may hold several MiB. */
    private static final int MAX_SEPARATELY_SLICED_CALL_COUNT = 4;

    private final LongConsumer reserveBytes;
    /** The size of the results that each {@link DictionaryKernel} remembers, or 0 for no such kernel. */
    private final int maxDictionaryResultBytes;
    /** Where the kernels record errors, or null if they throw them. */
    private final @Nullable RowErrors rowErrors;

    /** @param reserveBytes is called before a kernel's buffers grow */
    public VectorCompiler(LongConsumer reserveBytes) {
        this(reserveBytes, MAX_DICTIONARY_RESULT_BYTES, null);
    }

    private VectorCompiler(LongConsumer reserveBytes, int maxDictionaryResultBytes, @Nullable RowErrors rowErrors) {
        this.reserveBytes = reserveBytes;
        this.maxDictionaryResultBytes = maxDictionaryResultBytes;
        this.rowErrors = rowErrors;
    }

    VectorCompiler withRowErrors(@Nullable RowErrors otherRowErrors) {
        return new VectorCompiler(reserveBytes, maxDictionaryResultBytes, otherRowErrors);
    }

    @Nullable
    RowErrors getRowErrors() {
        return rowErrors;
    }

    LongConsumer getReservation() {
        return reserveBytes;
    }

    int getMaxDictionaryResultBytes() {
        return maxDictionaryResultBytes;
    }

    ScanBuffers createBuffers() {
        return new ScanBuffers(reserveBytes);
    }

    public VectorExpression compileExpression(Expression expression) {
        return switch (expression) {
            case Expression.ColumnReference column -> compileColumn(column.index());
            case Expression.Constant constant -> new ConstantKernel(constant, createBuffers());
            case Expression.Call call -> compileCall(call);
        };
    }

    private VectorExpression compileColumn(int columnIndex) {
        ScanBuffers buffers = createBuffers();
        return (batch, rows, count) -> count == batch.getRowCount()
                ? batch.getCompactColumn(columnIndex)
                : batch.gatherRows(columnIndex, rows, count, buffers);
    }

    private VectorExpression compileCall(Expression.Call call) {
        ValueTests.TestedValue tested = ValueTests.findTest(call, reserveBytes);
        if (tested != null) {
            return new TestKernel(compileExpression(tested.value()), tested.test(), createBuffers());
        }
        // An error is recorded for a row of the batch, not for an entry of a dictionary.
        Expression.ColumnReference column =
                maxDictionaryResultBytes > 0 && (rowErrors == null || !Expressions.canFail(call))
                        ? findOnlyTextColumn(call)
                        : null;
        if (column != null) {
            Expression ofEntry =
                    Expressions.replaceColumns(call, _ -> new Expression.ColumnReference(0, column.type()));
            return new DictionaryKernel(
                    compileColumn(column.index()),
                    new VectorCompiler(reserveBytes, 0, null).compileExpression(ofEntry),
                    call.type(),
                    this);
        }
        ColumnType firstType = call.arguments().getFirst().type();
        return switch (call.function()) {
            case AND, OR -> new ConnectiveKernel(call, this);
            case GREATEST, LEAST, POWER, DATE_DIFF, TIMESTAMP_DIFF -> new LongPairKernel(call, this);
            case TRY, ERROR_OF -> new TryKernel(call, this);
            case RAISE_IF -> new RaiseKernel(call, this);
            case CASE, COALESCE -> new ConditionalKernel(call, this);
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> new ComparisonKernel(call, this);
            case ADD,
                    CHECKED_ADD,
                    SUBTRACT,
                    MULTIPLY,
                    CHECKED_MULTIPLY,
                    STICKY_MULTIPLY,
                    DIVIDE,
                    CHECKED_DIVIDE,
                    STICKY_DIVIDE,
                    REMAINDER ->
                call.type().kind() == TypeKind.DOUBLE
                        ? new DoubleArithmeticKernel(call, this)
                        : new ExactArithmeticKernel(call, this);
            default ->
                firstType.kind() == TypeKind.VARCHAR ? new TextKernel(call, this) : new LongFunctionKernel(call, this);
        };
    }

    private static Expression.@Nullable ColumnReference findOnlyTextColumn(Expression expression) {
        Set<Expression.ColumnReference> columns = new HashSet<>();
        Expressions.visitColumns(expression, columns::add);
        return columns.size() == 1 && columns.iterator().next().type().kind() == TypeKind.VARCHAR
                ? columns.iterator().next()
                : null;
    }

    public VectorPredicate compilePredicate(Expression condition) {
        int callCount = TextVolume.countTextCalls(condition);
        if (callCount <= MAX_SEPARATELY_SLICED_CALL_COUNT) {
            return compileOperands(condition, this::sliceRows);
        }
        // Each operand of AND and OR has its own buffers, so all calls share one slice size and one budget. A buffer
        // grows by doubling.
        VectorCompiler compiler = new VectorCompiler(reserveBytes, maxDictionaryResultBytes / 2 / callCount, rowErrors);
        return sliceRows(condition, compiler.compileOperands(condition, (_, predicate) -> predicate));
    }

    private VectorPredicate sliceRows(Expression condition, VectorPredicate predicate) {
        return TextVolume.hasTextCall(condition)
                ? new SlicedPredicate(predicate, new TextVolume(List.of(condition)), reserveBytes)
                : predicate;
    }

    /** @param decorator is applied to each operand that is neither AND nor OR */
    private VectorPredicate compileOperands(
            Expression condition, BiFunction<Expression, VectorPredicate, VectorPredicate> decorator) {
        if (condition instanceof Expression.Call call
                && (call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR)) {
            List<VectorPredicate> operands = call.arguments().stream()
                    .map(operand -> compileOperands(operand, decorator))
                    .toList();
            return call.function() == ScalarFunction.AND
                    ? new Conjunction(operands)
                    : new Disjunction(operands, createBuffers());
        }
        VectorExpression kernel = compileExpression(condition);
        return decorator.apply(
                condition,
                kernel instanceof VectorPredicate test
                        ? test
                        : new TestKernel(kernel, new RangeTest(1, 1, false, false), createBuffers()));
    }

    private record Conjunction(List<VectorPredicate> operands) implements VectorPredicate {
        @Override
        public int selectRows(Batch batch, int[] rows, int count, int[] target) {
            int keptCount = operands.getFirst().selectRows(batch, rows, count, target);
            for (int index = 1; index < operands.size() && keptCount > 0; index++) {
                keptCount = operands.get(index).selectRows(batch, target, keptCount, target);
            }
            return keptCount;
        }
    }

    private record Disjunction(List<VectorPredicate> operands, ScanBuffers buffers) implements VectorPredicate {
        @Override
        public int selectRows(Batch batch, int[] rows, int count, int[] target) {
            boolean[] isMatched = buffers.getNulls(batch.getRowCount());
            Arrays.fill(isMatched, false);
            int[] matchedRows = buffers.getCodes(count);
            int[] remainingRows = buffers.getSelection(count);
            System.arraycopy(rows, 0, remainingRows, 0, count);
            int remainingCount = count;
            for (int operandIndex = 0; operandIndex < operands.size() && remainingCount > 0; operandIndex++) {
                int matchedCount =
                        operands.get(operandIndex).selectRows(batch, remainingRows, remainingCount, matchedRows);
                for (int index = 0; index < matchedCount; index++) {
                    isMatched[matchedRows[index]] = true;
                }
                if (matchedCount > 0 && operandIndex < operands.size() - 1) {
                    remainingCount = selectByMatch(isMatched, false, remainingRows, remainingCount, remainingRows);
                }
            }
            return selectByMatch(isMatched, true, rows, count, target);
        }

        private static int selectByMatch(boolean[] isMatched, boolean keptValue, int[] rows, int count, int[] target) {
            int keptCount = 0;
            for (int index = 0; index < count; index++) {
                int row = rows[index];
                target[keptCount] = row;
                keptCount += isMatched[row] == keptValue ? 1 : 0;
            }
            return keptCount;
        }
    }
}
