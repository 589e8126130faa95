package io.mergepool.node.membership;

import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.PoolContact;
import io.mergepool.protocol.TenantBacklog;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node yields its shards because no scheduler answers it, while one answers the other members. For one thread at
 * a time, except {@link #recordContact}. See journal/pool-partition.md.
 */
final class PoolLinkMonitor {
    /** The time for which others must have had answers while this node had none, and for which the members must be unchanged. */
    private static final Duration PARTITION_TIMEOUT = Duration.ofSeconds(6);

    /** After this time a job is a reason to yield at any backlog, because a bulk commit may wait for it. */
    private static final Duration LOW_BACKLOG_TIMEOUT = Duration.ofMinutes(1);

    /** Keeps an intermittent link from moving the shards back and forth. */
    private static final Duration REJOIN_DELAY = Duration.ofSeconds(30);

    /** A scheduler answers a node at least every 8 s. */
    private static final Duration MAX_ANSWER_AGE = Duration.ofSeconds(10);

    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

    /** The times of a member's first and last answer, by this node's clock. */
    private record Answers(long firstNanos, long lastNanos) {}

    private final String nodeId;
    private final Supplier<CompletableFuture<Collection<NodeStatus>>> readStatuses;
    private final LongSupplier getNanoTime;
    private final Map<String, Answers> answersByNodeId = new ConcurrentHashMap<>();

    private Set<String> memberIds = Set.of();
    private long memberChangeNanos;
    private @Nullable CompletableFuture<Collection<NodeStatus>> statuses;
    private long nextStatusNanos;
    private boolean isYielding;

    PoolLinkMonitor(
            String nodeId, Supplier<CompletableFuture<Collection<NodeStatus>>> readStatuses, LongSupplier getNanoTime) {
        this.nodeId = nodeId;
        this.readStatuses = readStatuses;
        this.getNanoTime = getNanoTime;
        this.nextStatusNanos = getNanoTime.getAsLong();
    }

    /** Records the contact in a member's answer to a probe. Thread-safe. */
    void recordContact(String memberId, PoolContact contact) {
        long lastNanos = getNanoTime.getAsLong() - contact.getSilenceMillis() * 1_000_000;
        answersByNodeId.put(memberId, new Answers(lastNanos - contact.getDurationMillis() * 1_000_000, lastNanos));
    }

    /** A member leaves only the list for which it has checked the room, so that two cannot take the same room. */
    boolean shouldYieldShards(Set<String> currentMemberIds) {
        return isYielding && (!currentMemberIds.contains(nodeId) || currentMemberIds.equals(memberIds));
    }

    /**
     * Does not block.
     *
     * @param currentMemberIds the members that may own shards
     * @param minMemberCount how many of them must reach the pool
     */
    void updateDecision(PoolContact contact, NodeStatus status, Set<String> currentMemberIds, long minMemberCount) {
        long nowNanos = getNanoTime.getAsLong();
        answersByNodeId.keySet().retainAll(currentMemberIds);
        if (!currentMemberIds.equals(memberIds)) {
            memberIds = currentMemberIds;
            memberChangeNanos = nowNanos;
        }
        if (!memberIds.contains(nodeId)) {
            isYielding &= contact.getDurationMillis() < REJOIN_DELAY.toMillis();
            statuses = null;
            return;
        }
        isYielding = false;
        if (contact.getIsConnected()
                || !needsPool(contact, status)
                || nowNanos - memberChangeNanos < PARTITION_TIMEOUT.toNanos()
                || countAnsweredMembers(nowNanos - contact.getSilenceMillis() * 1_000_000, nowNanos) < minMemberCount) {
            statuses = null;
        } else if (statuses != null && statuses.isDone()) {
            isYielding = !statuses.isCompletedExceptionally() && hasRoom(status, statuses.resultNow());
            statuses = null;
        } else if (statuses == null && nowNanos - nextStatusNanos >= 0) {
            nextStatusNanos = nowNanos + STATUS_INTERVAL.toNanos();
            statuses = readStatuses.get();
        }
    }

    private static boolean needsPool(PoolContact contact, NodeStatus status) {
        return status.getJobsCount() > 0
                && (contact.getSilenceMillis() >= LOW_BACKLOG_TIMEOUT.toMillis()
                        || 2 * status.getBacklogRowCount() >= status.getAdmissionLimitRowCount()
                        || 2 * status.getBacklogBytes() >= status.getAdmissionLimitBytes()
                        || status.getTenantBacklogsList().stream().anyMatch(TenantBacklog::getIsRefusingWrites));
    }

    /** An open stream is no evidence, because nodes notice a silent scheduler at different times. */
    private long countAnsweredMembers(long silenceStartNanos, long nowNanos) {
        return answersByNodeId.values().stream()
                .filter(answers -> nowNanos - answers.lastNanos() < MAX_ANSWER_AGE.toNanos()
                        && Math.min(answers.lastNanos() - answers.firstNanos(), answers.lastNanos() - silenceStartNanos)
                                >= PARTITION_TIMEOUT.toNanos())
                .count();
    }

    /** Returns whether each other member could take the whole backlog, and no former member has shards left to give. */
    private boolean hasRoom(NodeStatus own, Collection<NodeStatus> allStatuses) {
        List<NodeStatus> others = allStatuses.stream()
                .filter(other -> !other.getNodeId().equals(nodeId))
                .toList();
        Set<String> answeredIds = others.stream().map(NodeStatus::getNodeId).collect(Collectors.toSet());
        return memberIds.stream().allMatch(memberId -> memberId.equals(nodeId) || answeredIds.contains(memberId))
                && others.stream()
                        .allMatch(other -> memberIds.contains(other.getNodeId())
                                ? Handover.isWithinBound(own, other)
                                : other.getOwnedShardCount() == 0);
    }
}
