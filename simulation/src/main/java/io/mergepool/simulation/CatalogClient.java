package io.mergepool.simulation;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.TenantTable;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.catalog.TenantCatalogs;
import io.mergepool.shard.catalog.TenantSnapshot;
import io.mergepool.simulation.InvariantViolation.Invariant;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Edits the catalog of a tenant without rows through any node, one edit at a time, and replaces the tenant now and then. Attempts
 * that time out keep running. Each outcome, and the replica after each overlapping read, is compared with a serial reference.
 */
final class CatalogClient implements Client {
    /** @param tokenNumber 0 while the tenant does not exist */
    private record State(long tenantId, int tokenNumber, Map<String, Long> tableIdsByName) {}

    /** @param expectedState nothing if the edit must be refused */
    private record Step(CatalogEdit.Builder edit, Optional<State> expectedState) {}

    private static final List<String> TABLE_NAMES = List.of("a", "b", "c", "d", "e", "f");
    private static final State NO_TENANT = new State(0, 0, Map.of());
    private static final int STREAM_INDEX = 0;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedProcess process;
    private final String tenantName;
    /** The state after each edit that must succeed, the pending one included. */
    private final List<State> states = new ArrayList<>(List.of(NO_TENANT));
    /** The last state that a response or a read has shown. */
    private int observedIndex;

    private int editCount;
    private boolean isBusy;
    private boolean isStopping;

    CatalogClient(SimulatedCluster cluster, String tenantName) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.process = new SimulatedProcess(simulator, "client");
        this.tenantName = tenantName;
    }

    static ByteString createTokenHash(int tokenNumber) {
        return ByteString.copyFrom(ByteBuffer.allocate(32).putInt(tokenNumber).array());
    }

    @Override
    public void scheduleRequest() {
        process.schedule(simulator.drawMillis(0, simulator.drawBoolean(0.7) ? 30 : 1500), () -> {
            if (isStopping) {
                return;
            }
            if (isBusy || simulator.drawBoolean(0.4)) {
                var _ = sendRead();
            } else {
                startEdit();
            }
            scheduleRequest();
        });
    }

    @Override
    public void stopWriting() {
        isStopping = true;
    }

    @Override
    public boolean isBusy() {
        return isBusy;
    }

    @Override
    public void checkFinalState() {
        simulator.waitForResult(repeatRead());
    }

    private CompletableFuture<Void> repeatRead() {
        return sendRead()
                .exceptionallyComposeAsync(_ -> repeatRead(), task -> process.schedule(Duration.ofSeconds(1), task));
    }

    private Step drawStep(State state) {
        CatalogEdit.Builder edit = CatalogEdit.newBuilder();
        if (state.equals(NO_TENANT)) {
            edit.getCreateTenantBuilder().setTokenHash(createTokenHash(editCount));
            return new Step(edit, Optional.of(new State(editCount, editCount, Map.of())));
        }
        if (simulator.drawBoolean(0.04)) {
            return new Step(
                    edit.setDeleteTenant(CatalogEdit.DeleteTenant.getDefaultInstance()), Optional.of(NO_TENANT));
        }
        if (simulator.drawBoolean(0.2)) {
            edit.getSetTokenBuilder().setTokenHash(createTokenHash(editCount));
            return new Step(edit, Optional.of(new State(state.tenantId(), editCount, state.tableIdsByName())));
        }
        Map<String, Long> tableIds = new TreeMap<>(state.tableIdsByName());
        boolean isValid = drawTableEdit(edit, tableIds);
        return new Step(
                edit,
                Optional.of(new State(state.tenantId(), state.tokenNumber(), tableIds))
                        .filter(_ -> isValid));
    }

    /** Fills in {@code edit}, applies it to {@code tableIds}, and returns whether it is valid. */
    private boolean drawTableEdit(CatalogEdit.Builder edit, Map<String, Long> tableIds) {
        String name = simulator.drawElement(TABLE_NAMES);
        edit.setTableName(name);
        if (simulator.drawBoolean(0.5)) {
            edit.getCreateTableBuilder()
                    .setTableId(editCount)
                    .setSchema(cluster.table.schema().toMessage());
            return tableIds.put(name, (long) editCount) == null;
        }
        Long tableId = tableIds.remove(name);
        if (simulator.drawBoolean(0.4)) {
            edit.setDropTable(CatalogEdit.DropTable.getDefaultInstance());
            return tableId != null;
        }
        String newName = simulator.drawElement(TABLE_NAMES);
        edit.getRenameTableBuilder().setNewName(newName);
        return tableId != null && tableIds.put(newName, tableId) == null;
    }

    private void startEdit() {
        editCount++;
        isBusy = true;
        State state = states.getLast();
        Step step = drawStep(state);
        step.expectedState().ifPresent(states::add);
        CommitRequest.Builder request = CommitRequest.newBuilder().setCatalogEdit(step.edit());
        request.getRecordBuilder()
                .setTenantName(tenantName)
                .setTenantId(state.equals(NO_TENANT) ? editCount : state.tenantId())
                .setRequest(RequestIdentity.newBuilder().setBatchNumber(editCount))
                .setOutcome(CommitOutcome.newBuilder().setRowCount(1));
        sendRecord(request.build(), step.expectedState().isPresent());
    }

    /** After a refusal, a record without the edit and with row_count=0 ends the earlier attempts. */
    private void sendRecord(CommitRequest request, boolean isValid) {
        var _ = callAnyNode(node -> node.host.commitRecord(STREAM_INDEX, request, _ -> {}))
                .whenComplete((outcome, error) -> {
                    if (error == null) {
                        simulator.recordEvent(isValid ? "catalog edit committed" : "catalog edit refused", "");
                        simulator.checkInvariant(
                                isValid == (outcome.getRowCount() == 1),
                                Invariant.ONE_CATALOG_ORDER,
                                () -> "isValid=%s for %s with the outcome %s".formatted(isValid, request, outcome));
                        observedIndex = states.size() - 1;
                        isBusy = false;
                        var _ = sendRead();
                    } else if (MergepoolException.hasCode(error, ErrorCode.NOT_FOUND)
                            || MergepoolException.hasCode(error, ErrorCode.ALREADY_EXISTS)) {
                        CommitRequest.Builder header = request.toBuilder().clearCatalogEdit();
                        header.getRecordBuilder().getOutcomeBuilder().setRowCount(0);
                        sendRecord(header.build(), isValid);
                    } else {
                        process.schedule(simulator.drawMillis(20, 500), () -> sendRecord(request, isValid));
                    }
                });
    }

    private <T> CompletableFuture<T> callAnyNode(Function<SimulatedNode, CompletableFuture<T>> handler) {
        return cluster.callAnyNode(process, handler);
    }

    private CompletableFuture<Void> sendRead() {
        return callAnyNode(node -> {
            int minIndex = observedIndex;
            TenantCatalogs catalogs = node.host.getCatalogs();
            CompletableFuture<?> read = simulator.drawBoolean(0.5)
                    ? catalogs.readCatalog(STREAM_INDEX)
                    : node.host.readCommitPosition(STREAM_INDEX);
            return read.thenRun(
                    () -> simulator.runCheck(() -> checkReplica(catalogs.getCatalog(STREAM_INDEX), minIndex)));
        });
    }

    private void checkReplica(StreamCatalog replica, int minIndex) {
        List<State> tenants = replica.listTenants().stream()
                .map(TenantSnapshot::getMessage)
                .filter(tenant -> tenant.getTenantName().equals(tenantName))
                .map(tenant -> new State(
                        tenant.getTenantId(),
                        tenant.getTokenHash().asReadOnlyByteBuffer().getInt(),
                        tenant.getTablesList().stream()
                                .collect(Collectors.toMap(TenantTable::getName, TenantTable::getTableId))))
                .toList();
        List<State> expectedStates = states.subList(minIndex, states.size());
        int offset =
                tenants.size() > 1 ? -1 : expectedStates.indexOf(tenants.isEmpty() ? NO_TENANT : tenants.getFirst());
        simulator.recordEvent("catalog read", "");
        simulator.checkInvariant(
                offset >= 0, Invariant.ONE_CATALOG_ORDER, () -> "%s is none of %s".formatted(tenants, expectedStates));
        observedIndex = Math.max(observedIndex, minIndex + offset);
    }
}
