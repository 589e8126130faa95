package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.query.value.ColumnNames;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** Parses CREATE TABLE into a validated schema. */
final class CreateTableParser {

    private final TokenStream tokens;
    private final List<Column> columns = new ArrayList<>();
    private List<String> keyNames = List.of();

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
            columns.set(columnIndex, new Column(column.name(), column.type(), false));
        }
        OptionalInt partitionColumnIndex = OptionalInt.empty();
        OptionalInt shardCount = OptionalInt.empty();
        int retentionDays = 0;
        boolean hasOptions = false;
        while (true) {
            if (partitionColumnIndex.isEmpty() && tokens.acceptText("PARTITION", "BY")) {
                List<String> names = tokens.isAt("(") ? tokens.parseColumnNames() : List.of(tokens.parseName());
                if (names.size() > 1) {
                    throw createInvalidArgument("PARTITION BY takes one column; found " + names);
                }
                partitionColumnIndex = OptionalInt.of(findColumn("PARTITION BY", names.getFirst()));
            } else if (!hasOptions && tokens.acceptText("WITH")) {
                hasOptions = true;
                tokens.expectText("(");
                do {
                    if (retentionDays == 0 && tokens.isAt("RETENTION_DAYS")) {
                        retentionDays = PartitionParser.parseRetentionDays(tokens);
                    } else if (shardCount.isEmpty() && tokens.acceptText("SHARD_COUNT", "=")) {
                        shardCount = OptionalInt.of(tokens.parseInteger());
                    } else {
                        throw tokens.createSyntaxError("shard_count or retention_days, once each");
                    }
                } while (tokens.acceptText(","));
                tokens.expectText(")");
            } else {
                TableSchema schema = new TableSchema(columns, keyColumnIndexes, partitionColumnIndex);
                return new StatementSyntax.CreateTable(tableName, schema, shardCount, retentionDays, ignoresExisting);
            }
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
        String name = tokens.parseName();
        ColumnType type = TypeParser.parseColumnType(tokens);
        boolean isNullable = true;
        while (!tokens.isAt(",") && !tokens.isAt(")")) {
            if (tokens.acceptText("NOT", "NULL")) {
                isNullable = false;
            } else if (tokens.acceptText("PRIMARY", "KEY")) {
                setKeyNames(List.of(name));
            } else if (!tokens.acceptText("NULL")) {
                throw tokens.createSyntaxError("NULL, NOT NULL, PRIMARY KEY, ',' or ')'");
            }
        }
        columns.add(new Column(name, type, isNullable));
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
