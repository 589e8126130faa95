package io.mergepool.shard.bulk;

import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.wal.GroupLog;
import io.mergepool.store.ObjectStore.ObjectSummary;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Creates a node's bulk commits, and deletes the staged files whose uploads have landed after their commit was closed. Thread-safe. */
public final class BulkCommits {
    private final HostContext context;
    private final BulkCommit.LoopCaller caller;
    private final GroupLog log;
    private final AtomicLong lastNumber = new AtomicLong();
    private final Set<String> openIds = ConcurrentHashMap.newKeySet();

    public BulkCommits(HostContext context, BulkCommit.LoopCaller caller, GroupLog log) {
        this.context = context;
        this.caller = caller;
        this.log = log;
    }

    public BulkCommit createBulkCommit(int streamIndex, String tenantName) {
        long number = lastNumber.incrementAndGet();
        if (number == 1) {
            context.executeOnLoop(this::sweepPeriodically);
        }
        String bulkId = context.nodeId + "/" + number;
        openIds.add(bulkId);
        return new BulkCommit(context, caller, log, streamIndex, tenantName, bulkId, () -> openIds.remove(bulkId));
    }

    /** The next sweep repeats one that has failed. */
    private void sweepPeriodically() {
        context.scheduleTask(
                context.configuration.sweepInterval(),
                () -> context.handleResult(sweepFiles().exceptionally(_ -> null), _ -> sweepPeriodically()));
    }

    private CompletableFuture<Void> sweepFiles() {
        String prefix = BucketLayout.getStagingPrefix(context.configuration.groupName());
        return context.store
                .list(prefix + context.nodeId + "/")
                .thenCompose(objects -> context.store.delete(objects.stream()
                        .map(ObjectSummary::key)
                        .filter(key -> openIds.stream().noneMatch(id -> key.startsWith(prefix + id + "-")))
                        .toList()));
    }
}
