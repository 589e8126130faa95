package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.collect.Maps;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The built-in types that parameters and results can have, with their entries in pg_type. */
public enum PostgresType {
    BOOL(16, 1, "boolean"),
    INT8(20, 8, "bigint"),
    INT2(21, 2, "smallint"),
    INT4(23, 4, "integer"),
    TEXT(25, -1, "text"),
    NAME(19, 64, "name"),
    OID(26, 4, "oid"),
    JSON(114, -1, "json"),
    FLOAT4(700, 4, "real"),
    FLOAT8(701, 8, "double precision"),
    UNKNOWN(705, -2, "unknown"),
    BPCHAR(1042, -1, "character"),
    VARCHAR(1043, -1, "character varying"),
    DATE(1082, 4, "date"),
    TIMESTAMP(1114, 8, "timestamp without time zone"),
    TIMESTAMPTZ(1184, 8, "timestamp with time zone"),
    INTERVAL(1186, 16, "interval"),
    NUMERIC(1700, -1, "numeric"),
    UUID(2950, 16, "uuid");

    /** The release of PostgreSQL that clients are told. */
    public static final String SERVER_VERSION = "14.0";

    private static final Map<Integer, PostgresType> TYPES_BY_OID =
            Maps.uniqueIndex(List.of(values()), PostgresType::getOid);

    private final int oid;
    private final int sizeBytes;
    private final String sqlName;

    PostgresType(int oid, int sizeBytes, String sqlName) {
        this.oid = oid;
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

    /** Returns {@code value} as a parameter that is declared with this type. The planner reads any text by its context. */
    public @Nullable Object declareParameter(@Nullable Object value) {
        return switch (this) {
            case BOOL -> new DeclaredParameter(TypeKind.BOOLEAN, value);
            case INT2, INT4 -> new DeclaredParameter(TypeKind.INT, value);
            case INT8, OID -> new DeclaredParameter(TypeKind.BIGINT, value);
            case FLOAT4, FLOAT8 -> new DeclaredParameter(TypeKind.DOUBLE, value);
            case NUMERIC -> new DeclaredParameter(TypeKind.DECIMAL, value);
            case DATE -> new DeclaredParameter(TypeKind.DATE, value);
            case TIMESTAMP, TIMESTAMPTZ -> new DeclaredParameter(TypeKind.TIMESTAMP, value);
            case INTERVAL -> new IntervalParameter((String) value);
            default -> value;
        };
    }

    public int getOid() {
        return oid;
    }

    /** Returns a negative number for a type of variable size. */
    public int getSizeBytes() {
        return sizeBytes;
    }

    public String getSqlName() {
        return sqlName;
    }
}
