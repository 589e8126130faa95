package io.mergepool.shard.wal;

/**
 * The slots that one delivery of a shard's entries covers.
 *
 * @param endSlot exclusive
 * @param byteOffset the stream's size when the delivery arrived, from an origin local to this node
 */
public record LogPosition(long firstSlot, long endSlot, long byteOffset, long arrivalNanos) {
    public LogPosition withEndSlot(long newEndSlot) {
        return new LogPosition(firstSlot, newEndSlot, byteOffset, arrivalNanos);
    }
}
