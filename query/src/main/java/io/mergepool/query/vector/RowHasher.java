package io.mergepool.query.vector;

import io.mergepool.format.encoding.FastHash;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.TypeKind;
import io.mergepool.storage.column.ValueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Hashes the key columns of rows. Equal keys have equal hashes on every node that uses the same seed. */
public final class RowHasher {
    /** For the tables of one process. Random, so that no input can be built to collide. */
    public static final long LOCAL_SEED = ThreadLocalRandom.current().nextLong();

    private static final long NULL_VALUE = 0x5851_F42D_4C95_7F2DL;

    private RowHasher() {}

    /** Returns a hash whose upper bits each depend on all bits of {@code value}. */
    public static long hashLong(long value, long seed) {
        long product = (value ^ seed) * 0x9E37_79B9_7F4A_7C15L;
        return (product ^ (product >>> 32)) * 0xD6E8_FEB8_6659_FD93L;
    }

    /** Stores the hash of each row of {@code batch} in {@code hashes}, and returns that array. */
    public static long[] hashRows(Batch batch, List<Integer> columnIndexes, long seed, long[] hashes) {
        int count = batch.getRowCount();
        Arrays.fill(hashes, 0, count, seed);
        for (int columnIndex : columnIndexes) {
            switch (batch.getColumn(columnIndex)) {
                case LongVector longs ->
                    addLongs(longs, batch.getTypes().get(columnIndex).kind() == TypeKind.DOUBLE, count, hashes);
                case BytesVector strings -> addStrings(strings, count, hashes);
            }
        }
        return hashes;
    }

    /** Combines one more column into {@code hashes}. */
    public static void addLongs(LongVector column, boolean isDouble, int count, long[] hashes) {
        long[] values = column.values();
        if (column.nulls() == null && !isDouble) {
            for (int index = 0; index < count; index++) {
                hashes[index] = hashLong(values[index], hashes[index]);
            }
            return;
        }
        for (int index = 0; index < count; index++) {
            hashes[index] = hashLong(
                    column.isNull(index) ? NULL_VALUE : ValueOrder.toSortKey(values[index], isDouble), hashes[index]);
        }
    }

    private static void addStrings(BytesVector strings, int count, long[] hashes) {
        for (int index = 0; index < count; index++) {
            long value = NULL_VALUE;
            if (!strings.isNull(index)) {
                int start = strings.getStart(index);
                value = FastHash.hashBytes(strings.data(), start, strings.getEnd(index) - start, hashes[index]);
            }
            hashes[index] = hashLong(value, hashes[index]);
        }
    }
}
