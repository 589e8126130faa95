package io.mergepool.node.membership;

import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.LinkReport;
import java.util.List;

/**
 * Decides when to store the members that the link reports isolate. The reports of a partition arrive one by one, and
 * each can select the other side, so acting on all of them would move the shards back and forth. For one thread at a time.
 */
final class IsolationDebouncer {
    /** Reports that keep changing must not postpone the update forever. */
    static final int MAX_OUTDATED_ROUND_COUNT = 5;

    private List<LinkReport> previousReports = List.of();
    private int outdatedRoundCount;

    /** Call it once per round of probes. Returns whether {@link BrokenLinks#updateIsolatedNodes} is due. */
    boolean runRound(GroupCatalog catalog) {
        boolean isStable = catalog.getLinkReportsList().equals(previousReports);
        previousReports = catalog.getLinkReportsList();
        outdatedRoundCount = new BrokenLinks(catalog).areIsolatedNodesCurrent() ? 0 : outdatedRoundCount + 1;
        return outdatedRoundCount > (isStable ? 0 : MAX_OUTDATED_ROUND_COUNT);
    }
}
