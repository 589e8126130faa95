package io.mergepool.shard.wal;

import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.ReadSet;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.wal.QueuePositions.RequestKey;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader that this node is still evaluating the statements that have a long priority. The leader ends a priority whose sender
 * is silent. Thread-safe.
 */
final class PriorityRenewals {
    private record Renewal(RequestKey key, long startNanos, Duration priority) {}

    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final HostContext context;
    private final Map<RequestKey, Renewal> renewalsByKey = new ConcurrentHashMap<>();

    PriorityRenewals(HostContext context) {
        this.context = context;
    }

    /** Call it with the result of each record that has a statement id. */
    void handleResult(CommitRequest request, @Nullable Throwable error, LeaderConnection connection) {
        RequestKey key = new RequestKey(
                request.getRecord().getTenantName(), request.getReadSet().getStatementId());
        Duration priority = Duration.ofMillis(request.getReadSet().getPriorityMillis());
        if (error != null && priority.compareTo(StatementPriorities.SENDER_TIMEOUT) > 0 && grantsPriority(error)) {
            Renewal renewal = new Renewal(key, context.loop.getNanoTime(), priority);
            renewalsByKey.put(key, renewal);
            context.executeOnLoop(() -> scheduleRenewal(renewal, connection));
        } else {
            renewalsByKey.remove(key);
        }
    }

    private static boolean grantsPriority(Throwable error) {
        ErrorReason reason = GrpcErrors.toMergepoolException(error).getReason();
        return reason == ErrorReason.CONFLICT || reason == ErrorReason.STALE_CATALOG;
    }

    private void scheduleRenewal(Renewal renewal, LeaderConnection connection) {
        context.scheduleTask(INTERVAL, () -> {
            if (context.hasElapsed(renewal.startNanos(), renewal.priority())) {
                renewalsByKey.remove(renewal.key(), renewal);
            } else if (renewal.equals(renewalsByKey.get(renewal.key()))) {
                CommitRequest.Builder request = CommitRequest.newBuilder()
                        .setReadSet(ReadSet.newBuilder()
                                .setStatementId(renewal.key().statementId())
                                .setRenewsPriority(true));
                request.getRecordBuilder().setTenantName(renewal.key().tenantName());
                var _ = connection.callLeader(LogRequest.newBuilder().setCommit(request));
                scheduleRenewal(renewal, connection);
            }
        });
    }
}
