package io.mergepool.simulation;

import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSegment;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.ShardCredit;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.store.StoredMessages;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;

/** Reads the committed slots of the first log stream in order, and checks that each direct append had credit. */
final class CreditChecker implements SimulatedBucket.Listener {
    private final Simulator simulator;
    private final Map<String, LogSlot> uncheckedSlotsByKey = new HashMap<>();
    private final Set<ShardId> shardsWithCredit = new HashSet<>();
    private StreamRecord previousRecord = StreamRecord.getDefaultInstance();
    private long nextSlot;

    CreditChecker(Simulator simulator) {
        this.simulator = simulator;
    }

    @Override
    public void handleWrite(String key, byte[] body) {
        if (key.startsWith(LogDamage.SLOT_PREFIX)) {
            uncheckedSlotsByKey.putIfAbsent(key, StoredMessages.decodeMessage(key, body, LogSlot.parser()));
        } else if (key.equals(LogDamage.RECORD_KEY)) {
            StreamRecord record = StoredMessages.decodeMessage(key, body, StreamRecord.parser());
            // A trim removes the segments of the slots that it reports as committed.
            for (; nextSlot < record.getCommittedEndSlot(); nextSlot++) {
                checkSlot(uncheckedSlotsByKey.getOrDefault(getNextSlotKey(), LogSlot.getDefaultInstance()));
            }
            previousRecord = record;
        }
    }

    @Override
    public void handleDelete(String key) {}

    private String getNextSlotKey() {
        long term = previousRecord.getSegmentsList().stream()
                .filter(segment -> segment.getFirstSlot() <= nextSlot)
                .mapToLong(LogSegment::getTerm)
                .max()
                .orElse(0);
        return BucketLayout.getSlotKey(LogDamage.SLOT_PREFIX + HexFormat.of().toHexDigits(term) + "-", nextSlot);
    }

    private void checkSlot(LogSlot slot) {
        // Credit may be given and withdrawn within one slot.
        slot.getCreditsList().forEach(credit -> shardsWithCredit.add(credit.getShard()));
        for (LogSection section : slot.getSectionsList()) {
            simulator.checkInvariant(
                    shardsWithCredit.contains(section.getShard())
                            || section.getEntriesList().stream().allMatch(entry -> entry.getAttachment() != 0),
                    Invariant.NO_APPEND_WITHOUT_CREDIT,
                    this::getNextSlotKey);
        }
        slot.getCreditsList().stream()
                .filter(ShardCredit::getIsExhausted)
                .forEach(credit -> shardsWithCredit.remove(credit.getShard()));
    }
}
