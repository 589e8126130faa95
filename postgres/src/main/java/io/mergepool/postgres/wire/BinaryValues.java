package io.mergepool.postgres.wire;

import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.bind.PostgresType;
import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;

/** The binary format of {@link SqlValues}: that of PostgreSQL's send and receive functions. */
public final class BinaryValues {
    private static final LocalDate EPOCH_DATE = LocalDate.of(2000, 1, 1);
    private static final Instant EPOCH = SqlValues.toInstant(EPOCH_DATE);
    private static final long EPOCH_MICROS = Values.toLong(ColumnType.TIMESTAMP, EPOCH);
    private static final int NUMERIC_BASE = 10_000;
    private static final int NUMERIC_GROUP_LENGTH = 4;
    private static final int NUMERIC_NEGATIVE_SIGN = 0x4000;
    private static final int NUMERIC_NAN_SIGN = 0xC000;
    private static final int NUMERIC_INFINITY_SIGN = 0xD000;
    private static final int NUMERIC_NEGATIVE_INFINITY_SIGN = 0xF000;
    private static final int NUMERIC_HEADER_BYTES = 8;
    private static final int MAX_NUMERIC_GROUP_COUNT = 100;

    private BinaryValues() {}

    public static Object decodeValue(PostgresType type, byte[] bytes) {
        if (type.getSizeBytes() > 0 && type != PostgresType.NAME && bytes.length != type.getSizeBytes()) {
            throw SqlState.INVALID_BINARY_REPRESENTATION.createError("Expected %d bytes for type %s, found %d"
                    .formatted(type.getSizeBytes(), type.getSqlName(), bytes.length));
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return switch (type) {
            case BOOL -> input.get() != 0;
            case INT2 -> (long) input.getShort();
            case INT4 -> (long) input.getInt();
            case OID -> Integer.toUnsignedLong(input.getInt());
            case INT8 -> input.getLong();
            case FLOAT4 -> input.getFloat();
            case FLOAT8 -> input.getDouble();
            case NUMERIC -> decodeNumeric(input);
            case DATE -> EPOCH_DATE.plusDays(checkFinite(input.getInt(), Integer.MAX_VALUE));
            case TIMESTAMP, TIMESTAMPTZ ->
                Casts.castValue(
                        EPOCH.plus(checkFinite(input.getLong(), Long.MAX_VALUE), ChronoUnit.MICROS),
                        ColumnType.TIMESTAMP);
            case INTERVAL ->
                input.getLong() + " microseconds " + input.getInt() + " days " + input.getInt() + " months";
            case UUID -> new UUID(input.getLong(), input.getLong()).toString();
            default -> TextValues.decodeText(bytes, 0, bytes.length);
        };
    }

    private static long checkFinite(long value, long infinity) {
        if (value == infinity || value == -infinity - 1) {
            throw createUnsupported("An infinite date or timestamp");
        }
        return value;
    }

    private static BigDecimal decodeNumeric(ByteBuffer input) {
        checkNumeric(input.remaining() >= NUMERIC_HEADER_BYTES);
        int groupCount = input.getShort();
        int weight = input.getShort();
        int sign = input.getShort();
        int scale = input.getShort();
        checkNumeric(input.remaining() == Short.BYTES * groupCount
                && groupCount <= MAX_NUMERIC_GROUP_COUNT
                && Math.abs(weight) <= MAX_NUMERIC_GROUP_COUNT
                && (sign == 0 || sign == NUMERIC_NEGATIVE_SIGN)
                && scale >= 0
                && scale <= NUMERIC_GROUP_LENGTH * MAX_NUMERIC_GROUP_COUNT);
        BigInteger digits = BigInteger.ZERO;
        while (input.hasRemaining()) {
            int group = input.getShort();
            checkNumeric(group >= 0 && group < NUMERIC_BASE);
            digits = digits.multiply(BigInteger.valueOf(NUMERIC_BASE)).add(BigInteger.valueOf(group));
        }
        return new BigDecimal(sign == 0 ? digits : digits.negate(), NUMERIC_GROUP_LENGTH * (groupCount - weight - 1))
                .setScale(scale, RoundingMode.DOWN);
    }

    private static void checkNumeric(boolean isValid) {
        if (!isValid) {
            throw SqlState.INVALID_BINARY_REPRESENTATION.createError("Expected a finite numeric of at most %d digits"
                    .formatted(NUMERIC_GROUP_LENGTH * MAX_NUMERIC_GROUP_COUNT));
        }
    }

    /** Writes {@code value}, which the type of {@code field} must hold exactly. */
    static void writeValue(ByteBuf output, ResultField field, Object value) {

        switch (field.type()) {
            case BOOL -> output.writeBoolean((Boolean) value);
            case INT4 -> output.writeInt(Math.toIntExact((Long) value));
            case INT8 -> output.writeLong((Long) value);
            case FLOAT8 -> output.writeDouble((Double) value);
            case NUMERIC -> {
                if (value instanceof Double number) {
                    writeNonFiniteNumeric(output, number);
                } else {
                    writeNumeric(output, (BigDecimal) value);
                }
            }
            case DATE -> output.writeInt(Math.toIntExact(ChronoUnit.DAYS.between(EPOCH_DATE, (LocalDate) value)));
            case TIMESTAMPTZ ->
                output.writeLong(Math.subtractExact(Values.toLong(ColumnType.TIMESTAMP, value), EPOCH_MICROS));
            default -> output.writeCharSequence(TextValues.formatValue(value), UTF_8);
        }
    }

    private static void writeNonFiniteNumeric(ByteBuf output, double value) {
        int sign = Double.isNaN(value)
                ? NUMERIC_NAN_SIGN
                : value > 0 ? NUMERIC_INFINITY_SIGN : NUMERIC_NEGATIVE_INFINITY_SIGN;
        output.writeShort(0).writeShort(0).writeShort(sign).writeShort(0);
    }

    private static void writeNumeric(ByteBuf output, BigDecimal value) {
        int scale = Math.max(0, value.scale());
        int fractionGroupCount = Math.ceilDiv(scale, NUMERIC_GROUP_LENGTH);
        BigInteger digits =
                value.abs().setScale(NUMERIC_GROUP_LENGTH * fractionGroupCount).unscaledValue();
        Deque<Integer> groups = new ArrayDeque<>();
        int weight = -fractionGroupCount - 1;
        while (digits.signum() > 0) {
            BigInteger[] division = digits.divideAndRemainder(BigInteger.valueOf(NUMERIC_BASE));
            if (!groups.isEmpty() || division[1].signum() > 0) {
                groups.addFirst(division[1].intValue());
            }
            digits = division[0];
            weight++;
        }
        output.writeShort(groups.size())
                .writeShort(groups.isEmpty() ? 0 : weight)
                .writeShort(value.signum() < 0 ? NUMERIC_NEGATIVE_SIGN : 0)
                .writeShort(scale);
        groups.forEach(output::writeShort);
    }
}
