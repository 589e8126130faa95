package io.mergepool.common;

/** Keys in the metadata of a table's Arrow schema, as GetTables returns it. */
public final class SchemaMetadataKeys {
    /** The number of dropped columns, which count toward the size of a write. Absent if there are none. */
    public static final String DROPPED_COLUMN_COUNT = "mergepool.dropped_column_count";

    private SchemaMetadataKeys() {}
}
