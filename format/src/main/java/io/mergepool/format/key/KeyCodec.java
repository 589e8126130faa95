package io.mergepool.format.key;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Converts primary keys to normalized keys: byte strings whose unsigned lexicographic order is the key order.
 * Immutable.
 *
 * <p>A normalized key concatenates its columns. A long takes 8 bytes and a wide decimal 16, big-endian with the sign bit
 * inverted. A VARCHAR has each 0x00 replaced by 0x00 0xFF and ends with 0x00 0x01. No key is a prefix of another.
 */
public final class KeyCodec {
    private static final HashFunction SHARD_HASH = Hashing.farmHashFingerprint64();

    private final List<Integer> keyColumnIndexes;
    private final List<ColumnType> keyTypes;
    private final int fixedLength;
    /** Encodes the leading key columns that select a shard. It is this codec if all of them do. */
    private final KeyCodec distributionCodec;

    public KeyCodec(TableSchema schema) {
        this(schema.getColumnTypes(), schema.keyColumnIndexes(), schema.distributionColumnCount());
    }

    /** Creates a codec for batches that have {@code columnTypes}, such as the result of a projection. */
    public KeyCodec(List<ColumnType> columnTypes, List<Integer> keyColumnIndexes) {
        this(columnTypes, keyColumnIndexes, keyColumnIndexes.size());
    }

    private KeyCodec(List<ColumnType> columnTypes, List<Integer> keyColumnIndexes, int distributionColumnCount) {
        this.keyColumnIndexes = List.copyOf(keyColumnIndexes);
        ColumnType[] types = new ColumnType[keyColumnIndexes.size()];
        boolean hasBytesColumn = false;
        for (int keyIndex = 0; keyIndex < types.length; keyIndex++) {
            types[keyIndex] = columnTypes.get(keyColumnIndexes.get(keyIndex));
            hasBytesColumn |= types[keyIndex].isBytes();
        }
        this.keyTypes = List.of(types);
        this.fixedLength = hasBytesColumn ? -1 : types.length * Long.BYTES;
        this.distributionCodec = distributionColumnCount == keyColumnIndexes.size()
                ? this
                : new KeyCodec(columnTypes, keyColumnIndexes.subList(0, distributionColumnCount));
    }

    /** Returns 8 times the key column count if every key column is a {@link LongVector}, and otherwise -1. */
    public int getFixedLength() {
        return fixedLength;
    }

    /** Returns one normalized key per row, without codes or NULLs. */
    public BytesVector encodeKeys(RowBatch batch) {
        List<ColumnVector> keyColumns = new ArrayList<>(keyColumnIndexes.size());
        for (int columnIndex : keyColumnIndexes) {
            keyColumns.add(batch.columns().get(columnIndex));
        }
        return encodeKeyColumns(keyColumns, batch.rowCount());
    }

    /** Like {@link #encodeKeys}, given only the key columns in key order. */
    public BytesVector encodeKeyColumns(List<ColumnVector> keyColumns, int rowCount) {
        int[] offsets = new int[rowCount + 1];
        if (fixedLength > 0) {
            byte[] data = new byte[Math.multiplyExact(rowCount, fixedLength)];
            for (int keyIndex = 0; keyIndex < keyColumns.size(); keyIndex++) {
                long[] values = ((LongVector) keyColumns.get(keyIndex)).values();
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    Bytes.setBigEndianLong(
                            data, rowIndex * fixedLength + keyIndex * Long.BYTES, values[rowIndex] ^ Long.MIN_VALUE);
                }
            }
            for (int rowIndex = 0; rowIndex <= rowCount; rowIndex++) {
                offsets[rowIndex] = rowIndex * fixedLength;
            }
            return new BytesVector(data, offsets, null, null);
        }
        ByteOutput output = new ByteOutput(estimateKeyBytes(keyColumns, rowCount));
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            appendKey(keyColumns, rowIndex, output);
            offsets[rowIndex + 1] = output.getSize();
        }
        return new BytesVector(output.getData(), offsets, null, null);
    }

    /** The estimate is enough for keys without dictionaries or zero bytes, so that their array need not grow. */
    private static int estimateKeyBytes(List<ColumnVector> keyColumns, int rowCount) {
        long sizeBytes = 0;
        for (ColumnVector column : keyColumns) {
            sizeBytes += (long) Long.BYTES * rowCount;
            if (column instanceof BytesVector strings && strings.codes() == null) {
                sizeBytes += strings.offsets()[rowCount] - strings.offsets()[0];
            }
        }
        return Math.toIntExact(sizeBytes);
    }

    /**
     * Replaces the content of {@code output} with the normalized keys of the rows at {@code selection[start, start +
     * count)}, and stores the end of key {@code i} in {@code offsets[i + 1]}.
     */
    public void encodeSelectedKeys(
            List<ColumnBuffer> keyColumns, int[] selection, int start, int count, ByteOutput output, int[] offsets) {
        output.setSize(0);
        ColumnBuffer[] columns = keyColumns.toArray(ColumnBuffer[]::new);
        long[][] slices = new long[columns.length][];
        Arrays.setAll(slices, keyIndex -> new long[keyTypes.get(keyIndex).isBytes() ? Prefetcher.BATCH_SIZE : 0]);
        for (int first = 0; first < count; first += Prefetcher.BATCH_SIZE) {
            int batchCount = Math.min(Prefetcher.BATCH_SIZE, count - first);
            for (int keyIndex = 0; keyIndex < columns.length; keyIndex++) {
                if (slices[keyIndex].length > 0) {
                    columns[keyIndex].gatherSlices(selection, start + first, batchCount, slices[keyIndex]);
                }
            }
            for (int index = 0; index < batchCount; index++) {
                for (int keyIndex = 0; keyIndex < columns.length; keyIndex++) {
                    if (slices[keyIndex].length > 0) {
                        long slice = slices[keyIndex][index];
                        appendBytes(
                                keyIndex,
                                columns[keyIndex].getData(),
                                ColumnBuffer.getSliceStart(slice),
                                ColumnBuffer.getSliceEnd(slice),
                                output);
                    } else {
                        appendLong(columns[keyIndex].getValues()[selection[start + first + index]], output);
                    }
                }
                offsets[first + index + 1] = output.getSize();
            }
        }
    }

    /** Returns the normalized key of one row, given the key columns, or the first few, in key order. */
    public byte[] encodeKey(List<ColumnVector> keyColumns, int rowIndex) {
        ByteOutput output = new ByteOutput(0);
        appendKey(keyColumns, rowIndex, output);
        return output.toByteArray();
    }

    private void appendKey(List<ColumnVector> keyColumns, int rowIndex, ByteOutput output) {
        for (int keyIndex = 0; keyIndex < keyColumns.size(); keyIndex++) {
            switch (keyColumns.get(keyIndex)) {
                case LongVector longs -> appendLong(longs.values()[rowIndex], output);
                case BytesVector bytes ->
                    appendBytes(keyIndex, bytes.data(), bytes.getStart(rowIndex), bytes.getEnd(rowIndex), output);
            }
        }
    }

    /**
     * Encodes the first {@code values.size()} key columns. With every key column, the result is a whole key. Exactly the
     * keys that have these values lie in {@code [prefix, getPrefixSuccessor(prefix))}.
     */
    public byte[] encodePrefix(List<ScalarValue> values) {
        ByteOutput output = new ByteOutput(0);
        for (int keyIndex = 0; keyIndex < values.size(); keyIndex++) {
            if (keyTypes.get(keyIndex).isBytes()) {
                byte[] bytes = values.get(keyIndex).getBytesValue().toByteArray();
                appendBytes(keyIndex, bytes, 0, bytes.length, output);
            } else {
                appendLong(values.get(keyIndex).getLongValue(), output);
            }
        }
        return output.toByteArray();
    }

    /**
     * Returns the least byte string above all those that start with {@code prefix}, or an empty array if there is none.
     * As the end of a KeyRange, empty means no bound; as a start, the caller must treat it as an empty range.
     */
    public static byte[] getPrefixSuccessor(byte[] prefix) {
        int length = prefix.length;
        while (length > 0 && prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] successor = Arrays.copyOf(prefix, length);
        if (length > 0) {
            successor[length - 1]++;
        }
        return successor;
    }

    /** Returns the key column values of a whole normalized key, in key order. */
    public List<ScalarValue> decodeKey(byte[] key) {
        List<ScalarValue> values = new ArrayList<>(keyTypes.size());
        int position = 0;
        for (ColumnType type : keyTypes) {
            if (!type.isBytes()) {
                values.add(Values.createScalar(Bytes.getBigEndianLong(key, position) ^ Long.MIN_VALUE));
                position += Long.BYTES;
            } else if (type.isWideDecimal()) {
                byte[] bytes = Arrays.copyOfRange(key, position, position + ColumnType.WIDE_DECIMAL_BYTES);
                bytes[0] ^= (byte) 0x80;
                values.add(Values.createScalar(bytes, 0, bytes.length));
                position += bytes.length;
            } else {
                ByteOutput text = new ByteOutput(0);
                while (key[position] != 0 || key[position + 1] != 1) {
                    text.writeByte(key[position]);
                    position += key[position] == 0 ? 2 : 1;
                }
                position += 2;
                values.add(Values.createScalar(text.getData(), 0, text.getSize()));
            }
        }
        return values;
    }

    /** Returns the shard of the encoded distribution columns {@code data[start, end)}. Stored data depends on this function. */
    public static int getShardIndex(byte[] data, int start, int end, int shardCount) {
        return (int) Math.unsignedMultiplyHigh(
                SHARD_HASH.hashBytes(data, start, end - start).asLong(), shardCount);
    }

    /** Returns the shard of a whole normalized key. */
    public int computeShardIndex(byte[] key, int shardCount) {
        int distributionColumnCount = distributionCodec.keyTypes.size();
        byte[] prefix = distributionColumnCount == keyTypes.size()
                ? key
                : encodePrefix(decodeKey(key).subList(0, distributionColumnCount));
        return getShardIndex(prefix, 0, prefix.length, shardCount);
    }

    /** Returns the shard of each row. */
    public int[] computeShardIndexes(RowBatch batch, int shardCount) {
        return shardCount == 1
                ? new int[batch.rowCount()]
                : hashToShards(distributionCodec.encodeKeys(batch), batch.rowCount(), shardCount);
    }

    /** Returns the shard of each row, given {@code keys} from {@link #encodeKeys}. */
    public int[] computeShardIndexes(RowBatch batch, BytesVector keys, int shardCount) {
        return shardCount > 1 && distributionCodec.keyTypes.size() == keyTypes.size()
                ? hashToShards(keys, batch.rowCount(), shardCount)
                : computeShardIndexes(batch, shardCount);
    }

    private static int[] hashToShards(BytesVector distributionKeys, int rowCount, int shardCount) {
        int[] shardIndexes = new int[rowCount];
        int[] offsets = distributionKeys.offsets();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            shardIndexes[rowIndex] =
                    getShardIndex(distributionKeys.data(), offsets[rowIndex], offsets[rowIndex + 1], shardCount);
        }
        return shardIndexes;
    }

    /** Compares two rows of normalized keys. */
    public static int compareKeys(BytesVector left, int leftIndex, BytesVector right, int rightIndex) {
        return Arrays.compareUnsigned(
                left.data(),
                left.getStart(leftIndex),
                left.getEnd(leftIndex),
                right.data(),
                right.getStart(rightIndex),
                right.getEnd(rightIndex));
    }

    public static int compareKeys(BytesVector left, int leftIndex, byte[] right) {
        return Arrays.compareUnsigned(
                left.data(), left.getStart(leftIndex), left.getEnd(leftIndex), right, 0, right.length);
    }

    private static void appendLong(long value, ByteOutput output) {
        output.writeLong(Long.reverseBytes(value ^ Long.MIN_VALUE));
    }

    private void appendBytes(int keyIndex, byte[] data, int start, int end, ByteOutput output) {
        if (keyTypes.get(keyIndex).isWideDecimal()) {
            output.writeByte(data[start] ^ 0x80);
            output.writeBytes(data, start + 1, end - start - 1);
            return;
        }
        byte[] target = output.reserve(2 * (end - start) + 2);
        int position = output.getSize();
        int index = start;
        // Words are copied until one has a zero byte. The last one is padded with bytes that are not zero.
        while (index < end) {
            int length = Math.min(Long.BYTES, end - index);
            long word = Bytes.getPaddedLong(data, index, length) | (-2L << (Byte.SIZE * length - 1));
            if (((word - 0x0101_0101_0101_0101L) & ~word & 0x8080_8080_8080_8080L) != 0) {
                break;
            }
            Bytes.setLong(target, position, word);
            index += length;
            position += length;
        }
        for (; index < end; index++) {
            target[position++] = data[index];
            if (data[index] == 0) {
                target[position++] = (byte) 0xFF;
            }
        }
        target[position++] = 0;
        target[position++] = 1;
        output.setSize(position);
    }
}
