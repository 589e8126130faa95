package io.mergepool.frontend.statement;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;

/** Decides where a part of a keyed mutation ends, and reserves its memory. */
final class KeyedPartSize {
    /** Limits a batch of several rows, and so the size by which a part exceeds its limits. */
    static final int MAX_BATCH_BYTES = 4 << 20;

    /** About the number of narrow rows that a shard changes atomically. */
    private static final int MAX_KEY_COUNT = 300_000;

    /** A node with less query memory has smaller parts, so that concurrent ones leave memory for their changed rows. */
    private static final int QUERY_MEMORY_BYTES_PER_KEY = 2048;

    private static final int MIN_KEY_COUNT = 90_000;

    /** An owner reserves a multiple of the encoded size, and cannot refuse it. */
    private static final int MAX_ENCODED_BYTES = 4 << 20;

    private static final int MIN_ENCODED_BYTES = 1 << 20;
    private static final int QUERY_MEMORY_BYTES_PER_ENCODED_BYTE = 80;

    /** The heap size of the objects for one key while its part is built and split by shard. */
    private static final int KEY_OVERHEAD_BYTES = 90;

    /** Every batch repeats the statement's expressions. Up to this size per key, they count toward MAX_ENCODED_BYTES. */
    private static final long MAX_ENCODING_OVERHEAD_BYTES = 37;

    private final MemoryReservation memory;
    private final int maxKeyCount;
    private final int maxEncodedBytes;
    private int keyCount;
    private long decodedBytes;
    private long encodedBytes;

    KeyedPartSize(MemoryReservation memory) {
        this.maxKeyCount =
                Math.clamp(memory.getLimitBytes() / QUERY_MEMORY_BYTES_PER_KEY, MIN_KEY_COUNT, MAX_KEY_COUNT);
        this.maxEncodedBytes = Math.clamp(
                memory.getLimitBytes() / QUERY_MEMORY_BYTES_PER_ENCODED_BYTE, MIN_ENCODED_BYTES, MAX_ENCODED_BYTES);
        this.memory = memory;
    }

    /** Counts {@code rows}, which start with keys and add {@code messageBytes} to the encoded part. */
    void addRows(RowBatch rows, long messageBytes) {
        memory.reserveBytes(RowStager.COPY_COUNT * messageBytes + (long) KEY_OVERHEAD_BYTES * rows.rowCount());
        keyCount += rows.rowCount();
        decodedBytes += RowBatches.estimateSizeBytes(rows);
        encodedBytes += messageBytes;
    }

    boolean isFull() {
        return keyCount >= maxKeyCount
                || decodedBytes >= RowStager.PART_BYTES
                || Math.min(encodedBytes, decodedBytes + MAX_ENCODING_OVERHEAD_BYTES * keyCount) >= maxEncodedBytes;
    }

    void startNextPart() {
        memory.setBytes(0);
        keyCount = 0;
        decodedBytes = 0;
        encodedBytes = 0;
    }
}
