package io.mergepool.simulation;

import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSegment;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.wal.SlotCodec;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.store.StoredMessages;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** Reads the committed slots of the first log stream in order, checks that each blind write had credit or a grant, and that the stored record trims a slot before it is deleted. */
final class LogChecker implements SimulatedBucket.Listener {
    /** The stored room is rounded down, so its row count is also 0 while the credit is one or two rows. */
    private static final long MAX_ROW_COUNT_ROUNDED_TO_ZERO = 2;

    private final Simulator simulator;
    private final Map<String, LogSlot> uncheckedSlotsByKey = new HashMap<>();
    private final Map<StreamRecord, String> firstKeysByRecord = new HashMap<>();
    /** The most rows that the entries without a grant may have in one slot. */
    private final Map<ShardId, Long> maxRowCountsByShard = new HashMap<>();

    private StreamRecord previousRecord = StreamRecord.getDefaultInstance();
    private ObjLongConsumer<LogSlot> slotHandler = (_, _) -> {};
    private long nextSlot;

    LogChecker(Simulator simulator) {
        this.simulator = simulator;
    }

    /** {@code handler} receives each committed slot and its number, in order, once the stream's record covers it. */
    void setSlotHandler(ObjLongConsumer<LogSlot> handler) {
        slotHandler = handler;
    }

    @Override
    public void handleWrite(String key, byte[] body) {
        String slotKey = LogDamage.getSlotKey(key);
        if (slotKey.startsWith(LogDamage.SLOT_PREFIX)) {
            if (body.length > StoredMessages.FENCE_BYTES) {
                uncheckedSlotsByKey.putIfAbsent(slotKey, SlotCodec.decodeSlot(key, body));
            }
        } else if (LogDamage.isRecordKey(key)) {
            StreamRecord record = StoredMessages.decodeMessage(LogDamage.RECORD_KEY, body, StreamRecord.parser());
            // An edit takes effect with its write to the second object, which may follow the first write of the next
            // edit.
            String firstKey = firstKeysByRecord.putIfAbsent(record, key);
            if (firstKey != null && !firstKey.equals(key)) {
                handleRecord(record);
            }
        }
    }

    private void handleRecord(StreamRecord record) {
        if (record.getVersion() < previousRecord.getVersion()) {
            // A test has rolled the log back.
            return;
        }
        // A trim removes the segments of the slots that it reports as committed.
        for (; nextSlot < record.getCommittedEndSlot(); nextSlot++) {
            checkSlot(uncheckedSlotsByKey.getOrDefault(getSlotKey(nextSlot), LogSlot.getDefaultInstance()));
        }
        previousRecord = record;
    }

    @Override
    public void handleDelete(String key) {
        String slotKey = LogDamage.getSlotKey(key);
        if (slotKey.startsWith(LogDamage.SLOT_PREFIX)) {
            long slot = BucketLayout.parseSlot(key);
            simulator.checkInvariant(
                    slot < previousRecord.getStartSlot() || !slotKey.equals(getSlotKey(slot)),
                    Invariant.NO_LIVE_FILE_DELETED,
                    () -> key);
        }
    }

    private static long findTerm(StreamRecord record, long slot) {
        return record.getSegmentsList().stream()
                .filter(segment -> segment.getFirstSlot() <= slot)
                .mapToLong(LogSegment::getTerm)
                .max()
                .orElse(0);
    }

    private String getSlotKey(long slot) {
        return BucketLayout.getSlotKey(
                LogDamage.SLOT_PREFIX + HexFormat.of().toHexDigits(findTerm(previousRecord, slot)) + "-", slot);
    }

    private void checkSlot(LogSlot slot) {
        slotHandler.accept(slot, nextSlot);
        // Credit may be given and withdrawn within one slot.
        slot.getCreditsList().forEach(credit -> maxRowCountsByShard.put(credit.getShard(), Long.MAX_VALUE));
        for (LogSection section : slot.getSectionsList()) {
            // Between slots, a report can renew the credit without a change of the stored room.
            long rowCount = section.getEntriesList().stream()
                    .filter(entry -> entry.getAttachment() == 0 && !entry.getHasGrant())
                    .mapToLong(LogEntry::getRowCount)
                    .sum();
            simulator.checkInvariant(
                    rowCount <= maxRowCountsByShard.getOrDefault(section.getShard(), 0L),
                    Invariant.NO_APPEND_WITHOUT_CREDIT,
                    () -> getSlotKey(nextSlot));
        }
        slot.getCreditsList()
                .forEach(credit -> maxRowCountsByShard.put(credit.getShard(), getMaxRowCount(credit.getRoom())));
    }

    private static long getMaxRowCount(LogVolume room) {
        if (room.getRowCount() > 0) {
            return Long.MAX_VALUE;
        }
        return room.getExpandedBytes() > 0 ? MAX_ROW_COUNT_ROUNDED_TO_ZERO : 0;
    }
}
