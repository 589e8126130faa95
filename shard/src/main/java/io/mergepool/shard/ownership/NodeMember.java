package io.mergepool.shard.ownership;

/**
 * A storage node process with an unrevoked lease. A restarted node has a new nodeId, and its old incarnation stays
 * listed under the same nodeName until that lease expires.
 *
 * @param nodeId what a manifest's owner_id refers to
 * @param isOverdue whether the lease has missed a renewal
 */
public record NodeMember(String nodeId, String nodeName, String address, boolean isDraining, boolean isOverdue) {}
