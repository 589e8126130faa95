package io.mergepool.scheduler.dashboard;

import io.mergepool.common.TenantBacklogSummary;
import io.mergepool.protocol.PoolSummary;
import java.util.ArrayList;
import java.util.List;

/** The conditions that the dashboard shows above its figures. */
final class PoolWarnings {
    private static final int MAX_LISTED_NAME_COUNT = 10;

    private PoolWarnings() {}

    static List<String> listWarnings(DashboardData.Snapshot snapshot, List<TenantBacklogSummary> backlogs) {
        PoolSummary summary = snapshot.summary();
        List<String> warnings = new ArrayList<>();
        addListWarning(
                warnings,
                "Tenants whose writes are refused",
                backlogs.stream()
                        .filter(backlog -> backlog.refusingNodeCount() > 0)
                        .map(backlog -> "%s/%s: %s"
                                .formatted(
                                        backlog.groupName(),
                                        backlog.tenantName(),
                                        backlog.cause().getDescription()))
                        .toList());
        if (summary.getExecutorCount() == 0) {
            warnings.add("No executor is connected, so no merge runs.");
        }
        if (summary.getFailingJobCount() > 0) {
            warnings.add("Quarantined and failing jobs: %d. %s"
                    .formatted(summary.getFailingJobCount(), summary.getFailureCause()));
        }
        addListWarning(warnings, "Disconnected storage nodes", snapshot.lostNodeNames());
        addListWarning(
                warnings,
                "Silent storage nodes, whose backlog is not counted",
                snapshot.silentNodes().stream()
                        .map(node -> node.getGroupName() + "/" + node.getNodeName())
                        .toList());
        if (snapshot.standbyUrls().isEmpty()) {
            warnings.add("No standby scheduler is connected.");
        }
        return warnings;
    }

    private static void addListWarning(List<String> warnings, String heading, List<String> items) {
        if (!items.isEmpty()) {
            List<String> listedItems = items.subList(0, Math.min(items.size(), MAX_LISTED_NAME_COUNT));
            warnings.add("%s: %d (%s)".formatted(heading, items.size(), String.join(", ", listedItems)));
        }
    }
}
