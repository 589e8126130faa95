package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

/** Parses what follows ALTER. */
final class AlterTableParser {
    private final TokenStream tokens;

    AlterTableParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    StatementSyntax parseAlterTable() {
        tokens.expectText("TABLE");
        boolean ignoresMissing = tokens.acceptText("IF", "EXISTS");
        String tableName = TableNames.getTableName(tokens.parseQualifiedName());
        StatementSyntax partitionAction = ignoresMissing ? null : PartitionParser.tryParseAction(tokens, tableName);
        return partitionAction != null
                ? partitionAction
                : new StatementSyntax.AlterTable(tableName, ignoresMissing, parseAlteration());
    }

    private AlterationSyntax parseAlteration() {
        if (tokens.acceptText("RENAME", "TO")) {
            return new AlterationSyntax.RenameTable(tokens.parseName());
        }
        Token action = tokens.peekToken();
        if (!tokens.acceptAny("ADD", "DROP", "RENAME")) {
            throw tokens.createSyntaxError("ADD, DROP or RENAME");
        }
        tokens.acceptText("COLUMN");
        if (action.matches("ADD")) {
            return parseAddition();
        }
        if (action.matches("DROP")) {
            boolean ignoresMissing = tokens.acceptText("IF", "EXISTS");
            return new AlterationSyntax.DropColumn(tokens.parseName(), ignoresMissing);
        }
        String name = tokens.parseName();
        tokens.expectText("TO");
        return new AlterationSyntax.RenameColumn(name, tokens.parseName());
    }

    private AlterationSyntax parseAddition() {
        boolean ignoresExisting = tokens.acceptText("IF", "NOT", "EXISTS");
        AlterationSyntax addition = new AlterationSyntax.AddColumn(TypeParser.parseColumn(tokens), ignoresExisting);
        tokens.acceptText("NULL");
        tokens.acceptText("DEFAULT", "NULL");
        if (tokens.isAt("NOT") || tokens.isAt("DEFAULT") || tokens.isAt("PRIMARY")) {
            throw createInvalidArgument(
                    "An added column is NULL in existing rows, so it takes no NOT NULL, DEFAULT or PRIMARY KEY; fill it with UPDATE");
        }
        return addition;
    }
}
