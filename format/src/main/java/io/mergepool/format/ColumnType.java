package io.mergepool.format;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.TypeKind;

/**
 * A SQL type. Each has one of two physical forms.
 *
 * <p>{@link LongVector}: BOOLEAN (0 or 1), INT, BIGINT, DOUBLE (IEEE 754 bits), DATE (days since 1970-01-01), TIMESTAMP
 * (microseconds since then, UTC) and DECIMAL up to precision 18 (the unscaled value).
 *
 * <p>{@link BytesVector}: VARCHAR (UTF-8) and DECIMAL above precision 18 (the unscaled value as 16 bytes of big-endian
 * two's complement).
 *
 * @param precision 0 unless kind is DECIMAL
 * @param scale 0 unless kind is DECIMAL
 */
public record ColumnType(TypeKind kind, int precision, int scale) {
    public static final int MAX_LONG_PRECISION = 18;
    public static final int MAX_PRECISION = 38;
    public static final int WIDE_DECIMAL_BYTES = 16;

    public static final ColumnType BOOLEAN = new ColumnType(TypeKind.BOOLEAN, 0, 0);
    public static final ColumnType INT = new ColumnType(TypeKind.INT, 0, 0);
    public static final ColumnType BIGINT = new ColumnType(TypeKind.BIGINT, 0, 0);
    public static final ColumnType DOUBLE = new ColumnType(TypeKind.DOUBLE, 0, 0);
    public static final ColumnType VARCHAR = new ColumnType(TypeKind.VARCHAR, 0, 0);
    public static final ColumnType DATE = new ColumnType(TypeKind.DATE, 0, 0);
    public static final ColumnType TIMESTAMP = new ColumnType(TypeKind.TIMESTAMP, 0, 0);

    /** DECIMAL without a declared precision and scale. It holds every BIGINT. */
    public static final ColumnType DEFAULT_DECIMAL = createDecimal(MAX_PRECISION, 18);

    public ColumnType {
        if (kind == TypeKind.DECIMAL
                && (precision < 1 || precision > MAX_PRECISION || scale < 0 || scale > precision)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "DECIMAL(%d, %d) is invalid: expected 1 <= precision <= %d and 0 <= scale <= precision"
                            .formatted(precision, scale, MAX_PRECISION));
        }
    }

    public static ColumnType createDecimal(int precision, int scale) {
        return new ColumnType(TypeKind.DECIMAL, precision, scale);
    }

    public boolean isWideDecimal() {
        return precision > MAX_LONG_PRECISION;
    }

    /** Returns whether values are held in a {@link BytesVector}. */
    public boolean isBytes() {
        return kind == TypeKind.VARCHAR || isWideDecimal();
    }

    @Override
    public String toString() {
        return kind == TypeKind.DECIMAL ? "DECIMAL(%d, %d)".formatted(precision, scale) : kind.name();
    }
}
