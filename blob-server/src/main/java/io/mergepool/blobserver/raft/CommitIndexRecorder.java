package io.mergepool.blobserver.raft;

import io.mergepool.blobserver.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the applied index of one of several servers to its {@link CommitIndexFile} in the background, so that no commit waits
 * for the file. Thread-safe.
 */
final class CommitIndexRecorder implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitIndexRecorder.class);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);

    private final CommitIndexFile file;
    private final LongSupplier appliedIndexSupplier;
    private final long initialAppliedIndex;
    private final ScheduledExecutorService scheduler = Threads.createScheduler("blob-commit-index");
    private long recordedIndex;
    private boolean hasLoggedFailure;

    CommitIndexRecorder(CommitIndexFile file, LongSupplier appliedIndexSupplier) {
        this.file = file;
        this.appliedIndexSupplier = appliedIndexSupplier;
        initialAppliedIndex = appliedIndexSupplier.getAsLong();
        // The file keeps its value until a leader commits an entry, so a start without a leader does not lower it.
        recordedIndex = initialAppliedIndex;
        Threads.scheduleRepeatedly(scheduler, WRITE_INTERVAL, this::recordIndex);
    }

    /** Returns whether a leader has made this process apply an entry or a snapshot. */
    boolean hasAppliedEntry() {
        return appliedIndexSupplier.getAsLong() > initialAppliedIndex;
    }

    private synchronized void recordIndex() {
        long appliedIndex = appliedIndexSupplier.getAsLong();
        if (appliedIndex <= recordedIndex || scheduler.isShutdown()) {
            return;
        }
        try {
            file.writeIndex(appliedIndex);
            recordedIndex = appliedIndex;
        } catch (IOException error) {
            if (!hasLoggedFailure) {
                hasLoggedFailure = true;
                LOGGER.warn("Cannot record commitIndex={}: {}", appliedIndex, error.toString());
            }
        }
    }

    @Override
    public synchronized void close() {
        recordIndex();
        scheduler.shutdownNow();
    }
}
