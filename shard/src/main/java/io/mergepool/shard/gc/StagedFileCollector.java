package io.mergepool.shard.gc;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.GroupLeases;
import io.mergepool.store.ObjectStore.ObjectSummary;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Deletes the staged files of coordinators whose leases are revoked, which aborts their open bulk commits. */
final class StagedFileCollector {
    private final HostContext context;
    private final GroupLeases membership;
    private final String prefix;
    private int collectedLeaseCount;
    private long lastPassNanos;

    StagedFileCollector(HostContext context, GroupLeases membership) {
        this.context = context;
        this.membership = membership;
        this.prefix = BucketLayout.getStagingPrefix(context.configuration.groupName());
        this.lastPassNanos = context.loop.getNanoTime();
    }

    /** Lists the files after each revocation, and periodically for uploads that have landed late. */
    CompletableFuture<Void> collectIfDue() {
        if (membership.getRevokedLeases().size() == collectedLeaseCount
                && !context.hasElapsed(lastPassNanos, context.configuration.sweepInterval())) {
            return CompletableFuture.completedFuture(null);
        }
        Set<String> revokedIds = membership.getRevokedLeases().stream()
                .map(LeaseRecord::getHolderId)
                .collect(Collectors.toSet());
        collectedLeaseCount = revokedIds.size();
        lastPassNanos = context.loop.getNanoTime();
        return context.store
                .list(prefix)
                .thenCompose(objects -> context.store.delete(objects.stream()
                        .map(ObjectSummary::key)
                        .filter(key -> revokedIds.contains(
                                Iterables.get(Splitter.on('/').split(key.substring(prefix.length())), 0)))
                        .toList()));
    }
}
