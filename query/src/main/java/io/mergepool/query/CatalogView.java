package io.mergepool.query;

import java.util.List;
import java.util.Optional;

/** One version of a tenant's tables. Immutable. */
public interface CatalogView {
    /** Rises with each change of the tenant's tables or token. */
    long getVersion();

    /** Ignores the case of {@code tableName}. Blocks while the shards of a new table are created. */
    Optional<TableDefinition> findTable(String tableName);

    /** Returns the tables in the order of their names. */
    List<TableDefinition> listTables();
}
