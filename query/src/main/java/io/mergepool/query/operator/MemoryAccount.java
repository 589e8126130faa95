package io.mergepool.query.operator;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts bytes against a limit and against its parent account. Thread-safe. Closing it releases what it holds. */
public final class MemoryAccount implements AutoCloseable {
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    private final @Nullable MemoryAccount parent;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile boolean isClosed;

    /** Creates the account of a whole node. */
    public MemoryAccount(long limitBytes) {
        this(null, limitBytes);
    }

    private MemoryAccount(@Nullable MemoryAccount parent, long limitBytes) {
        this.parent = parent;
        this.limitBytes = limitBytes;
    }

    public MemoryAccount createChild(long childLimitBytes) {
        return new MemoryAccount(this, childLimitBytes);
    }

    /** Throws RETRY_LATER at the node's limit and QUERY_LIMIT_EXCEEDED at any other; then nothing is reserved. */
    public void reserveBytes(long sizeBytes) {
        try {
            if (usedBytes.addAndGet(sizeBytes) > limitBytes) {
                throw createLimitError();
            }
            if (parent != null) {
                parent.reserveBytes(sizeBytes);
            }
        } catch (MergepoolException error) {
            usedBytes.addAndGet(-sizeBytes);
            throw error;
        }
    }

    /** Has no effect after {@link #close}, which has released the bytes already. */
    public void releaseBytes(long sizeBytes) {
        if (!isClosed) {
            usedBytes.addAndGet(-sizeBytes);
            if (parent != null) {
                parent.releaseBytes(sizeBytes);
            }
        }
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    private MergepoolException createLimitError() {
        return parent == null
                ? new MergepoolException(
                        ErrorCode.RETRY_LATER,
                        "Running statements hold this node's SQL memory limit of %d bytes".formatted(limitBytes),
                        null,
                        RETRY_AFTER)
                : new MergepoolException(
                        ErrorCode.QUERY_LIMIT_EXCEEDED,
                        "The query exceeded its memory limit of %d bytes in a join, sort, grouping or subquery"
                                .formatted(limitBytes));
    }

    @Override
    public void close() {
        releaseBytes(usedBytes.get());
        isClosed = true;
    }
}
