package io.mergepool.shard.wal;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A serialized {@link LogSection}, which a leader copies into its slot and into a fetch response without visiting its entries. In
 * a large group an entry has only a few rows. See journal/commit-log-at-scale.md.
 *
 * @param bytes shares no array with another section
 * @param isTableEdit whether the slot may store it in a range, because its only entry is a table edit
 */
record EncodedSection(ShardId shard, long slot, ByteString bytes, boolean isTableEdit) {
    /** Serializes each entry when it is added, while its rows are in the CPU's cache. */
    static final class Builder {
        /** Room for the fields besides the entries. */
        private static final int HEADER_BYTES = 64;

        /** A larger buffer is not kept for the next section. Nor is one of many times the size of its last. */
        private static final int MAX_REUSED_BYTES = 256 << 10;

        private static final int MAX_REUSED_CAPACITY_RATIO = 8;

        private ByteOutput output = new ByteOutput(0);
        private boolean isTableEdit;

        void addEntry(LogEntry entry) {
            isTableEdit = output.getSize() == 0 && ShardLog.isTableEdit(entry);
            int sizeBytes = CodedOutputStream.computeMessageSize(LogSection.ENTRIES_FIELD_NUMBER, entry);
            int offset = output.getSize();
            byte[] data = output.reserve(sizeBytes + HEADER_BYTES);
            try {
                CodedOutputStream.newInstance(data, offset, sizeBytes)
                        .writeMessage(LogSection.ENTRIES_FIELD_NUMBER, entry);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            output.setSize(offset + sizeBytes);
        }

        /** Call it after the last entry. The builder is then empty, and its buffer need not grow again for a similar section. */
        EncodedSection buildSection(ShardId shard, long slot, LogVolume volume) {
            // A parser accepts a message's fields in any order.
            byte[] header = LogSection.newBuilder()
                    .setShard(shard)
                    .setSlot(slot)
                    .setVolume(volume)
                    .build()
                    .toByteArray();
            output.writeBytes(header, 0, header.length);
            byte[] data = output.getData();
            int sizeBytes = output.getSize();
            boolean isReused = data.length <= Math.min(MAX_REUSED_BYTES, (long) MAX_REUSED_CAPACITY_RATIO * sizeBytes);
            // Only sizeBytes counts toward the leader's memory, so an array with much unused capacity is not kept.
            ByteString bytes = isReused || data.length - sizeBytes > sizeBytes / 16
                    ? ByteString.copyFrom(data, 0, sizeBytes)
                    : UnsafeByteOperations.unsafeWrap(data, 0, sizeBytes);
            output = isReused ? output : new ByteOutput(0);
            output.setSize(0);
            return new EncodedSection(shard, slot, bytes, isTableEdit);
        }
    }

    /** The rows of the result alias {@code bytes}. */
    static LogSection parseSection(ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return LogSection.parseFrom(input);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
