package io.mergepool.executor;

import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** An executor's slots, and its attempts by outcome. */
final class ExecutorMetrics {
    private final MeterRegistry registry;

    ExecutorMetrics(MeterRegistry registry) {
        this.registry = registry;
    }

    void registerSlots(int slotCount, ExecutorWorker worker) {
        Gauge.builder("mergepool.executor.slots", () -> slotCount).register(registry);
        Gauge.builder("mergepool.executor.busy.slots", worker::getBusySlotCount).register(registry);
        Gauge.builder("mergepool.executor.overlapped.jobs", worker::getOverlappedJobCount)
                .register(registry);
    }

    /** Returns {@code owner} with its answered reports counted. */
    JobOwner instrumentOwner(JobOwner owner) {
        return new JobOwner() {
            @Override
            public CompletableFuture<AttemptGrant> beginAttempt(BeginAttemptRequest request) {
                return owner.beginAttempt(request);
            }

            @Override
            public CompletableFuture<RenewAttemptResponse> renewAttempt(RenewAttemptRequest request) {
                return owner.renewAttempt(request);
            }

            @Override
            public CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest report) {
                return owner.reportAttempt(report).thenApply(response -> {
                    recordReport(report, response);
                    return response;
                });
            }
        };
    }

    private void recordReport(ReportAttemptRequest report, ReportAttemptResponse response) {
        Tags tags = Tags.of(
                "outcome",
                report.getOutcome().name().toLowerCase(Locale.ROOT),
                "accepted",
                Boolean.toString(response.getIsAccepted()));
        registry.counter("mergepool.executor.attempts", tags).increment();
        registry.counter("mergepool.executor.work.seconds", tags).increment(report.getWorkMillis() / 1000.0);
    }
}
