package io.mergepool.scheduler.share;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.Consumer;

/** Jobs that wait for a timeout. Finding the expired ones does not visit the others. */
final class HeldJobs {
    /** There are few durations, and the jobs of each expire in the order of insertion. */
    private final Map<Duration, LinkedHashSet<Job>> jobsByDuration = new LinkedHashMap<>();

    void addJob(Job job, Duration duration, long nowNanos) {
        job.holdEndNanos = nowNanos + duration.toNanos();
        jobsByDuration.computeIfAbsent(duration, _ -> new LinkedHashSet<>()).add(job);
    }

    void removeJob(Job job) {
        jobsByDuration.values().forEach(jobs -> jobs.remove(job));
    }

    void removeExpiredJobs(long nowNanos, Consumer<Job> consumer) {
        for (LinkedHashSet<Job> jobs : jobsByDuration.values()) {
            while (!jobs.isEmpty() && nowNanos - jobs.getFirst().holdEndNanos >= 0) {
                consumer.accept(jobs.removeFirst());
            }
        }
    }
}
