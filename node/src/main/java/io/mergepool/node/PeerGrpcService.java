package io.mergepool.node;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergepool.node.admin.ShardVerifier;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogLog;
import io.mergepool.node.membership.Membership;
import io.mergepool.node.routing.FencedOperations;
import io.mergepool.node.routing.ShardOwner;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.MessageFragments;
import io.mergepool.node.rpc.NetworkThreads;
import io.mergepool.node.rpc.ResponseStream;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.poolclient.PoolJobQueue;
import io.mergepool.protocol.CatalogReference;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.HandoverRequest;
import io.mergepool.protocol.JobControl;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.ProbeResponse;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.ShardBacklogSizes;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import io.mergepool.protocol.VerificationResult;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ownership.SenderFence;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** The calls from other nodes of the group. No method blocks: blocking work runs on the given executor. */
final class PeerGrpcService extends PeerServiceGrpc.PeerServiceImplBase {

    private final SenderFence senderFence;
    private final ShardOwner fencedOwner;
    private final ShardHost host;
    private final ShardVerifier shardVerifier;
    private final Catalog catalog;
    private final CatalogLog catalogLog;
    private final Membership membership;
    private final PoolJobQueue jobQueue;
    private final LongSupplier retentionClock;
    private final NetworkThreads networkThreads;
    private final Executor executor;
    private final Set<ResponseStream> openStreams = ConcurrentHashMap.newKeySet();

    PeerGrpcService(
            ShardOwner localOwner,
            SenderFence senderFence,
            ShardHost host,
            Catalog catalog,
            CatalogLog catalogLog,
            Membership membership,
            PoolJobQueue jobQueue,
            LongSupplier retentionClock,
            NetworkThreads networkThreads,
            Executor executor) {

        this.senderFence = senderFence;
        this.fencedOwner = FencedOperations.fenceSenders(localOwner, senderFence);
        this.host = host;
        this.shardVerifier = new ShardVerifier(host, executor);
        this.catalog = catalog;
        this.catalogLog = catalogLog;
        this.membership = membership;
        this.jobQueue = jobQueue;
        this.retentionClock = retentionClock;
        this.networkThreads = networkThreads;
        this.executor = executor;
    }

    @Override
    public StreamObserver<ShardOperations> executeOperations(StreamObserver<ShardResults> observer) {
        ResponseStream responses =
                new ResponseStream(observer, networkThreads.findCurrentThread().orElseThrow());
        OperationHandler handler = new OperationHandler(responses);
        ((ServerCallStreamObserver<ShardResults>) observer).setOnCancelHandler(handler::onCompleted);
        openStreams.add(responses);
        return handler;
    }

    private CompletableFuture<ShardResults> answerLogRequest(ShardOperations request) {
        ShardResults.Builder results = ShardResults.newBuilder().setCallId(request.getCallId());
        return host.handleLogRequest(request.getLogRequest())
                .handle((response, error) -> (error == null
                                ? results.setLogResponse(response)
                                : results.addResults(ShardErrors.createResult(error)))
                        .build());
    }

    /** Ends the operation streams, which would otherwise keep the server from terminating. */
    void endStreams() {
        openStreams.forEach(ResponseStream::endStream);
    }

    @Override
    public void refreshCatalog(CatalogReference reference, StreamObserver<Empty> observer) {
        Futures.respondLater(
                observer,
                () -> (reference.hasStreamIndex()
                                ? catalogLog.refreshStream(reference.getStreamIndex())
                                : catalog.refreshSnapshot())
                        .thenApply(_ -> Empty.getDefaultInstance()));
    }

    @Override
    public void probe(Empty request, StreamObserver<ProbeResponse> observer) {
        Futures.respondNow(observer, membership::createProbeResponse);
    }

    @Override
    public void getStatus(Empty request, StreamObserver<NodeStatus> observer) {
        Futures.respondLater(
                observer,
                () -> host.readStatus()
                        .thenApply(status -> status.toBuilder()
                                .setEpochMillis(retentionClock.getAsLong())
                                .build()));
    }

    @Override
    public void getShardBacklogs(Empty request, StreamObserver<ShardBacklogSizes> observer) {
        Futures.respondLater(observer, host::readShardBacklogs);
    }

    @Override
    public void verifyShard(ShardId shard, StreamObserver<VerificationResult> observer) {
        Futures.respondLater(observer, () -> shardVerifier.verifyShard(shard));
    }

    @Override
    public void controlJob(JobControl control, StreamObserver<Empty> observer) {
        Futures.respondLater(
                observer,
                () -> senderFence
                        .admitSender(control.getSenderLease())
                        .thenCompose(_ -> control.getIsRetry()
                                ? host.retryJob(control.getJobId())
                                : host.cancelJob(control.getJobId()))
                        .thenApply(_ -> Empty.getDefaultInstance()));
    }

    @Override
    public void drain(SenderLease sender, StreamObserver<Empty> observer) {
        Futures.respondLater(
                observer,
                () -> senderFence
                        .admitSender(sender)
                        .thenComposeAsync(
                                _ -> CompletableFuture.allOf(membership.drainNode(), jobQueue.announceStop()), executor)
                        .thenApply(_ -> Empty.getDefaultInstance()));
    }

    @Override
    public void handOverShard(HandoverRequest request, StreamObserver<Empty> observer) {
        Futures.respondLater(
                observer,
                () -> senderFence
                        .admitSender(request.getSenderLease())
                        .thenCompose(_ -> host.handOverShard(request.getShard()))
                        .thenApply(_ -> Empty.getDefaultInstance()));
    }

    private final class OperationHandler implements StreamObserver<ShardOperations> {
        private final ResponseStream responses;
        private final MessageFragments fragments = new MessageFragments();

        OperationHandler(ResponseStream responses) {
            this.responses = responses;
        }

        @Override
        public void onNext(ShardOperations message) {
            ShardOperations request = fragments.receiveMessage(message);
            if (request == null) {
                return;
            }
            if (request.hasLogRequest()) {
                var _ = answerLogRequest(request).thenAccept(responses::sendResponse);
            } else {
                var _ = fencedOwner.executeOperations(request).thenAccept(responses::sendResponse);
            }
        }

        @Override
        public void onError(Throwable error) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            openStreams.remove(responses);
            responses.endStream();
        }
    }
}
