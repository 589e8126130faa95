package io.mergepool.shard.ledger;

import com.google.common.hash.Hashing;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LedgerEntries;
import io.mergepool.protocol.LedgerRun;
import io.mergepool.store.StoredMessages;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The format of a ledger run: blocks of LedgerEntries in ascending key order, each in the envelope of stored messages. */
final class LedgerRuns {
    /** Below every value. */
    static final long ABSENT = -1;

    @SuppressWarnings("ArrayRecordComponent")
    record EncodedRun(LedgerRun run, byte[] body) {}

    private static final class Cursor {
        final Iterator<LedgerEntries> blocks;
        LedgerEntries block = LedgerEntries.getDefaultInstance();
        int index;

        Cursor(Iterator<LedgerEntries> blocks) {
            this.blocks = blocks;
        }

        boolean advanceEntry() {
            if (++index >= block.getKeysCount() && blocks.hasNext()) {
                block = blocks.next();
                index = 0;
            }
            return index < block.getKeysCount();
        }

        long getKey() {
            return block.getKeys(index);
        }
    }

    private LedgerRuns() {}

    /** Merges sorted {@code inputs} into the run that {@code template} names. Of equal keys, the highest value stays. */
    static EncodedRun mergeBlocks(LedgerRun template, List<Iterator<LedgerEntries>> inputs, int blockEntryCount) {
        PriorityQueue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::getKey));
        inputs.stream().map(Cursor::new).filter(Cursor::advanceEntry).forEach(cursors::add);
        LedgerRun.Builder run = template.toBuilder();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        LedgerEntries.Builder block = LedgerEntries.newBuilder();
        while (!cursors.isEmpty()) {
            long key = cursors.element().getKey();
            long value = ABSENT;
            while (!cursors.isEmpty() && cursors.element().getKey() == key) {
                Cursor cursor = cursors.remove();
                value = Math.max(value, cursor.block.getValues(cursor.index));
                if (cursor.advanceEntry()) {
                    cursors.add(cursor);
                }
            }
            block.addKeys(key).addValues(value);
            if (block.getKeysCount() == blockEntryCount || cursors.isEmpty()) {
                body.writeBytes(StoredMessages.encodeMessage(
                        formatBlockName(template, run.getBlockEndOffsetsCount()), block.build()));
                run.addBlockFirstKeys(block.getKeys(0))
                        .addBlockEndOffsets(body.size())
                        .setEntryCount(run.getEntryCount() + block.getKeysCount());
                block.clear();
            }
        }
        byte[] bytes = body.toByteArray();
        return new EncodedRun(
                run.setChecksum(Hashing.crc32c().hashBytes(bytes).asInt()).build(), bytes);
    }

    static int getBlockStart(LedgerRun run, int blockIndex) {
        return blockIndex == 0 ? 0 : run.getBlockEndOffsets(blockIndex - 1);
    }

    private static String formatBlockName(LedgerRun run, int blockIndex) {
        return run.getName() + "#" + blockIndex;
    }

    static LedgerEntries decodeBlock(LedgerRun run, int blockIndex, byte[] block) {
        return StoredMessages.decodeMessage(formatBlockName(run, blockIndex), block, LedgerEntries.parser());
    }

    /** Decodes one block at a time. Throws CORRUPT_DATA at once if {@code body} is damaged. */
    static Iterator<LedgerEntries> decodeBlocks(LedgerRun run, byte[] body) {
        if (Hashing.crc32c().hashBytes(body).asInt() != run.getChecksum()) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "Object " + run.getName() + " has a wrong checksum");
        }
        return IntStream.range(0, run.getBlockEndOffsetsCount())
                .mapToObj(index -> decodeBlock(
                        run, index, Arrays.copyOfRange(body, getBlockStart(run, index), run.getBlockEndOffsets(index))))
                .iterator();
    }

    /** Returns the index of the only block that can hold {@code key}. */
    static int findBlockIndex(LedgerRun run, long key) {
        return findFloorIndex(run::getBlockFirstKeys, run.getBlockFirstKeysCount(), key);
    }

    static long findValue(LedgerEntries block, long key) {
        int index = findFloorIndex(block::getKeys, block.getKeysCount(), key);
        return block.getKeys(index) == key ? block.getValues(index) : ABSENT;
    }

    /** Returns the index of the last key at or below {@code key}, or 0 if there is none. */
    private static int findFloorIndex(IntToLongFunction sortedKeys, int keyCount, long key) {
        int lowIndex = 0;
        for (int highIndex = keyCount; highIndex - lowIndex > 1; ) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (sortedKeys.applyAsLong(middleIndex) <= key) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }
}
