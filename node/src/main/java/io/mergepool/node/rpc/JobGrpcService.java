package io.mergepool.node.rpc;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.JobServiceGrpc;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.shard.ShardHost;
import io.mergepool.store.StoredMessages;

/** The calls from executors. No method blocks. */
public final class JobGrpcService extends JobServiceGrpc.JobServiceImplBase {
    private final ShardHost host;

    public JobGrpcService(ShardHost host) {
        this.host = host;
    }

    @Override
    public void beginAttempt(BeginAttemptRequest request, StreamObserver<AttemptGrant> observer) {
        Futures.respondLater(observer, () -> {
            // Any code but FENCED makes the pool offer the job to another executor.
            int maxVersion = Math.max(1, Math.max(request.getFormatVersion(), request.getMaxFormatVersion()));
            if (request.getFormatVersion() > StoredMessages.MERGE_OUTPUT_FORMAT_VERSION
                    || maxVersion < StoredMessages.MERGE_OUTPUT_FORMAT_VERSION) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Executor %s writes format version %d, but this node requires version %d; run the same release on both"
                                .formatted(
                                        request.getExecutorName(),
                                        maxVersion,
                                        StoredMessages.MERGE_OUTPUT_FORMAT_VERSION));
            }
            return host.beginAttempt(request);
        });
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
