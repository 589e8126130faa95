package io.mergepool.shard.wal;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.SectionPart;
import io.mergepool.protocol.ShardId;
import java.util.List;

/** Joins the parts that a {@link SectionPartSender} sends in consecutive fetch responses, for one section at a time. Event loop only. */
final class SectionPartReceiver {
    private final MemoryReservation memory;
    /** The last part, without its data. */
    private SectionPart receivedPart = SectionPart.getDefaultInstance();

    private byte[] buffer = new byte[0];

    SectionPartReceiver(MemoryReservation memory) {
        this.memory = memory;
    }

    void addReceivedPart(LogFetch.Builder fetch) {
        if (buffer.length > 0) {
            fetch.setReceivedPart(receivedPart);
        }
    }

    void removeShard(ShardId shard) {
        if (buffer.length > 0 && shard.equals(receivedPart.getShard())) {
            resetBuffer(0);
        }
    }

    private void resetBuffer(int sizeBytes) {
        receivedPart = SectionPart.getDefaultInstance();
        buffer = new byte[sizeBytes];
        memory.setBytes(sizeBytes);
    }

    /** Adds the section to {@code response} if that has its last part. Any other response ends before the section's slot. */
    LogResponse completeResponse(List<FetchPosition> positions, LogResponse response) {
        if (!response.hasSectionPart() && buffer.length == 0) {
            return response;
        }
        SectionPart part = response.getSectionPart();
        int startOffset = part.getEndOffset() - part.getData().size();
        if (startOffset == 0) {
            resetBuffer(part.getSectionBytes());
        }
        if (buffer.length == 0) {
            return response;
        }
        part.getData().copyTo(buffer, startOffset);
        receivedPart = part.toBuilder().clearData().build();
        if (part.getEndOffset() < buffer.length) {
            return response;
        }
        ByteString section = UnsafeByteOperations.unsafeWrap(buffer);
        resetBuffer(0);
        // A section that a leader has read from the store has its fields in another order.
        if (SectionPartSender.computeChecksum(section) != part.getSectionChecksum()
                && SafetyRule.SECTION_PARTS_MATCH_CHECKSUM.isEnforced()) {
            return response;
        }
        int index = positions.stream().map(FetchPosition::getShard).toList().indexOf(part.getShard());
        checkState(
                response.getEndSlots(index) == part.getSlot(),
                "Expected the part's slot as its shard's end slot: slot=%s, end_slot=%s",
                part.getSlot(),
                response.getEndSlots(index));
        return response.toBuilder()
                .addSections(section)
                .setEndSlots(index, part.getSlot() + 1)
                .build();
    }
}
