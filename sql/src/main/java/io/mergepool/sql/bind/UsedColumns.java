package io.mergepool.sql.bind;

import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.PlanNode;
import java.util.BitSet;

/** The columns of its target table that an INSERT, UPDATE or DELETE depends on. Only the reuse of their names stops it. */
final class UsedColumns {
    private final TableDefinition table;
    private final BitSet columnIndexes = new BitSet();

    UsedColumns(TableDefinition table) {
        this.table = table;
    }

    void addColumn(int columnIndex) {
        columnIndexes.set(columnIndex);
    }

    /** Adds the columns that {@code plan} reads from the target table. */
    void addScannedColumns(PlanNode plan) {
        for (PlanNode.Scan scan : plan.listScans()) {
            if (scan.table().tableId() == table.tableId()) {
                scan.columnIndexes().forEach(this::addColumn);
                Expressions.collectColumns(scan.filter(), columnIndexes);
            }
        }
    }

    /** Returns the target table with hidden names for the other columns. */
    TableDefinition hideUnusedColumns() {
        return table.retainNames(columnIndexes);
    }
}
