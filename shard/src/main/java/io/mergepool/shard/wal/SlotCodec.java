package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.SectionRange;
import io.mergepool.protocol.SerializedSections;
import io.mergepool.protocol.ShardId;
import io.mergepool.store.StoredMessages;
import java.util.List;

/**
 * The stored form of a slot. Consecutive shards whose only entry is the same table edit share one {@link SectionRange}, so the
 * slot of an edit fits in the reserve of a full store at any shard count. Their decoded sections have no volume.
 */
public final class SlotCodec {
    private SlotCodec() {}

    /** @param stored the slot's content besides its sections */
    static byte[] encodeSlot(String key, LogSlot.Builder stored, List<EncodedSection> sections) {
        SerializedSections.Builder otherSections = SerializedSections.newBuilder();
        SectionRange.Builder range = null;
        for (EncodedSection section : sections) {
            EncodedSection.SharedEntry tableEdit = section.tableEdit();
            if (tableEdit == null) {
                otherSections.addSections(section.bytes());
                continue;
            }
            LogSection edit = EncodedSection.parseSection(section.bytes()).toBuilder()
                    .clearVolume()
                    .addEntries(tableEdit.entry())
                    .build();
            if (range == null || !edit.equals(createSection(range.getFirstSection(), range.getShardCount()))) {
                range = stored.addSectionRangesBuilder().setFirstSection(edit);
            }
            range.setShardCount(range.getShardCount() + 1);
        }
        return StoredMessages.encodeMessages(
                StoredStream.getSlotKey(key), List.of(otherSections.build(), stored.build()));
    }

    /** Returns the slot with its ranges expanded into sections. Throws CORRUPT_DATA if {@code body} is damaged or that of another slot. */
    public static LogSlot decodeSlot(String key, byte[] body) {
        LogSlot stored = StoredMessages.decodeMessage(StoredStream.getSlotKey(key), body, LogSlot.parser());
        LogSlot.Builder slot = stored.toBuilder().clearSectionRanges();
        for (SectionRange range : stored.getSectionRangesList()) {
            for (int offset = 0; offset < range.getShardCount(); offset++) {
                slot.addSections(createSection(range.getFirstSection(), offset));
            }
        }
        return slot.build();
    }

    /** Returns false for a fence too. */
    static boolean isIntactSlot(String key, byte[] body) {
        return body.length > StoredMessages.FENCE_BYTES
                && !StoredMessages.isDamaged(StoredStream.getSlotKey(key), body);
    }

    /** Returns other bytes of the same slot, which its first writer takes for a fence. */
    static byte[] markAsRewritten(String key, byte[] body) {
        if (SafetyRule.REWRITTEN_SLOT_FENCES_ITS_WRITER.isRemoved()) {
            return body;
        }
        String slotKey = StoredStream.getSlotKey(key);
        return StoredMessages.encodeMessage(
                slotKey,
                StoredMessages.decodeMessage(slotKey, body, LogSlot.parser()).toBuilder()
                        .setIsRewritten(true)
                        .build());
    }

    private static LogSection createSection(LogSection firstSection, int shardOffset) {
        ShardId firstShard = firstSection.getShard();
        return firstSection.toBuilder()
                .setShard(firstShard.toBuilder().setShardIndex(firstShard.getShardIndex() + shardOffset))
                .build();
    }
}
