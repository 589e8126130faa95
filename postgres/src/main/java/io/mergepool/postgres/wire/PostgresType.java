package io.mergepool.postgres.wire;

import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.mergepool.format.ColumnType;
import java.util.List;
import java.util.Map;

/** The built-in types that parameters and results can have, with their entries in pg_type. */
public enum PostgresType {
    BOOL(16, 1000, 1, "boolean"),
    INT8(20, 1016, 8, "bigint"),
    INT2(21, 1005, 2, "smallint"),
    INT4(23, 1007, 4, "integer"),
    TEXT(25, 1009, -1, "text"),
    NAME(19, 1003, 64, "name"),
    OID(26, 1028, 4, "oid"),
    JSON(114, 199, -1, "json"),
    FLOAT4(700, 1021, 4, "real"),
    FLOAT8(701, 1022, 8, "double precision"),
    UNKNOWN(705, 0, -2, "unknown"),
    BPCHAR(1042, 1014, -1, "character"),
    VARCHAR(1043, 1015, -1, "character varying"),
    DATE(1082, 1182, 4, "date"),
    TIMESTAMP(1114, 1115, 8, "timestamp without time zone"),
    TIMESTAMPTZ(1184, 1185, 8, "timestamp with time zone"),
    NUMERIC(1700, 1231, -1, "numeric"),
    UUID(2950, 2951, 16, "uuid");

    private static final Map<Integer, PostgresType> TYPES_BY_OID =
            Maps.uniqueIndex(List.of(values()), PostgresType::getOid);

    private final int oid;
    private final int arrayOid;
    private final int sizeBytes;
    private final String sqlName;

    PostgresType(int oid, int arrayOid, int sizeBytes, String sqlName) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.sizeBytes = sizeBytes;
        this.sqlName = sqlName;
    }

    /** Returns UNKNOWN for 0, which leaves a parameter's type to the server. */
    public static PostgresType fromOid(int oid) {
        PostgresType type = oid == 0 ? UNKNOWN : TYPES_BY_OID.get(oid);
        if (type == null) {
            throw createUnsupported("The type with OID " + oid);
        }
        return type;
    }

    public static PostgresType fromColumnType(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOL;
            case INT -> INT4;
            case BIGINT -> INT8;
            case DOUBLE -> FLOAT8;
            case DECIMAL -> NUMERIC;
            case DATE -> DATE;
            case TIMESTAMP -> TIMESTAMPTZ;
            default -> TEXT;
        };
    }

    public int getOid() {
        return oid;
    }

    public int getArrayOid() {
        return arrayOid;
    }

    /** Returns a negative number for a type of variable size. */
    public int getSizeBytes() {
        return sizeBytes;
    }

    public String getSqlName() {
        return sqlName;
    }

    public String getCatalogName() {
        return Ascii.toLowerCase(name());
    }
}
