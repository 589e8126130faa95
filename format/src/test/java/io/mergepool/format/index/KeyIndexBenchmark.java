package io.mergepool.format.index;

import com.google.common.base.Preconditions;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Compares three designs of the key index by size, build time and search time. It is not a test. The index of a million
 * keys is copied 48 times to native memory, so that searches miss the processor's caches as they do on a node. Every
 * design verifies a CRC32C for each read and compares the whole key.
 */
final class KeyIndexBenchmark {
    private static final int PAGE_ROW_COUNT = 4096;
    private static final int KEY_COUNT = 1 << 20;
    private static final int COPY_COUNT = 48;
    private static final int SEARCH_COUNT = 2_000_000;

    private KeyIndexBenchmark() {}

    private abstract static class Design {
        final ByteOutput output = new ByteOutput(0);
        final ByteOutput keys = new ByteOutput(0);
        final int[] offsets = new int[PAGE_ROW_COUNT + 1];
        final byte[] header = new byte[1 << 16];
        final byte[] block = new byte[1 << 16];

        /** Appends a page to output. */
        abstract KeyIndexPage encodePage(KeyCodec codec, List<ColumnBuffer> columns, int[] selection, int start);

        abstract int findRow(RandomAccessSource source, KeyIndexPage page, byte[] key, int start, int end);

        static void readSection(RandomAccessSource source, KeyIndexPage page, int offset, byte[] target, int length) {
            source.read(page.offset() + offset, target, 0, length);
            ChecksummedSection.verifyChecksum(target, 0, length, page);
        }
    }

    private static final class PackedCodes extends Design {
        private final KeyIndexEncoder encoder;
        private final KeyIndexDecoder decoder = new KeyIndexDecoder();

        PackedCodes(boolean hasFilters) {
            encoder = new KeyIndexEncoder(PAGE_ROW_COUNT, hasFilters);
        }

        @Override
        KeyIndexPage encodePage(KeyCodec codec, List<ColumnBuffer> columns, int[] selection, int start) {
            KeyIndexPage page = encoder.encodePage(codec, columns, selection, start, PAGE_ROW_COUNT, output.getSize());
            output.writeBytes(encoder.getPageBytes().getData(), 0, page.length());
            return page;
        }

        @Override
        int findRow(RandomAccessSource source, KeyIndexPage page, byte[] key, int start, int end) {
            decoder.openPage(source, page);
            return decoder.findRow(key, start, end);
        }
    }

    /** Buckets of seven entries, each a 12-bit fingerprint and the offset of a record with the key and its row. */
    private static final class HashTable extends Design {
        private static final int BUCKET_BYTES = 32;
        private static final int BUCKET_ENTRY_COUNT = 7;
        private static final int BUCKET_COUNT = PAGE_ROW_COUNT / 5;
        private static final int OFFSET_BITS = 20;
        private final byte[] entryCounts = new byte[BUCKET_COUNT];

        private static int getBucket(long hash) {
            return (int) (((hash >>> 32) * BUCKET_COUNT) >>> 32);
        }

        @Override
        KeyIndexPage encodePage(KeyCodec codec, List<ColumnBuffer> columns, int[] selection, int start) {
            codec.encodeSelectedKeys(columns, selection, start, PAGE_ROW_COUNT, keys, offsets);
            int pageStart = output.getSize();
            int tableEnd = pageStart + BUCKET_COUNT * BUCKET_BYTES;
            Arrays.fill(output.reserve(tableEnd - pageStart), pageStart, tableEnd, (byte) 0);
            output.setSize(tableEnd);
            Arrays.fill(entryCounts, (byte) 0);
            for (int rowIndex = 0; rowIndex < PAGE_ROW_COUNT; rowIndex++) {
                long hash = KeyBloomFilter.hashKey(keys.getData(), offsets[rowIndex], offsets[rowIndex + 1]);
                int bucket = getBucket(hash);
                while (entryCounts[bucket] == BUCKET_ENTRY_COUNT) {
                    bucket = (bucket + 1) % BUCKET_COUNT;
                }
                int recordStart = output.getSize();
                Bytes.setInt(
                        output.getData(),
                        pageStart + bucket * BUCKET_BYTES + Integer.BYTES * entryCounts[bucket]++,
                        ((int) hash << OFFSET_BITS) | (recordStart - pageStart));
                int length = offsets[rowIndex + 1] - offsets[rowIndex];
                output.writeInt((length << 12) | rowIndex);
                output.writeBytes(keys.getData(), offsets[rowIndex], length);
                ChecksummedSection.finishSection(output, recordStart);
            }
            for (int offset = pageStart; offset < tableEnd; offset += BUCKET_BYTES) {
                ChecksummedSection.setChecksum(output.getData(), offset, BUCKET_BYTES);
            }
            return new KeyIndexPage(pageStart, output.getSize() - pageStart, PAGE_ROW_COUNT, 0, 0);
        }

        @Override
        int findRow(RandomAccessSource source, KeyIndexPage page, byte[] key, int start, int end) {
            long hash = KeyBloomFilter.hashKey(key, start, end);
            for (int bucket = getBucket(hash); ; bucket = (bucket + 1) % BUCKET_COUNT) {
                readSection(source, page, bucket * BUCKET_BYTES, header, BUCKET_BYTES);
                for (int index = 0; index < BUCKET_ENTRY_COUNT; index++) {
                    int entry = Bytes.getInt(header, Integer.BYTES * index);
                    if (entry == 0) {
                        return -1;
                    }
                    int offset = entry ^ ((int) hash << OFFSET_BITS);
                    if (offset >>> OFFSET_BITS == 0) {
                        source.read(page.offset() + offset, block, 0, Integer.BYTES);
                        int length = Bytes.getInt(block, 0) >>> 12;
                        readSection(source, page, offset, block, length + 2 * Integer.BYTES);
                        if (Arrays.equals(block, Integer.BYTES, Integer.BYTES + length, key, start, end)) {
                            return Bytes.getInt(block, 0) % PAGE_ROW_COUNT;
                        }
                    }
                }
            }
        }
    }

    /** Blocks of 32 prefix-compressed keys, and a header with the shortest separator and the end of each block. */
    private static final class PrefixBlocks extends Design {
        private static final int BLOCK_ROW_COUNT = 32;
        private static final int BLOCK_COUNT = PAGE_ROW_COUNT / BLOCK_ROW_COUNT;
        private static final int ENTRY_BYTES = Integer.BYTES + Short.BYTES;
        private final ByteOutput separators = new ByteOutput(1 << 16);

        @Override
        KeyIndexPage encodePage(KeyCodec codec, List<ColumnBuffer> columns, int[] selection, int start) {
            codec.encodeSelectedKeys(columns, selection, start, PAGE_ROW_COUNT, keys, offsets);
            byte[] data = keys.getData();
            int prefixLength = Arrays.mismatch(data, 0, offsets[1], data, offsets[PAGE_ROW_COUNT - 1], keys.getSize());
            int pageStart = output.getSize();
            separators.setSize(ENTRY_BYTES * (BLOCK_COUNT + 1));
            for (int blockIndex = 0; blockIndex <= BLOCK_COUNT; blockIndex++) {
                int blockStart = output.getSize();
                Bytes.setInt(separators.getData(), ENTRY_BYTES * blockIndex, blockStart - pageStart);
                Bytes.setShort(separators.getData(), ENTRY_BYTES * blockIndex + Integer.BYTES, separators.getSize());
                if (blockIndex < BLOCK_COUNT) {
                    writeBlock(blockIndex * BLOCK_ROW_COUNT, prefixLength);
                    ChecksummedSection.finishSection(output, blockStart);
                }
            }
            separators.writeBytes(data, 0, prefixLength);
            ChecksummedSection.finishSection(separators, 0);
            output.writeBytes(separators.getData(), 0, separators.getSize());
            return new KeyIndexPage(pageStart, output.getSize() - pageStart, PAGE_ROW_COUNT, 0, separators.getSize());
        }

        private void writeBlock(int startRow, int prefixLength) {
            byte[] data = keys.getData();
            for (int rowIndex = startRow; rowIndex < startRow + BLOCK_ROW_COUNT; rowIndex++) {
                int start = offsets[rowIndex];
                int end = offsets[rowIndex + 1];
                int sharedLength = rowIndex == 0
                        ? prefixLength
                        : Arrays.mismatch(data, offsets[rowIndex - 1], start, data, start, end);
                if (rowIndex == startRow) {
                    separators.writeBytes(data, start + prefixLength, sharedLength + 1 - prefixLength);
                    sharedLength = prefixLength;
                }
                output.writeVarint(sharedLength);
                output.writeVarint(end - start - sharedLength);
                output.writeBytes(data, start + sharedLength, end - start - sharedLength);
            }
        }

        private int getSeparatorStart(int blockIndex) {
            return Bytes.getInt(header, ENTRY_BYTES * blockIndex + Integer.BYTES) & 0xFFFF;
        }

        @Override
        int findRow(RandomAccessSource source, KeyIndexPage page, byte[] key, int start, int end) {
            readSection(source, page, page.length() - page.headerLength(), header, page.headerLength());
            int prefixStart = getSeparatorStart(BLOCK_COUNT);
            int matchedLength = page.headerLength() - Integer.BYTES - prefixStart;
            if (!Arrays.equals(header, prefixStart, prefixStart + matchedLength, key, start, start + matchedLength)) {
                return -1;
            }
            int blockIndex = 0;
            for (int step = BLOCK_COUNT / 2; step > 0; step /= 2) {
                int next = blockIndex + step;
                int order = Keys.compare(
                        header, getSeparatorStart(next), getSeparatorStart(next + 1), key, start + matchedLength, end);
                blockIndex = order <= 0 ? next : blockIndex;
            }
            int blockStart = Bytes.getInt(header, ENTRY_BYTES * blockIndex);
            int blockLength = Bytes.getInt(header, ENTRY_BYTES * (blockIndex + 1)) - blockStart;
            readSection(source, page, blockStart, block, blockLength);
            ByteInput input = new ByteInput(block, 0, blockLength);
            for (int index = 0; index < BLOCK_ROW_COUNT; index++) {
                long sharedLength = input.readVarint();
                int suffixStart = input.consume(input.readVarint());
                if (sharedLength < matchedLength) {
                    return -1;
                }
                if (sharedLength == matchedLength) {
                    int mismatch =
                            Arrays.mismatch(block, suffixStart, input.getPosition(), key, start + matchedLength, end);
                    if (mismatch < 0) {
                        return blockIndex * BLOCK_ROW_COUNT + index;
                    }
                    matchedLength += mismatch;
                }
            }
            return -1;
        }
    }

    public static void main(String[] arguments) {
        KeyShape shape = KeyShape.valueOf(arguments[0]);
        RowBatch rows = shape.createSortedKeys(new SplittableRandom(), KEY_COUNT + 100);
        for (int round = 0; round < 3; round++) {
            measureDesign("packed", new PackedCodes(false), shape, rows);
            measureDesign("packed+filter", new PackedCodes(true), shape, rows);
            measureDesign("hash", new HashTable(), shape, rows);
            measureDesign("prefix", new PrefixBlocks(), shape, rows);
        }
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static void measureDesign(String name, Design design, KeyShape shape, RowBatch rows) {
        List<ColumnBuffer> columns =
                rows.columns().stream().map(_ -> new ColumnBuffer()).toList();
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).appendVector(rows.columns().get(index), 0, KEY_COUNT);
        }
        int[] selection = IntStream.range(0, KEY_COUNT).toArray();
        List<KeyIndexPage> pages = new ArrayList<>();
        long buildNanos = Long.MAX_VALUE;
        for (int repetition = 0; repetition < 20; repetition++) {
            pages.clear();
            design.output.setSize(0);
            long startNanos = readCpuNanos();
            for (int start = 0; start < KEY_COUNT; start += PAGE_ROW_COUNT) {
                pages.add(design.encodePage(shape.keyCodec, columns, selection, start));
            }
            buildNanos = Math.min(buildNanos, readCpuNanos() - startNanos);
        }
        long size = design.output.getSize();
        try (Arena arena = Arena.ofShared()) {
            MemorySegment memory = arena.allocate(size * COPY_COUNT);
            List<KeyIndexPage> allPages = new ArrayList<>();
            for (long offset = 0; offset < memory.byteSize(); offset += size) {
                MemorySegment.copy(MemorySegment.ofArray(design.output.getData()), 0, memory, offset, size);
                for (KeyIndexPage page : pages) {
                    allPages.add(new KeyIndexPage(
                            offset + page.offset(),
                            page.length(),
                            PAGE_ROW_COUNT,
                            page.filterBlockCount(),
                            page.headerLength()));
                }
            }
            BytesVector keys = shape.keyCodec.encodeKeys(rows);
            RandomAccessSource source = RandomAccessSource.wrap(memory);
            System.out.printf(
                    "%s %s: %.1f bytes, build %.1f ns, uniform %.0f ns, Zipf 0.8 %.0f ns%n",
                    shape,
                    name,
                    (double) size / KEY_COUNT,
                    (double) buildNanos / KEY_COUNT,
                    measureSearches(design, source, allPages, keys, 0),
                    measureSearches(design, source, allPages, keys, 0.8));
        }
    }

    /** Returns the nanoseconds per search for keys whose ranks have a Zipf distribution with {@code exponent}. */
    private static double measureSearches(
            Design design, RandomAccessSource source, List<KeyIndexPage> pages, BytesVector keys, double exponent) {
        long totalKeyCount = (long) KEY_COUNT * COPY_COUNT;
        int[] expectedRows = new SplittableRandom()
                .doubles(SEARCH_COUNT)
                .mapToLong(fraction -> (long) (totalKeyCount * Math.pow(fraction, 1 / (1 - exponent))))
                .mapToInt(rank -> (int) (rank * 2_654_435_761L % totalKeyCount))
                .toArray();
        ByteOutput searchKeys = new ByteOutput(0);
        int[] offsets = new int[SEARCH_COUNT + 1];
        for (int index = 0; index < SEARCH_COUNT; index++) {
            int rowIndex = expectedRows[index] % KEY_COUNT;
            searchKeys.writeBytes(
                    keys.data(), keys.getStart(rowIndex), keys.getEnd(rowIndex) - keys.getStart(rowIndex));
            offsets[index + 1] = searchKeys.getSize();
        }
        long startNanos = readCpuNanos();
        for (int index = 0; index < SEARCH_COUNT; index++) {
            KeyIndexPage page = pages.get(expectedRows[index] / PAGE_ROW_COUNT);
            int rowIndex = design.findRow(source, page, searchKeys.getData(), offsets[index], offsets[index + 1]);
            Preconditions.checkState(rowIndex == expectedRows[index] % PAGE_ROW_COUNT, "Wrong rowIndex=%s", rowIndex);
        }
        return (double) (readCpuNanos() - startNanos) / SEARCH_COUNT;
    }
}
