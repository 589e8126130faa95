package io.mergepool.scheduler.dashboard;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergepool.protocol.PoolSummary;
import io.mergepool.protocol.TenantStatus;
import io.mergepool.scheduler.SchedulerHost;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;

/** Samples the scheduler once a second, for the metrics and the dashboard's history. */
public final class PoolMonitor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration HISTORY_DURATION = Duration.ofMinutes(10);

    /** Not a divisor of the scheduler's tick interval, so that the probes meet every phase of a tick. */
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(47);

    record Sample(long epochMillis, PoolSummary summary) {}

    private final SchedulerHost host;
    private final MeterRegistry registry;
    private final Deque<Sample> history = new ArrayDeque<>();
    private final Map<Tags, TenantStatus> tenants = new ConcurrentHashMap<>();
    private final ListMultimap<Tags, Meter> metersByTenant = ArrayListMultimap.create();
    private volatile PoolSummary summary = PoolSummary.getDefaultInstance();

    public PoolMonitor(SchedulerHost host, MeterRegistry registry) {
        this.host = host;
        this.registry = registry;
    }

    public void start() {
        addGauge("active", "1 on the active scheduler, 0 on the standby", _ -> host.isActive() ? 1 : 0);
        addGauge("nodes", "Connected storage nodes", PoolSummary::getNodeCount);
        addGauge("executors", "Connected executors that are not draining", PoolSummary::getExecutorCount);
        addGauge("desired_executors", "The pool size for HPA or KEDA to follow", PoolSummary::getDesiredExecutorCount);
        addGauge("slots", "Slots of executors that are not draining", PoolSummary::getSlotCount);
        addGauge("running_jobs", "Assigned jobs", PoolSummary::getRunningJobCount);
        addGauge("held_slots", "Slots that the running jobs count as", PoolSummary::getHeldSlotCount);
        addGauge("queued_jobs", "Jobs that wait for a slot", PoolSummary::getQueuedJobCount);
        addGauge("deferred_jobs", "Refused jobs that nodes will submit again", PoolSummary::getDeferredJobCount);
        addCounter("assignments", PoolSummary::getAssignmentCount);
        addCounter("preemptions", PoolSummary::getPreemptionCount);
        addCounter("refusals", PoolSummary::getRefusalCount);
        host.getLoop().execute(this::takeSample);
        scheduleProbe(Timer.builder("mergepool_scheduler_event_loop_delay")
                .description("How long a message waits for the scheduler's thread")
                .publishPercentiles(0.5, 0.99)
                .percentilePrecision(2)
                .distributionStatisticExpiry(Duration.ofSeconds(30))
                .register(registry));
    }

    /** Must run on the event loop. */
    List<Sample> getHistory() {
        return List.copyOf(history);
    }

    private void scheduleProbe(Timer delays) {
        long dueNanos = host.getLoop().getNanoTime() + PROBE_INTERVAL.toNanos();
        host.getLoop().schedule(PROBE_INTERVAL, () -> {
            delays.record(Duration.ofNanos(host.getLoop().getNanoTime() - dueNanos));
            scheduleProbe(delays);
        });
    }

    private void takeSample() {
        summary = host.isActive() ? host.getScheduler().getSummary() : PoolSummary.getDefaultInstance();
        if (host.isActive()) {
            updateTenants(host.getScheduler().listTenants());
            long epochMillis = host.getLoop().getEpochMillis();
            // A sample from the future is left by a backward step of the clock.
            history.removeIf(sample -> sample.epochMillis() >= epochMillis
                    || epochMillis - sample.epochMillis() > HISTORY_DURATION.toMillis());
            history.addLast(new Sample(epochMillis, summary));
        } else {
            tenants.replaceAll((_, _) -> TenantStatus.getDefaultInstance());
        }
        host.getLoop().schedule(SAMPLE_INTERVAL, this::takeSample);
    }

    /** Removes the metrics of the tenants that {@code statuses} no longer has. */
    private void updateTenants(List<TenantStatus> statuses) {
        Set<Tags> removedTags = new HashSet<>(tenants.keySet());
        for (TenantStatus status : statuses) {
            Tags tags = Tags.of("tenant", status.getPolicy().getTenantName(), "group", status.getGroupName());
            removedTags.remove(tags);
            updateTenant(tags, status);
        }
        for (Tags tags : removedTags) {
            tenants.remove(tags);
            metersByTenant.removeAll(tags).forEach(registry::remove);
        }
    }

    private void updateTenant(Tags tags, TenantStatus status) {
        if (tenants.put(tags, status) == null) {
            addTenantGauge(tags, "running_jobs", TenantStatus::getRunningJobCount);
            addTenantGauge(tags, "held_slots", TenantStatus::getHeldSlotCount);
            addTenantGauge(tags, "waiting_jobs", tenant -> tenant.getQueuedJobCount() + tenant.getDeferredJobCount());
            addTenantGauge(tags, "entitled_slots", TenantStatus::getEntitledSlotCount);
            addTenantGauge(tags, "below_share_seconds", TenantStatus::getSecondsBelowShare);
            Meter counter = FunctionCounter.builder(
                            "mergepool_tenant_slot_seconds",
                            tenants,
                            statuses -> statuses.getOrDefault(tags, status).getUsedSlotSeconds())
                    .tags(tags)
                    .register(registry);
            metersByTenant.put(tags, counter);
        }
    }

    private void addGauge(String name, String description, ToDoubleFunction<PoolSummary> getter) {
        Gauge.builder("mergepool_scheduler_" + name, () -> getter.applyAsDouble(summary))
                .description(description)
                .register(registry);
    }

    private void addCounter(String name, ToDoubleFunction<PoolSummary> getter) {
        FunctionCounter.builder("mergepool_scheduler_" + name, this, monitor -> getter.applyAsDouble(monitor.summary))
                .register(registry);
    }

    private void addTenantGauge(Tags tags, String name, ToDoubleFunction<TenantStatus> getter) {
        Meter gauge = Gauge.builder(
                        "mergepool_tenant_" + name,
                        () -> getter.applyAsDouble(tenants.getOrDefault(tags, TenantStatus.getDefaultInstance())))
                .tags(tags)
                .register(registry);
        metersByTenant.put(tags, gauge);
    }
}
