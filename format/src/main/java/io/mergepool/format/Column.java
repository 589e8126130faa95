package io.mergepool.format;

/** A table column. Key columns are never nullable. A tombstone may hold NULL in any other column. */
public record Column(String name, ColumnType type, boolean isNullable) {
    /** No SQL name can have a control character. */
    private static final String HIDDEN_NAME_PREFIX = "\0";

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
