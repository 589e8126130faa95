package io.mergepool.scheduler.dashboard;

import io.mergepool.protocol.PoolSummary;
import java.util.ArrayList;
import java.util.List;

/** The conditions that the dashboard shows above its figures. */
final class PoolWarnings {
    private static final int MAX_LISTED_NODE_COUNT = 10;

    private PoolWarnings() {}

    static List<String> listWarnings(DashboardData.Snapshot snapshot) {
        PoolSummary summary = snapshot.summary();
        List<String> warnings = new ArrayList<>();
        if (summary.getExecutorCount() == 0) {
            warnings.add("No executor is connected, so no merge runs.");
        }
        if (summary.getFailingJobCount() > 0) {
            warnings.add("Jobs that executors cannot run: %d. %s"
                    .formatted(summary.getFailingJobCount(), summary.getFailureCause()));
        }
        List<String> lostNames = snapshot.lostNodeNames();
        if (!lostNames.isEmpty()) {
            List<String> listedNames = lostNames.subList(0, Math.min(lostNames.size(), MAX_LISTED_NODE_COUNT));
            warnings.add(
                    "Disconnected storage nodes: %d (%s)".formatted(lostNames.size(), String.join(", ", listedNames)));
        }
        if (snapshot.standbyUrls().isEmpty()) {
            warnings.add("No standby scheduler is connected.");
        }
        return warnings;
    }
}
