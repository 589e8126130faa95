package io.mergepool.frontend.statement;

import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.sql.bind.Catalog;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The tables of a session's tenant, for one planning step. */
public final class SessionCatalog implements Catalog {
    private final Session session;
    private final Set<Long> tableIds = new HashSet<>();

    public SessionCatalog(Session session) {
        this.session = session;
    }

    /** Returns the ids of the tables that {@link #findTable} has returned. */
    Set<Long> getTableIds() {
        return tableIds;
    }

    @Override
    public Optional<TableDefinition> findTable(String tableName) {
        Optional<TableDefinition> table = session.warehouse().findTable(session.tenantName(), tableName);
        table.ifPresent(found -> tableIds.add(found.tableId()));
        return table;
    }

    @Override
    public List<TableDefinition> listTables() {
        return session.warehouse().listTables(session.tenantName());
    }

    @Override
    public TableStatistics getStatistics(TableDefinition table) {
        return session.queries().getStatistics(session.caller(), table);
    }
}
