package io.mergepool.node.rpc;

import io.grpc.stub.StreamObserver;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.JobServiceGrpc;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.shard.ShardHost;

/** The calls from executors. No method blocks. */
public final class JobGrpcService extends JobServiceGrpc.JobServiceImplBase {
    private final ShardHost host;

    public JobGrpcService(ShardHost host) {
        this.host = host;
    }

    @Override
    public void beginAttempt(BeginAttemptRequest request, StreamObserver<AttemptGrant> observer) {
        Futures.respondLater(observer, () -> host.beginAttempt(request));
    }

    @Override
    public void renewAttempt(RenewAttemptRequest request, StreamObserver<RenewAttemptResponse> observer) {
        Futures.respondLater(observer, () -> host.renewAttempt(request));
    }

    @Override
    public void reportAttempt(ReportAttemptRequest request, StreamObserver<ReportAttemptResponse> observer) {
        Futures.respondLater(observer, () -> host.reportAttempt(request));
    }
}
