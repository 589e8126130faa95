package io.mergepool.postgres.wire;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.sql.bind.PostgresType;
import java.util.List;

/**
 * A column of a RowDescription.
 *
 * @param typeModifier the precision and scale of a NUMERIC, as in pg_attribute.atttypmod; otherwise -1
 */
public record ResultField(String name, PostgresType type, int typeModifier) {
    private static final int TYPE_MODIFIER_OFFSET = 4;

    /** The objects of a field in a cursor and in its description, without the characters of its name. */
    private static final long OBJECT_BYTES = 160;

    public static long estimateSizeBytes(List<ResultField> fields) {
        long sizeBytes = 0;
        for (ResultField field : fields) {
            sizeBytes += OBJECT_BYTES + (long) Character.BYTES * field.name().length();
        }
        return sizeBytes;
    }

    public static ResultField fromColumn(Column column) {
        ColumnType type = column.type();
        return new ResultField(
                column.name(),
                PostgresType.fromColumnType(type),
                type.precision() == 0 ? -1 : (type.precision() << 16) + type.scale() + TYPE_MODIFIER_OFFSET);
    }

    public ResultField removeModifier() {
        return new ResultField(name, type, -1);
    }

    public int getTypeOid() {
        return type.getOid();
    }
}
