package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoublePredicate;

/** Overwrites new and released buffers, so that a merge which depends on their content gives a wrong result. */
final class InMemoryEnvironment implements MergeEnvironment, BufferPool {
    private static final byte FILLER = (byte) 0xA5;

    final Set<byte[]> acquiredBuffers = Sets.newIdentityHashSet();
    final Map<String, byte[]> files = new HashMap<>();
    final List<Checkpoint> checkpoints = new ArrayList<>();
    /** Receives the progress fraction. */
    DoublePredicate shouldContinue = _ -> true;

    MergeBudget budget = MergeBudget.SLOT;
    long readBytes;
    long intermediateRowCount;

    FileMetadata addFile(EncodedFile file) {
        files.put(
                file.metadata().getName(),
                Arrays.copyOf(file.data(), file.getBody().limit()));
        return file.metadata();
    }

    @Override
    public CompletableFuture<byte[]> readRange(FileMetadata input, long offset, int length) {
        readBytes += length;
        byte[] file = files.get(input.getName());
        byte[] data = acquireBuffer(length);
        System.arraycopy(file, (int) offset, data, 0, Math.min(length, file.length - (int) offset));
        return CompletableFuture.completedFuture(data);
    }

    @Override
    public BufferPool getBufferPool() {
        return this;
    }

    @Override
    public byte[] acquireBuffer(int minLength) {
        byte[] buffer = new byte[minLength + minLength % 3];
        Arrays.fill(buffer, FILLER);
        acquiredBuffers.add(buffer);
        return buffer;
    }

    @Override
    public void releaseBuffer(byte[] buffer) {
        assertThat(acquiredBuffers.remove(buffer)).as("The buffer is in use").isTrue();
        Arrays.fill(buffer, FILLER);
    }

    @Override
    public void writeOutputs(List<EncodedFile> outputs, Checkpoint checkpoint) {
        outputs.forEach(this::addFile);
        outputs.forEach(output -> releaseBuffer(output.data()));
        checkpoints.add(checkpoint);
    }

    @Override
    public MergeBudget getBudget() {
        return budget;
    }

    @Override
    public boolean reportIntermediateProgress(long rowCount) {
        intermediateRowCount += rowCount;
        return shouldContinue.test(0);
    }

    @Override
    public boolean reportProgress(long progressCounter, double progressFraction) {
        return shouldContinue.test(progressFraction);
    }
}
