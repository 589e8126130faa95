package io.mergepool.format;

import io.mergepool.protocol.ColumnMessage;

/**
 * A table column. Key columns are never nullable. A tombstone may hold NULL in any other column.
 *
 * @param refusesRounding whether the column is a DECIMAL without a declared scale, to which no statement may round a value
 */
public record Column(String name, ColumnType type, boolean isNullable, boolean refusesRounding) {
    /** No SQL name can have a control character. */
    private static final String HIDDEN_NAME_PREFIX = "\0";

    public Column(String name, ColumnType type, boolean isNullable) {
        this(name, type, isNullable, false);
    }

    public static Column fromMessage(ColumnMessage message) {
        return new Column(
                message.getName(),
                new ColumnType(message.getKind(), message.getPrecision(), message.getScale()),
                message.getIsNullable(),
                message.getRefusesRounding());
    }

    public ColumnMessage toMessage() {
        return ColumnMessage.newBuilder()
                .setName(name)
                .setKind(type.kind())
                .setPrecision(type.precision())
                .setScale(type.scale())
                .setIsNullable(isNullable)
                .setRefusesRounding(refusesRounding)
                .build();
    }

    public Column toNonNullable() {
        return new Column(name, type, false, refusesRounding);
    }

    /** Returns the name of a dropped column, which keeps its index so that stored rows stay valid. */
    public static String createHiddenName(int columnIndex) {
        return HIDDEN_NAME_PREFIX + columnIndex;
    }

    public boolean isVisible() {
        return isVisibleName(name);
    }

    public static boolean isVisibleName(String name) {
        return !name.startsWith(HIDDEN_NAME_PREFIX);
    }
}
