package io.mergepool.bench.run;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.mergepool.common.InstallStepSummary;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of one run. docs/benchmarks.md defines the fields. */
public record RunReport(
        boolean passed,
        String workload,
        long seed,
        double rateMultiplier,
        double rowsPerSecond,
        @JsonProperty("is_sustained") boolean isSustained,
        @JsonProperty("stopped_early") boolean stoppedEarly,
        @Nullable String limitingFactor,
        List<String> failures,
        List<String> warnings,
        long wrongAnswerCount,
        long checkedAnswerCount,
        long checkedRowCount,
        long acknowledgedRowCount,
        long installedJobCount,
        Map<String, Double> cpuSecondsPerMillionRows,
        Map<String, Double> requestDollarsPerNodeMonth,
        Map<String, Double> p99Ms,
        Map<String, Double> worstP99Ms,
        double longestGeneratorPauseMs,
        double writeAmplification,
        long peakBacklogRows,
        List<InstallStepSummary> installSteps,
        double backlogGrowthFraction,
        int backlogAuditCount,
        @Nullable Storage storage,
        @Nullable Resources resources,
        Map<String, Long> errorCounts,
        Map<String, Double> stepSeconds,
        List<String> errorExamples,
        List<EventResult> events,
        List<Latency> latencies,
        List<LatencyWindow> latencyWindows,
        List<Map<String, Object>> timeSeries) {

    public record Storage(
            long liveRowCount,
            long liveBytes,
            long manifestBytes,
            long bucketBytes,
            double manifestRatio,
            double peakManifestRatio,
            double bucketRatio,
            double peakBucketRatio) {}

    public record Resources(
            @JsonProperty("is_pinned") boolean isPinned,
            Map<String, Double> cpuSeconds,
            Map<String, Long> peakResidentMib,
            long peakDiskBytes,
            Map<String, Long> blobBytes,
            Map<String, Long> blobRequests,
            Map<String, Double> blobBytesPerMillionRows,
            Map<String, Double> blobRequestsPerMillionRows) {}

    public record EventResult(
            String kind,
            List<String> targets,
            double startSeconds,
            double endSeconds,
            double writeStallSeconds,
            double queryStallSeconds,
            @Nullable Double jobRestartSeconds) {}

    public record LatencyWindow(
            int startSeconds, String requestClass, long sampleCount, double p50Ms, double p99Ms, double maxMs) {}

    public record Latency(
            String group,
            String phase,
            String requestClass,
            long sampleCount,
            double p50Ms,
            double p99Ms,
            double maxMs) {}
}
