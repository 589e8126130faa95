package io.mergepool.sql.bind;

import io.mergepool.query.TableDefinition;
import io.mergepool.query.plan.TableStatistics;
import java.util.List;
import java.util.Optional;

/** What planning needs to know about one tenant's tables. */
public interface Catalog {
    /** Matches {@code tableName} without regard to case. */
    Optional<TableDefinition> findTable(String tableName);

    List<TableDefinition> listTables();

    TableStatistics getStatistics(TableDefinition table);
}
