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
 * position. Where their queries return the same rows, the transaction's changes are also those of that position. For one thread.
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

    private record Evaluation(Planner planner, long rowHash) {}

    private static final long READ_OBJECT_BYTES = 256;
    private static final long PARAMETER_OBJECT_BYTES = 96;

    /** The statements take at most the transaction's memory limit divided by this. Beyond it, every conflict is final. */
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
        long sizeBytes = READ_OBJECT_BYTES + (long) Character.BYTES * sql.length();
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

    /** @param rowHash the {@link RowDigest} of the rows that the statement's queries have returned */
    void addStatement(RepeatableStatement statement, ReadTracker reads, long rowHash, Duration elapsedTime) {
        ReadSet added = reads.toReadSet();
        readMemory.reserveBytes(
                READ_OBJECT_BYTES * added.getTablesCount() + (long) Integer.BYTES * added.getSerializedSize());
        readSet.setPosition(Math.min(readSet.getPosition(), added.getPosition()))
                .addAllTables(added.getTablesList());
        reads.listTables().forEach(table -> tablesById.putIfAbsent(table.tableId(), table));
        evaluationTime = evaluationTime.plus(elapsedTime);
        hasAllStatements = hasAllStatements
                && statementMemory.getUsedBytes() + statement.sizeBytes()
                        <= statementMemory.getLimitBytes() / STATEMENT_MEMORY_DIVISOR
                && statementMemory.tryReserveBytes(statement.sizeBytes());
        if (hasAllStatements) {
            evaluations.add(new Evaluation(statement.planner(), rowHash));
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
     * Evaluates all statements at one new position. Returns the read set for that position, or nothing if the rows of one differ.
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
        try (BatchIterator _ = session.holdSnapshots(List.copyOf(heldTablesById.values()), statement, reads)) {
            for (Evaluation evaluation : evaluations) {
                long rowHash = evaluation
                        .planner()
                        .runPlan(session, plan -> ChangeEvaluator.digestPlan(session, statement, reads, plan));
                if (rowHash != evaluation.rowHash()) {
                    return Optional.empty();
                }
            }
        }
        // The first reads have the versions of the tables for which the rows were computed.
        Set<TableRead> tableReads = new LinkedHashSet<>(readSet.getTablesList());
        tableReads.addAll(reads.toReadSet().getTablesList());
        return Optional.of(ReadSet.newBuilder()
                .setPosition(reads.getPosition())
                .addAllTables(tableReads)
                .build());
    }
}
