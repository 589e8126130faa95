package io.mergepool.query.join;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.evaluator.VectorCompiler;
import io.mergepool.query.evaluator.VectorExpression;
import io.mergepool.query.evaluator.VectorPredicate;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of a {@link HashJoin}. It follows the chains of a probe batch in rounds of at most one batch of
 * candidate pairs, which it narrows by key and by condition. Pairs have the probe columns first.
 */
final class ProbeOperator implements Operator {
    private final HashJoin join;
    private final JoinTable table;
    private final Operator input;
    private final @Nullable VectorPredicate condition;
    private final int probeColumnCount;
    private final Batch pairs;
    private final Batch output;
    private final ScanBuffers chainBuffers;
    private final ScanBuffers pairBuffers;
    private final ScanBuffers scratch;
    private final List<VectorExpression> nullColumns = new ArrayList<>();
    private Batch probe = Batch.EMPTY;
    private boolean[] isProbeRowMatched = new boolean[0];

    /** The probe rows that have candidates left, and the next candidate of each. */
    private int[] chainProbeRows = new int[0];

    private int[] chainBuildRows = new int[0];
    private int chainCount;

    /** The most candidates that a round takes from one chain. It starts low where one match decides a row. */
    private int maxStepCount;

    private boolean hasProbeOutput;
    private boolean isInputFinished;
    private int nextBuildRow;

    ProbeOperator(
            HashJoin join, Operator input, Worker worker, List<ColumnType> pairTypes, List<ColumnType> outputTypes) {
        this.join = join;
        this.table = join.table;
        this.input = input;
        VectorCompiler compiler = new VectorCompiler(worker.getReservation());
        condition = join.condition.equals(Expression.TRUE) ? null : compiler.compilePredicate(join.condition);
        probeColumnCount = pairTypes.size() - table.rows.types().size();
        pairs = worker.createBatch(pairTypes);
        output = worker.createBatch(outputTypes);
        chainBuffers = worker.createBuffers();
        pairBuffers = worker.createBuffers();
        scratch = worker.createBuffers();
        pairTypes.forEach(type -> nullColumns.add(compiler.compileExpression(new Expression.Constant(null, type))));
    }

    @Override
    public @Nullable Batch readBatch() {
        if (chainCount > 0) {
            return runRound();
        }
        if (hasProbeOutput) {
            hasProbeOutput = false;
            return readProbeRows();
        }
        if (isInputFinished) {
            return nextBuildRow < join.isBuildRowMatched.length ? readBuildRows() : null;
        }
        Batch batch = input.readBatch();
        if (batch == null) {
            isInputFinished = true;
            nextBuildRow = join.finishWorker() ? 0 : Integer.MAX_VALUE;
        } else if (batch.getRowCount() > 0) {
            startProbeBatch(batch);
        }
        return chainCount > 0 ? runRound() : Batch.EMPTY;
    }

    private void startProbeBatch(Batch batch) {
        int count = batch.getRowCount();
        probe = batch;
        chainProbeRows = chainBuffers.getSelection(count);
        chainBuildRows = chainBuffers.getCodes(count);
        chainCount = table.findChains(batch, join.probeKeyIndexes, chainProbeRows, chainBuildRows, scratch);
        maxStepCount = join.returnsPairs ? Batch.MAX_ROW_COUNT : 1;
        hasProbeOutput = join.probeOutput != HashJoin.Output.NONE;
        if (hasProbeOutput || !join.returnsPairs) {
            isProbeRowMatched = chainBuffers.getNulls(count);
            Arrays.fill(isProbeRowMatched, 0, count, false);
        }
    }

    private Batch runRound() {
        int[] probeRows = chainProbeRows;
        int[] buildRows = chainBuildRows;
        int count = chainCount;
        int stepCount = table.hasChains()
                ? Math.min(Math.min(maxStepCount, table.rows.rowCount()), Batch.MAX_ROW_COUNT / chainCount)
                : 1;
        if (table.hasChains()) {
            probeRows = pairBuffers.getSelection(stepCount * chainCount);
            buildRows = pairBuffers.getCodes(stepCount * chainCount);
            count = stepCount == 1
                    ? takeFirstCandidates(probeRows, buildRows)
                    : takeCandidates(stepCount, probeRows, buildRows);
            maxStepCount = Math.min(2 * maxStepCount, Batch.MAX_ROW_COUNT);
        } else {
            chainCount = 0;
        }
        count = table.retainEqualKeys(probe, join.probeKeyIndexes, probeRows, buildRows, count);
        if (condition != null && count > 0) {
            int[] positions = scratch.getSelection(count);
            count = condition.selectRows(
                    selectPairs(pairs, probeRows, buildRows, count, false), Batch.ALL_ROWS, count, positions);
            Selections.composeRows(probeRows, positions, count, probeRows);
            Selections.composeRows(buildRows, positions, count, buildRows);
        }
        recordMatches(probeRows, buildRows, count);
        return join.returnsPairs
                ? selectPairs(output, probeRows, buildRows, count, stepCount == 1 && count == probe.getRowCount())
                : Batch.EMPTY;
    }

    private int takeFirstCandidates(int[] probeRows, int[] buildRows) {
        int count = chainCount;
        System.arraycopy(chainProbeRows, 0, probeRows, 0, count);
        System.arraycopy(chainBuildRows, 0, buildRows, 0, count);
        int[] nextLinks = Selections.composeRows(table.links, buildRows, count, chainBuildRows);
        int[] remainingRows = chainProbeRows;
        int remainingCount = 0;
        for (int index = 0; index < count; index++) {
            int link = nextLinks[index];
            remainingRows[remainingCount] = probeRows[index];
            nextLinks[remainingCount] = link - 1;
            remainingCount += -link >>> 31;
        }
        chainCount = remainingCount;
        return count;
    }

    private int takeCandidates(int stepCount, int[] probeRows, int[] buildRows) {
        int[] links = table.links;
        int count = 0;
        int remainingCount = 0;
        for (int index = 0; index < chainCount; index++) {
            int probeRow = chainProbeRows[index];
            int buildRow = chainBuildRows[index];
            for (int step = 0; step < stepCount && buildRow >= 0; step++) {
                probeRows[count] = probeRow;
                buildRows[count++] = buildRow;
                buildRow = links[buildRow] - 1;
            }
            chainProbeRows[remainingCount] = probeRow;
            chainBuildRows[remainingCount] = buildRow;
            remainingCount += ~buildRow >>> 31;
        }
        chainCount = remainingCount;
        return count;
    }

    private void recordMatches(int[] probeRows, int[] buildRows, int count) {
        boolean[] isBuildRowMatched = join.isBuildRowMatched;
        if (hasProbeOutput) {
            for (int index = 0; index < count; index++) {
                isProbeRowMatched[probeRows[index]] = true;
            }
        }
        if (join.buildOutput != HashJoin.Output.NONE) {
            // Without a condition, whichever probe row flagged a build row goes on to flag the rest of its chain.
            boolean stopsAtFlag = !join.returnsPairs && condition == null;
            for (int index = 0; index < count; index++) {
                if (stopsAtFlag && isProbeRowMatched[probeRows[index]]) {
                    continue;
                }
                if (!isBuildRowMatched[buildRows[index]]) {
                    isBuildRowMatched[buildRows[index]] = true;
                } else if (stopsAtFlag) {
                    isProbeRowMatched[probeRows[index]] = true;
                }
            }
        }
        if (!join.returnsPairs) {
            int remainingCount = 0;
            for (int index = 0; index < chainCount; index++) {
                chainProbeRows[remainingCount] = chainProbeRows[index];
                chainBuildRows[remainingCount] = chainBuildRows[index];
                remainingCount += isProbeRowMatched[chainProbeRows[index]] ? 0 : 1;
            }
            chainCount = remainingCount;
        }
    }

    private Batch selectPairs(Batch target, int[] probeRows, int[] buildRows, int count, boolean hasEachProbeRowOnce) {
        if (hasEachProbeRowOnce) {
            shareProbeColumns(target);
        } else {
            target.selectRows(probe, probeRows, count);
        }
        table.rows.selectRows(buildRows, target, probeColumnCount);
        return target;
    }

    private void shareProbeColumns(Batch target) {
        target.setRowCount(probe.getRowCount());
        for (int index = 0; index < probeColumnCount; index++) {
            target.shareColumn(index, probe, index);
        }
    }

    private Batch readProbeRows() {
        int count = probe.getRowCount();
        if (join.probeOutput == HashJoin.Output.MARKED) {
            shareProbeColumns(output);
            return addMarks(isProbeRowMatched, 0);
        }
        int[] rows = pairBuffers.getSelection(count);
        output.selectRows(
                probe,
                rows,
                Selections.selectByFlags(
                        isProbeRowMatched, join.probeOutput == HashJoin.Output.MATCHED, Batch.ALL_ROWS, count, rows));
        return addNulls(probeColumnCount, output.getTypes().size());
    }

    private Batch readBuildRows() {
        int start = nextBuildRow;
        nextBuildRow = Math.min(join.isBuildRowMatched.length, start + Batch.MAX_ROW_COUNT);
        int[] rows = pairBuffers.getSelection(nextBuildRow - start);
        int count = 0;
        for (int row = start; row < nextBuildRow; row++) {
            rows[count] = row;
            count += join.buildOutput == HashJoin.Output.MARKED
                            || join.isBuildRowMatched[row] == (join.buildOutput == HashJoin.Output.MATCHED)
                    ? 1
                    : 0;
        }
        int firstColumnIndex = join.returnsPairs ? probeColumnCount : 0;
        output.setRowCount(count);
        table.rows.selectRows(rows, output, firstColumnIndex);
        return join.buildOutput == HashJoin.Output.MARKED
                ? addMarks(join.isBuildRowMatched, start)
                : addNulls(0, firstColumnIndex);
    }

    private Batch addMarks(boolean[] isMatched, int start) {
        long[] marks = pairBuffers.getValues(output.getRowCount());
        for (int index = 0; index < output.getRowCount(); index++) {
            marks[index] = isMatched[start + index] ? 1 : 0;
        }
        output.setVector(output.getTypes().size() - 1, new LongVector(marks, null));
        return output;
    }

    private Batch addNulls(int startColumnIndex, int endColumnIndex) {
        for (int index = startColumnIndex; index < endColumnIndex && output.getRowCount() > 0; index++) {
            output.setVector(index, nullColumns.get(index).evaluateRows(output, Batch.ALL_ROWS, output.getRowCount()));
        }
        return output;
    }
}
