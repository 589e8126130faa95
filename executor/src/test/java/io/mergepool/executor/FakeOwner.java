package io.mergepool.executor;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Records an executor's calls, and fails them on request. */
final class FakeOwner implements JobOwner {
    final AttemptGrant.Builder grant =
            AttemptGrant.newBuilder().setLeaseMillis(5000).setSpecification(MergeSpecification.getDefaultInstance());
    final List<RenewAttemptRequest> renewals = new ArrayList<>();
    final List<ReportAttemptRequest> reports = new ArrayList<>();
    CompletableFuture<ReportAttemptResponse> reportResponse = CompletableFuture.completedFuture(
            ReportAttemptResponse.newBuilder().setIsAccepted(true).build());
    BeginAttemptRequest beginRequest;
    ErrorCode beginError;
    ErrorCode renewalError;

    @Override
    public CompletableFuture<AttemptGrant> beginAttempt(BeginAttemptRequest request) {
        beginRequest = request;
        return createResponse(beginError, grant.build());
    }

    @Override
    public CompletableFuture<RenewAttemptResponse> renewAttempt(RenewAttemptRequest request) {
        renewals.add(request);
        return createResponse(
                renewalError,
                RenewAttemptResponse.newBuilder().setLeaseMillis(5000).build());
    }

    @Override
    public CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest request) {
        reports.add(request);
        return reportResponse;
    }

    private static <T> CompletableFuture<T> createResponse(ErrorCode error, T value) {
        return error == null
                ? CompletableFuture.completedFuture(value)
                : CompletableFuture.failedFuture(createError(error));
    }

    static MergepoolException createError(ErrorCode code) {
        return new MergepoolException(code, "Injected");
    }
}
