package io.mergepool.shard.ledger;

import com.google.common.hash.Hashing;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.RequestIdentity;
import java.nio.ByteBuffer;

/** Creates the headers of commits. The hashes are stored, so they must not change between versions. */
public final class CommitRecords {
    private CommitRecords() {}

    /** Returns the header of a write whose {@code requestId} belongs to the table {@code tableId}. */
    public static CommitRecord createIngestRecord(
            CatalogTenant tenant, long tableId, RequestId requestId, long rowCount) {
        return CommitRecord.newBuilder()
                .setTenantName(tenant.getPolicy().getTenantName())
                .setTenantId(tenant.getTenantId())
                .setRequest(createIdentity(requestId).setTableId(tableId))
                .setOutcome(CommitOutcome.newBuilder().setRowCount(rowCount))
                .build();
    }

    public static RequestIdentity.Builder createIdentity(RequestId requestId) {
        return RequestIdentity.newBuilder()
                .setProducerHash(LedgerStates.hashProducerId(requestId.getProducerId()))
                .setBatchNumber(requestId.getBatchNumber())
                .setFingerprint(SafetyRule.REQUEST_ID_INCLUDES_CONTENT.isEnforced() ? requestId.getFingerprint() : 0);
    }

    /** Returns the form in which a shard's ledger holds {@code request}. */
    public static ProducerState toProducerState(RequestIdentity request) {
        return ProducerState.newBuilder()
                .setProducerHash(request.getProducerHash())
                .setBatchNumber(request.getBatchNumber())
                .setRequestHash(
                        hashWords(request.getProducerHash(), request.getBatchNumber(), request.getFingerprint()))
                .build();
    }

    static long hashWords(long... words) {
        ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
        bytes.asLongBuffer().put(words);
        return Hashing.farmHashFingerprint64().hashBytes(bytes.array()).asLong();
    }
}
