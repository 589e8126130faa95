package io.mergepool.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.merge.MergeBudget;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.AttemptToken;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StoreMergeTest {
    private static final int ROWS_PER_FILE = 40_000;

    @TempDir
    Path spillDirectory;

    private final VirtualEventLoop clock = new VirtualEventLoop();
    private final AttemptLease lease = new AttemptLease(clock, AttemptLease.ClockReading.readClocks(clock), 5000);
    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final List<FileMetadata> inputs = IntStream.range(0, 4)
            .mapToObj(index ->
                    SampleMerges.writeDeltaFile(store, 1L + (long) index * ROWS_PER_FILE, ROWS_PER_FILE, 200_000))
            .toList();
    private final AtomicInteger putCount = new AtomicInteger();
    private int attemptNumber = 1;

    /** Replaces the result of a put, given its number from 1, unless it returns null. */
    private IntFunction<CompletableFuture<Void>> putInterceptor = _ -> null;

    @Test
    void resumesInterruptedMergeWithSameResult() {
        Checkpoint expected = runMerge(createMerge(Checkpoint.getDefaultInstance(), "whole/"));

        StoreMerge firstAttempt = createMerge(Checkpoint.getDefaultInstance(), "first/");
        putInterceptor = _ -> {
            firstAttempt.interrupt();
            return null;
        };
        Checkpoint partial = runMerge(firstAttempt);
        Checkpoint resumed = runMerge(createMerge(partial, "second/"));

        assertThat(partial.getIsComplete()).isFalse();
        assertThat(resumed.getIsComplete()).isTrue();
        assertThat(resumed.getOutputsList())
                .containsAll(partial.getOutputsList())
                .hasSizeGreaterThan(partial.getOutputsCount());
        assertThat(resumed.getInputRowCount()).isEqualTo(4L * ROWS_PER_FILE);
        assertThat(summarizeContent(resumed)).isEqualTo(summarizeContent(expected));
    }

    @Test
    void finishesWithinFewAttemptsWhenEachIsInterruptedAtOnce() {
        Checkpoint checkpoint = Checkpoint.getDefaultInstance();
        for (attemptNumber = 1; attemptNumber <= 6; attemptNumber++) {
            StoreMerge merge = createMerge(checkpoint, "attempt-" + attemptNumber + "/");
            merge.interrupt();
            checkpoint = runMerge(merge);
        }

        assertThat(checkpoint.getIsComplete()).isTrue();
    }

    @Test
    void failsAndKeepsEarlierCheckpointWhenUploadFails() {
        putInterceptor = number -> number == 2
                ? CompletableFuture.failedFuture(new MergepoolException(ErrorCode.UNAVAILABLE, "Injected"))
                : null;
        StoreMerge merge = createMerge(Checkpoint.getDefaultInstance(), "output/");

        assertFailure(merge, ErrorCode.UNAVAILABLE);
        assertThat(merge.getProgress().checkpoint().getOutputsList())
                .hasSize(1)
                .allMatch(file -> store.get(file.getName()).join().isPresent());
    }

    @Test
    void mergesDuringUploadAndPublishesNoCheckpointBeforeItEnds() throws InterruptedException {
        CompletableFuture<Void> firstUpload = new CompletableFuture<>();
        CountDownLatch laterUpload = new CountDownLatch(1);
        putInterceptor = number -> {
            if (number == 3) {
                laterUpload.countDown();
            }
            return number == 1 ? firstUpload : null;
        };
        StoreMerge merge = createMerge(Checkpoint.getDefaultInstance(), "output/");
        Thread.ofPlatform().start(merge::run);

        laterUpload.await();
        assertThat(merge.getProgress().checkpoint().getOutputsList()).isEmpty();
        assertThat(merge.getResult()).isNotDone();
        firstUpload.complete(null);
        assertThat(merge.getResult().join().getIsComplete()).isTrue();
    }

    @Test
    void sendsNoRequestAfterLeaseExpires() {
        putInterceptor = _ -> {
            clock.advanceTime(Duration.ofSeconds(5));
            return null;
        };

        assertFailure(createMerge(Checkpoint.getDefaultInstance(), "output/"), ErrorCode.FENCED);
        assertThat(putCount).hasValue(1);
    }

    @Test
    void reportsCorruptInput() {
        String name = inputs.get(1).getName();
        byte[] data = store.get(name).join().orElseThrow().body().clone();
        data[data.length / 2] ^= 1;
        store.put(name, ByteBuffer.wrap(data)).join();

        assertFailure(createMerge(Checkpoint.getDefaultInstance(), "output/"), ErrorCode.CORRUPT_DATA);
    }

    @Test
    void overlappedMergeRefusesLargeRowOfFileWithoutDecodedSize() {
        List<Column> columns = IntStream.range(0, 41)
                .mapToObj(index ->
                        new Column("c" + index, index == 0 ? ColumnType.BIGINT : ColumnType.VARCHAR, index > 0))
                .toList();
        TableSchema schema = new TableSchema(columns, List.of(0), OptionalInt.empty());
        Object[] values = new Object[columns.size()];
        Arrays.fill(values, "x".repeat(1_000_000));
        values[0] = 1L;
        RowBatchBuilder rows = new RowBatchBuilder(schema.getColumnTypes());
        rows.appendUpsert(values);
        EncodedFile file = BaseFiles.write("large", schema, rows.build(), new long[] {1});
        store.put("large", file.getBody()).join();
        MergeSpecification.Builder specification = MergeSpecification.newBuilder()
                .setSchema(schema.toMessage())
                .addInputs(file.metadata().toBuilder().clearLogicalBytes());

        assertThat(file.metadata().getLogicalBytes()).isBetween(40_000_000L, 41_000_000L);
        assertThat(SampleMerges.runMerge(store, specification.build(), "slot/", spillDirectory)
                        .getIsComplete())
                .isTrue();
        assertThatThrownBy(() -> SampleMerges.runMerge(
                        store, specification.setIsOverlapped(true).build(), "overlapped/", spillDirectory))
                .hasCauseInstanceOf(MergeBudget.ExceededException.class);
    }

    @Test
    void warmsUpWithoutLeavingFiles() {
        SampleMerges.warmUp(spillDirectory, Duration.ofMillis(500));
        assertThat(spillDirectory).isEmptyDirectory();
    }

    /** Merges the outputs into one file, whose counts do not depend on where they were split. */
    private List<Long> summarizeContent(Checkpoint checkpoint) {
        return SampleMerges.mergeFiles(store, checkpoint.getOutputsList(), "rewritten/", spillDirectory).stream()
                .flatMap(file -> Stream.of(
                        file.getRowCount(), file.getTombstoneCount(), file.getMinSequence(), file.getMaxSequence()))
                .toList();
    }

    private StoreMerge createMerge(Checkpoint checkpoint, String outputPrefix) {
        AttemptGrant grant = AttemptGrant.newBuilder()
                .setSpecification(
                        SampleMerges.createSpecification(inputs).toBuilder().setTargetFileBytes(300_000))
                .setToken(AttemptToken.newBuilder().setAttemptNumber(attemptNumber))
                .setCheckpoint(checkpoint)
                .setOutputPrefix(outputPrefix)
                .build();
        return new StoreMerge(grant, lease, this::createInterceptedStore, spillDirectory);
    }

    private ObjectStore createInterceptedStore() {
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object result =
                            method.getName().equals("put") ? putInterceptor.apply(putCount.incrementAndGet()) : null;
                    return result != null ? result : method.invoke(store, arguments);
                });
    }

    private static Checkpoint runMerge(StoreMerge merge) {
        merge.run();
        return merge.getResult().join();
    }

    private static void assertFailure(StoreMerge merge, ErrorCode expectedCode) {
        assertThatThrownBy(() -> runMerge(merge)).matches(error -> MergepoolException.hasCode(error, expectedCode));
    }
}
