package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A query that has returned its first batch should return the others, whatever happens meanwhile. */
class QueryInFlightTest {
    private static final int MEMORY_BYTES = 256 << 20;

    @AutoClose
    private final EngineGroup group = new EngineGroup(2, MEMORY_BYTES);

    @AutoClose
    private BatchIterator result;

    private TableDefinition table;
    private long remainingRowCount;

    /** Each node has more sorted rows than it may send before the client reads on. */
    private void readFirstBatch() {
        readFirstBatch(1500);
    }

    private void readFirstBatch(int tableRowCount) {
        table = group.createTable(RandomPlans.SCHEMA, 2);
        group.writeRows(
                table,
                IntStream.range(0, tableRowCount)
                        .mapToObj(new RandomPlans(1)::createRow)
                        .toList(),
                false);
        PlanNode ids = new PlanNode.Scan(table, List.of(RandomPlans.ID), Expression.TRUE);
        PlanNode pairs = new PlanNode.Join(JoinKind.INNER, ids, ids, List.of(), Expression.TRUE, 1e9, 1);
        result = group.members
                .getFirst()
                .engine
                .executeQuery(
                        new PlanNode.Sort(pairs, List.of(new SortKey(1, true, false)), PlanNode.NO_LIMIT),
                        EngineGroup.OPTIONS);
        long rowCount = group.getRows(table).size();
        remainingRowCount =
                rowCount * rowCount - Objects.requireNonNull(result.readBatch()).rowCount();
    }

    private void checkRemainingRows() {
        assertThatCode(() -> assertThat(Stream.generate(result::readBatch)
                                .takeWhile(Objects::nonNull)
                                .mapToLong(RowBatch::rowCount)
                                .sum())
                        .isEqualTo(remainingRowCount))
                .doesNotThrowAnyException();
    }

    @Test
    void finishesAfterItsShardsMoveAndItsRowsAreDeleted() {
        readFirstBatch();
        group.rotationsByTableId.put(table.tableId(), 1);
        group.writeRows(table, group.getRows(table), true);

        checkRemainingRows();
    }

    @Test
    void smallResultNeedsNoOwnerAfterItsFirstBatch() {
        readFirstBatch(550);
        group.members.forEach(member -> member.engine.close());

        checkRemainingRows();
    }

    @Test
    void unreadSmallResultYieldsItsMemory() {
        MemoryManager memory = group.members.getFirst().memory;
        readFirstBatch(550);
        try (MemoryReservation memtable = memory.createReservation("other", MemoryUse.MEMTABLE)) {
            memtable.setBytes(MEMORY_BYTES);
            EngineGroup.waitUntil(() -> memory.getReservedBytes(MemoryUse.STATEMENT) == 0);
        }

        assertThat(result.isExhausted()).isFalse();
        assertThatCode(result::readBatch).hasMessageContaining("memory");
    }

    @Test
    @ExpectedFailure(
            "A query with a large result fails if an owner fails after its first row, or stops after its grace period")
    void finishesAfterOwnerStops() {
        readFirstBatch();
        group.members.getLast().engine.close();

        checkRemainingRows();
    }

    @Test
    @ExpectedFailure("A query is cancelled when acknowledged rows reduce its tenant's share below what it holds")
    void finishesWhileWritesOfAnotherTenantFillMemory() {
        readFirstBatch();
        MemoryManager memory = group.members.getFirst().memory;
        try (MemoryReservation memtable = memory.createReservation("other", MemoryUse.MEMTABLE)) {
            memtable.setBytes(MEMORY_BYTES);
            EngineGroup.waitUntil(() -> group.members.getFirst().countQueries() == 0);
        }

        checkRemainingRows();
    }
}
