package io.mergepool.shard.catalog;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CatalogPrecondition;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.TableWrite;
import io.mergepool.protocol.TenantTable;
import io.mergepool.shard.bulk.BulkCommit;

/** Checks that a commit record still has the meaning with which its sender planned it. */
public final class CatalogPreconditions {
    private CatalogPreconditions() {}

    /** Throws UNAUTHENTICATED, or NOT_FOUND with the reason STALE_CATALOG, unless the request's catalog_precondition holds. */
    public static void checkPrecondition(StreamCatalog catalog, CommitRequest request) {
        CatalogPrecondition precondition = request.getCatalogPrecondition();
        TenantSnapshot tenant = authenticateTenant(catalog, request);
        long plannedVersion = precondition.getCatalogVersion();
        for (TableWrite write : request.getWritesList()) {
            checkNames(getTable(tenant, write.getTableId()), plannedVersion);
        }
        for (long tableId : precondition.getPositionalTableIdsList()) {
            checkDefinition(getTable(tenant, tableId), plannedVersion);
        }
        for (long tableId : precondition.getReadTableIdsList()) {
            TenantTable table = getTable(tenant, tableId);
            checkDefinition(table, plannedVersion);
            if (table.getGeneration() > plannedVersion) {
                throw createStaleError(
                        "Partitions of table %s were removed during the statement".formatted(table.getName()));
            }
        }
    }

    private static void checkDefinition(TenantTable table, long plannedVersion) {
        if (table.getDefinitionVersion() > plannedVersion) {
            throw createStaleError("Table %s was altered during the statement".formatted(table.getName()));
        }
    }

    /**
     * Returns whether {@code request} may be answered with the outcome of another call. Only a client's request id, which comes with a
     * table_name, is used by several calls, and a bulk commit with a begin record was no repeat at that record.
     */
    public static boolean isRepeatChecked(CommitRequest request) {
        return request.hasCatalogPrecondition()
                && !request.getRecord().getTableName().isEmpty()
                && request.getWritesList().stream()
                        .flatMap(write -> write.getBatchesList().stream())
                        .allMatch(batch -> batch.getBulk().getCommittedBeginSlot() == BulkCommit.NO_BEGIN_SLOT);
    }

    /** Throws like {@link #checkPrecondition} if the token is revoked, or the table in an ingest's identity has changed its names. */
    public static void checkRepeat(StreamCatalog catalog, CommitRequest request) {
        TenantSnapshot tenant = authenticateTenant(catalog, request);
        long tableId = request.getRecord().getRequest().getTableId();
        if (tableId != 0) {
            checkNames(
                    getTable(tenant, tableId), request.getCatalogPrecondition().getCatalogVersion());
        }
    }

    private static TenantSnapshot authenticateTenant(StreamCatalog catalog, CommitRequest request) {
        ByteString tokenHash = request.getCatalogPrecondition().getTokenHash();
        CommitRecord record = request.getRecord();
        TenantSnapshot tenant =
                catalog.getTenant(StreamCatalog.hashTenant(record.getTenantName(), record.getTenantId()));
        if (!tokenHash.isEmpty() && !tokenHash.equals(tenant.getMessage().getTokenHash())) {
            throw new MergepoolException(
                    ErrorCode.UNAUTHENTICATED,
                    "The token of tenant %s was rotated, or the tenant deleted, during the call"
                            .formatted(record.getTenantName()));
        }
        return tenant;
    }

    private static void checkNames(TenantTable table, long plannedVersion) {
        if (table.getNamesVersion() > plannedVersion) {
            throw createStaleError(
                    "Table %s was renamed, or one of its columns was dropped or renamed".formatted(table.getName()));
        }
    }

    private static TenantTable getTable(TenantSnapshot tenant, long tableId) {
        return tenant.findTable(tableId)
                .orElseThrow(() -> createStaleError("The table with table_id=%d was dropped".formatted(tableId)));
    }

    public static MergepoolException createStaleError(String message) {
        return new MergepoolException(ErrorCode.NOT_FOUND, ErrorReason.STALE_CATALOG, message);
    }
}
