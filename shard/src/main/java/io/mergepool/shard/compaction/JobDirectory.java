package io.mergepool.shard.compaction;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.AttemptToken;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.JobDelay;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.NodeLease;
import io.mergepool.shard.ownership.OwnedShard;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes the job calls of one node to the responsible shard, and repeats earlier answers to repeated reports. */
public final class JobDirectory {
    private static final int MAX_REMEMBERED_REPORT_COUNT = 4096;

    final RangeStagger stagger = new RangeStagger();
    final RunMergeThrottle runMergeThrottle = new RunMergeThrottle();

    private final HostContext context;
    private final NodeLease lease;
    private final Function<ShardId, @Nullable OwnedShard> shardLookup;
    private final SyntheticJobTable syntheticJobs;
    private final Map<String, ShardJobs> ownersByJobId = new HashMap<>();
    private final SequencedMap<AttemptToken, CompletableFuture<ReportAttemptResponse>> answers = new LinkedHashMap<>();
    private int delayedJobCount;
    private long delayMillis;

    public JobDirectory(HostContext context, NodeLease lease, Function<ShardId, @Nullable OwnedShard> shardLookup) {
        this.context = context;
        this.lease = lease;
        this.shardLookup = shardLookup;
        this.syntheticJobs = new SyntheticJobTable(context);
    }

    static MergepoolException createFencedError(AttemptToken token) {
        return new MergepoolException(
                ErrorCode.FENCED,
                "Attempt %d of job %s is not the latest or has expired"
                        .formatted(token.getAttemptNumber(), token.getJobId()));
    }

    static CompletableFuture<ReportAttemptResponse> acceptReport() {
        return CompletableFuture.completedFuture(
                ReportAttemptResponse.newBuilder().setIsAccepted(true).build());
    }

    static CompletableFuture<ReportAttemptResponse> rejectReport(@Nullable String cause) {
        return CompletableFuture.completedFuture(ReportAttemptResponse.newBuilder()
                .setRejectionCause(String.valueOf(cause))
                .build());
    }

    public SyntheticJobTable getSyntheticJobs() {
        return syntheticJobs;
    }

    void addJob(String jobId, ShardJobs owner) {
        ownersByJobId.put(jobId, owner);
    }

    Stream<ShardJobs> streamJobOwners() {
        return ownersByJobId.values().stream().distinct();
    }

    void removeJob(String jobId) {
        ownersByJobId.remove(jobId);
    }

    /** Throws {@code missingCode} if no shard has the job. */
    public ShardJobs getOwner(String jobId, ErrorCode missingCode) {
        ShardJobs owner = ownersByJobId.get(jobId);
        if (owner == null) {
            throw new MergepoolException(
                    missingCode, "Node %s has no job %s".formatted(context.configuration.nodeName(), jobId));
        }
        return owner;
    }

    public void delayJobs(JobDelay delay) {
        if (delay.getJobCount() < 0 || !(delay.getJobSeconds() >= 0)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected non-negative values: job_count=%d, job_seconds=%s"
                            .formatted(delay.getJobCount(), delay.getJobSeconds()));
        }
        delayedJobCount = delay.getJobCount();
        delayMillis = Math.round(delay.getJobSeconds() * 1000);
    }

    boolean hasDelayedJobs() {
        return delayedJobCount > 0;
    }

    /** Returns the minimum duration of the next first attempt. */
    long takeDelayMillis() {
        if (delayedJobCount == 0) {
            return 0;
        }
        delayedJobCount--;
        return delayMillis;
    }

    public AttemptGrant beginAttempt(BeginAttemptRequest request) {
        if (SafetyRule.ATTEMPTS_REQUIRE_NODE_LEASE.isEnforced()) {
            lease.checkValid();
        }
        return syntheticJobs.hasJob(request.getJobId())
                ? syntheticJobs.beginAttempt(request)
                : getOwner(request.getJobId(), ErrorCode.FENCED).beginAttempt(request);
    }

    public RenewAttemptResponse renewAttempt(RenewAttemptRequest request) {
        if (SafetyRule.ATTEMPTS_REQUIRE_NODE_LEASE.isEnforced()) {
            lease.checkValid();
        }
        String jobId = request.getToken().getJobId();
        return syntheticJobs.hasJob(jobId)
                ? syntheticJobs.renewAttempt(request)
                : getOwner(jobId, ErrorCode.FENCED).renewAttempt(request);
    }

    public CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest request) {
        AttemptToken token = request.getToken();
        CompletableFuture<ReportAttemptResponse> answer = answers.get(token);
        if (answer == null) {
            answer = decideReport(request).thenApply(response -> {
                if (!response.getIsAccepted() && request.getOutcome() == ReportAttemptRequest.Outcome.COMPLETED) {
                    context.metrics.rejectedResults.increment();
                }
                return response;
            });
            answers.put(token, answer);
            if (answers.size() > MAX_REMEMBERED_REPORT_COUNT
                    || SafetyRule.REPEATED_REPORT_GETS_SAME_ANSWER.isRemoved()) {
                answers.pollFirstEntry();
            }
        }
        return answer;
    }

    private CompletableFuture<ReportAttemptResponse> decideReport(ReportAttemptRequest request) {
        if (syntheticJobs.hasJob(request.getToken().getJobId())) {
            return syntheticJobs.reportAttempt(request);
        }
        OwnedShard shard = shardLookup.apply(request.getToken().getShard());
        return shard == null
                ? rejectReport(createFencedError(request.getToken()).getMessage())
                : shard.getJobs().reportAttempt(request);
    }
}
