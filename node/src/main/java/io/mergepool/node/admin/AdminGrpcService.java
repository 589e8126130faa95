package io.mergepool.node.admin;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.frontend.migration.LegacyStatements;
import io.mergepool.node.catalog.Tables;
import io.mergepool.node.catalog.Tenants;
import io.mergepool.node.query.GroupQueries;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.TenantCallLimiter;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.CompactRequest;
import io.mergepool.protocol.CompactionProgress;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.GroupStatus;
import io.mergepool.protocol.JobControl;
import io.mergepool.protocol.JobDelay;
import io.mergepool.protocol.JobReference;
import io.mergepool.protocol.ManifestList;
import io.mergepool.protocol.NodeReference;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.QueryList;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.SyntheticJobs;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantList;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantToken;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.protocol.VerificationRequest;
import io.mergepool.protocol.VerificationResult;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The operator's calls, behind {@link AdminAuthorization}. Methods may block. */
public final class AdminGrpcService extends AdminServiceGrpc.AdminServiceImplBase {
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_VERIFICATION_COUNT = 2;
    private static final Empty EMPTY = Empty.getDefaultInstance();

    private final TenantCallLimiter verifications = new TenantCallLimiter(MAX_VERIFICATION_COUNT, "verifications");
    private final Tenants tenants;
    private final Tables tables;
    private final TableMaintenance maintenance;
    private final LegacyStatements statements;
    private final Peers peers;
    private final ShardHost host;
    private final boolean isFaultInjectionEnabled;

    public AdminGrpcService(
            Tenants tenants,
            Tables tables,
            TableMaintenance maintenance,
            LegacyStatements statements,
            Peers peers,
            ShardHost host,
            boolean isFaultInjectionEnabled) {
        this.tenants = tenants;
        this.tables = tables;
        this.maintenance = maintenance;
        this.statements = statements;
        this.peers = peers;
        this.host = host;
        this.isFaultInjectionEnabled = isFaultInjectionEnabled;
    }

    @Override
    public void createTenant(TenantUpdate update, StreamObserver<TenantToken> observer) {
        Futures.respondNow(
                observer,
                () -> issueToken(update.getTokenHash(), tokenHash -> tenants.createTenant(update, tokenHash)));
    }

    @Override
    public void updateTenant(TenantUpdate update, StreamObserver<TenantPolicy> observer) {
        Futures.respondNow(observer, () -> tenants.updateTenant(update));
    }

    @Override
    public void rotateToken(TenantReference tenant, StreamObserver<TenantToken> observer) {
        Futures.respondNow(
                observer, () -> issueToken(tenant.getTokenHash(), tokenHash -> tenants.rotateToken(tenant, tokenHash)));
    }

    @Override
    public void deleteTenant(TenantDeletion deletion, StreamObserver<Empty> observer) {
        Futures.respondNow(observer, () -> {
            String tenantName = deletion.getTenantName();
            tenants.startDeletion(deletion).ifPresent(tenantId -> {
                tables.awaitDrops(tenantName, _ -> true);
                statements.deleteTenantObjects(tenantName);
                tenants.finishDeletion(tenantName, tenantId);
            });
            return EMPTY;
        });
    }

    /** Generates a token unless the caller has. */
    private static TenantToken issueToken(ByteString callerTokenHash, Consumer<ByteString> storeHash) {
        String token = callerTokenHash.isEmpty() ? Secrets.generateToken() : "";
        storeHash.accept(token.isEmpty() ? callerTokenHash : Secrets.hashToken(token));
        return TenantToken.newBuilder().setToken(token).build();
    }

    @Override
    public void listTenants(Empty request, StreamObserver<TenantList> observer) {
        Futures.respondNow(observer, tenants::listTenants);
    }

    @Override
    public void compact(CompactRequest request, StreamObserver<CompactionProgress> observer) {
        Futures.respondNow(observer, () -> maintenance.requestCompaction(getTable(request.getTable()), request));
    }

    @Override
    public void getManifests(TableReference table, StreamObserver<ManifestList> observer) {
        Futures.respondNow(observer, () -> maintenance.listManifests(getTable(table)));
    }

    @Override
    public void verifyShard(VerificationRequest request, StreamObserver<VerificationResult> observer) {
        Futures.respondNow(observer, () -> {
            TableDefinition definition = getTable(request.getTable());
            return verifications.runCall(
                    definition.tenantName(), 1, () -> findProblems(definition, request.getShardIndex()));
        });
    }

    private VerificationResult findProblems(TableDefinition table, int shardIndex) {
        VerificationResult files = maintenance.verifyFiles(table, shardIndex);
        return files.getProblemsCount() > 0
                ? files
                : files.toBuilder()
                        .addAllProblems(new DerivedDataVerifier(peers, host).findProblems(table, shardIndex))
                        .build();
    }

    private TableDefinition getTable(TableReference table) {
        TableDefinition definition =
                tables.readTable(AdminAuthorization.authorizeTenant(table.getTenantName()), table.getTableName());
        // The lookup may have read a catalog in which the name belongs to another tenant.
        AdminAuthorization.checkToken();
        return definition;
    }

    @Override
    public void getNodeStatus(Empty request, StreamObserver<NodeStatus> observer) {
        Futures.respondLater(observer, host::readStatus);
    }

    @Override
    public void getGroupStatus(Empty request, StreamObserver<GroupStatus> observer) {
        Futures.respondLater(
                observer,
                () -> peers.readStatuses()
                        .thenApply(statuses ->
                                GroupStatus.newBuilder().addAllNodes(statuses).build()));
    }

    @Override
    public void selectQueries(QuerySelection selection, StreamObserver<QueryList> observer) {
        Futures.respondLater(
                observer, () -> GroupQueries.selectQueries(peers, AdminAuthorization.authorizeSelection(selection)));
    }

    @Override
    public void cancelJob(JobReference job, StreamObserver<Empty> observer) {
        Futures.respondNow(observer, () -> controlJob(job, false));
    }

    @Override
    public void retryJob(JobReference job, StreamObserver<Empty> observer) {
        Futures.respondNow(observer, () -> controlJob(job, true));
    }

    /** Asks every node, because a job id does not name its owner. */
    private Empty controlJob(JobReference job, boolean isRetry) {
        JobControl control = JobControl.newBuilder()
                .setJobId(job.getJobId())
                .setIsRetry(isRetry)
                .setSenderLease(identifySender())
                .build();
        List<CompletableFuture<Empty>> calls = peers.listConnections().stream()
                .map(peer -> Futures.<Empty>startCall(
                        response -> peer.createStub(Peers.CALL_TIMEOUT).controlJob(control, response)))
                .toList();
        MergepoolException failure = new MergepoolException(ErrorCode.NOT_FOUND, "No node has job " + job.getJobId());
        for (CompletableFuture<Empty> call : calls) {
            try {
                return Futures.awaitResult(call, "find job " + job.getJobId());
            } catch (MergepoolException error) {
                if (error.getCode() != ErrorCode.NOT_FOUND) {
                    failure = error;
                }
            }
        }
        throw failure;
    }

    /** These calls are rare, so their receiver reads the lease from the store. */
    private SenderLease identifySender() {
        return SenderLease.newBuilder().setNodeId(host.getNodeId()).build();
    }

    @Override
    public void drainNode(NodeReference node, StreamObserver<Empty> observer) {
        Futures.respondLater(
                observer,
                () -> host.refreshLiveNodes().thenCompose(liveNodes -> {
                    // Of two processes with one name, the other would join in place of a drained one.
                    List<CompletableFuture<Empty>> drains = liveNodes.stream()
                            .filter(liveNode -> liveNode.nodeName().equals(node.getNodeName()))
                            .map(liveNode -> peers.getConnection(liveNode.nodeId(), liveNode.address()))
                            .map(peer -> Futures.<Empty>startCall(
                                    response -> peer.createStub(DRAIN_TIMEOUT).drain(identifySender(), response)))
                            .toList();
                    if (drains.isEmpty()) {
                        throw new MergepoolException(
                                ErrorCode.NOT_FOUND, "No running node is named " + node.getNodeName());
                    }
                    return Futures.collectResults(drains).thenApply(_ -> EMPTY);
                }));
    }

    @Override
    public void submitSyntheticJobs(SyntheticJobs jobs, StreamObserver<Empty> observer) {
        injectFault(observer, () -> host.submitSyntheticJobs(jobs));
    }

    @Override
    public void delayJobs(JobDelay delay, StreamObserver<Empty> observer) {
        injectFault(observer, () -> host.delayJobs(delay));
    }

    private void injectFault(StreamObserver<Empty> observer, Supplier<CompletableFuture<Void>> fault) {
        Futures.respondLater(observer, () -> {
            if (!isFaultInjectionEnabled) {
                throw new MergepoolException(
                        ErrorCode.PERMISSION_DENIED, "The node was started without --enable-fault-injection");
            }
            return fault.get().thenApply(_ -> EMPTY);
        });
    }
}
