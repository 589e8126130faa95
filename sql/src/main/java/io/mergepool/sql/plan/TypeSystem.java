package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.query.SqlLimits;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeMappingRule;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Our types in Calcite's terms: 38-digit decimals, microsecond timestamps and UTF-8 text that is never padded. */
final class TypeSystem extends RelDataTypeSystemImpl {
    static final int TIMESTAMP_PRECISION = 6;

    private static final TypeSystem INSTANCE = new TypeSystem();

    private TypeSystem() {}

    static RelDataTypeFactory createTypeFactory() {
        return new SqlTypeFactoryImpl(INSTANCE) {
            @Override
            public Charset getDefaultCharset() {
                return UTF_8;
            }

            // Where 38 digits cannot hold both parts, keep the fraction: an overflow is an error, not a rounding.
            @Override
            public @Nullable RelDataType leastRestrictive(List<RelDataType> types, SqlTypeMappingRule mappingRule) {
                RelDataType type = super.leastRestrictive(types, mappingRule);
                int scale = types.stream()
                        .filter(SqlTypeUtil::isDecimal)
                        .mapToInt(RelDataType::getScale)
                        .max()
                        .orElse(0);
                if (type == null || !SqlTypeUtil.isDecimal(type) || type.getScale() >= scale) {
                    return type;
                }
                return createTypeWithNullability(
                        createSqlType(SqlTypeName.DECIMAL, ColumnType.MAX_PRECISION, scale), type.isNullable());
            }
        };
    }

    static RelDataType toRelationalType(ColumnType type, RelDataTypeFactory factory) {
        return switch (type.kind()) {
            case INT -> factory.createSqlType(SqlTypeName.INTEGER);
            case DECIMAL -> factory.createSqlType(SqlTypeName.DECIMAL, type.precision(), type.scale());
            default -> factory.createSqlType(SqlTypeName.valueOf(type.kind().name()));
        };
    }

    static ColumnType toColumnType(RelDataType type) {
        return switch (type.getSqlTypeName()) {
            case BOOLEAN -> ColumnType.BOOLEAN;
            case TINYINT, SMALLINT, INTEGER -> ColumnType.INT;
            case BIGINT -> ColumnType.BIGINT;
            case REAL, FLOAT, DOUBLE -> ColumnType.DOUBLE;
            case DECIMAL -> ColumnType.createDecimal(Math.max(type.getPrecision(), type.getScale()), type.getScale());
            case CHAR, VARCHAR, NULL -> ColumnType.VARCHAR;
            case DATE -> ColumnType.DATE;
            case TIMESTAMP, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> ColumnType.TIMESTAMP;
            default -> throw createUnsupported("A value of type " + type);
        };
    }

    /** Gives ROUND of a decimal the requested scale and room for a carry, both of which Calcite's ROUND lacks. */
    static RelDataType deriveRoundType(SqlOperatorBinding call) {
        RelDataType type = call.getOperandType(0);
        if (type.getSqlTypeName() == SqlTypeName.DECIMAL) {
            long digitCount = call.getOperandCount() == 1
                    ? 0
                    : call.isOperandLiteral(1, false) && !call.isOperandNull(1, false)
                            ? requireNonNull(call.getOperandLiteralValue(1, Long.class))
                            : type.getScale();
            int scale = Math.clamp(digitCount, 0, type.getScale());
            int precision = Math.min(ColumnType.MAX_PRECISION, type.getPrecision() - type.getScale() + scale + 1);
            type = call.getTypeFactory().createSqlType(SqlTypeName.DECIMAL, precision, scale);
        }
        return call.getTypeFactory().createTypeWithNullability(type, true);
    }

    @Override
    public int getMaxPrecision(SqlTypeName typeName) {
        return switch (typeName) {
            case DECIMAL -> ColumnType.MAX_PRECISION;
            case TIMESTAMP, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> TIMESTAMP_PRECISION;
            case CHAR, VARCHAR -> SqlLimits.MAX_SQL_LENGTH;
            default -> super.getMaxPrecision(typeName);
        };
    }

    @Override
    public int getDefaultPrecision(SqlTypeName typeName) {
        return typeName == SqlTypeName.TIMESTAMP ? TIMESTAMP_PRECISION : super.getDefaultPrecision(typeName);
    }

    @Override
    public int getMaxScale(SqlTypeName typeName) {
        return typeName == SqlTypeName.DECIMAL ? ColumnType.MAX_PRECISION : super.getMaxScale(typeName);
    }

    @Override
    @SuppressWarnings("deprecation") // Calcite's own type derivation still calls it.
    public int getMaxNumericPrecision() {
        return ColumnType.MAX_PRECISION;
    }

    @Override
    @SuppressWarnings("deprecation")
    public int getMaxNumericScale() {
        return ColumnType.MAX_PRECISION;
    }

    @Override
    public RoundingMode roundingMode() {
        return RoundingMode.HALF_UP;
    }

    @Override
    public boolean shouldConvertRaggedUnionTypesToVarying() {
        return true;
    }

    @Override
    public RelDataType deriveSumType(RelDataTypeFactory factory, RelDataType argumentType) {
        ColumnType type = toColumnType(argumentType);
        ColumnType sumType = switch (type.kind()) {
            case INT -> ColumnType.BIGINT;
            case BIGINT, DECIMAL -> ColumnType.createDecimal(ColumnType.MAX_PRECISION, type.scale());
            default -> ColumnType.DOUBLE;
        };
        return factory.createTypeWithNullability(toRelationalType(sumType, factory), argumentType.isNullable());
    }

    @Override
    public RelDataType deriveAvgAggType(RelDataTypeFactory factory, RelDataType argumentType) {
        return factory.createTypeWithNullability(factory.createSqlType(SqlTypeName.DOUBLE), true);
    }
}
