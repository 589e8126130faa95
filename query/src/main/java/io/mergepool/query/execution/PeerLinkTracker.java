package io.mergepool.query.execution;

import io.mergepool.common.MergepoolException;
import io.mergepool.query.exchange.QueryLink;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The links on which this node's fragments have sent to nodes other than their coordinator. A fragment ends when its
 * last message is queued, and a receiver cannot tell whose messages a failed link has lost. So the sender reports that
 * failure, until the coordinator has ended the query. Thread-safe.
 */
final class PeerLinkTracker {
    private record Sender(int nodeIndex, QueryLink coordinatorLink, Set<QueryLink> peerLinks) {}

    private final Map<Long, Sender> sendersByQueryId = new ConcurrentHashMap<>();

    void addFragment(long queryId, int nodeIndex, QueryLink coordinatorLink) {
        sendersByQueryId.put(queryId, new Sender(nodeIndex, coordinatorLink, ConcurrentHashMap.newKeySet()));
    }

    /** Precedes the fragment's first message on {@code link}, and returns that. */
    QueryLink addPeerLink(long queryId, QueryLink link) {
        Sender sender = sendersByQueryId.get(queryId);
        if (sender != null) {
            sender.peerLinks.add(link);
        }
        return link;
    }

    /** The coordinator announces its end to a finished fragment only if the nodes have sent to each other. */
    void recordFragmentEnd(long queryId, boolean hasFailed) {
        sendersByQueryId.computeIfPresent(
                queryId, (_, sender) -> hasFailed || sender.peerLinks.isEmpty() ? null : sender);
    }

    boolean hasQueries() {
        return !sendersByQueryId.isEmpty();
    }

    void removeQuery(long queryId) {
        sendersByQueryId.remove(queryId);
    }

    /** Removes the queries whose coordinator was behind {@code link}, which has ended. */
    void removeCoordinator(QueryLink link) {
        sendersByQueryId.values().removeIf(sender -> sender.coordinatorLink.equals(link));
    }

    /** Sends {@code error} to the coordinator of each query that has sent on {@code link}. */
    void reportFailure(QueryLink link, MergepoolException error) {
        sendersByQueryId.forEach((queryId, sender) -> {
            if (sender.peerLinks.contains(link) && sendersByQueryId.remove(queryId, sender)) {
                try {
                    sender.coordinatorLink.sendMessage(Fragment.createFailureMessage(queryId, sender.nodeIndex, error));
                } catch (MergepoolException _) {
                    // The failure of that link ends the query on the coordinator.
                }
            }
        });
    }
}
