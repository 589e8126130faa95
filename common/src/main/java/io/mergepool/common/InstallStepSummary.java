package io.mergepool.common;

import io.mergepool.protocol.InstallStep;
import io.mergepool.protocol.NodeStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** One step between a row's arrival and its install, over several node statuses, which have equal weights. */
public record InstallStepSummary(String name, long meanMillis, long maxMillis, long floorMillis) {
    /** Returns the steps in the order in which a row passes them. */
    public static List<InstallStepSummary> summarizeNodes(List<NodeStatus> nodes) {
        return nodes.stream()
                .flatMap(node -> node.getInstallStepsList().stream())
                .collect(Collectors.groupingBy(InstallStep::getName, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(InstallStepSummary::summarizeStep)
                .toList();
    }

    private static InstallStepSummary summarizeStep(List<InstallStep> steps) {
        return new InstallStepSummary(
                steps.getFirst().getName(),
                Math.round(steps.stream()
                        .mapToDouble(InstallStep::getMeanMillis)
                        .average()
                        .orElseThrow()),
                Math.round(steps.stream()
                        .mapToDouble(InstallStep::getMaxMillis)
                        .max()
                        .orElseThrow()),
                Math.round(steps.stream()
                        .mapToDouble(InstallStep::getFloorMillis)
                        .average()
                        .orElseThrow()));
    }
}
