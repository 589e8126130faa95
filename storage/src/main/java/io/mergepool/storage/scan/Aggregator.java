package io.mergepool.storage.scan;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.VectorColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The groups of one aggregation. It takes table rows and partial results, and its output is a partial result too. */
final class Aggregator {
    /** The input of COUNT_ROWS over table rows, which reads no column. */
    private static final ColumnVector NO_COLUMN = new LongVector(new long[0], null);

    /** Gives the rows of a partial result negative numbers, which {@link #listWitnessRows} omits. */
    private static final int PARTIAL_RESULT_FIRST_ROW = Integer.MIN_VALUE;

    private enum Operation {
        ADD_ROWS,
        REMOVE_ROWS,
        ADD_PARTIAL_RESULTS
    }

    private final ScanRequest request;
    private final List<ColumnType> resultTypes;

    /** Its codes are the group of each row of the current window. */
    private final ScanBuffers groupBuffers;

    /** The group codes of a further group column, or the rows and groups that remain without NULL inputs. */
    private final ScanBuffers scratch;

    private final ScanBuffers partialBuffers = new ScanBuffers();
    private final List<GroupColumn> groupColumns = new ArrayList<>();
    /** Element {@code i} numbers the pairs of a group over columns 0 to i and a code of column i + 1. */
    private final List<GroupPairs> groupPairs = new ArrayList<>();

    private final List<Accumulator> accumulators = new ArrayList<>();

    /** By group: 1 + the number of its first row, or 0. With one group column, group 0 is NULL and may have no row. */
    private int[] groupWitnesses = new int[0];

    Aggregator(TableSchema schema, ScanRequest request) {
        this(request, Scans.getResultTypes(schema, request), new ScanBuffers(), new ScanBuffers());
    }

    private Aggregator(
            ScanRequest request, List<ColumnType> resultTypes, ScanBuffers groupBuffers, ScanBuffers scratch) {
        this.request = request;
        this.resultTypes = resultTypes;
        this.groupBuffers = groupBuffers;
        this.scratch = scratch;
        for (int position = 0; position < request.getColumnIndexesCount(); position++) {
            groupColumns.add(new GroupColumn(resultTypes.get(position)));
            if (position > 0) {
                groupPairs.add(new GroupPairs());
            }
        }
        for (Aggregate aggregate : request.getAggregatesList()) {
            accumulators.add(Accumulator.create(
                    aggregate.getFunction(), resultTypes.get(groupColumns.size() + accumulators.size())));
        }
        reserveGroups();
    }

    /** The copy shares buffers with this aggregator, so both are for the same thread. */
    Aggregator createEmptyCopy() {
        return new Aggregator(request, resultTypes, groupBuffers, scratch);
    }

    int getGroupCount() {
        return switch (groupColumns.size()) {
            case 0 -> 1;
            case 1 -> groupColumns.getFirst().getCodeCount();
            default -> groupPairs.getLast().getSize();
        };
    }

    Iterator<RowBatch> readBatches() {
        int firstGroup = groupColumns.size() == 1 && groupWitnesses[0] == 0 ? 1 : 0;
        return IntStream.iterate(
                        firstGroup,
                        group -> group < getGroupCount(),
                        group -> group + ResultIterator.TARGET_BATCH_ROW_COUNT)
                .mapToObj(this::buildBatch)
                .iterator();
    }

    private RowBatch buildBatch(int firstGroup) {
        int rowCount = Math.min(getGroupCount() - firstGroup, ResultIterator.TARGET_BATCH_ROW_COUNT);
        RowBatchBuilder builder = new RowBatchBuilder(resultTypes, rowCount);
        for (int group = firstGroup; group < firstGroup + rowCount; group++) {
            int prefixGroup = group;
            for (int position = groupColumns.size() - 1; position >= 0; position--) {
                long pair = position == 0
                        ? prefixGroup
                        : groupPairs.get(position - 1).getPair(prefixGroup);
                groupColumns.get(position).appendValue((int) pair, builder.getColumn(position));
                prefixGroup = (int) (pair >>> 32);
            }
            for (int index = 0; index < accumulators.size(); index++) {
                accumulators.get(index).appendResult(group, builder.getColumn(groupColumns.size() + index));
            }
            builder.finishRow(false);
        }
        return builder.build();
    }

    /** Returns the numbers of the table rows that the result needs; see {@link BlockSummary}. */
    int[] listWitnessRows() {
        return Stream.concat(Stream.of(groupWitnesses), accumulators.stream().map(accumulator -> accumulator.witnesses))
                .flatMapToInt(Arrays::stream)
                .filter(witness -> witness > 0)
                .map(witness -> witness - 1)
                .toArray();
    }

    /** @param firstRow the number of row 0 of the window's page */
    void addRows(RowWindow window, int firstRow) {
        applyWindow(Operation.ADD_ROWS, window, firstRow);
    }

    /** Removes rows that a partial result contained, and that were not among its witnesses. */
    void removeRows(RowWindow window) {
        applyWindow(Operation.REMOVE_ROWS, window, 0);
    }

    void addPartialResult(RowBatch batch) {
        int[] selection = partialBuffers.getSelection(batch.rowCount());
        for (int index = 0; index < batch.rowCount(); index++) {
            selection[index] = index;
        }
        RowWindow window = new RowWindow(
                position -> new VectorColumn(batch.columns().get(position)),
                selection,
                batch.rowCount(),
                partialBuffers);
        applyWindow(Operation.ADD_PARTIAL_RESULTS, window, PARTIAL_RESULT_FIRST_ROW);
    }

    private void applyWindow(Operation operation, RowWindow window, int firstRow) {
        if (window.selectedCount == 0) {
            return;
        }
        boolean isPartial = operation == Operation.ADD_PARTIAL_RESULTS;
        int[] groups = assignGroups(window, isPartial, firstRow);
        for (int index = 0; index < accumulators.size(); index++) {
            Aggregate aggregate = request.getAggregates(index);
            Accumulator accumulator = accumulators.get(index);
            if (operation == Operation.REMOVE_ROWS && accumulator.isExtreme()) {
                continue;
            }
            Accumulator.Input input = !isPartial && aggregate.getFunction() == Aggregate.Function.COUNT_ROWS
                    ? new Accumulator.Input(NO_COLUMN, groups, window.selectedCount, window.selection, firstRow)
                    : readInput(
                            window,
                            isPartial ? groupColumns.size() + index : aggregate.getColumnIndex(),
                            groups,
                            firstRow);
            if (isPartial) {
                accumulator.addPartialResults(input);
            } else if (operation == Operation.REMOVE_ROWS) {
                accumulator.removeRows(input);
            } else if (groupColumns.isEmpty() && input.count() > 0) {
                accumulator.addUngroupedRows(input);
            } else {
                accumulator.addRows(input);
            }
        }
        checkMemoryLimit();
    }

    /** Returns the selected rows in which a column is not NULL. */
    private Accumulator.Input readInput(RowWindow window, int columnIndex, int[] groups, int firstRow) {
        int count = window.selectedCount;
        ColumnPage page = window.getPage(columnIndex);
        ColumnVector column = page.gatherRows(window.selection, count, window.buffers);
        boolean[] nulls = column.nulls();
        if (nulls == null) {
            return new Accumulator.Input(column, groups, count, window.selection, firstRow);
        }
        int[] keptRows = scratch.getSelection(count);
        int[] keptGroups = scratch.getCodes(count);
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            keptRows[keptCount] = window.selection[index];
            keptGroups[keptCount] = groups[index];
            keptCount += nulls[index] ? 0 : 1;
        }
        return new Accumulator.Input(
                page.gatherRows(keptRows, keptCount, window.buffers), keptGroups, keptCount, keptRows, firstRow);
    }

    /** Returns the group of each selected row. Without group columns, the array is never written and stays 0. */
    private int[] assignGroups(RowWindow window, boolean isPartial, int firstRow) {
        int count = window.selectedCount;
        int[] groups = groupBuffers.getCodes(count);
        int previousGroupCount = getGroupCount();
        boolean mayAddNullGroup = false;
        for (int position = 0; position < groupColumns.size(); position++) {
            GroupColumn groupColumn = groupColumns.get(position);
            ColumnVector column = window.readColumn(isPartial ? position : request.getColumnIndexes(position));
            int[] codes = position == 0 ? groups : scratch.getCodes(count);
            groupColumn.encodeRows(column, count, codes);
            if (position > 0) {
                groupPairs.get(position - 1).encodePairs(groups, codes, count, groupColumn.getCodeCount());
            } else {
                mayAddNullGroup = column.nulls() != null && groupColumns.size() == 1 && groupWitnesses[0] == 0;
            }
        }
        if (mayAddNullGroup || getGroupCount() > previousGroupCount) {
            reserveGroups();
            for (int index = 0; index < count; index++) {
                if (groupWitnesses[groups[index]] == 0) {
                    groupWitnesses[groups[index]] = 1 + firstRow + window.selection[index];
                }
            }
        }
        return groups;
    }

    private void reserveGroups() {
        if (getGroupCount() > groupWitnesses.length) {
            int capacity = Math.max(getGroupCount(), groupWitnesses.length + groupWitnesses.length / 2);
            groupWitnesses = Arrays.copyOf(groupWitnesses, capacity);
            accumulators.forEach(accumulator -> accumulator.resizeGroups(capacity));
        }
    }

    private void checkMemoryLimit() {
        long memoryBytes = (long) Integer.BYTES * groupWitnesses.length;
        for (GroupColumn groupColumn : groupColumns) {
            memoryBytes += groupColumn.getMemoryBytes();
        }
        for (GroupPairs pairs : groupPairs) {
            memoryBytes += pairs.getMemoryBytes();
        }
        for (Accumulator accumulator : accumulators) {
            memoryBytes += accumulator.getMemoryBytes();
        }
        if (request.getMaxMemoryBytes() > 0 && memoryBytes > request.getMaxMemoryBytes()) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "The aggregation needs %d bytes for %d groups; the query memory limit is %d bytes"
                            .formatted(memoryBytes, getGroupCount(), request.getMaxMemoryBytes()));
        }
    }
}
