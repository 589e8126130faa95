package io.mergepool.blobserver.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import com.google.common.primitives.Bytes;
import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.FakeDisk;
import io.mergepool.blobserver.ObjectStoreContract;
import io.mergepool.blobserver.S3Error;
import io.mergepool.common.DirectIo;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.store.ObjectChecksums;
import io.mergepool.store.TransferClass;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Durability, recovery and space use of the body store. A body's size is also its id and determines its bytes. */
@Timeout(120)
public final class BodyStoreTest {
    @TempDir
    private Path directory;

    private HeaderKey headerKey = HeaderKey.generate(0);
    private final FakeDisk disk = new FakeDisk();
    private BlobServerConfig.SpaceLimits limits = new BlobServerConfig.SpaceLimits(Long.MAX_VALUE, 0);

    private BodyStore openStore() throws IOException {
        return new BodyStore(BodyFiles.open(directory, limits, disk, headerKey), new SimpleMeterRegistry());
    }

    private BodyStore openImage(Path imageDirectory) throws IOException {
        return new BodyStore(
                BodyFiles.open(imageDirectory, limits, FileChannel::open, headerKey), new SimpleMeterRegistry());
    }

    private static BodyId createId(int sizeBytes) {
        return BodyId.newBuilder().setNonce(sizeBytes).build();
    }

    /** Starts to write the first {@code writtenBytes} of a body. */
    private static CompletableFuture<Void> startWrite(
            BodyStore store, int sizeBytes, int writtenBytes, boolean isLatencyCritical) {
        byte[] bytes = ObjectStoreContract.createBytes(sizeBytes);
        BodyWriter writer = store.createWriter(
                createId(sizeBytes),
                sizeBytes,
                isLatencyCritical ? TransferClass.CRITICAL : TransferClass.BULK,
                /* expectsReads= */ true);
        CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
        for (int offset = 0; offset < writtenBytes; offset += Chunks.MAX_CHUNK_BYTES) {
            int length = Chunks.computeChunkLength(offset, sizeBytes);
            lastWrite = writer.appendChunk(
                    Chunks.allocateChunk(length).writeBytes(bytes, offset, length),
                    ObjectChecksums.compute(ByteBuffer.wrap(bytes)));
        }
        return lastWrite;
    }

    public static void writeBody(BodyStore store, int sizeBytes) {
        startWrite(store, sizeBytes, sizeBytes, true).join();
    }

    private static void assertHasBody(BodyStore store, int sizeBytes) {
        assertThat(store.containsBody(createId(sizeBytes)))
                .as("sizeBytes=%d", sizeBytes)
                .isTrue();
        ByteBuf chunk = store.readChunk(createId(sizeBytes), 0, sizeBytes).join();
        assertThat(chunk.nioBuffer().mismatch(ByteBuffer.wrap(ObjectStoreContract.createBytes(sizeBytes))))
                .isEqualTo(-1);
        chunk.release();
    }

    private static void flipByte(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
    }

    /** Leaves a body of 100 bytes as the only one in the sealed segment 0, and segment 1 open. */
    private static void createSparseSegment(BodyStore store) {
        writeBody(store, 100);
        for (int sizeBytes = 1_000_000; sizeBytes < 1_000_009; sizeBytes++) {
            writeBody(store, sizeBytes);
            store.releaseBody(createId(sizeBytes));
        }
    }

    /** Returns a page that a client can compute, with the magic, a size and the page's CRC32C. */
    private static byte[] createForgedHeader(long sizeBytes) {
        ByteBuffer page = ByteBuffer.allocate(BodyHeader.LENGTH)
                .put("MPB1".getBytes(StandardCharsets.US_ASCII))
                .putLong(0)
                .putLong(7)
                .putLong(sizeBytes);
        int checksumOffset = BodyHeader.LENGTH - Integer.BYTES;
        return page.putInt(checksumOffset, ObjectChecksums.compute(page.slice(0, checksumOffset)))
                .array();
    }

    @Test
    void takesNoBytesOfClientForRecord() throws IOException {
        Files.write(
                directory.resolve("0"),
                Bytes.concat(new byte[BodyHeader.LENGTH], createForgedHeader(100), new byte[BodyHeader.LENGTH]));

        try (BodyStore store = openStore()) {
            assertThat(store.listBodyIds()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0x3337393272595500L, -4096, Long.MAX_VALUE, Long.MIN_VALUE})
    void opensFileOfFormatVersion2WithForgedSize(long sizeBytes) throws IOException {
        try (BodyStore store = openStore()) {
            writeBody(store, 100);
        }
        Files.write(directory.resolve("0"), createForgedHeader(sizeBytes), StandardOpenOption.APPEND);
        headerKey = HeaderKey.generate(1);

        try (BodyStore store = openStore()) {
            assertThat(store.listBodyIds()).containsExactly(createId(100));
            assertHasBody(store, 100);
            store.releaseBody(createId(100));
            assertThat(directory.resolve("0"))
                    .as("a file without MACs is not reused")
                    .doesNotExist();
        }
    }

    /** The sizes are far above what other programs write to the file system meanwhile. No body is written. */
    @Test
    void countsAdmittedUploadsAgainstFreeSpace() throws IOException {
        long uploadBytes = Files.getFileStore(directory).getUsableSpace() / 10 * 7;
        BodyFiles files = BodyFiles.open(directory, limits, disk, headerKey);
        files.allocateUploadFile(uploadBytes, TransferClass.BULK);

        assertThatThrownBy(() -> files.allocateUploadFile(uploadBytes, TransferClass.BULK))
                .hasMessageContaining("The disk is full");
        files.releaseUnwrittenBytes(uploadBytes);
        assertThat(files.allocateUploadFile(uploadBytes, TransferClass.BULK).lengthBytes())
                .isEqualTo(uploadBytes);
    }

    @Test
    void keepsAcknowledgedBodiesInNewAndReusedFiles(@TempDir Path imageDirectory) throws IOException {
        try (BodyStore store = openStore()) {
            startWrite(store, 300_000, 300_000, false).join();
            writeBody(store, 2_000_000);
            store.releaseBody(createId(300_000));
            store.releaseBody(createId(2_000_000));
            startWrite(store, 290_000, 290_000, false).join();
            writeBody(store, 2_500_000);
            startWrite(store, 3_000_000, Chunks.MAX_CHUNK_BYTES, true).join();
            writeBody(store, 7);
            assertThat(directory.toFile().list()).hasSize(4);

            disk.writeSyncedFiles(imageDirectory);

            try (BodyStore recovered = openImage(imageDirectory)) {
                assertThat(recovered.listBodyIds())
                        .containsExactlyInAnyOrder(createId(290_000), createId(2_500_000), createId(7));
                List.of(290_000, 2_500_000, 7).forEach(sizeBytes -> assertHasBody(recovered, sizeBytes));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsAcknowledgedBodiesThroughReuseCompactionAndRestarts(long seed, @TempDir Path imageRoot)
            throws IOException {
        limits = new BlobServerConfig.SpaceLimits(64 << 20, 0);
        Random random = new Random(seed);
        List<Integer> liveSizes = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            Path imageDirectory = Files.createDirectory(imageRoot.resolve("round-" + round));
            try (BodyStore store = openStore()) {
                liveSizes.forEach(sizeBytes -> assertHasBody(store, sizeBytes));
                Set<BodyId> liveIds =
                        liveSizes.stream().map(BodyStoreTest::createId).collect(Collectors.toSet());
                store.listBodyIds().stream().filter(id -> !liveIds.contains(id)).forEach(store::releaseBody);
                for (int step = 0; step < 60; step++) {
                    int sizeBytes = 1 + 360 * random.nextInt(step % 10 == 0 ? 4_000 : 600) + 60 * round + step;
                    startWrite(store, sizeBytes, sizeBytes, step % 20 != 0).join();
                    liveSizes.add(sizeBytes);
                    while (liveSizes.size() > 12) {
                        store.releaseBody(createId(liveSizes.remove(/* index */ random.nextInt(liveSizes.size()))));
                    }
                    if (random.nextInt(8) == 0) {
                        store.compactSegments(Duration.ZERO);
                    }
                }
                disk.writeSyncedFiles(imageDirectory);
            }
            try (BodyStore recovered = openImage(imageDirectory)) {
                liveSizes.forEach(sizeBytes -> assertHasBody(recovered, sizeBytes));
            }
        }
    }

    @Test
    void syncsWaitingBodiesTogether() throws IOException {
        try (BodyStore store = openStore()) {
            writeBody(store, 1);
            Semaphore startedSyncs = new Semaphore(0);
            CompletableFuture<Void> resumption = new CompletableFuture<>();
            disk.syncListener = () -> {
                startedSyncs.release();
                resumption.join();
            };
            CompletableFuture<Void> firstWrite = startWrite(store, 2, 2, true);
            startedSyncs.acquireUninterruptibly();
            List<Integer> sizes = List.of(3, 4_096, 200_000);
            List<CompletableFuture<Void>> writes = sizes.stream()
                    .map(sizeBytes -> startWrite(store, sizeBytes, sizeBytes, true))
                    .toList();
            CompletableFuture<Void> damagedWrite = store.createWriter(createId(4), 4, TransferClass.CRITICAL)
                    .appendChunk(Chunks.allocateChunk(4).writeInt(0), 0);
            boolean isAcknowledgedBeforeSync = firstWrite.isDone();

            resumption.complete(null);
            writes.forEach(CompletableFuture::join);

            assertThat(isAcknowledgedBeforeSync).isFalse();
            assertThat(startedSyncs.availablePermits()).isEqualTo(1);
            sizes.forEach(sizeBytes -> assertHasBody(store, sizeBytes));
            assertThatThrownBy(damagedWrite::join).hasMessageContaining("damaged in transit");
        }
    }

    @Test
    void keepsFilesWhenOpenedWithWrongHeaderKey() throws IOException {
        HeaderKey originalKey = headerKey;
        try (BodyStore store = openStore()) {
            writeBody(store, 100);
            startWrite(store, 300_000, 300_000, false).join();
        }

        headerKey = HeaderKey.generate(0);
        try (BodyStore store = openStore()) {
            assertThat(store.listBodyIds()).isEmpty();
            writeBody(store, 101);
            startWrite(store, 300_001, 300_001, false).join();
        }

        headerKey = originalKey;
        try (BodyStore store = openStore()) {
            List.of(100, 300_000).forEach(sizeBytes -> assertHasBody(store, sizeBytes));
        }
    }

    @Test
    void deletesFilesOfInterruptedUploads() throws IOException {
        Files.createFile(directory.resolve("0"));
        Files.write(
                directory.resolve("1"),
                Bytes.concat(new byte[BodyHeader.LENGTH], ObjectStoreContract.createBytes(Chunks.PAGE_BYTES)));

        try (BodyStore _ = openStore()) {
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void findsRecordsAfterDamagedHeader() throws IOException {
        try (BodyStore store = openStore()) {
            List.of(Chunks.MAX_CHUNK_BYTES, 10, 20).forEach(sizeBytes -> writeBody(store, sizeBytes));
        }
        flipByte(directory.resolve("0"), 8);

        try (BodyStore store = openStore()) {
            assertThat(store.listBodyIds()).containsExactlyInAnyOrder(createId(10), createId(20));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "1"})
    void prefersIntactCopyOfMovedBody(String damagedFileName, @TempDir Path imageDirectory) throws IOException {
        try (BodyStore store = openStore()) {
            createSparseSegment(store);
            store.compactSegments(Duration.ZERO);
            disk.writeSyncedFiles(imageDirectory);
        }
        long recordOffset = damagedFileName.equals("0") ? 0 : BodyHeader.computeRecordBytes(1_000_008);
        flipByte(imageDirectory.resolve(damagedFileName), (int) recordOffset + BodyHeader.LENGTH);

        try (BodyStore recovered = openImage(imageDirectory)) {
            assertHasBody(recovered, 100);
        }
    }

    @Test
    void completesShortWriteWhileLongOnesBlockAllTheirThreads() throws Exception {
        CountDownLatch blockedWrites = new CountDownLatch(3);
        CompletableFuture<Void> release = new CompletableFuture<>();
        disk.writeListener = () -> {
            if (Thread.currentThread().getName().startsWith("blob-bulk-write")) {
                blockedWrites.countDown();
                release.join();
            }
        };
        try (BodyStore store = openStore()) {
            try {
                for (int index = 0; index < 3; index++) {
                    var _ = startWrite(store, 9_000_000 + index, Chunks.MAX_CHUNK_BYTES, false);
                }
                blockedWrites.await();

                startWrite(store, 300_000, 300_000, false).get(1, TimeUnit.MINUTES);
            } finally {
                release.complete(null);
            }
            assertHasBody(store, 300_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsPageCacheButJudgesReplicaByDisk(boolean isDiskDamaged, @TempDir Path cacheDirectory) throws IOException {
        try (BodyStore store = openStore()) {
            startWrite(store, 300_000, 300_000, false).join();
            Path file = directory.resolve("0");
            assumeThatCode(() -> FileChannel.open(file, DirectIo.OPEN_OPTION).close())
                    .doesNotThrowAnyException();
            Path cachedFile = Files.copy(file, cacheDirectory.resolve("0"));
            disk.cachedFiles.put(file, cachedFile);
            flipByte(isDiskDamaged ? file : cachedFile, BodyHeader.LENGTH);

            assertHasBody(store, 300_000);
            store.verifyChunk(createId(300_000), 0, 300_000)
                    .exceptionally(_ -> null)
                    .join();

            assertThat(store.containsBody(createId(300_000))).isEqualTo(!isDiskDamaged);
        }
    }

    @Test
    void freesLargeFileInStepsAfterRemovingItsName() throws IOException {
        List<Long> sizesAfterUnlink = new ArrayList<>();
        disk.truncationListener = size -> sizesAfterUnlink.add(Files.exists(directory.resolve("0")) ? -1 : size);
        int sizeBytes = (13 << 20) - BodyHeader.LENGTH;
        try (BodyStore store = openStore()) {
            startWrite(store, sizeBytes, sizeBytes, false).join();
            store.releaseBody(createId(sizeBytes));
        }

        assertThat(sizesAfterUnlink).containsExactly(9L << 20, 5L << 20, 1L << 20);
    }

    @ParameterizedTest
    @CsvSource({"false, 6", "true, 3"})
    void writesOnlyDataFilesInPieces(boolean isLatencyCritical, int expectedWriteCount) throws IOException {
        AtomicInteger writeCount = new AtomicInteger();
        disk.writeListener = writeCount::incrementAndGet;
        try (BodyStore store = openStore()) {
            startWrite(store, 1_100_000, 1_100_000, isLatencyCritical).join();

            assertThat(writeCount).as("with the header").hasValue(expectedWriteCount);
            assertHasBody(store, 1_100_000);
        }
    }

    @Test
    void compactionFreesSparseSegment() throws IOException {
        try (BodyStore store = openStore()) {
            createSparseSegment(store);
            store.compactSegments(Duration.ZERO);
            assertHasBody(store, 100);
        }

        assertThat(directory.toFile().list()).containsExactly("1");
    }

    @Test
    void compactionFreesSpaceOnFullServer() throws IOException {
        // 64 segments of three records.
        limits = new BlobServerConfig.SpaceLimits(64 * 3 * BodyHeader.computeRecordBytes(1), 0);
        try (BodyStore store = openStore()) {
            IntStream.rangeClosed(1, 192).forEach(sizeBytes -> writeBody(store, sizeBytes));
            assertThatThrownBy(() -> writeBody(store, 193)).hasMessageContaining("The server is full");
            IntStream.rangeClosed(1, 192)
                    .filter(sizeBytes -> sizeBytes % 3 != 1)
                    .forEach(sizeBytes -> store.releaseBody(createId(sizeBytes)));

            store.compactSegments(Duration.ZERO);

            writeBody(store, 193);
            IntStream.rangeClosed(0, 64).forEach(index -> assertHasBody(store, 3 * index + 1));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsFullDiskAndKeepsEarlierBodies(boolean isLatencyCritical, @TempDir Path imageDirectory)
            throws IOException {
        try (BodyStore store = openStore()) {
            writeBody(store, 5_000);
            disk.isFull = true;

            for (int sizeBytes : List.of(6_000, 7_000)) {
                assertThatThrownBy(startWrite(store, sizeBytes, sizeBytes, isLatencyCritical)::join)
                        .matches(error -> S3Error.convertError(error).getStatus() == S3Error.INSUFFICIENT_STORAGE);
            }

            assertThat(directory.toFile().list()).hasSize(1);
            disk.isFull = false;
            writeBody(store, 8_000);
            disk.writeSyncedFiles(imageDirectory);
        }
        try (BodyStore recovered = openImage(imageDirectory)) {
            List.of(5_000, 8_000).forEach(sizeBytes -> assertHasBody(recovered, sizeBytes));
        }
    }
}
