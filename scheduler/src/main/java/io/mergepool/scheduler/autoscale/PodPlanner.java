package io.mergepool.scheduler.autoscale;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which executor Pods to create and delete. Performs no I/O. Not thread-safe. */
final class PodPlanner {
    private static final Duration RESIZING_PASS_INTERVAL = Duration.ofMillis(900);
    private static final Duration IDLE_PASS_INTERVAL = Duration.ofSeconds(5);
    /** A running Pod that has not been connected for this long is replaced. */
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(60);
    /** A failed Pod is replaced after this delay, which bounds the rate of a crash loop. */
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(5);
    /** A failed Pod keeps its log for this long. */
    private static final Duration FAILURE_RETENTION = Duration.ofSeconds(30);

    private static final double MAX_REPLACED_FRACTION = 0.1;

    private Map<PodState, Long> disconnectionNanosByPod = Map.of();
    private @Nullable Long lastPassNanos;

    /** @param isCurrent it was created from the template's present revision */
    record PodState(String name, String phase, boolean isCurrent) {}

    record Plan(int createdPodCount, List<String> deletedPodNames) {}

    boolean isPassDue(boolean isResizing, long nowNanos) {
        Duration interval = isResizing ? RESIZING_PASS_INTERVAL : IDLE_PASS_INTERVAL;
        if (lastPassNanos != null && nowNanos - lastPassNanos < interval.toNanos()) {
            return false;
        }
        lastPassNanos = nowNanos;
        return true;
    }

    void resetDisconnectionTimes() {
        disconnectionNanosByPod = Map.of();
    }

    Plan planChanges(
            List<PodState> pods, int desiredCount, Set<String> activeNames, Set<String> drainingNames, long nowNanos) {
        List<String> deletedNames = new ArrayList<>();
        List<String> pendingNames = new ArrayList<>();
        Map<PodState, Long> disconnections = new HashMap<>();
        int missingCount = desiredCount - activeNames.size();
        for (PodState pod : pods) {
            if (activeNames.contains(pod.name()) || drainingNames.contains(pod.name())) {
                continue;
            }
            long sinceNanos = disconnectionNanosByPod.getOrDefault(pod, nowNanos);
            disconnections.put(pod, sinceNanos);
            long ageNanos = nowNanos - sinceNanos;
            if (isObsolete(pod, ageNanos)) {
                deletedNames.add(pod.name());
            } else if (!pod.phase().equals("Failed") || ageNanos < FAILURE_DELAY.toNanos()) {
                missingCount--;
                if (pod.phase().equals("Pending")) {
                    pendingNames.add(pod.name());
                }
            }
        }
        disconnectionNanosByPod = disconnections;
        deletedNames.addAll(pendingNames.subList(0, Math.clamp(-missingCount, 0, pendingNames.size())));
        // A rolling update proceeds only from a complete pool, so a template that cannot start stops it.
        if (activeNames.size() >= desiredCount && drainingNames.isEmpty()) {
            pods.stream()
                    .filter(pod -> !pod.isCurrent() && activeNames.contains(pod.name()))
                    .limit((long) Math.ceil(MAX_REPLACED_FRACTION * desiredCount))
                    .forEach(pod -> deletedNames.add(pod.name()));
        }
        return new Plan(Math.max(0, missingCount), deletedNames);
    }

    private static boolean isObsolete(PodState pod, long ageNanos) {
        return switch (pod.phase()) {
            case "Succeeded" -> true;
            case "Failed" -> ageNanos >= FAILURE_RETENTION.toNanos();
            // It stays however long it waits, because it is what makes a cluster autoscaler add a machine.
            case "Pending" -> !pod.isCurrent();
            default -> ageNanos >= CONNECTION_TIMEOUT.toNanos();
        };
    }
}
