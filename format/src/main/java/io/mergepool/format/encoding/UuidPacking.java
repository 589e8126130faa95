package io.mergepool.format.encoding;

/** Stores the text of a lowercase UUID in 16 bytes: its 32 hexadecimal digits in order, least significant bits first. */
public final class UuidPacking {
    public static final int TEXT_BYTES = 36;
    public static final int PACKED_BYTES = 16;

    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long LOW_NIBBLES = 0x0F0F_0F0F_0F0F_0F0FL;

    private UuidPacking() {}

    /** Packs the 36 bytes at {@code text[start]} to {@code target[offset]}. Returns false, after writing, unless they are such a UUID. */
    public static boolean tryPack(byte[] text, int start, byte[] target, int offset) {
        long mismatches = (text[start + 8] ^ '-')
                | (text[start + 13] ^ '-')
                | (text[start + 18] ^ '-')
                | (text[start + 23] ^ '-');
        mismatches |= packWord(Bytes.getLong(text, start), target, offset);
        mismatches |= packWord(readGroups(text, start + 9), target, offset + 4);
        mismatches |= packWord(readGroups(text, start + 19), target, offset + 8);
        mismatches |= packWord(Bytes.getLong(text, start + 28), target, offset + 12);
        return mismatches == 0;
    }

    /** Returns the four characters on each side of the dash at {@code start + 4}. */
    private static long readGroups(byte[] text, int start) {
        return Integer.toUnsignedLong(Bytes.getInt(text, start)) | (long) Bytes.getInt(text, start + 5) << Integer.SIZE;
    }

    /** Writes four bytes, and returns 0 if {@code characters} has only hexadecimal digits. */
    private static long packWord(long characters, byte[] target, int offset) {
        long digits = ((characters & LOW_NIBBLES) + 9 * ((characters >>> 6) & LOW_BITS)) & LOW_NIBBLES;
        long word = (digits | digits >>> 4) & 0x00FF_00FF_00FF_00FFL;
        word = (word | word >>> 8) & 0x0000_FFFF_0000_FFFFL;
        Bytes.setInt(target, offset, (int) (word | word >>> 16));
        return toCharacters(digits) ^ characters;
    }

    private static long toCharacters(long digits) {
        long letterBits = ((digits + 6 * LOW_BITS) >>> 4) & LOW_BITS;
        return digits + '0' * LOW_BITS + ('a' - '0' - 10) * letterBits;
    }

    /** Writes the text of the {@code count} UUIDs at {@code data[offset]} to {@code target} from {@code start} on. */
    public static void unpack(byte[] data, int offset, byte[] target, int start, int count) {
        for (int index = 0; index < count; index++) {
            int source = offset + index * PACKED_BYTES;
            int position = start + index * TEXT_BYTES;
            Bytes.setLong(target, position, unpackWord(data, source));
            writeGroups(unpackWord(data, source + 4), target, position + 9);
            writeGroups(unpackWord(data, source + 8), target, position + 19);
            Bytes.setLong(target, position + 28, unpackWord(data, source + 12));
        }
    }

    private static void writeGroups(long characters, byte[] target, int start) {
        target[start - 1] = '-';
        Bytes.setInt(target, start, (int) characters);
        target[start + 4] = '-';
        Bytes.setInt(target, start + 5, (int) (characters >>> Integer.SIZE));
    }

    private static long unpackWord(byte[] data, int offset) {
        long word = Integer.toUnsignedLong(Bytes.getInt(data, offset));
        word = (word | word << 16) & 0x0000_FFFF_0000_FFFFL;
        word = (word | word << 8) & 0x00FF_00FF_00FF_00FFL;
        return toCharacters((word | word << 4) & LOW_NIBBLES);
    }
}
