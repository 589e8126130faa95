package io.mergepool.simulation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.wal.SlotCodec;
import io.mergepool.store.StoredMessages;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Loses, damages or rolls back the record or one slot of the first log stream at a time. It later restores a slot as an operator would. */
final class LogDamage implements SimulatedBucket.Listener {
    private static final int STREAM_INDEX = 0;
    private static final String PREFIX = BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, STREAM_INDEX);
    static final String RECORD_KEY = PREFIX + "leader";
    static final String RECORD_COPY_KEY = RECORD_KEY + ".copy";
    static final String SLOT_PREFIX = PREFIX + "slots/";
    static final String COPY_PREFIX = PREFIX + "copies/";
    static final String ARCHIVE_PREFIX = PREFIX + "archives/";

    /** A leader reports damage until it repeats its recovery, and a store response may take seconds. */
    private static final Duration REPORT_DURATION_AFTER_REPAIR = Duration.ofSeconds(6);

    private final Simulator simulator;
    private final SimulatedBucket bucket;
    private final List<StreamRecord> records = new ArrayList<>();
    private final Set<String> damagedKeys = new HashSet<>();
    private final Map<ShardId, Long> lastSwapNanosByShard = new HashMap<>();
    private final Set<ShardId> shardsDroppedDuringDamage = new HashSet<>();
    private long reportEndNanos = Long.MIN_VALUE;
    private boolean isDamaged;

    LogDamage(Simulator simulator, SimulatedBucket bucket) {
        this.simulator = simulator;
        this.bucket = bucket;
    }

    static String getCopyKey(String slotKey) {
        return slotKey.replace(SLOT_PREFIX, COPY_PREFIX);
    }

    /** Returns any other {@code key} than that of a copy unchanged. */
    static String getSlotKey(String key) {
        return key.replace(COPY_PREFIX, SLOT_PREFIX);
    }

    static boolean isRecordKey(String key) {
        return key.equals(RECORD_KEY) || key.equals(RECORD_COPY_KEY);
    }

    private boolean isRecordEqualToCopy() {
        return Arrays.equals(
                bucket.readObject(RECORD_KEY).orElse(null),
                bucket.readObject(RECORD_COPY_KEY).orElse(null));
    }

    @Override
    public void handleWrite(String key, byte[] body) {
        if (key.equals(RECORD_KEY)) {
            records.add(StoredMessages.decodeMessage(key, body, StreamRecord.parser()));
        } else if (key.endsWith("/manifest")) {
            Manifest manifest = StoredMessages.decodeMessage(key, body, Manifest.parser());
            // The swap before the one that marks a shard dropped is the claim of that drop.
            Long claimNanos = lastSwapNanosByShard.put(manifest.getShard(), simulator.loop.getNanoTime());
            if (manifest.getIsDropped()
                    && manifest.getLog().getStreamIndex() == STREAM_INDEX
                    && claimNanos != null
                    && claimNanos < reportEndNanos) {
                shardsDroppedDuringDamage.add(manifest.getShard());
            }
        }
    }

    /** A drop that meets a damaged log does not close the shard in the log. */
    boolean isDroppedDuringDamage(ShardId shard) {
        return shardsDroppedDuringDamage.contains(shard);
    }

    @Override
    public void handleDelete(String key) {}

    Optional<String> findLeaderName() {
        return records.reversed().stream()
                .findFirst()
                .map(StreamRecord::getLeaderAddress)
                .filter(name -> !name.isEmpty());
    }

    boolean isDamaged() {
        return isDamaged;
    }

    void expectDamage(String key) {
        damagedKeys.add(key);
    }

    /** Returns whether {@code error} is CORRUPT_DATA and names an object that has been damaged. */
    boolean isReportOfDamage(Throwable error) {
        return MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)
                && damagedKeys.stream().anyMatch(String.valueOf(error.getMessage())::contains);
    }

    private List<String> listDamageableSlots() {
        return isDamaged
                ? List.of()
                : bucket.listKeys(SLOT_PREFIX).stream()
                        .filter(key -> !readSlot(key).equals(LogSlot.getDefaultInstance()))
                        .toList();
    }

    /** Does nothing if no object's loss could be detected. */
    void damageObject(Duration duration) {
        List<String> slotKeys = listDamageableSlots();
        if (slotKeys.isEmpty()) {
            return;
        }
        switch (simulator.random.nextInt(6)) {
            case 0 -> damageRecord(drawDamagedContent());
            case 1 -> rollBackRecord(slotKeys.getLast());
            default -> damageSlot(slotKeys, duration);
        }
    }

    /** Damages either the last slot or its copy. */
    void damageLastSlot(Duration duration) {
        listDamageableSlots().reversed().stream()
                .findFirst()
                .map(key -> simulator.drawBoolean(0.7) ? key : getCopyKey(key))
                .ifPresent(key -> replaceObjects(List.of(key), drawDamagedContent(), duration));
    }

    /** Replaces either the record or its copy, which no request may notice. */
    private void damageRecord(Optional<byte[]> content) {
        if (isRecordEqualToCopy()) {
            String key = simulator.drawBoolean(0.7) ? RECORD_KEY : RECORD_COPY_KEY;
            simulator.recordEvent("log damaged", key);
            setObject(key, content);
        }
    }

    private void rollBackRecord(String lastSlotKey) {
        long lastTerm = Long.parseLong(lastSlotKey.substring(SLOT_PREFIX.length(), lastSlotKey.lastIndexOf('-')), 16);
        records.reversed().stream()
                .filter(record -> record.getTerm() < lastTerm)
                .findFirst()
                .ifPresent(record -> damageRecord(Optional.of(StoredMessages.encodeMessage(RECORD_KEY, record))));
    }

    /** Damages both objects of one of the last slots that the record or a later slot proves to be committed. */
    private void damageSlot(List<String> slotKeys, Duration duration) {
        long committedEndSlot = Math.max(
                records.getLast().getCommittedEndSlot(),
                readSlot(slotKeys.getLast()).getCommittedEndSlot());
        List<String> keys = slotKeys.stream()
                .filter(key -> BucketLayout.parseSlot(key) < committedEndSlot)
                .toList();
        if (!keys.isEmpty()) {
            int distance = IntStream.generate(() -> simulator.random.nextInt(keys.size()))
                    .limit(3)
                    .min()
                    .orElseThrow();
            String key = keys.reversed().get(distance);
            replaceObjects(List.of(key, getCopyKey(key)), drawDamagedContent(), duration);
        }
    }

    private Optional<byte[]> drawDamagedContent() {
        return simulator.drawBoolean(0.8) ? Optional.empty() : Optional.of(new byte[9]);
    }

    private LogSlot readSlot(String key) {
        return SlotCodec.decodeSlot(key, bucket.readObject(key).orElseThrow());
    }

    private void replaceObjects(List<String> keys, Optional<byte[]> content, Duration duration) {
        simulator.recordEvent("log damaged", keys.toString());
        isDamaged = true;
        reportEndNanos = simulator.loop.getNanoTime()
                + duration.plus(REPORT_DURATION_AFTER_REPAIR).toNanos();
        for (String key : keys) {
            bucket.readObject(key).ifPresent(original -> {
                expectDamage(key);
                setObject(key, content);
                simulator.loop.schedule(duration, () -> setObject(key, Optional.of(original)));
            });
        }
        simulator.loop.schedule(duration, () -> isDamaged = false);
    }

    private void setObject(String key, Optional<byte[]> content) {
        content.map(body -> bucket.getContents().put(key, ByteBuffer.wrap(body)))
                .orElseGet(() -> bucket.getContents().delete(List.of(key)))
                .join();
    }
}
