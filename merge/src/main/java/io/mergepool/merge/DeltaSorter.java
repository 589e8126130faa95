package io.mergepool.merge;

import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.PageScratch;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns delta blocks into uncompressed {@link TemporaryRuns} of bounded size. */
final class DeltaSorter {
    /** The columns of a run this small stay in the CPU's cache while they are reordered. */
    private static final int MIN_RUN_ROW_COUNT = 60_000;

    /** A job with no more delta rows than this has one run. */
    private static final int MAX_RUN_ROW_COUNT = 250_000;
    /** Every run adds a cost to every window of the merge, so a large job has larger runs. */
    private static final int TARGET_RUN_COUNT = 32;

    private static final long TARGET_LOGICAL_BYTES = 48 << 20;
    /** Smaller than a base file's pages, because the merge holds one page of every run. */
    private static final long MAX_PAGE_BYTES = 512 << 10;
    /** The decoded size of a page counts 8 bytes for a code, so longer strings would let windows grow too large. */
    private static final int MAX_CODED_STRING_BYTES = 64;

    /** @param codeDictionaries by column index, for the VARCHAR columns that the file stores as BIGINT codes */
    record Run(EncodedFile file, BaseFileLayout layout, Map<Integer, BytesDictionary> codeDictionaries) {}

    private final DeltaReader reader;
    private final BaseFileLayout runLayout;
    private final Window window;
    private final KeySorter sorter;
    private final ColumnDictionaries dictionaries;
    private final PageScratch scratch;
    private final List<DeltaReader.Block> blocks = new ArrayList<>();

    private final long targetPageBytes;
    private final int targetRowCount;
    private final ColumnBuffer versionCounts = new ColumnBuffer();
    private @Nullable BaseFileWriter writer;

    DeltaSorter(
            DeltaReader reader,
            KeySorter sorter,
            BaseFileLayout layout,
            ColumnDictionaries dictionaries,
            PageScratch scratch,
            long targetFileBytes) {
        this.reader = reader;
        this.targetRowCount = reader.getTotalRowCount() <= MAX_RUN_ROW_COUNT
                ? MAX_RUN_ROW_COUNT
                : Math.clamp(reader.getTotalRowCount() / TARGET_RUN_COUNT, MIN_RUN_ROW_COUNT, MAX_RUN_ROW_COUNT);
        this.runLayout = TemporaryRuns.createRunLayout(layout);
        this.window = new Window(layout, dictionaries);
        this.dictionaries = dictionaries;
        this.scratch = scratch;
        this.sorter = sorter;
        this.targetPageBytes = Math.clamp(targetFileBytes / 2, 1, MAX_PAGE_BYTES);
    }

    /** Returns the unsorted rows of the next run, or null once every block has been in one. */
    @Nullable
    Window loadRun() {
        blocks.clear();
        reader.releaseBlocks();
        int rowCount = 0;
        long sizeBytes = 0;
        while (rowCount < targetRowCount && sizeBytes < TARGET_LOGICAL_BYTES) {
            DeltaReader.Block block = reader.readBlock();
            if (block == null) {
                break;
            }
            blocks.add(block);
            rowCount += block.getRowCount();
            sizeBytes += block.batch().estimateLogicalBytes();
        }
        if (blocks.isEmpty()) {
            return null;
        }
        window.reset(blocks, sizeBytes / rowCount);
        for (DeltaReader.Block block : blocks) {
            window.loadKeys((buffer, columnIndex) -> block.readColumnInto(columnIndex, buffer));
        }
        window.loadVersions();
        return window;
    }

    /** Sorts and encodes the rows that {@link #loadRun} returned. */
    Run sortRun() {
        int rowCount = window.getRowCount();
        int selectedCount = sorter.selectNewestRows(window, false);
        versionCounts.reset(null);
        versionCounts.addRows(rowCount);
        sorter.countVersions(rowCount, versionCounts.getValues());

        Map<Integer, BytesDictionary> codeDictionaries = selectCodedColumns();
        BaseFileWriter writer = prepareWriter(codeDictionaries.keySet());
        TemporaryRuns.writeRows(writer, window, sorter.getSelection(), selectedCount, targetPageBytes, versionCounts);
        return new Run(writer.finishFile(TemporaryRuns.RUN_NAME), writer.getLayout(), codeDictionaries);
    }

    /** Keeping the job's codes spares a run a dictionary of its own, and the merge from translating it back. */
    private Map<Integer, BytesDictionary> selectCodedColumns() {
        Map<Integer, BytesDictionary> codeDictionaries = new HashMap<>();
        for (int columnIndex = 0; columnIndex < runLayout.sequenceColumnIndex(); columnIndex++) {
            BytesDictionary dictionary = window.selectDictionary(columnIndex);
            if (dictionary != null
                    && dictionaries.canRetainDictionaries()
                    && !runLayout.keyColumnIndexes().contains(columnIndex)
                    && hasOnlyShortStrings(columnIndex)) {
                codeDictionaries.put(columnIndex, dictionary);
            }
        }
        return codeDictionaries;
    }

    private boolean hasOnlyShortStrings(int columnIndex) {
        return blocks.stream()
                .allMatch(block -> block.batch().getStringLengthBound(columnIndex) <= MAX_CODED_STRING_BYTES);
    }

    private BaseFileWriter prepareWriter(Set<Integer> codedColumnIndexes) {
        BaseFileLayout layout = runLayout;
        for (int columnIndex : codedColumnIndexes) {
            layout = layout.replaceType(columnIndex, ColumnType.BIGINT);
        }
        if (writer == null || !layout.equals(writer.getLayout())) {
            writer = new BaseFileWriter(layout, scratch, true);
        }
        return writer;
    }
}
