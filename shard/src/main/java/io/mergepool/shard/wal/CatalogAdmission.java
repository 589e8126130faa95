package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CatalogChange;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.TenantTable;
import io.mergepool.shard.catalog.CatalogEditor;
import io.mergepool.shard.catalog.CatalogPreconditions;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.catalog.TableColumns;
import io.mergepool.shard.wal.TableEditLogger.TableEdit;
import java.util.List;
import java.util.Optional;

/** Checks commit records against the latest catalogs, and logs their edits. Leader loop only. */
final class CatalogAdmission {
    /** An upper bound on the section range of one table edit, without its partitions or schema. */
    private static final int EDIT_SECTION_BYTES = 64;

    private final LeaderTerm term;
    private final LeaderCatalog catalog;
    private final SlotPipeline pipeline;
    private final TableEditLogger tableEdits;
    private final ReserveGuard reserve;

    CatalogAdmission(LeaderTerm term, LeaderCatalog catalog, SlotPipeline pipeline, TableEditLogger tableEdits) {
        this.term = term;
        this.catalog = catalog;
        this.pipeline = pipeline;
        this.tableEdits = tableEdits;
        this.reserve = new ReserveGuard(term);
    }

    long getCommittedVersion() {
        return catalog.getCommittedCatalog().getVersion();
    }

    /** Returns the change that {@code request} makes if it is logged in this task. Throws the error with which it is refused. */
    Optional<CatalogChange> checkRequest(CommitRequest request) {
        StreamCatalog latest = catalog.getLatestCatalog();
        if (request.hasCatalogPrecondition() || request.hasCatalogEdit()) {
            term.rollbackCheck.checkCatalogVersion(latest.getVersion());
        }
        if (request.hasCatalogPrecondition() && SafetyRule.LEADER_CHECKS_CATALOG_PRECONDITION.isEnforced()) {
            long plannedVersion = request.getCatalogPrecondition().getCatalogVersion();
            if (plannedVersion > latest.getVersion()) {
                throw new MergepoolException(
                        ErrorCode.NOT_OWNER,
                        "The leader of log stream %d has catalog version %d, below the record's catalog_version=%d"
                                .formatted(term.streamIndex, latest.getVersion(), plannedVersion));
            }
            CatalogPreconditions.checkPrecondition(latest, request);
        }
        if (!request.hasCatalogEdit()) {
            return Optional.empty();
        }
        CommitRecord record = request.getRecord();
        Optional<CatalogChange> change = CatalogEditor.evaluateEdit(
                latest, record.getTenantName(), record.getTenantId(), request.getCatalogEdit());
        change.ifPresent(present -> present.getTenant().getTablesList().forEach(this::checkLogEnd));
        CatalogEdit edit = request.getCatalogEdit();
        if (edit.hasDropPartitions() || edit.hasSetRetention() || (edit.hasDropTable() && change.isEmpty())) {
            reserve.checkShare();
        }
        return change;
    }

    private void checkLogEnd(TenantTable table) {
        tableEdits.findShardBeyondLog(table.getTableId(), table.getShardCount()).ifPresent(shard -> {
            throw term.createRollbackError(pipeline.getOpenSlot(), shard);
        });
    }

    /** Returns whether {@code edit} frees space or concerns a token, and is small enough for the reserve of a full store. */
    static boolean mayUseReserve(CatalogEdit edit, Optional<CatalogChange> change) {
        if (edit.getChangeCase() == CatalogEdit.ChangeCase.CHANGE_NOT_SET) {
            return false;
        }
        long sizeBytes = change.map(CatalogChange::getSerializedSize).orElse(0);
        if (edit.hasDropPartitions() && change.isPresent()) {
            sizeBytes += EDIT_SECTION_BYTES
                    + edit.getDropPartitions().getPartitions().getSerializedSize();
        }
        for (TenantTable table : listUnfinishedTables(edit)) {
            sizeBytes += EDIT_SECTION_BYTES + table.getSchema().getSerializedSize();
        }
        return switch (edit.getChangeCase()) {
            case CREATE_TENANT, DELETE_TENANT, SET_TOKEN, DROP_TABLE, SET_RETENTION, DROP_PARTITIONS ->
                sizeBytes <= SlotPipeline.FULL_STORE_SLOT_BYTES;
            default -> false;
        };
    }

    private static List<TenantTable> listUnfinishedTables(CatalogEdit edit) {
        return edit.getCreateTenant().getImportedTablesList().stream()
                .filter(TableColumns::hasUnfinishedColumn)
                .toList();
    }

    /** Seals the open slot if it could exceed what a full store accepts. Call it before any part of the edit's record is added. */
    void prepareSlot() {
        if (term.findRefusal().isPresent()) {
            pipeline.sealOpenSlot();
        }
    }

    private static List<TableEdit> listTableEdits(CatalogEdit edit, CatalogChange change) {
        if (edit.hasAddColumn()) {
            return List.of(TableEdit.createSchemaExtension(change.getTenant().getTables(0)));
        }
        if (edit.hasDropPartitions()) {
            return List.of(TableEdit.createPartitionDrop(
                    change.getTenant().getTables(0), edit.getDropPartitions().getPartitions()));
        }
        return listUnfinishedTables(edit).stream()
                .map(TableEdit::createSchemaExtension)
                .toList();
    }

    /** Returns whether no other entry may share the slot of {@code change}. */
    static boolean needsOwnSlot(CatalogEdit edit, CatalogChange change) {
        return listTableEdits(edit, change).stream().anyMatch(TableEdit::needsOwnSlot);
    }

    /** Returns whether {@code change} has to wait for earlier edits of its table. */
    boolean isDelayed(CatalogEdit edit, CatalogChange change) {
        return listTableEdits(edit, change).stream().anyMatch(tableEdits::isDelayed);
    }

    /** Adds {@code change}, and the entries for its table's shards, to the open slot. */
    void logChange(CatalogEdit edit, CatalogChange change, boolean mayUseReserve) {
        pipeline.addCatalogChange(change, mayUseReserve);
        listTableEdits(edit, change).forEach(tableEdits::logEdit);
    }

    void handleTick() {
        tableEdits.removeFlushedEdits();
    }
}
