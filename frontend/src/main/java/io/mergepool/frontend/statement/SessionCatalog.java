package io.mergepool.frontend.statement;

import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.sql.bind.Catalog;
import java.util.List;
import java.util.Optional;

/** The tables of a session's tenant. */
public record SessionCatalog(Session session) implements Catalog {
    @Override
    public Optional<TableDefinition> findTable(String tableName) {
        return session.warehouse().findTable(session.tenantName(), tableName);
    }

    @Override
    public List<TableDefinition> listTables() {
        return session.warehouse().listTables(session.tenantName());
    }

    @Override
    public TableStatistics getStatistics(TableDefinition table) {
        return session.queries().getStatistics(table);
    }
}
