package io.mergepool.query.expression;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.LongUnaryOperator;

/** Functions of a DATE or TIMESTAMP in its physical form. */
final class TimeFunctions {
    private static final long MICROS_PER_DAY = TimeField.MICROS_PER_DAY;

    private TimeFunctions() {}

    /** @param operand the function's second argument: the name of a {@link TimeField}, or an amount */
    static LongUnaryOperator createFunction(ScalarFunction function, ColumnType type, Object operand) {
        boolean isDate = type.kind() == TypeKind.DATE;
        if (function == ScalarFunction.EXTRACT) {
            TimeField field = TimeField.valueOf((String) operand);
            return isDate
                    ? days -> field.extractValue(days, 0)
                    : micros -> field.extractValue(
                            Math.floorDiv(micros, MICROS_PER_DAY), Math.floorMod(micros, MICROS_PER_DAY));
        }
        LongUnaryOperator operation =
                isDate ? createDateOperation(function, operand) : createTimestampOperation(function, operand);
        return value -> {
            try {
                long result = operation.applyAsLong(value);
                return isDate ? Math.toIntExact(result) : result;
            } catch (DateTimeException | ArithmeticException error) {
                throw createInvalidArgument("%s of %s and %s overflows %s"
                        .formatted(function, Casts.formatValue(Values.fromLong(type, value)), operand, type));
            }
        };
    }

    static Object convertTimeZone(Instant time, String sourceZone, String targetZone) {
        Instant instant = Casts.toInstant(LocalDateTime.ofInstant(time, ZoneOffset.UTC), requireZone(sourceZone));
        return Casts.castValue(
                LocalDateTime.ofInstant(instant, requireZone(targetZone)).toInstant(ZoneOffset.UTC),
                ColumnType.TIMESTAMP);
    }

    private static ZoneId requireZone(String name) {
        try {
            return ZoneId.of(name);
        } catch (DateTimeException error) {
            throw createInvalidArgument(SqlErrors.quoteValue(name)
                    + " is not a time zone; expected a name such as 'Europe/Berlin' or an offset such as '+02:00'");
        }
    }

    private static LongUnaryOperator createDateOperation(ScalarFunction function, Object operand) {
        if (function == ScalarFunction.DATE_TRUNC) {
            return TimeField.valueOf((String) operand)::truncateDay;
        }
        long amount = (Long) operand;
        return function == ScalarFunction.ADD_MONTHS
                ? days -> LocalDate.ofEpochDay(days).plusMonths(amount).toEpochDay()
                : days -> Math.addExact(days, amount);
    }

    private static LongUnaryOperator createTimestampOperation(ScalarFunction function, Object operand) {
        if (function == ScalarFunction.DATE_TRUNC) {
            return TimeField.valueOf((String) operand)::truncateTimestamp;
        }
        if (function == ScalarFunction.ADD_MICROSECONDS) {
            long amount = (Long) operand;
            return micros -> Math.addExact(micros, amount);
        }
        LongUnaryOperator dateOperation = createDateOperation(function, operand);
        return micros -> {
            long days = dateOperation.applyAsLong(Math.floorDiv(micros, MICROS_PER_DAY));
            return Math.addExact(Math.multiplyExact(days, MICROS_PER_DAY), Math.floorMod(micros, MICROS_PER_DAY));
        };
    }
}
