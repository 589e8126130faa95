package io.mergepool.bench.workload;

import io.mergepool.cluster.Role;
import java.util.List;

/** An entry of {@code events}. */
public record Event(double atSeconds, Action action) {
    public sealed interface Action {}

    public sealed interface ProcessAction extends Action {
        Target target();
    }

    public enum Selection {
        RANDOM,
        BUSIEST,
        LEADER
    }

    public record Target(Role role, int count, Selection selection) {
        private static Target parse(JsonFields fields) {
            return new Target(
                    fields.getEnum("role", Role.class),
                    fields.getInt("count", 1, 1),
                    fields.getEnum("selection", Selection.RANDOM));
        }
    }

    public record Kill(Target target, double durationSeconds) implements ProcessAction {}

    public record Pause(Target target, double durationSeconds) implements ProcessAction {}

    public record Restart(Target target) implements ProcessAction {}

    public record PoolDown(double durationSeconds) implements Action {}

    public record ScaleDown(int executorCount, double durationSeconds) implements Action {}

    public record JobBurst(String group, int jobCount, double jobSeconds, double durationSeconds) implements Action {}

    public record DelayJobs(int jobCount, double jobSeconds) implements Action {}

    private enum ActionKind {
        KILL,
        PAUSE,
        RESTART,
        POOL_DOWN,
        SCALE_DOWN,
        JOB_BURST,
        DELAY_JOBS
    }

    static Event parse(JsonFields fields, List<TenantGroup> groups) {
        Action action = switch (fields.getEnum("action", ActionKind.class)) {
            case KILL -> new Kill(Target.parse(fields), fields.getNonNegative("duration_seconds"));
            case PAUSE -> new Pause(Target.parse(fields), fields.getNonNegative("duration_seconds"));
            case RESTART -> new Restart(Target.parse(fields));
            case POOL_DOWN -> new PoolDown(fields.getNonNegative("duration_seconds"));
            case SCALE_DOWN ->
                new ScaleDown(fields.getInt("executor_count", 0), fields.getNonNegative("duration_seconds"));
            case JOB_BURST -> {
                fields.findIndex("group", fields.getString("group"), groups, TenantGroup::name);
                yield new JobBurst(
                        fields.getString("group"),
                        fields.getInt("job_count", 1),
                        fields.getNonNegative("job_seconds"),
                        fields.getNonNegative("duration_seconds"));
            }
            case DELAY_JOBS -> new DelayJobs(fields.getInt("job_count", 1), fields.getNonNegative("job_seconds"));
        };
        return new Event(fields.getNonNegative("at_seconds"), action);
    }
}
