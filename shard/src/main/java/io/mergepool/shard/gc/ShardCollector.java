package io.mergepool.shard.gc;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.compaction.MergeJob;
import io.mergepool.shard.ownership.GroupLeases;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.store.ObjectStore.ObjectSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a shard's deletable files. A candidate is an installed job's input, or any file that a sweep listed. It becomes
 * garbage when nothing refers to it any more, and nothing can then refer to it again. One collector serves consecutive
 * epochs on one node; see {@link ShardCollectors}.
 */
public final class ShardCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardCollector.class);
    private static final Duration MIN_SWEEP_INTERVAL = Duration.ofSeconds(5);

    private final HostContext context;
    private final String filePrefix;
    private final long firstEpoch;
    /** For the files of the epochs before firstEpoch. */
    private final PreviousEpochPins previousEpochPins;
    /** What the attempts of this collector's ended epochs pin. */
    private final List<Predicate<String>> releasedAttemptPins = new ArrayList<>();

    private final List<MergeJob> interruptedJobs = new ArrayList<>();
    private final List<Set<String>> readPins = new ArrayList<>();
    private final Set<String> candidates = new LinkedHashSet<>();
    private long lastSweepNanos;
    private boolean isSweepRequested;
    private boolean isSweeping;

    ShardCollector(HostContext context, Manifest claimed, GroupLeases membership) {
        this.context = context;
        this.firstEpoch = claimed.getEpoch();
        this.filePrefix = BucketLayout.getFilePrefix(claimed.getShard());
        this.previousEpochPins = new PreviousEpochPins(context, membership, claimed.getShard());
        this.lastSweepNanos = context.loop.getNanoTime();
        // Earlier owners may have left files that they had not yet deleted.
        this.isSweepRequested = firstEpoch > 1;
    }

    /** Keeps the pins of an ended epoch's attempts until all of their leases have run out. */
    void endEpoch(Predicate<String> isPinnedByAttempt) {
        requestSweep();
        releasedAttemptPins.add(isPinnedByAttempt);
        context.scheduleTask(context.configuration.jobs().getPinDuration(), () -> {
            releasedAttemptPins.removeFirst();
            requestSweep();
        });
    }

    /** The outputs of {@code jobs} remain until the next epoch that serves with this collector takes them. */
    public void addInterruptedJobs(List<MergeJob> jobs) {
        interruptedJobs.addAll(jobs);
    }

    public List<MergeJob> takeInterruptedJobs() {
        List<MergeJob> jobs = List.copyOf(interruptedJobs);
        interruptedJobs.clear();
        return jobs;
    }

    /** Keeps the files {@code names} until {@code read} has ended, also in later epochs. */
    public void pinFiles(Set<String> names, CompletableFuture<?> read) {
        readPins.add(names);
        context.handleResult(read.exceptionally(_ -> null), _ -> readPins.remove(names));
    }

    public void addCandidates(Collection<String> names) {
        candidates.addAll(names);
    }

    public void requestSweep() {
        isSweepRequested = true;
    }

    /** Starts a sweep if one is due, and returns the files that the caller must now delete. */
    public List<String> takeGarbage(OwnedShard shard) {
        if (!isSweeping
                && (context.hasElapsed(lastSweepNanos, context.configuration.sweepInterval())
                        || (isSweepRequested && context.hasElapsed(lastSweepNanos, MIN_SWEEP_INTERVAL)))) {
            startSweep(shard.getManifest().getEpoch());
        }
        if (candidates.isEmpty()) {
            return List.of();
        }
        if (SafetyRule.LIVE_FILES_ARE_NEVER_DELETED.isEnforced()) {
            candidates.removeAll(KeyRanges.getNames(shard.getManifest().getFilesList()));
        }
        Set<String> jobFileNames = shard.getJobs().getJobFileNames();
        Set<String> snapshotFileNames = shard.getSnapshotFileNames();
        Predicate<String> isPinnedByAttempt = shard.getJobs().captureAttemptPins();
        List<String> garbage = candidates.stream()
                .filter(name -> !jobFileNames.contains(name) || SafetyRule.SWEEP_SKIPS_FILES_OF_JOBS.isRemoved())
                .filter(name -> !snapshotFileNames.contains(name) || SafetyRule.SNAPSHOTS_PIN_THEIR_FILES.isRemoved())
                .filter(name -> readPins.stream().noneMatch(names -> names.contains(name))
                        || SafetyRule.BACKGROUND_READS_PIN_THEIR_FILES.isRemoved())
                .filter(name -> !isPinnedByAttempt.test(name))
                .filter(name -> releasedAttemptPins.stream().noneMatch(pins -> pins.test(name))
                        || SafetyRule.REOPENED_SHARD_KEEPS_ATTEMPT_PINS.isRemoved())
                .filter(name ->
                        !shard.getFlusher().isUploading(name) || SafetyRule.SWEEP_SKIPS_FLUSHES_IN_PROGRESS.isRemoved())
                .filter(name -> !shard.getCheckpointer().isInUse(name))
                .filter(name ->
                        !shard.getBulkSorter().isInUse(name) || SafetyRule.SWEEP_SKIPS_FILES_OF_RESERVATION.isRemoved())
                .filter(name -> !shard.getLedger().isRunInUse(name) || SafetyRule.SWEEP_SKIPS_LEDGER_RUNS.isRemoved())
                .filter(name ->
                        BucketLayout.parseEpoch(filePrefix, name) >= firstEpoch || previousEpochPins.checkOpen())
                .toList();
        garbage.forEach(candidates::remove);
        context.environment.fileCache().discardFiles(garbage);
        return garbage;
    }

    private void startSweep(long epoch) {
        isSweeping = true;
        isSweepRequested = false;
        LOGGER.debug("Sweeping {}", filePrefix);
        context.handleResult(context.store.list(filePrefix), objects -> {
            isSweeping = false;
            lastSweepNanos = context.loop.getNanoTime();
            // A newer epoch's file belongs to a successor of which this node does not know yet.
            objects.stream()
                    .map(ObjectSummary::key)
                    .filter(name -> BucketLayout.parseEpoch(filePrefix, name) <= epoch
                            || SafetyRule.SWEEP_SKIPS_NEWER_EPOCHS.isRemoved())
                    .forEach(candidates::add);
        });
    }
}
