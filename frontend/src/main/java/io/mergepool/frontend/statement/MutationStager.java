package io.mergepool.frontend.statement;

import static java.util.Objects.requireNonNull;

import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Has the shards check each part of an UPDATE or DELETE, and holds the parts until the statement is decided. */
final class MutationStager {
    private final Session session;
    private final TableDefinition table;
    private final PartStager parts;
    private @Nullable MutationMessage lastPart;

    MutationStager(Session session, TableDefinition table, PartStager parts) {
        this.session = session;
        this.table = table;
        this.parts = parts;
    }

    void addPart(MutationMessage part) {
        if (lastPart != null) {
            session.warehouse()
                    .checkShards(table, MutationCodec.splitByShard(table, lastPart), null)
                    .join();
            parts.writePart(lastPart.toByteString(), lastPart.getSerializedSize());
        }
        lastPart = part;
    }

    /** Returns the part that has not been checked yet. */
    MutationMessage getLastPart() {
        return requireNonNull(lastPart);
    }

    /** Requires that the last part has been checked. */
    StatementRecord.Changes finishMutation() {
        return parts.finishChanges(getLastPart().toByteString(), getLastPart().getSerializedSize())
                .setIsMutation(true)
                .build();
    }
}
