package io.mergepool.bench.run;

import io.mergepool.bench.workload.Phase;
import io.mergepool.bench.workload.Workload;
import io.mergepool.common.InstallStepSummary;
import io.mergepool.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Follows the storage nodes' status: backlog against its bound, refusals and merges. Thread-safe. */
final class BacklogMonitor {
    private static final double MAX_SUSTAINED_GROWTH_FRACTION = 0.1;

    private record Sample(double seconds, long backlogRows) {}

    private final Workload workload;
    private final Failures failures;
    private final long maxInFlightRows;
    private final Map<String, List<Sample>> samplesByNode = new TreeMap<>();
    private final Map<String, NodeStatus> lastStatusByNode = new TreeMap<>();
    private final Map<String, NodeStatus> firstStatusAboveBoundByNode = new TreeMap<>();
    private final RestartingCounter installedJobs = new RestartingCounter();
    private final RestartingCounter mergeOutputRows = new RestartingCounter();
    private final RestartingCounter refusedWrites = new RestartingCounter();
    /** The statuses of the scored phases, with only their install steps. */
    private final List<NodeStatus> scoredStatuses = new ArrayList<>();

    private long peakBacklogRows;

    BacklogMonitor(Workload workload, Failures failures) {
        this.workload = workload;
        this.failures = failures;
        this.maxInFlightRows = workload.tenantGroups().stream()
                .mapToLong(group -> (long) group.tenantCount()
                        * group.writerCount()
                        * group.batchSize().max())
                .sum();
    }

    /** The first status of a node must precede the load. */
    synchronized void addStatus(double seconds, NodeStatus status) {
        String name = status.getNodeName();
        List<Sample> samples = samplesByNode.computeIfAbsent(name, _ -> new ArrayList<>());
        Phase previousPhase = workload.findPhase(
                samples.isEmpty() ? seconds : samples.getLast().seconds());
        samples.add(new Sample(seconds, status.getBacklogRowCount()));
        installedJobs.addSample(name, status.getInstalledJobCount());
        mergeOutputRows.addSample(name, status.getMergeOutputRowCount());
        Phase phase = workload.findPhase(seconds);
        if (phase.isScored()) {
            scoredStatuses.add(NodeStatus.newBuilder()
                    .addAllInstallSteps(status.getInstallStepsList())
                    .build());
        }
        if (refusedWrites.addSample(name, status.getRefusedWriteCount()) > 0
                && !phase.allowBackpressure()
                && !previousPhase.allowBackpressure()) {
            failures.addFailure(
                    Failures.Kind.BACKPRESSURE,
                    phase.name(),
                    "%s refused a write in phase %s at %.1f s".formatted(name, phase.name(), seconds));
        }

        // The node's own peak covers the time between samples, but also the preload: use it once it has changed.
        NodeStatus previous = lastStatusByNode.put(name, status);
        long backlogRows = previous == null || previous.getPeakBacklogRowCount() == status.getPeakBacklogRowCount()
                ? status.getBacklogRowCount()
                : Math.max(status.getBacklogRowCount(), status.getPeakBacklogRowCount());
        peakBacklogRows = Math.max(peakBacklogRows, backlogRows);
        long bound = workload.limits().maxBacklogRowsPerNode();
        checkWritesAboveBound(seconds, status);
        long maxRows = bound + maxInFlightRows;
        if (backlogRows > maxRows) {
            failures.addFailure(
                    Failures.Kind.BACKLOG_BOUND,
                    name,
                    "%s had a backlog of %d rows at %.1f s; the bound of %d and %d rows in flight allow %d"
                            .formatted(name, backlogRows, seconds, bound, maxInFlightRows, maxRows));
        }
    }

    /** Follows each interval in which a node is above the bound, and no install or move can have lowered its backlog. */
    private void checkWritesAboveBound(double seconds, NodeStatus status) {
        String name = status.getNodeName();
        if (status.getBacklogRowCount() <= workload.limits().maxBacklogRowsPerNode()) {
            firstStatusAboveBoundByNode.remove(name);
            return;
        }
        NodeStatus firstStatus = firstStatusAboveBoundByNode.merge(
                name,
                status,
                (first, _) -> first.getInstalledJobCount() == status.getInstalledJobCount()
                                && first.getOwnedShardCount() == status.getOwnedShardCount()
                        ? first
                        : status);
        long acknowledgedRows = status.getAcknowledgedRowCount() - firstStatus.getAcknowledgedRowCount();
        if (acknowledgedRows > maxInFlightRows) {
            failures.addFailure(
                    Failures.Kind.BACKLOG_BOUND,
                    name,
                    "%s acknowledged %d rows until %.1f s while above its backlog bound"
                            .formatted(name, acknowledgedRows, seconds));
        }
    }

    synchronized Map<String, Long> getBacklogRowsByNode() {
        Map<String, Long> backlogs = new TreeMap<>();
        samplesByNode.forEach(
                (name, samples) -> backlogs.put(name, samples.getLast().backlogRows()));
        return backlogs;
    }

    synchronized long getPeakBacklogRows() {
        return peakBacklogRows;
    }

    synchronized List<InstallStepSummary> summarizeInstallSteps() {
        return InstallStepSummary.summarizeNodes(scoredStatuses);
    }

    long getInstalledJobCount() {
        return installedJobs.getTotal();
    }

    long getMergeOutputRowCount() {
        return mergeOutputRows.getTotal();
    }

    /**
     * Returns the most by which a node's mean backlog in the last third of a scored phase exceeds its mean in the middle
     * third, as a fraction of the bound.
     */
    double computeGrowthFraction() {
        return computeGrowthFraction(Phase::isScored);
    }

    private synchronized double computeGrowthFraction(Predicate<Phase> isIncluded) {
        double maxGrowthRows = 0;
        for (int index = 0; index < workload.phases().size(); index++) {
            Phase phase = workload.phases().get(index);
            double thirdSeconds = phase.durationSeconds() / 3;
            double middleSeconds = workload.getPhaseStartSeconds(index) + thirdSeconds;
            for (List<Sample> samples : samplesByNode.values()) {
                double growthRows = computeMean(samples, middleSeconds + thirdSeconds, thirdSeconds)
                        - computeMean(samples, middleSeconds, thirdSeconds);
                if (isIncluded.test(phase) && growthRows > maxGrowthRows) {
                    maxGrowthRows = growthRows;
                }
            }
        }
        return maxGrowthRows / workload.limits().maxBacklogRowsPerNode();
    }

    /** Fails the run if the backlog grows in a scored phase, unless that allows backpressure and no latency is limited. */
    void checkGrowth() {
        boolean hasLatencyLimits = !workload.limits().maxP99Ms().isEmpty();
        double growthFraction =
                computeGrowthFraction(phase -> phase.isScored() && (hasLatencyLimits || !phase.allowBackpressure()));
        if (growthFraction >= MAX_SUSTAINED_GROWTH_FRACTION) {
            failures.addFailure(
                    Failures.Kind.BACKLOG_GROWTH,
                    "",
                    "a node's mean backlog grew by %.1f%% of the bound in the last third of a scored phase; the limit is %.0f%%"
                            .formatted(100 * growthFraction, 100 * MAX_SUSTAINED_GROWTH_FRACTION));
        }
    }

    boolean isSustained() {
        return computeGrowthFraction() < MAX_SUSTAINED_GROWTH_FRACTION;
    }

    /** Returns NaN if the node gave no sample in the interval. */
    private static double computeMean(List<Sample> samples, double startSeconds, double durationSeconds) {
        return samples.stream()
                .filter(sample -> sample.seconds() >= startSeconds && sample.seconds() < startSeconds + durationSeconds)
                .mapToLong(Sample::backlogRows)
                .average()
                .orElse(Double.NaN);
    }
}
