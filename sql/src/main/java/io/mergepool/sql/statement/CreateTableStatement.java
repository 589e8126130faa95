package io.mergepool.sql.statement;

import io.mergepool.format.TableSchema;
import java.util.OptionalInt;

/** CREATE TABLE; {@code ignoresExisting} is IF NOT EXISTS. */
public record CreateTableStatement(
        String tableName, TableSchema schema, OptionalInt shardCount, boolean ignoresExisting)
        implements SqlStatement.Update {}
