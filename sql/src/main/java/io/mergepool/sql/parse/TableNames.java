package io.mergepool.sql.parse;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.value.SqlErrors;
import java.util.List;
import java.util.Locale;

/** The one catalog and schema that hold a tenant's tables. */
public final class TableNames {
    public static final String CATALOG_NAME = "mergepool";
    public static final String SCHEMA_NAME = "public";

    // The schemas of the system relations.
    public static final String PG_CATALOG_NAME = "pg_catalog";
    public static final String INFORMATION_SCHEMA_NAME = "information_schema";

    private TableNames() {}

    /** Returns whether {@code parts} is the qualified name of a system relation, which need not exist. */
    public static boolean isSystemName(List<String> parts) {
        return parts.size() == 2
                && List.of(PG_CATALOG_NAME, INFORMATION_SCHEMA_NAME)
                        .contains(parts.getFirst().toLowerCase(Locale.ROOT));
    }

    /** Returns the last part of [[catalog.]schema.]table, after checking the other parts. */
    public static String getTableName(List<String> parts) {
        String qualifier = String.join(".", parts.subList(0, parts.size() - 1)).toLowerCase(Locale.ROOT);
        if (isSystemName(parts)) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "Schema %s has no relation %s that this statement can use"
                            .formatted(qualifier, SqlErrors.quoteValue(parts.getLast())));
        }
        if (!List.of("", SCHEMA_NAME, CATALOG_NAME + "." + SCHEMA_NAME).contains(qualifier)) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "Schema %s does not exist; all tables are in %s.%s"
                            .formatted(SqlErrors.quoteValue(qualifier), CATALOG_NAME, SCHEMA_NAME));
        }
        return parts.getLast();
    }
}
