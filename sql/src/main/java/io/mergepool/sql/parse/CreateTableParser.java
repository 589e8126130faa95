package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.Versioning;
import io.mergepool.query.value.ColumnNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Parses CREATE TABLE into a validated schema. */
final class CreateTableParser {
    private static final int DEFAULT_TOMBSTONE_RETENTION_DAYS = 7;

    private final TokenStream tokens;
    private final List<Column> columns = new ArrayList<>();
    private List<String> keyNames = List.of();
    private OptionalInt shardCount = OptionalInt.empty();
    private int retentionDays;
    private @Nullable Versioning versioning;

    CreateTableParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    StatementSyntax parseCreateTable() {
        tokens.expectText("TABLE");
        boolean ignoresExisting = tokens.acceptText("IF", "NOT", "EXISTS");
        String tableName = TableNames.getTableName(tokens.parseQualifiedName());
        tokens.expectText("(");
        do {
            parseTableElement();
        } while (tokens.acceptText(","));
        tokens.expectText(")");
        List<Integer> keyColumnIndexes =
                keyNames.stream().map(name -> findColumn("PRIMARY KEY", name)).toList();
        for (int columnIndex : keyColumnIndexes) {
            Column column = columns.get(columnIndex);
            columns.set(columnIndex, column.toNonNullable());
        }
        OptionalInt partitionColumnIndex = OptionalInt.empty();
        List<Integer> distributionIndexes = List.of();
        boolean hasOptions = false;
        while (true) {
            if (partitionColumnIndex.isEmpty() && tokens.acceptText("PARTITION", "BY")) {
                List<String> names = tokens.isAt("(") ? tokens.parseColumnNames() : List.of(tokens.parseName());
                if (names.size() > 1) {
                    throw createInvalidArgument("PARTITION BY takes one column; found " + names);
                }
                partitionColumnIndex = OptionalInt.of(findColumn("PARTITION BY", names.getFirst()));
            } else if (distributionIndexes.isEmpty() && tokens.acceptText("DISTRIBUTED", "BY")) {
                distributionIndexes = parseDistributionColumns(keyColumnIndexes);
            } else if (!hasOptions && tokens.acceptText("WITH")) {
                hasOptions = true;
                parseOptions();
            } else {
                TableSchema schema = new TableSchema(
                        columns,
                        keyColumnIndexes,
                        partitionColumnIndex,
                        versioning,
                        (distributionIndexes.isEmpty() ? keyColumnIndexes : distributionIndexes).size());
                return new StatementSyntax.CreateTable(tableName, schema, shardCount, retentionDays, ignoresExisting);
            }
        }
    }

    private List<Integer> parseDistributionColumns(List<Integer> keyColumnIndexes) {
        List<String> names = tokens.parseEnclosedList(tokens::parseName);
        List<Integer> columnIndexes =
                names.stream().map(name -> findColumn("DISTRIBUTED BY", name)).toList();
        if (Collections.indexOfSubList(keyColumnIndexes, columnIndexes) != 0) {
            throw createInvalidArgument(
                    "DISTRIBUTED BY takes leading columns of the PRIMARY KEY %s; found %s".formatted(keyNames, names));
        }
        return columnIndexes;
    }

    private void parseOptions() {
        Set<String> optionNames = new HashSet<>();
        int versionIndex = -1;
        int tombstoneRetentionDays = DEFAULT_TOMBSTONE_RETENTION_DAYS;
        tokens.expectText("(");
        do {
            if (!optionNames.add(tokens.peekToken().keyword())) {
                throw tokens.createSyntaxError("each option once");
            } else if (tokens.isAt("RETENTION_DAYS")) {
                retentionDays = PartitionParser.parseRetentionDays(tokens);
            } else if (tokens.acceptText("SHARD_COUNT", "=")) {
                shardCount = OptionalInt.of(tokens.parseInteger());
            } else if (tokens.acceptText("VERSION_COLUMN", "=")) {
                versionIndex = findColumn(
                        "version_column",
                        tokens.peekToken().kind() == Token.Kind.STRING
                                ? tokens.readToken().text()
                                : tokens.parseName());
            } else if (tokens.acceptText("TOMBSTONE_RETENTION_DAYS", "=")) {
                tombstoneRetentionDays = tokens.parseInteger();
            } else {
                throw tokens.createSyntaxError(
                        "shard_count, retention_days, version_column or tombstone_retention_days");
            }
        } while (tokens.acceptText(","));
        tokens.expectText(")");
        if (optionNames.contains("TOMBSTONE_RETENTION_DAYS") && (versionIndex < 0 || tombstoneRetentionDays < 1)) {
            throw createInvalidArgument("tombstone_retention_days needs a version_column and a value of 1 or more");
        }
        if (versionIndex >= 0) {
            Column column = columns.get(versionIndex);
            columns.set(versionIndex, column.toNonNullable());
            versioning = Versioning.newBuilder()
                    .setColumnIndex(versionIndex)
                    .setTombstoneRetentionSeconds(TimeUnit.DAYS.toSeconds(tombstoneRetentionDays))
                    .build();
        }
    }

    private void parseTableElement() {
        if (tokens.acceptText("CONSTRAINT")) {
            tokens.parseName();
        }
        if (tokens.acceptText("PRIMARY", "KEY")) {
            setKeyNames(tokens.parseEnclosedList(tokens::parseName));
            return;
        }
        Column column = TypeParser.parseColumn(tokens);
        while (!tokens.isAt(",") && !tokens.isAt(")")) {
            if (tokens.acceptText("NOT", "NULL")) {
                column = column.toNonNullable();
            } else if (tokens.acceptText("PRIMARY", "KEY")) {
                setKeyNames(List.of(column.name()));
            } else if (!tokens.acceptText("NULL")) {
                throw tokens.createSyntaxError("NULL, NOT NULL, PRIMARY KEY, ',' or ')'");
            }
        }
        columns.add(column);
    }

    private void setKeyNames(List<String> names) {
        if (!keyNames.isEmpty()) {
            throw createInvalidArgument(
                    "The table has more than one PRIMARY KEY; write a composite key as PRIMARY KEY (a, b)");
        }
        keyNames = names;
    }

    private int findColumn(String clause, String name) {
        int columnIndex = ColumnNames.findColumn(columns, name);
        if (columnIndex < 0) {
            throw createInvalidArgument(
                    "%s names the column %s, which the table does not have".formatted(clause, name));
        }
        return columnIndex;
    }
}
