package io.mergepool.shard.wal;

import com.google.common.collect.Comparators;
import io.mergepool.common.SafetyRule;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.store.PendingWrites;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's uploads are too slow for it to own shards. While a write of its shards is overdue, it and another node
 * upload a probe at the same time. See journal/upload-health.md. Event loop only.
 */
final class OwnerUploadMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(OwnerUploadMonitor.class);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration COMPARISON_INTERVAL = Duration.ofSeconds(5);
    /** A probe that is stored within this time is never slow. */
    private static final Duration MIN_PROBE_TIMEOUT = Duration.ofSeconds(2);
    /** Keeps an intermittent link from moving the shards back and forth. */
    private static final int TIMELY_PROBE_COUNT_TO_RECOVER = 3;

    private final HostContext context;
    private final UploadProbes probes;

    /** Completes with its duration. A comparison that starts meanwhile uses it too. */
    private CompletableFuture<Duration> ownProbe = CompletableFuture.completedFuture(Duration.ZERO);

    private long lastComparisonNanos;

    /** The start of the latest comparison that has a result. One with a slow peer ends after later ones, and is outdated then. */
    private long lastResultStartNanos;
    /** The size of the write that has made this node slow, or 0 if it is not. */
    private int slowWriteBytes;

    private int timelyProbeCount;

    OwnerUploadMonitor(HostContext context, UploadProbes probes) {
        this.context = context;
        this.probes = probes;
        this.lastComparisonNanos = context.loop.getNanoTime();
        this.lastResultStartNanos = lastComparisonNanos;
    }

    boolean hasSlowUploads() {
        return slowWriteBytes > 0;
    }

    void handleTick() {
        if (!context.hasElapsed(lastComparisonNanos, COMPARISON_INTERVAL)
                || context.store.isThrottled()
                || context.store.findRefusal().isPresent()) {
            return;
        }
        if (hasSlowUploads()) {
            compareProbes(slowWriteBytes, this::handleRecoveryProbe);
        } else if (SafetyRule.OWNER_WITH_OVERDUE_WRITE_REPORTS_SLOW_UPLOADS.isEnforced()) {
            context.store
                    .getPendingWrites()
                    .findOverdueWrite(WRITE_TIMEOUT)
                    .ifPresent(write -> compareProbes(write.getSizeBytes(), isSlow -> handleProbe(write, isSlow)));
        }
    }

    /** @param resultHandler receives whether this node's probe was much slower than one that another node has stored */
    private void compareProbes(int sizeBytes, Consumer<Boolean> resultHandler) {
        long startNanos = context.loop.getNanoTime();
        lastComparisonNanos = startNanos;
        Optional<NodeMember> peer = probes.selectPeer();
        if (peer.isEmpty()) {
            resultHandler.accept(false);
            return;
        }
        if (ownProbe.isDone()) {
            ownProbe = probes.uploadProbe(sizeBytes)
                    .thenApply(_ -> Duration.ofNanos(context.loop.getNanoTime() - startNanos));
        }
        CompletableFuture<Duration> probe = ownProbe;
        context.handleResult(probes.requestProbe(peer.get(), sizeBytes), isStoredByPeer -> {
            Duration peerDuration = Duration.ofNanos(context.loop.getNanoTime() - startNanos);
            Duration timeout = SafetyRule.SLOW_UPLOADS_ARE_RELATIVE_TO_PEER.isEnforced()
                    ? Comparators.max(MIN_PROBE_TIMEOUT, peerDuration.multipliedBy(UploadProbes.SLOWDOWN_FACTOR))
                    : MIN_PROBE_TIMEOUT;
            context.scheduleTask(timeout.minus(peerDuration), () -> {
                boolean isTimely = probe.state() == CompletableFuture.State.SUCCESS
                        && probe.resultNow().compareTo(timeout) <= 0;
                // The failure of both says nothing about this node.
                if ((isTimely || isStoredByPeer) && startNanos - lastResultStartNanos > 0) {
                    lastResultStartNanos = startNanos;
                    resultHandler.accept(!isTimely);
                }
            });
        });
    }

    private void handleProbe(PendingWrites.Write write, boolean isSlow) {
        if (isSlow && write.isPending() && !hasSlowUploads()) {
            LOGGER.warn(
                    "This node's uploads are slower than another node's: a write of size_bytes={} is not stored after {} ms",
                    write.getSizeBytes(),
                    write.getAge().toMillis());
            slowWriteBytes = Math.max(1, write.getSizeBytes());
            timelyProbeCount = 0;
        }
    }

    private void handleRecoveryProbe(boolean isSlow) {
        timelyProbeCount = isSlow ? 0 : timelyProbeCount + 1;
        if (timelyProbeCount == TIMELY_PROBE_COUNT_TO_RECOVER) {
            LOGGER.info("This node's uploads are no longer slower than another node's");
            slowWriteBytes = 0;
        }
    }
}
