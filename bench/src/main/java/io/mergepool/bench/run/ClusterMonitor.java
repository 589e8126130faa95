package io.mergepool.bench.run;

import io.mergepool.bench.load.RunClock;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.bench.workload.Workload;
import io.mergepool.protocol.PoolStatus;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Samples a cluster in the background. Each source has its own thread, so a stalled process delays no other. */
final class ClusterMonitor implements AutoCloseable {
    private static final double PROCESS_INTERVAL_SECONDS = 0.2;
    private static final double NODE_INTERVAL_SECONDS = 0.5;
    private static final double DISK_INTERVAL_SECONDS = 2;

    private final BenchCluster cluster;
    private final BacklogMonitor backlog;
    private final Optional<ResourceMonitor> resources;
    private final Optional<BlobMonitor> blobs;
    private final TimeSeries series = new TimeSeries();
    private final TaskGroup tasks = new TaskGroup();
    private volatile int executorCount;
    private Map<String, Double> previousCpuSeconds = Map.of();

    /** Takes the samples from which the totals count. */
    ClusterMonitor(BenchCluster cluster, Workload workload, Failures failures) {
        this.cluster = cluster;
        this.backlog = new BacklogMonitor(workload, failures);
        this.resources = cluster.findLocalCluster().map(local -> new ResourceMonitor(local, workload, failures));
        this.blobs = Optional.of(cluster.listBlobStatusUrls())
                .filter(urls -> !urls.isEmpty())
                .map(BlobMonitor::new);
        sampleTotals(0);
    }

    void startSampling(RunClock clock) {
        for (String address : cluster.listNodeAddresses()) {
            repeatTask(clock, NODE_INTERVAL_SECONDS, () -> sampleNode(address, clock.getSeconds()));
        }
        repeatTask(clock, 1, () -> samplePool(clock.getSeconds() - 1));
        repeatTask(clock, 1, () -> recordSecond(clock.getSeconds() - 1));
        blobs.ifPresent(monitor -> repeatTask(clock, 1, () -> {
            monitor.sampleServers(clock.getSeconds());
            series.putValue(clock.getSeconds() - 1, "total_blob_requests", monitor.getRequestCountsByOperation());
            series.putValue(clock.getSeconds() - 1, "total_blob_bytes", monitor.getBytesByDirection());
        }));
        resources.ifPresent(monitor -> {
            repeatTask(clock, PROCESS_INTERVAL_SECONDS, monitor::sampleProcesses);
            repeatTask(
                    clock,
                    DISK_INTERVAL_SECONDS,
                    () -> series.putValue(clock.getSeconds() - 1, "disk_bytes", monitor.sampleDisk()));
        });
    }

    /** Runs {@code task} at each multiple of {@code intervalSeconds}, skipping those that pass while it runs. */
    void repeatTask(RunClock clock, double intervalSeconds, TaskGroup.Task task) {
        tasks.startPlatformThread("monitor", () -> {
            while (true) {
                clock.sleepUntil((Math.floor(Math.max(0, clock.getSeconds()) / intervalSeconds) + 1) * intervalSeconds);
                task.runTask();
            }
        });
    }

    /** Ends the background sampling and takes the samples up to which the totals count. */
    void stopSampling(RunClock clock) {
        tasks.findFailure().ifPresent(error -> {
            throw new IllegalStateException("The cluster monitor failed: " + error, error);
        });
        tasks.close();
        sampleTotals(clock.getSeconds());
    }

    BacklogMonitor getBacklog() {
        return backlog;
    }

    Optional<ResourceMonitor> findResources() {
        return resources;
    }

    Optional<BlobMonitor> findBlobs() {
        return blobs;
    }

    TimeSeries getSeries() {
        return series;
    }

    int getExecutorCount() {
        return executorCount;
    }

    private void sampleTotals(double seconds) {
        cluster.listNodeAddresses().forEach(address -> sampleNode(address, seconds));
        blobs.ifPresent(monitor -> monitor.sampleServers(seconds));
        resources.ifPresent(ResourceMonitor::sampleDisk);
        resources.ifPresent(ResourceMonitor::sampleProcesses);
    }

    private void sampleNode(String address, double seconds) {
        cluster.fetchNodeStatus(address).ifPresent(status -> backlog.addStatus(seconds, status));
    }

    private void samplePool(double seconds) {
        Optional<PoolStatus> pool = cluster.fetchPoolStatus();
        executorCount =
                pool.map(status -> status.getSummary().getExecutorCount()).orElse(0);
        pool.ifPresent(status -> {
            series.putValue(seconds, "executor_count", executorCount);
            series.putValue(seconds, "running_job_count", status.getSummary().getRunningJobCount());
            series.putValue(seconds, "queued_job_count", status.getSummary().getQueuedJobCount());
        });
    }

    private void recordSecond(double seconds) {
        series.putValue(seconds, "backlog_rows", backlog.getBacklogRowsByNode());
        series.putValue(seconds, "installed_job_count", backlog.getInstalledJobCount());
        resources.ifPresent(monitor -> {
            monitor.sampleProcesses();
            Map<String, Double> cpuSeconds = monitor.getCpuSecondsByRole();
            Map<String, Double> growth = new TreeMap<>();
            cpuSeconds.forEach((role, total) ->
                    growth.put(role, TimeSeries.roundFigure(total - previousCpuSeconds.getOrDefault(role, 0.0))));
            series.putValue(seconds, "cpu_seconds", growth);
            previousCpuSeconds = cpuSeconds;
        });
    }

    @Override
    public void close() {
        tasks.close();
    }
}
