package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.RequestId;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.wal.SlotCodec;
import io.mergepool.store.StoredMessages;
import java.util.List;
import java.util.Map;

/** Leaves the log as a crash of format version 4 did, whose leaders let the owner decide whether a record is a repeat. */
final class Version4Slots {
    private Version4Slots() {}

    /** Logs the row {@code rowId} of SHARD with {@code requestId} as its legacy_request, and kills the owner before it flushes. */
    static void logRowAndKillOwner(ScriptedCluster script, long rowId, RequestId requestId) {
        byte[] rows = BatchCodec.encode(script.createUpserts(1, rowId));
        script.simulator.waitForResult(script.owner.writer.commitRows(Map.of(SHARD, rows), requestId));
        script.owner.process.kill();
        int changedCount = 0;
        for (String key : script.cluster.bucket.listKeys(LogDamage.SLOT_PREFIX)) {
            LogSlot.Builder slot =
                    SlotCodec.decodeSlot(
                            key, script.cluster.bucket.readObject(key).orElseThrow())
                            .toBuilder();
            List<LogEntry.Builder> entries = slot.getSectionsBuilderList().stream()
                    .flatMap(section -> section.getEntriesBuilderList().stream())
                    .filter(entry -> entry.getRows().equals(ByteString.copyFrom(rows)))
                    .toList();
            entries.forEach(entry -> entry.setLegacyRequest(LedgerStates.createRequest(requestId)));
            if (!entries.isEmpty()) {
                byte[] body = StoredMessages.encodeVersion4Message(slot.build());
                script.putObject(key, body);
                script.putObject(LogDamage.getCopyKey(key), body);
            }
            changedCount += entries.size();
        }
        assertThat(changedCount).isOne();
    }
}
