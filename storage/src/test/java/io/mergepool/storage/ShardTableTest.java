package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.BaseFileMemory;
import io.mergepool.storage.file.KeyMemory;
import io.mergepool.storage.index.KeyIndexCursor;
import io.mergepool.storage.memtable.MemtableSize;
import io.mergepool.storage.scan.ColumnPageCache;
import io.mergepool.storage.scan.PageFilter;
import io.mergepool.storage.scan.ScanContext;
import io.mergepool.storage.scan.ScanSplits;
import io.mergepool.storage.scan.Scans;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ShardTableTest {
    private final ModelShard shard = new ModelShard(RandomTable.INTEGER_KEY, new SplittableRandom(1));

    private void compactShard() {
        shard.installMerge(shard.mergeFiles(shard.liveFiles, version -> !version.isTombstone()));
    }

    private static void assertFailsWith(ErrorCode code, String message, Runnable action) {
        assertThatThrownBy(action::run)
                .hasMessageContaining(message)
                .matches(error -> MergepoolException.hasCode(error, code));
    }

    @Test
    void preservesDeletesPublishedBeforeAndAfterTheInstallIsPrepared() {
        ModelShard.Merge merge =
                shard.mergeFiles(List.of(shard.writeDeltaFile(IntStream.of(1, 2, 3), false)), _ -> true);
        shard.writeDeltaFile(IntStream.of(1), true);
        PreparedInstall install = shard.table.prepareInstall(merge.inputs(), merge.outputs());
        shard.writeDeltaFile(IntStream.of(2), true);
        shard.commitMerge(merge, install);

        shard.table.verifyVisibility();
        assertThat(shard.table.getLiveRowCount()).isEqualTo(1);
        assertThat(shard.table.getDeadRowCounts().values().stream()
                        .mapToLong(count -> count)
                        .sum())
                .isEqualTo(2);
    }

    @Test
    void preservesDeletesDeferredBeforeAndAfterTheInstallIsPrepared() {
        shard.writeDeltaFile(IntStream.of(1, 2, 3), false);
        compactShard();
        shard.cache.setLocalIndexes(_ -> false);
        ModelShard.Merge merge = shard.mergeFiles(shard.liveFiles, _ -> true);
        shard.writeDeltaFile(IntStream.of(1), true);
        try (ShardSnapshot earlier = shard.table.acquireSnapshot()) {
            PreparedInstall install = shard.table.prepareInstall(merge.inputs(), merge.outputs());
            shard.writeDeltaFile(IntStream.of(2), true);
            shard.commitMerge(merge, install);

            assertThat(shard.table.verifyVisibility()).isEqualTo(1);
            assertThat(earlier.getLiveRowCount()).isEqualTo(2);
        }
    }

    @Test
    void deltaMergeLeavesLaterWritesUnsearched() {
        shard.writeDeltaFile(IntStream.of(1, 2, 3, 4), false);
        compactShard();
        FileMetadata olderDelta = shard.writeDeltaFile(IntStream.of(1), true);
        FileMetadata newerDelta = shard.writeDeltaFile(IntStream.of(1, 2), false);
        ModelShard.Merge merge = shard.mergeFiles(List.of(newerDelta), _ -> true);
        PreparedInstall install = shard.table.prepareInstall(merge.inputs(), merge.outputs());
        shard.writeDeltaFile(IntStream.of(2, 3), true);
        try (ShardSnapshot earlier = shard.table.acquireSnapshot()) {
            shard.table.catchUpInstall(install);
            shard.commitMerge(merge, install);
            shard.installMerge(shard.mergeFiles(List.of(olderDelta), _ -> true));
            shard.writeDeltaFile(IntStream.of(4), true);

            assertThat(shard.table.getUnsearchedWriteCount()).isEqualTo(2);
            assertThat(shard.table.verifyVisibility()).isEqualTo(1);
            assertThat(earlier.getLiveRowCount()).isEqualTo(2);
        }
    }

    @Test
    void rejectsOutputsThatLoseALiveRow() {
        shard.writeDeltaFile(IntStream.range(0, 10), false);
        ModelShard.Merge merge = shard.mergeFiles(shard.liveFiles, version -> version.sequence() != 4);

        assertFailsWith(ErrorCode.CORRUPT_DATA, "9 live rows, but the inputs have 10", () -> shard.installMerge(merge));
        assertThat(shard.cache.getOpenFileNames()).isEmpty();
        shard.table.verifyVisibility();
    }

    @Test
    void hidesOutputRowsInBatchesOfBoundedSize() {
        shard.writeDeltaFile(IntStream.range(0, 30_000), false);
        compactShard();
        try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
            List<BaseFile> files = snapshot.fileSet.files;
            HiddenSequences hiddenSequences = new HiddenSequences(files, 100);
            long expectedCount = 0;
            for (BaseFile file : files) {
                for (int pageIndex = 0; pageIndex < file.reader.getPageCount(); pageIndex++) {
                    long[] sequences = file.readLongPage(file.reader.getSequenceColumnIndex(), pageIndex);
                    for (int index = 0; index < file.getPageRowCount(pageIndex); index += 64) {
                        hiddenSequences.addSequence(sequences[index]);
                        expectedCount++;
                    }
                    hiddenSequences.finishRows(file.getKeyBounds(pageIndex, pageIndex + 1));

                    assertThat(expectedCount
                                    - files.stream()
                                            .mapToLong(BaseFile::getHiddenRowCount)
                                            .sum())
                            .as("sequences in memory")
                            .isLessThan(100);
                }
            }

            assertThat(hiddenSequences.finishAll()).isEqualTo(expectedCount);
            assertThat(files.stream().mapToLong(BaseFile::getHiddenRowCount).sum())
                    .isEqualTo(expectedCount);
        }
    }

    /** Leaves one base file with a tombstone, whose bitmap is not yet computed. */
    private FileMetadata reopenWithUnresolvedFile() {
        shard.installMerge(shard.mergeFiles(List.of(shard.writeDeltaFile(IntStream.of(1), true)), _ -> true));
        shard.reopenTable();
        return shard.liveFiles.getFirst();
    }

    @Test
    void installsMergeBesideFileWithDamagedPage() {
        FileMetadata file = reopenWithUnresolvedFile();
        byte[] content = shard.cache.readFile(file);
        BaseFileReader reader = BaseFileReader.open(RandomAccessSource.wrap(content), shard.definition.schema);
        content[(int) reader.getPagesRange(reader.getDeletedColumnIndex(), 0, 1).offset()] ^= 1;

        for (int id : List.of(2, 3)) {
            shard.installMerge(shard.mergeFiles(List.of(shard.writeDeltaFile(IntStream.of(id), false)), _ -> true));
        }

        assertThat(shard.liveFiles).hasSize(3);
        assertFailsWith(ErrorCode.CORRUPT_DATA, file.getName(), shard.table::getLiveRowCount);
    }

    @Test
    void stopsResolvingVisibilityWhenStepListenerThrows() {
        reopenWithUnresolvedFile();
        try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
            assertThatThrownBy(() -> snapshot.resolveVisibility(() -> {
                        throw new IllegalStateException("closed");
                    }))
                    .hasMessage("closed");

            assertThat(snapshot.fileSet.files.getFirst().unresolvedPages.isEmpty())
                    .isFalse();
        }
    }

    @Test
    void verificationFindsAWronglyDroppedTombstone() {
        shard.writeDeltaFile(IntStream.range(0, 10), false);
        compactShard();
        shard.installMerge(shard.mergeFiles(List.of(shard.writeDeltaFile(IntStream.of(4), true)), _ -> false));

        assertThatThrownBy(shard.table::verifyVisibility).hasMessageContaining("Wrong visibility");
    }

    @Test
    void verificationFindsTheIntactKeyIndexOfAnotherFile() {
        shard.saltsKeyIndexes = false;
        shard.writeDeltaFile(IntStream.of(1), false);
        compactShard();
        FileMetadata file = shard.liveFiles.getFirst();
        FileMetadata other = shard.mergeFiles(List.of(shard.writeDeltaFile(IntStream.of(2), false)), _ -> true)
                .outputs()
                .getFirst();
        byte[] otherContent = shard.cache.readFile(other);
        KeyIndexPage page = BaseFileReader.open(RandomAccessSource.wrap(otherContent), shard.definition.schema)
                .getKeyIndexPage(0);

        System.arraycopy(
                otherContent,
                (int) page.offset(),
                shard.cache.readFile(file),
                (int) file.getKeyIndexOffset(),
                page.length());

        assertFailsWith(ErrorCode.CORRUPT_DATA, "differs from the key of row 0", shard.table::verifyVisibility);
    }

    @Test
    void snapshotPinsItsFilesAcrossInstallAndClose() {
        shard.writeDeltaFile(IntStream.of(1), false);
        compactShard();
        String pinnedName = shard.liveFiles.getFirst().getName();
        ShardSnapshot snapshot = shard.table.acquireSnapshot();
        compactShard();
        shard.close();

        assertThat(shard.table.getPinnedFileNames()).containsExactly(pinnedName);
        assertFailsWith(ErrorCode.NOT_OWNER, "closed", shard.table::acquireSnapshot);
        snapshot.close();
        assertThat(shard.table.getPinnedFileNames()).isEmpty();
    }

    @Test
    void installFreesTheInMemoryRows() {
        shard.writeDeltaFile(IntStream.range(0, 20_000), false);
        assertThat(shard.table.getMemtable().measureSize().usedBytes()).isGreaterThan(1_000_000);
        compactShard();
        assertThat(shard.table.getMemtable().measureSize().usedBytes()).isLessThan(3000);
    }

    @ParameterizedTest
    @EnumSource
    void memoryEstimateIsAnUpperBoundWithinAFactorOfTwo(RandomTable definition) {
        try (ModelShard other = new ModelShard(definition, new SplittableRandom(1))) {
            FileMetadata delta = other.writeDeltaFile(IntStream.range(0, 40_000), false);

            long estimatedBytes = MemtableSize.createEstimator(definition.schema)
                    .estimateBytes(delta.getRowCount(), delta.getExpandedBytes());
            assertThat(other.table.getMemtable().measureSize().usedBytes())
                    .isBetween(estimatedBytes / 2, estimatedBytes);
        }
    }

    @Test
    void invalidRequestReleasesItsSnapshots() {
        shard.writeDeltaFile(IntStream.of(1), false);
        compactShard();
        ScanRequest request = ScanRequest.newBuilder().addColumnIndexes(99).build();

        assertFailsWith(
                ErrorCode.INVALID_ARGUMENT,
                "column_index=99",
                () -> Scans.scan(List.of(shard.table.acquireSnapshot()), request));
        shard.close();
        assertThat(shard.table.getPinnedFileNames()).isEmpty();
    }

    @Test
    void installCachesOnlyTheOutputPagesWhoseInputPagesWereCached() {
        try (ModelShard shard = new ModelShard(RandomTable.COMPOSITE_KEY, new SplittableRandom(1))) {
            int scannedColumn = 2;
            shard.writeDeltaFile(IntStream.range(0, 3000), false);
            shard.installMerge(shard.mergeFiles(shard.liveFiles, _ -> true));
            ColumnPageCache cache = new ColumnPageCache(MemoryManager.createUnlimited());
            try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
                ScanRequest request = ScanRequest.getDefaultInstance();
                ScanContext context = new ScanContext(request, PageFilter.NONE, cache, true, _ -> {});
                ScanSplits.listSplits(List.of(snapshot), request)
                        .forEach(split -> split.readWindows(context)
                                .forEachRemaining(
                                        window -> window.getPage(scannedColumn).findPackedColumn()));
            }

            shard.installMerge(shard.mergeFiles(shard.liveFiles, _ -> true));

            try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
                BaseFile output = snapshot.fileSet.files.getFirst();
                assertThat(output.cachedPages.get().containsPage(scannedColumn, 0))
                        .isTrue();
                assertThat(output.cachedPages.get().containsPage(scannedColumn + 1, 0))
                        .isFalse();
            }
        }
    }

    @Test
    void estimatesMetadataFromLongPageKeysBeforeAShortLastKey() {
        int rowCount = 3 * BaseFileWriter.MAX_PAGE_ROW_COUNT;
        TableSchema schema = new TableSchema(
                List.of(new Column("name", ColumnType.VARCHAR, false)), List.of(0), OptionalInt.empty());
        RowBatchBuilder rows = new RowBatchBuilder(schema.getColumnTypes());
        IntStream.range(0, rowCount - 1).forEach(index -> rows.appendUpsert("%04000d".formatted(index)));
        rows.appendUpsert("z");
        FileMetadata file = shard.cache.addFile(BaseFiles.write(
                "long",
                schema,
                rows.build(),
                LongStream.rangeClosed(1, rowCount).toArray()));

        try (ShardTable table = ShardTable.open(schema, List.of(file), shard.cache);
                ShardSnapshot snapshot = table.acquireSnapshot()) {
            long keyBytes = 4000L * snapshot.fileSet.files.getFirst().reader.getPageCount();

            assertThat(table.estimateFileMetadataBytes()).isGreaterThan(2 * keyBytes);
            assertThat(new KeyMemory(schema).estimateRowBytes(rowCount, 4000L * rowCount))
                    .isGreaterThan(2 * keyBytes);
            assertThat(BaseFileMemory.estimateFileBytes(List.of(file))).isGreaterThan(2 * keyBytes);
        }
    }

    @Test
    void rebuildsOpenIndexPageAfterAnotherCursorDiscardsTheIndex() {
        shard.writeDeltaFile(IntStream.range(0, 3000), false);
        compactShard();
        try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
            BaseFile file = snapshot.fileSet.files.getFirst();
            KeyIndexCursor cursor = new KeyIndexCursor();
            int lastRow = file.getPageRowCount(0) - 1;
            byte[] lastKey = cursor.readKey(file, 0, lastRow).toByteArray();
            cursor.readKey(file, 0, 0);
            KeyIndexPage page = file.reader.getKeyIndexPage(0);
            Arrays.fill(
                    shard.cache.readFile(file.metadata),
                    (int) page.offset(),
                    (int) page.offset() + page.length(),
                    (byte) 1);
            new KeyIndexCursor().readKey(file, 0, 0);

            assertThat(cursor.findRow(file, 0, lastKey, 0, lastKey.length)).isEqualTo(lastRow);
        }
    }
}
