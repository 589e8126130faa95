package io.mergepool.storage.visibility;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.DeltaReader;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.index.KeyResolver;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.storage.scan.ValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a run that the live files of a table with a version column would hide wrongly: their key has rows with higher
 * sequences, and all of those are late by the rule of {@link VersionFilter}. For one thread; methods block.
 */
public final class HiddenVersionFinder implements AutoCloseable {
    /** Rows of live files. {@code isSelected} tells those that follow the run. */
    @SuppressWarnings("ArrayRecordComponent")
    private record LaterRows(BytesVector keys, long[] versions, IntPredicate isTombstone, IntPredicate isSelected) {}

    private final TableSchema schema;
    private final boolean runWinsTies;
    private final int versionColumnIndex;
    private final FileCache fileCache;
    private final ValueReader values;
    private final List<BaseFile> runFiles = new ArrayList<>();
    private final Map<BaseFile, BitSet> hiddenRowsByFile = new HashMap<>();

    /** @param runWinsTies whether the run also wins against a row with its version and its tombstone flag */
    public HiddenVersionFinder(
            TableSchema schema, boolean runWinsTies, FileCache fileCache, ColumnPageCache pageCache) {
        this.schema = schema;
        this.runWinsTies = runWinsTies;
        this.versionColumnIndex = requireNonNull(schema.versioning()).getColumnIndex();
        this.fileCache = fileCache;
        this.values = new ValueReader(pageCache);
    }

    /**
     * Call it once. Its time grows with the rows above {@code lastSequence}, not with the run.
     *
     * @param runMetadata at least one base file, with distinct keys and sequences up to {@code lastSequence}
     * @param liveFiles no partition tombstone of theirs reaches beyond {@code lastSequence}
     */
    public void searchFiles(List<FileMetadata> runMetadata, long lastSequence, List<FileMetadata> liveFiles) {
        runMetadata.forEach(metadata -> runFiles.add(BaseFile.open(metadata, schema, runFiles.size(), fileCache)));
        fileCache.loadFiles(runMetadata, /* hasNewRows= */ false);
        List<SortedRun> runs = SortedRun.groupFiles(runFiles);
        readLaterRows(liveFiles, lastSequence, rows -> runs.forEach(run -> markHiddenRows(run, rows)));
        if (!hiddenRowsByFile.isEmpty()) {
            readLaterRows(liveFiles, lastSequence, rows -> runs.forEach(run -> unmarkSupersededRows(run, rows)));
        }
    }

    /** A feed that is in order exceeds the run's highest version, and searches no key. */
    private void markHiddenRows(SortedRun run, LaterRows rows) {
        long maxVersion = run.getMaxVersion();
        @Nullable
        RowReference[] matches = KeyResolver.findStoredRows(
                run, rows.keys, rows.versions.length, rows.isSelected.and(index -> rows.versions[index] <= maxVersion));
        for (int index = 0; index < matches.length; index++) {
            RowReference match = matches[index];
            if (match != null && isLate(rows, index, match)) {
                hiddenRowsByFile
                        .computeIfAbsent((BaseFile) match.segment(), _ -> new BitSet())
                        .set(match.rowIndex());
            }
        }
    }

    private void unmarkSupersededRows(SortedRun run, LaterRows rows) {
        @Nullable
        RowReference[] matches = KeyResolver.findStoredRows(run, rows.keys, rows.versions.length, rows.isSelected);
        for (int index = 0; index < matches.length; index++) {
            RowReference match = matches[index];
            BitSet hiddenRows = match == null ? null : hiddenRowsByFile.get((BaseFile) match.segment());
            if (match != null && hiddenRows != null && !isLate(rows, index, match)) {
                hiddenRows.clear(match.rowIndex());
            }
        }
    }

    private boolean isLate(LaterRows rows, int index, RowReference runRow) {
        BaseFile file = (BaseFile) runRow.segment();
        long version = values.readLong(file, versionColumnIndex, runRow.rowIndex());
        if (version != rows.versions[index]) {
            return version > rows.versions[index];
        }
        boolean isTombstone = values.readLong(file, file.reader.getDeletedColumnIndex(), runRow.rowIndex()) != 0;
        return isTombstone == rows.isTombstone.test(index) ? runWinsTies : isTombstone;
    }

    private void readLaterRows(List<FileMetadata> liveFiles, long lastSequence, Consumer<LaterRows> consumer) {
        List<FileMetadata> files = liveFiles.stream()
                .filter(file -> file.getMaxSequence() > lastSequence)
                .toList();
        KeyCodec keyCodec = new KeyCodec(schema);
        DeltaReader.readDeltaFiles(
                schema,
                files,
                fileCache,
                (rows, firstSequence) -> consumer.accept(new LaterRows(
                        keyCodec.encodeKeys(rows),
                        Arrays.copyOf(((LongVector) rows.columns().get(versionColumnIndex)).values(), rows.rowCount()),
                        rows::isTombstone,
                        index -> firstSequence + index > lastSequence)));
        for (FileMetadata metadata : files) {
            if (metadata.getKind() == FileKind.BASE) {
                BaseFile file = BaseFile.open(metadata, schema, 0, fileCache);
                try {
                    readLaterRows(file, lastSequence, consumer);
                } finally {
                    file.close();
                }
            }
        }
    }

    private void readLaterRows(BaseFile file, long lastSequence, Consumer<LaterRows> consumer) {
        for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
            int startRow = file.reader.getPageStartRow(pageIndex);
            int rowCount = file.getPageRowCount(pageIndex);
            long[] sequences = file.readLongPage(file.reader.getSequenceColumnIndex(), pageIndex);
            IntPredicate isSelected = index -> sequences[index] > lastSequence;
            if (IntStream.range(0, rowCount).anyMatch(isSelected)) {
                long[] tombstones = file.readLongPage(file.reader.getDeletedColumnIndex(), pageIndex);
                consumer.accept(new LaterRows(
                        file.readWithRetry(() -> file.reader.readKeys(startRow, rowCount)),
                        Arrays.copyOf(file.readLongPage(versionColumnIndex, pageIndex), rowCount),
                        index -> tombstones[index] != 0,
                        isSelected));
            }
        }
    }

    /** Returns some of the found rows that no earlier call has returned, all of one page, or null if none is left. */
    public @Nullable RowBatch readNextRows() {
        for (BaseFile file : runFiles) {
            BitSet hiddenRows = hiddenRowsByFile.get(file);
            if (hiddenRows != null && !hiddenRows.isEmpty()) {
                int startRow = hiddenRows.nextSetBit(0);
                int endRow = file.reader.getPageStartRow(file.reader.findPageOfRow(startRow) + 1);
                int[] rowIndexes = IntStream.range(startRow, endRow)
                        .filter(hiddenRows::get)
                        .toArray();
                hiddenRows.clear(startRow, endRow);
                return readRows(file, rowIndexes);
            }
        }
        return null;
    }

    private RowBatch readRows(BaseFile file, int[] rowIndexes) {
        boolean[] tombstones = new boolean[rowIndexes.length];
        for (int index = 0; index < rowIndexes.length; index++) {
            tombstones[index] = values.readLong(file, file.reader.getDeletedColumnIndex(), rowIndexes[index]) != 0;
        }
        return new RowBatch(
                rowIndexes.length,
                IntStream.range(0, schema.columns().size())
                        .mapToObj(columnIndex -> file.readRows(columnIndex, rowIndexes, rowIndexes.length))
                        .toList(),
                tombstones);
    }

    @Override
    public void close() {
        runFiles.forEach(BaseFile::close);
    }
}
