package io.mergepool.frontend.statement;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Has the shards check each part of an UPDATE or DELETE, and holds the parts until the statement is decided. */
final class MutationStager {
    private final Session session;
    private final TableDefinition table;
    private final PartStager parts;

    /** Held encoded, because a parsed key takes several times its encoded size. */
    private @Nullable ByteString lastPart;

    private Map<Integer, ByteString> lastPartByShard = Map.of();

    MutationStager(Session session, TableDefinition table, PartStager parts) {
        this.session = session;
        this.table = table;
        this.parts = parts;
    }

    void addPart(MutationMessage part) {
        if (lastPart != null) {
            session.warehouse().checkShards(table, lastPartByShard, null).join();
            parts.writePart(lastPart, lastPart.size());
        }
        lastPart = part.toByteString();
        lastPartByShard = MutationCodec.splitByShard(table, part);
    }

    /**
     * Has the last part checked, and returns the message from which any node can apply all parts.
     *
     * @param requestId a shard that has applied it passes the check
     * @param prefersAtomic whether a statement for one shard changes no row if it has to skip one
     */
    StatementRecord.Changes.Builder finishMutation(@Nullable RequestId requestId, boolean prefersAtomic) {
        ByteString part = requireNonNull(lastPart);
        session.warehouse().checkShards(table, lastPartByShard, requestId).join();
        boolean isAtomic = prefersAtomic && lastPartByShard.size() == 1 && !parts.hasWrittenParts();
        return parts.finishChanges(part, part.size()).setIsMutation(true).setIsAtomic(isAtomic);
    }
}
