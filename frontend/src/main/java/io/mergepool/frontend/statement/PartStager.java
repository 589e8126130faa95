package io.mergepool.frontend.statement;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.StatementRecord;

/** Writes the parts of one evaluation of a statement to the bucket. */
final class PartStager {
    /** A record stays for a day, while a staged part costs three more store requests. */
    private static final int MAX_INLINE_BYTES = 256 << 10;

    private final StatementStore store;
    private final boolean hasRecord;
    private final StatementRecord.Changes.Builder changes;

    /** @param hasRecord whether the result is stored in a record */
    PartStager(StatementStore store, boolean hasRecord, String partPrefix) {
        this.store = store;
        this.hasRecord = hasRecord;
        this.changes = StatementRecord.Changes.newBuilder().setPartPrefix(partPrefix);
    }

    boolean hasWrittenParts() {
        return changes.getPartCount() > 0;
    }

    void writePart(ByteString part, long decodedBytes) {

        store.writePart(changes.getPartPrefix(), changes.getPartCount(), part);
        changes.setPartCount(changes.getPartCount() + 1)
                .setMaxPartBytes(Math.max(changes.getMaxPartBytes(), decodedBytes));
    }

    /** Returns the message from which any node can apply all parts. */
    StatementRecord.Changes.Builder finishChanges(ByteString lastPart, long decodedBytes) {
        if (hasWrittenParts() || (lastPart.size() > MAX_INLINE_BYTES && hasRecord)) {
            writePart(lastPart, decodedBytes);
            return changes;
        }
        return changes.setInlinePart(lastPart).setMaxPartBytes(decodedBytes);
    }

    void deleteParts() {
        store.deleteParts(changes);
    }
}
