package io.mergepool.format.index;

import com.google.common.base.Preconditions;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints the size, build time and search time of the key index for one {@link KeyShape}. It is not a test. The index of a
 * million keys is copied 48 times to native memory, so that searches miss the processor's caches as they do on a node.
 */
final class KeyIndexBenchmark {
    private static final int PAGE_ROW_COUNT = 4096;
    private static final int KEY_COUNT = 1 << 20;
    private static final int COPY_COUNT = 48;
    private static final int SEARCH_COUNT = 2_000_000;

    private KeyIndexBenchmark() {}

    public static void main(String[] arguments) {
        KeyShape shape = KeyShape.valueOf(arguments[0]);
        RowBatch rows = shape.createSortedKeys(new SplittableRandom(), KEY_COUNT + 100);
        for (int round = 0; round < 3; round++) {
            measureIndex(shape, rows, /* hasFilters= */ false);
            measureIndex(shape, rows, /* hasFilters= */ true);
        }
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static void measureIndex(KeyShape shape, RowBatch rows, boolean hasFilters) {
        KeyIndexEncoder encoder = new KeyIndexEncoder(PAGE_ROW_COUNT, hasFilters);
        ByteOutput output = new ByteOutput(0);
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
            output.setSize(0);
            long startNanos = readCpuNanos();
            for (int start = 0; start < KEY_COUNT; start += PAGE_ROW_COUNT) {
                pages.add(encoder.encodePage(
                        shape.keyCodec, columns, selection, start, PAGE_ROW_COUNT, output.getSize()));
                output.writeBytes(
                        encoder.getPageBytes().getData(), 0, pages.getLast().length());
            }
            buildNanos = Math.min(buildNanos, readCpuNanos() - startNanos);
        }
        long size = output.getSize();
        try (Arena arena = Arena.ofShared()) {
            MemorySegment memory = arena.allocate(size * COPY_COUNT);
            List<KeyIndexPage> allPages = new ArrayList<>();
            for (long offset = 0; offset < memory.byteSize(); offset += size) {
                MemorySegment.copy(MemorySegment.ofArray(output.getData()), 0, memory, offset, size);
                for (KeyIndexPage page : pages) {
                    allPages.add(new KeyIndexPage(
                            offset,
                            offset + page.offset(),
                            page.length(),
                            PAGE_ROW_COUNT,
                            page.filterBlockCount(),
                            page.filterChecksum(),
                            page.headerLength()));
                }
            }
            BytesVector keys = shape.keyCodec.encodeKeys(rows);
            RandomAccessSource source = RandomAccessSource.wrap(memory);
            System.out.printf(
                    "%s hasFilters=%s: %.1f bytes, build %.1f ns, uniform %.0f ns, Zipf 0.8 %.0f ns%n",
                    shape,
                    hasFilters,
                    (double) size / KEY_COUNT,
                    (double) buildNanos / KEY_COUNT,
                    measureSearches(source, allPages, keys, 0),
                    measureSearches(source, allPages, keys, 0.8));
        }
    }

    /** Returns the nanoseconds per search for keys whose ranks have a Zipf distribution with {@code exponent}. */
    private static double measureSearches(
            RandomAccessSource source, List<KeyIndexPage> pages, BytesVector keys, double exponent) {
        KeyIndexDecoder decoder = new KeyIndexDecoder();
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
            decoder.openPage(source, page);
            int rowIndex = decoder.findRow(searchKeys.getData(), offsets[index], offsets[index + 1]);
            Preconditions.checkState(rowIndex == expectedRows[index] % PAGE_ROW_COUNT, "Wrong rowIndex=%s", rowIndex);
        }
        return (double) (readCpuNanos() - startNanos) / SEARCH_COUNT;
    }
}
