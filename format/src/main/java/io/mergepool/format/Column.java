package io.mergepool.format;

import io.mergepool.protocol.ColumnMessage;

/** A table column. Key columns are never nullable. A tombstone may hold NULL in any other column. */
public record Column(String name, ColumnType type, boolean isNullable) {
    /** No SQL name can have a control character. */
    private static final String HIDDEN_NAME_PREFIX = "\0";

    public static Column fromMessage(ColumnMessage message) {
        return new Column(
                message.getName(),
                new ColumnType(message.getKind(), message.getPrecision(), message.getScale()),
                message.getIsNullable());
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
