package io.mergepool.sql.parse;

import io.mergepool.format.Column;

/** The one change of an ALTER TABLE. */
public sealed interface AlterationSyntax {
    record AddColumn(Column column, boolean ignoresExisting) implements AlterationSyntax {}

    record DropColumn(String name, boolean ignoresMissing) implements AlterationSyntax {}

    record RenameColumn(String name, String newName) implements AlterationSyntax {}

    record RenameTable(String newName) implements AlterationSyntax {}
}
