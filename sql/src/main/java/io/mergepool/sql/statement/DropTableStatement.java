package io.mergepool.sql.statement;

/** DROP TABLE; {@code ignoresMissing} is IF EXISTS. */
public record DropTableStatement(String tableName, boolean ignoresMissing) implements SqlStatement.Update {}
