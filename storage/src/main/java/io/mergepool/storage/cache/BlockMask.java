package io.mergepool.storage.cache;

import io.mergepool.format.encoding.Bytes;

/**
 * Binds cached bytes to their file. The sections of a key index and a file's metadata hold their own checksums, so after a lost
 * write, those of the slot's previous file would pass. On disk they are therefore XORed with a hash of the object key.
 *
 * @param startPosition the offset of the first masked block. The metadata has the checksums of the columns before it
 */
record BlockMask(long pattern, long startPosition) {
    /** @param firstIndexBlock the block count if the file has no key index. Its metadata may then start in any block */
    static BlockMask createMask(BlockTable table, int firstIndexBlock) {
        return new BlockMask(
                table.nameHash.asLong(),
                firstIndexBlock == table.getBlockCount() ? 0 : BlockFile.getOffset(firstIndexBlock));
    }

    boolean overlapsRange(long position, int length) {
        return position + length > startPosition;
    }

    /** Returns the little-endian mask of each 8 bytes from {@code position} to the end of its block. */
    long computeWord(long position) {
        return position < startPosition
                ? 0
                : Long.rotateRight(pattern, Byte.SIZE * ((int) position & (Long.BYTES - 1)));
    }

    /** Masks or unmasks {@code data[offset, offset + length)}, which holds the file's bytes from {@code position} on. */
    void toggleMask(long position, byte[] data, int offset, int length) {
        int skippedLength = Math.clamp(startPosition - position, 0, length);
        long word = computeWord(position + skippedLength);
        int index = offset + skippedLength;
        int end = offset + length;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            Bytes.setLong(data, index, Bytes.getLong(data, index) ^ word);
        }
        for (; index < end; index++, word >>>= Byte.SIZE) {
            data[index] ^= (byte) word;
        }
    }
}
