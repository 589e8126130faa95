package io.mergepool.sql.parse;

import io.mergepool.format.ColumnType;

/** The one change of an ALTER TABLE. */
public sealed interface AlterationSyntax {
    record AddColumn(String name, ColumnType type, boolean ignoresExisting) implements AlterationSyntax {}

    record DropColumn(String name, boolean ignoresMissing) implements AlterationSyntax {}

    record RenameColumn(String name, String newName) implements AlterationSyntax {}

    record RenameTable(String newName) implements AlterationSyntax {}
}
