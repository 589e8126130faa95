package io.mergepool.common;

/** Keys in the metadata of a table's Arrow schema, as GetTables returns it. */
public final class SchemaMetadataKeys {
    /** The number of dropped columns, which count toward the size of a write. Absent if there are none. */
    public static final String DROPPED_COLUMN_COUNT = "mergepool.dropped_column_count";

    /** The name of the version column, which a tombstone needs too. Absent if there is none. */
    public static final String VERSION_COLUMN = "mergepool.version_column";

    private SchemaMetadataKeys() {}
}
