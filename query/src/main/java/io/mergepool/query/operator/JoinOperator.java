package io.mergepool.query.operator;

import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash join; without keys, a nested-loop join. There are no table statistics, so it reads both inputs in turn until
 * one ends, indexes that one and streams the other.
 *
 * @param condition what a pair with equal keys must also satisfy
 */
public record JoinOperator(Side left, Side right, Expression condition) implements Operator {
    /** One input. If it is preserved, as in an outer join, its rows without a match appear in the result. */
    public record Side(Operator input, int columnCount, List<Expression> keys, boolean isPreserved) {}

    @Override
    public RowCursor openRows(QueryContext context, long rowLimit) {
        MemoryReservation memory = context.createReservation();
        BufferedInput leftInput = new BufferedInput(left, 0, memory);
        BufferedInput rightInput = new BufferedInput(right, left.columnCount(), memory);
        Runnable closeAction = () -> {
            leftInput.cursor.close();
            rightInput.cursor.close();
            memory.close();
        };
        try {
            leftInput.cursor = left.input().openRows(context, NO_LIMIT);
            rightInput.cursor = right.input().openRows(context, NO_LIMIT);
            while (rightInput.bufferRow()) {
                if (!leftInput.bufferRow()) {
                    return new JoinCursor(leftInput, rightInput, condition, context).withCloseAction(closeAction);
                }
            }
            return new JoinCursor(rightInput, leftInput, condition, context).withCloseAction(closeAction);
        } catch (RuntimeException error) {
            closeAction.run();
            throw error;
        }
    }

    private static final class BufferedInput {
        final Side side;
        final int columnOffset;
        final MemoryReservation memory;
        final List<@Nullable Object[]> rows = new ArrayList<>();
        RowCursor cursor = () -> null;
        private int readCount;

        BufferedInput(Side side, int columnOffset, MemoryReservation memory) {
            this.side = side;
            this.columnOffset = columnOffset;
            this.memory = memory;
        }

        boolean bufferRow() {
            @Nullable Object[] row = cursor.readRow();
            if (row != null) {
                memory.reserveBytes(SqlValues.estimateSizeBytes(row));
                rows.add(row);
            }
            return row != null;
        }

        @Nullable
        Object @Nullable [] readRow() {
            return readCount < rows.size() ? rows.get(readCount++) : cursor.readRow();
        }

        void copyRow(@Nullable Object[] row, @Nullable Object[] output) {
            System.arraycopy(row, 0, output, columnOffset, side.columnCount());
        }
    }

    private static final class JoinCursor implements RowCursor {
        private final BufferedInput build;
        private final BufferedInput probe;
        private final Expression condition;
        private final QueryContext context;
        private final RowIndex<Integer> index;
        private final BitSet matchedBuildRows = new BitSet();
        private final int columnCount;
        private @Nullable Object @Nullable [] probeRow;
        private Iterator<Integer> candidates = Collections.emptyIterator();
        private boolean isProbeRowMatched;
        private boolean isProbeFinished;
        private int nextUnmatchedIndex;

        JoinCursor(BufferedInput build, BufferedInput probe, Expression condition, QueryContext context) {
            this.build = build;
            this.probe = probe;
            this.condition = condition;
            this.context = context;
            this.columnCount = build.side.columnCount() + probe.side.columnCount();
            this.index = new RowIndex<>(build.memory);
            for (int rowIndex = 0; rowIndex < build.rows.size(); rowIndex++) {
                index.addEntry(Expression.evaluateAll(build.side.keys(), build.rows.get(rowIndex), context), rowIndex);
            }
        }

        @Override
        public @Nullable Object @Nullable [] readRow() {
            while (!isProbeFinished) {
                @Nullable Object[] output = probeRow == null ? null : findNextOutput(probeRow);
                if (output != null) {
                    return output;
                }
                probeRow = probe.readRow();
                isProbeRowMatched = false;
                if (probeRow == null) {
                    isProbeFinished = true;
                } else {
                    candidates = index.findEntries(Expression.evaluateAll(probe.side.keys(), probeRow, context))
                            .iterator();
                }
            }
            int rowIndex = matchedBuildRows.nextClearBit(nextUnmatchedIndex);
            if (!build.side.isPreserved() || rowIndex >= build.rows.size()) {
                return null;
            }
            nextUnmatchedIndex = rowIndex + 1;
            return padRow(build, build.rows.get(rowIndex));
        }

        private @Nullable Object @Nullable [] findNextOutput(@Nullable Object[] row) {
            while (candidates.hasNext()) {
                context.countStep();
                int buildIndex = candidates.next();
                @Nullable Object[] output = padRow(probe, row);
                build.copyRow(build.rows.get(buildIndex), output);
                if (condition.isTrue(output, context)) {
                    matchedBuildRows.set(buildIndex);
                    isProbeRowMatched = true;
                    return output;
                }
            }
            if (probe.side.isPreserved() && !isProbeRowMatched) {
                isProbeRowMatched = true;
                return padRow(probe, row);
            }
            return null;
        }

        private @Nullable Object[] padRow(BufferedInput input, @Nullable Object[] row) {
            @Nullable Object[] output = new Object[columnCount];
            input.copyRow(row, output);
            return output;
        }
    }
}
