package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.scan.Scans;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work of a new owner, whose stored bitmaps reflect neither the last merges nor the delta files. */
final class VisibilityRecoveryTest {
    private static final int ROW_COUNT = 10_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ModelShard shard = new ModelShard(RandomTable.COMPOSITE_KEY, random);
    private FileMetadata lastDelta = FileMetadata.getDefaultInstance();

    private FileMetadata writeMultiples(int step, boolean hasDeletes) {
        shard.publishWrite(
                shard.prepareWrite(IntStream.range(0, ROW_COUNT).filter(id -> id % step == 0), hasDeletes ? 0.3 : 0));
        shard.flushRows();
        return shard.liveFiles.getLast();
    }

    private void installDelta(FileMetadata delta) {
        shard.installMerge(shard.mergeFiles(List.of(delta), _ -> true));
    }

    @BeforeEach
    void reopenWithOutdatedBitmaps() {
        installDelta(writeMultiples(1, false));
        installDelta(writeMultiples(3, false));
        shard.storeVisibility();
        installDelta(writeMultiples(5, true));
        // The merge of the next delta file is installed first, so these rows are older than a base file.
        writeMultiples(4, false);
        installDelta(writeMultiples(7, false));
        lastDelta = writeMultiples(11, true);
        shard.reopenTable();
    }

    private ByteString encodeKey(int id) {
        return shard.definition.encodeKey(shard.definition.createRow(id, random));
    }

    private void verifyScan(ScanRequest.Builder builder) {
        ScanRequest request = builder.addAllColumnIndexes(
                        IntStream.range(0, shard.definition.schema.columns().size())
                                .boxed()
                                .toList())
                .build();
        ReferenceScan.verifyResult(
                Scans.scan(List.of(shard.table.acquireSnapshot()), request),
                shard.definition.schema,
                request,
                shard.expectedRows);
    }

    private long countUnresolvedPages() {
        try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
            return snapshot.fileSet.files.stream()
                    .flatMapToInt(file ->
                            IntStream.range(0, file.reader.getPageCount()).filter(file.unresolvedPages::containsPage))
                    .count();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shortReadsResolveNoPage(boolean areWritesDeferred) {
        if (areWritesDeferred) {
            try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
                snapshot.searchWrites();
            }
        }
        long pageCount = countUnresolvedPages();

        for (int id = 0; id < ROW_COUNT; id += 97) {
            verifyScan(ScanRequest.newBuilder().addKeys(encodeKey(id)));
            verifyScan(ScanRequest.newBuilder()
                    .setIsOrdered(true)
                    .setRowLimit(30)
                    .addKeyRanges(KeyRange.newBuilder().setStart(encodeKey(id + 1))));
        }

        assertThat(countUnresolvedPages()).isPositive().isEqualTo(pageCount);
        assertThat(shard.table.getLiveRowCount()).isEqualTo(shard.expectedRows.size());
    }

    @Test
    void resolutionDefersNoWriteToPageThatItRecovers() {
        try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
            assertThat(snapshot.isRecoveringVisibility()).isTrue();

            snapshot.resolveVisibility();

            assertThat(snapshot.isRecoveringVisibility()).isFalse();
            // The log of hidden rows lacks those of deferred writes.
            assertThat(snapshot.readHiddenLocations(
                            lastDelta.getMinSequence(), lastDelta.getMaxSequence() + 1, 0, Long.MAX_VALUE, _ -> {}))
                    .isTrue();
        }
    }

    @Test
    void secondThreadSkipsPagesThatFirstIsResolving() {
        try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
            List<BaseFile> files = snapshot.fileSet.files.stream()
                    .filter(file -> !file.unresolvedPages.isEmpty())
                    .sorted(Comparator.comparingLong(file -> file.metadata.getSizeBytes()))
                    .toList();
            AtomicInteger stepCount = new AtomicInteger();
            Runnable stopAfterOneStep = () -> {
                if (stepCount.incrementAndGet() > 1) {
                    throw new IllegalStateException("stopped");
                }
            };

            assertThatThrownBy(() -> snapshot.resolveVisibility(
                            () -> CompletableFuture.runAsync(() -> snapshot.resolveVisibility(stopAfterOneStep))
                                    .join()))
                    .hasRootCauseMessage("stopped");

            assertThat(files.get(0).unresolvedPages.isEmpty()).isFalse();
            assertThat(files.get(1).unresolvedPages.isEmpty()).isTrue();
        }
    }
}
