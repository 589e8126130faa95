package io.mergepool.frontend.statement;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.TableRead;
import io.mergepool.query.ReadTracker;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.sql.plan.StatementPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the changes of a transaction have read. If the leader cannot rule out a conflict, the statements are evaluated again at a later
 * position. Where their queries return the same rows, the transaction's changes are also those of that position. Rows that a
 * feed has added to a result, or changed in another table than the statement's, count as written after the transaction. The leader must
 * then confirm that no statement has caused the difference. For one thread.
 */
final class TransactionReads {
    /** One statement, with its parameters and its current time. */
    interface Planner {
        /** Plans the statement again, and returns the result of {@code action}. */
        long runPlan(Session session, ToLongFunction<StatementPlan.RowChanges> action);
    }

    /** @param sizeBytes the memory that {@code planner} retains */
    record RepeatableStatement(Planner planner, long sizeBytes) {}

    record Savepoint(long position, int readCount, int evaluationCount, long readBytes, long statementBytes) {}

    /** The first evaluation of one statement. */
    final class Evaluation {
        final RowDigest digest = new RowDigest(this::addRowHashes);

        private final RepeatableStatement statement;
        private final long startBytes = statementMemory.getUsedBytes();
        /** Null if they exceed the memory. */
        private @Nullable List<long[]> rowHashes = new ArrayList<>(1);

        private boolean readsOwnTable;

        private Evaluation(RepeatableStatement statement) {
            this.statement = statement;
        }

        private void addRowHashes(long[] hashes) {
            // The comparison needs a sorted copy.
            if (rowHashes != null && tryReserveBytes(ARRAY_OBJECT_BYTES + 2L * Long.BYTES * hashes.length)) {
                rowHashes.add(hashes);
            } else {
                discardRowHashes();
            }
        }

        private void discardRowHashes() {
            rowHashes = null;
            statementMemory.setBytes(startBytes);
        }

        private Comparison repeatStatement(Session session, RunningStatement commit, ReadTracker reads) {
            long[] expectedHashes = rowHashes == null
                    ? new long[0]
                    : rowHashes.stream().flatMapToLong(Arrays::stream).toArray();
            Arrays.sort(expectedHashes);
            BitSet foundIndexes = new BitSet();
            RowDigest repeated = new RowDigest(hashes -> Arrays.stream(hashes)
                    .mapToInt(hash -> Arrays.binarySearch(expectedHashes, hash))
                    .filter(index -> index >= 0)
                    .forEach(foundIndexes::set));
            var _ = statement
                    .planner()
                    .runPlan(session, plan -> ChangeEvaluator.digestPlan(session, commit, reads, plan, repeated));
            if (repeated.getHash() == digest.getHash()) {
                return Comparison.EQUAL;
            }
            boolean hasAllRows = rowHashes != null
                    && Arrays.stream(expectedHashes)
                            .allMatch(hash -> foundIndexes.get(Arrays.binarySearch(expectedHashes, hash)));
            return hasAllRows || !readsOwnTable ? Comparison.EXPLAINED_BY_FEED : Comparison.CHANGED;
        }
    }

    private enum Comparison {
        EQUAL,
        EXPLAINED_BY_FEED,
        CHANGED
    }

    private static final long READ_OBJECT_BYTES = 256;
    private static final long PARAMETER_OBJECT_BYTES = 96;
    private static final long ARRAY_OBJECT_BYTES = 32;

    /** The statements and their row hashes take at most the transaction's memory limit divided by this. Beyond it, conflicts are final. */
    private static final int STATEMENT_MEMORY_DIVISOR = 8;

    private final MemoryReservation readMemory;
    private final MemoryReservation statementMemory;
    private final ReadSet.Builder readSet = ReadSet.newBuilder().setPosition(Long.MAX_VALUE);
    private final List<Evaluation> evaluations = new ArrayList<>();
    private final Map<Long, TableDefinition> tablesById = new HashMap<>();
    private Duration evaluationTime = Duration.ZERO;
    private boolean hasAllStatements = true;

    TransactionReads(MemoryReservation memory) {
        this.readMemory = memory.createChild();
        this.statementMemory = memory.createChild();
    }

    static long estimateStatementBytes(String sql, @Nullable Object[] parameters) {
        long sizeBytes = 2 * READ_OBJECT_BYTES + (long) Character.BYTES * sql.length();
        for (Object parameter : parameters) {
            sizeBytes += PARAMETER_OBJECT_BYTES
                    + switch (parameter) {
                        case String text -> (long) Character.BYTES * text.length();
                        case byte[] bytes -> bytes.length;
                        case null, default -> 0;
                    };
        }
        return sizeBytes;
    }

    /** If the statement fails, its row hashes stay reserved until the rollback. */
    Evaluation startEvaluation(RepeatableStatement statement) {
        return new Evaluation(statement);
    }

    private boolean tryReserveBytes(long sizeBytes) {
        return statementMemory.getUsedBytes() + sizeBytes <= statementMemory.getLimitBytes() / STATEMENT_MEMORY_DIVISOR
                && statementMemory.tryReserveBytes(sizeBytes);
    }

    /** @param table the one that the statement writes */
    void addStatement(Evaluation evaluation, TableDefinition table, ReadTracker reads, Duration elapsedTime) {
        ReadSet added = reads.toReadSet();
        readMemory.reserveBytes(
                READ_OBJECT_BYTES * added.getTablesCount() + (long) Integer.BYTES * added.getSerializedSize());
        readSet.setPosition(Math.min(readSet.getPosition(), added.getPosition()))
                .addAllTables(added.getTablesList());
        for (TableDefinition readTable : reads.listTables()) {
            tablesById.putIfAbsent(readTable.tableId(), readTable);
            evaluation.readsOwnTable |= readTable.tableId() == table.tableId();
        }
        evaluationTime = evaluationTime.plus(elapsedTime);
        hasAllStatements = hasAllStatements && tryReserveBytes(evaluation.statement.sizeBytes());
        if (hasAllStatements) {
            evaluations.add(evaluation);
        } else {
            evaluation.discardRowHashes();
        }
    }

    boolean hasReads() {
        return readSet.getPosition() != Long.MAX_VALUE;
    }

    ReadSet toReadSet() {
        return readSet.build();
    }

    Duration getEvaluationTime() {
        return evaluationTime;
    }

    Savepoint createSavepoint() {
        return new Savepoint(
                readSet.getPosition(),
                readSet.getTablesCount(),
                evaluations.size(),
                readMemory.getUsedBytes(),
                statementMemory.getUsedBytes());
    }

    void rollBackToSavepoint(Savepoint savepoint) {
        readSet.setPosition(savepoint.position());
        while (readSet.getTablesCount() > savepoint.readCount()) {
            readSet.removeTables(readSet.getTablesCount() - 1);
        }
        evaluations.subList(savepoint.evaluationCount(), evaluations.size()).clear();
        readMemory.setBytes(savepoint.readBytes());
        statementMemory.setBytes(savepoint.statementBytes());
    }

    /**
     * Evaluates all statements at one new position. Returns the read set for that position, or nothing if a row that one has read has changed.
     *
     * @param session reads committed rows, whatever the transaction has written
     */
    Optional<ReadSet> tryRepeatStatements(
            Session session, RunningStatement statement, Collection<TableDefinition> writtenTables, ReadTracker reads) {
        if (!hasAllStatements) {
            return Optional.empty();
        }
        Map<Long, TableDefinition> heldTablesById = new LinkedHashMap<>();
        writtenTables.forEach(table -> heldTablesById.put(table.tableId(), table));
        readSet.getTablesList().forEach(read -> heldTablesById.computeIfAbsent(read.getTableId(), tablesById::get));
        ReadSet.Builder result = ReadSet.newBuilder();
        try (BatchIterator _ = session.holdSnapshots(List.copyOf(heldTablesById.values()), statement, reads)) {
            for (Evaluation evaluation : evaluations) {
                Comparison comparison = evaluation.repeatStatement(session, statement, reads);
                if (comparison == Comparison.CHANGED) {
                    return Optional.empty();
                }
                if (comparison == Comparison.EXPLAINED_BY_FEED) {
                    result.setFirstReadPosition(readSet.getPosition());
                }
            }
        }
        // The first reads have the versions of the tables for which the rows were computed.
        Set<TableRead> tableReads = new LinkedHashSet<>(readSet.getTablesList());
        tableReads.addAll(reads.toReadSet().getTablesList());
        return Optional.of(
                result.setPosition(reads.getPosition()).addAllTables(tableReads).build());
    }
}
