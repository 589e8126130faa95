package io.mergepool.format.parquet;

import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Deltas;
import java.util.Arrays;

/** Parquet's DELTA_BINARY_PACKED with one bit width per block. An instance decodes one page at a time. */
final class DeltaBinaryPacked {
    static final int BLOCK_SIZE = 256;
    private static final int SMALL_MINIBLOCK_SIZE = 64;
    private static final int MIN_MINIBLOCK_SIZE = 32;

    /** About the length of the header, with the first value, and of one block's own. */
    private static final int HEADER_BYTES = 20;

    private ByteInput input = new ByteInput(new byte[0], 0, 0);
    private int miniblockCount;
    private int miniblockSize;
    private int unlocatedDeltaCount;
    private boolean isAtFirstValue;
    private long previousValue;
    private long minDelta;
    private int bitWidth;
    private int blockOffset;
    private int indexInBlock;

    /** Appends {@code values[0, count)}, whose differences must not overflow. deltas is scratch for one block. */
    static void encode(long[] values, int count, long[] deltas, ByteOutput output) {
        // Miniblocks cost a byte each, but the unused ones of the last block are not stored.
        int paddingCount = Math.floorMod(1 - count, BLOCK_SIZE);
        int smallSize = count <= MIN_MINIBLOCK_SIZE + 1 ? MIN_MINIBLOCK_SIZE : SMALL_MINIBLOCK_SIZE;
        int miniblockSize = paddingCount < SMALL_MINIBLOCK_SIZE ? BLOCK_SIZE : smallSize;
        output.writeVarint(BLOCK_SIZE);
        output.writeVarint(BLOCK_SIZE / miniblockSize);
        output.writeVarint(count);
        output.writeZigZag(values[0]);
        long[] range = new long[2];
        for (int start = 1; start < count; start += BLOCK_SIZE) {
            int deltaCount = Math.min(BLOCK_SIZE, count - start);
            int storedCount = getStoredCount(deltaCount, miniblockSize);
            Deltas.computeDeltas(values, start, deltaCount, deltas, range);
            Arrays.fill(deltas, deltaCount, storedCount, range[0]);
            int bitWidth = BitPacking.getBitWidth(range[1] - range[0]);
            output.writeZigZag(range[0]);
            for (int index = 0; index < BLOCK_SIZE; index += miniblockSize) {
                output.writeByte(index < storedCount ? bitWidth : 0);
            }
            BitPacking.packInPlace(deltas, storedCount, range[0], bitWidth, output);
        }
    }

    /** Returns about the length of the first miniblock and the headers, for values that span bitWidth bits. */
    static int estimateMinLength(int bitWidth) {
        return HEADER_BYTES + MIN_MINIBLOCK_SIZE * (bitWidth + 1) / Byte.SIZE;
    }

    /** Rounds up to whole miniblocks, whose size is a power of two. */
    private static int getStoredCount(int deltaCount, int miniblockSize) {
        return (deltaCount + miniblockSize - 1) & -miniblockSize;
    }

    /** Starts at the first value. After the last value has been read, {@code input} is at the end of the encoding. */
    void start(ByteInput input) {
        this.input = input;
        input.readVarint();
        miniblockCount = input.readCount(BLOCK_SIZE);
        miniblockSize = BLOCK_SIZE / miniblockCount;
        unlocatedDeltaCount = input.readCount(Integer.MAX_VALUE) - 1;
        previousValue = input.readZigZag();
        isAtFirstValue = true;
        indexInBlock = BLOCK_SIZE;
    }

    void read(long[] target, int start, int count) {
        int position = start;
        int end = start + count;
        if (isAtFirstValue && count > 0) {
            isAtFirstValue = false;
            target[position++] = previousValue;
        }
        while (position < end) {
            if (indexInBlock == BLOCK_SIZE) {
                locateBlock();
            }
            int deltaCount = Math.min(end - position, BLOCK_SIZE - indexInBlock);
            BitPacking.unpack(
                    input.getData(), blockOffset, bitWidth, indexInBlock, minDelta, target, position, deltaCount);
            previousValue = Deltas.computeRunningSums(target, position, deltaCount, previousValue);
            indexInBlock += deltaCount;
            position += deltaCount;
        }
    }

    /** Advances as {@link #read} does, without storing the values. */
    void skipValues(int count) {
        int remainingCount = count;
        if (isAtFirstValue && count > 0) {
            isAtFirstValue = false;
            remainingCount--;
        }
        while (remainingCount > 0) {
            if (indexInBlock == BLOCK_SIZE) {
                locateBlock();
            }
            int deltaCount = Math.min(remainingCount, BLOCK_SIZE - indexInBlock);
            previousValue += deltaCount * minDelta
                    + BitPacking.sumValues(input.getData(), blockOffset, bitWidth, indexInBlock, deltaCount);
            indexInBlock += deltaCount;
            remainingCount -= deltaCount;
        }
    }

    private void locateBlock() {
        minDelta = input.readZigZag();
        bitWidth = input.getData()[input.consume(miniblockCount)];
        int storedCount = getStoredCount(Math.min(BLOCK_SIZE, unlocatedDeltaCount), miniblockSize);
        blockOffset = input.consume(BitPacking.getPackedLength(storedCount, bitWidth));
        unlocatedDeltaCount -= BLOCK_SIZE;
        indexInBlock = 0;
    }
}
