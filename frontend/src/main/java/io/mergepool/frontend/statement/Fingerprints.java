package io.mergepool.frontend.statement;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.mergepool.common.Identifiers;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the hash of a request's content to its id. The log stores the result, so the functions must not change between
 * versions.
 */
public final class Fingerprints {
    static final long SEED = 0x6A09E667F3BCC908L;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Fingerprints() {}

    /** @param uint64Indexes the parameters that were bound as Arrow uint64, which are hashed as DECIMAL values */
    public static RequestId identifyStatement(
            RequestId requestId, String sql, List<@Nullable Object[]> parameterRows, BitSet uint64Indexes) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putInt(sql.length()).putUnencodedChars(sql);
        for (@Nullable Object[] row : parameterRows) {
            @Nullable Object[] hashedRow = row.clone();
            for (int index = 0; index < row.length; index++) {
                if (uint64Indexes.get(index) && row[index] instanceof Long number) {
                    hashedRow[index] = BigDecimal.valueOf(number);
                } else if (row[index] instanceof Float number) {
                    hashedRow[index] = number.doubleValue();
                }
            }
            byte[] encodedRow = SqlValues.toMessage(hashedRow).toByteArray();
            hasher.putInt(encodedRow.length).putBytes(encodedRow);
        }
        return requestId.toBuilder().setFingerprint(hasher.hash().asLong()).build();
    }

    /** Returns the hash of a column without rows. */
    static long hashColumnName(String columnName) {
        byte[] name = Identifiers.normalizeName(columnName).getBytes(StandardCharsets.UTF_8);
        return addBytes(SEED, name, 0, name.length);
    }

    /** Distinguishes values with the same representation, such as INT 150 and DECIMAL 1.50. */
    static long addType(long columnHash, ColumnType type) {
        return addWord(addWord(addWord(columnHash, type.kind().getNumber()), type.precision()), type.scale());
    }

    /** Returns the hash of a column after {@code rowCount} further rows. */
    static long addValues(long columnHash, ColumnVector values, int rowCount) {
        return switch (values) {
            case LongVector longs -> hashLongs(longs, rowCount, columnHash);
            case BytesVector bytes -> hashBytes(bytes, rowCount, columnHash);
        };
    }

    private static long hashLongs(LongVector column, int rowCount, long seed) {
        long hash = seed;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            hash = column.isNull(rowIndex) ? hashNull(hash) : addWord(hash, column.values()[rowIndex]);
        }
        return hash;
    }

    private static long hashBytes(BytesVector column, int rowCount, long seed) {
        long hash = seed;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            hash = column.isNull(rowIndex)
                    ? hashNull(hash)
                    : addBytes(hash, column.data(), column.getStart(rowIndex), column.getEnd(rowIndex));
        }
        return hash;
    }

    private static long addBytes(long seed, byte[] data, int start, int end) {
        long hash = addWord(seed, end - start);
        int position = start;
        for (; position + Long.BYTES <= end; position += Long.BYTES) {
            hash = addWord(hash, Bytes.getLong(data, position));
        }
        return position == end ? hash : addWord(hash, Bytes.getPaddedLong(data, position, end - position));
    }

    /** A bijection in each argument, unlike FastHash, so requests that differ in one word never collide. */
    static long addWord(long hash, long word) {
        long mixed = (word ^ (word >>> 32)) * MULTIPLIER;
        mixed = (mixed ^ (mixed >>> 29)) * MULTIPLIER;
        return Long.rotateLeft(hash ^ mixed, 29) * MULTIPLIER;
    }

    /** The other rotation keeps NULL distinct from every value. */
    private static long hashNull(long hash) {
        return Long.rotateLeft(hash, 17) * MULTIPLIER + SEED;
    }
}
