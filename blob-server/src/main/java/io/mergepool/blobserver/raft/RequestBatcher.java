package io.mergepool.blobserver.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.Threads;
import io.mergepool.protocol.blob.CommandBatch;
import io.mergepool.protocol.blob.MetadataRequest;
import io.mergepool.protocol.blob.MetadataResponse;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the leader's metadata requests, one batch at a time. Each batch is one log entry, which holds its writes and may
 * be empty. Its reads are answered once that entry is applied, which proves that the index holds every write that was
 * acknowledged before they arrived. Ratis's own linearizable reads would not prove it: they skip the heartbeat round
 * while the commit index is unchanged, so a deposed leader still answers.
 *
 * <p>A single server cannot be deposed. It answers a lookup at once, unless the key is in an entry that is not yet durable.
 *
 * <p>The batches have their own thread, because Ratis completes futures while it holds locks that a submission waits for. Thread-safe.
 */
final class RequestBatcher implements AutoCloseable {
    private static final int MAX_QUEUED_REQUEST_COUNT = 20_000;
    /** A batch may exceed this by one request, of at most 1,000 keys of 1,024 bytes. */
    private static final int MAX_BATCH_BYTES = RaftMember.MAX_ENTRY_BYTES / 2;
    /** Keeps an idle period, or a time as follower, from expiring the uploads in progress. */
    private static final int MIN_ENTRIES_PER_UPLOAD_TIMEOUT = 20;

    /**
     * An entry takes milliseconds, however many requests it holds, and delays the next entry. While keys are created at
     * most this far apart, as log slots are in a sale, other requests wait for the next creation and share its entry.
     */
    private static final long MAX_CREATION_INTERVAL_NANOS = 10_000_000;

    private record PendingRequest(
            MetadataRequest request, CompletableFuture<MetadataResponse> response, long arrivalNanos) {
        boolean isCreation() {
            return request.getPut().hasIfAbsent();
        }
    }

    private final RaftMember raft;
    private final ObjectIndex index;
    private final boolean isSingleServer;
    private final long uploadTimeoutMillis;
    private final Counter entryCounter;
    private final BlockingQueue<PendingRequest> queue = new LinkedBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(Threads.createFactory("blob-batch"));
    private long lastEntryNanos = System.nanoTime();
    private long lastCreationNanos = lastEntryNanos - MAX_CREATION_INTERVAL_NANOS;
    /** Until this time, a batch without a creation waits for one. */
    private long deadlineNanos = lastEntryNanos;

    /** The keys that the entry in flight changes, or null while the outcome of an earlier entry is unknown. Guarded by this. */
    private @Nullable Set<String> pendingKeys;

    RequestBatcher(RaftMember raft, ObjectIndex index, BlobServerConfig config, MeterRegistry registry) {
        this.isSingleServer = config.getServerNames().size() == 1;
        this.raft = raft;
        this.index = index;
        this.uploadTimeoutMillis = config.timing().uploadTimeout().toMillis();
        this.entryCounter = registry.counter("mergepool.blob.raft.entries");
        executor.execute(this::runBatches);
    }

    static boolean isRead(MetadataRequest request) {
        return request.hasLookupKey() || request.hasList();
    }

    CompletableFuture<MetadataResponse> submitRequest(MetadataRequest request) {
        if (request.hasLookupKey()) {
            synchronized (this) {
                if (pendingKeys != null && !pendingKeys.contains(request.getLookupKey())) {
                    return completedFuture(index.executeQuery(request));
                }
            }
        }
        PendingRequest pending = new PendingRequest(request, new CompletableFuture<>(), System.nanoTime());
        return queue.offer(pending)
                ? pending.response()
                : completedFuture(MetadataResponse.newBuilder()
                        .setOutcome(MetadataResponse.Outcome.QUEUE_FULL)
                        .build());
    }

    private void runBatches() {
        try {
            while (true) {
                runBatch(takeBatch());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private List<PendingRequest> takeBatch() throws InterruptedException {
        List<PendingRequest> batch = new ArrayList<>();
        int batchBytes = 0;
        boolean hasCreation = false;
        PendingRequest next = queue.take();
        while (next != null) {
            batch.add(next);
            batchBytes += next.request().getSerializedSize();
            if (next.isCreation()) {
                hasCreation = true;
                recordCreation(next.arrivalNanos());
            }
            next = batchBytes < MAX_BATCH_BYTES
                    ? queue.poll(hasCreation ? 0 : deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                    : null;
        }
        return batch;
    }

    private void recordCreation(long arrivalNanos) {
        boolean isFrequent = arrivalNanos - lastCreationNanos < MAX_CREATION_INTERVAL_NANOS;
        deadlineNanos = arrivalNanos + (isFrequent ? MAX_CREATION_INTERVAL_NANOS : 0);
        lastCreationNanos = arrivalNanos;
    }

    private void runBatch(List<PendingRequest> batch) throws InterruptedException {
        Iterator<MetadataResponse> writeResponses;
        try {
            CommandBatch entry = createEntry(batch);
            addPendingKeys(entry);
            writeResponses = raft.commitBatch(entry).getResponsesList().iterator();
            setPendingKeys(isSingleServer ? new HashSet<>() : null);
        } catch (IOException | ExecutionException | TimeoutException | RuntimeException error) {
            setPendingKeys(null);
            S3Error failure = S3Error.createUnavailable(
                    "The leader could not confirm the request: " + Throwables.getRootCause(error));
            batch.forEach(pending -> pending.response().completeExceptionally(failure));
            return;
        }
        for (PendingRequest pending : batch) {
            pending.response()
                    .complete(
                            isRead(pending.request()) ? index.executeQuery(pending.request()) : writeResponses.next());
        }
    }

    private synchronized void setPendingKeys(@Nullable Set<String> keys) {
        pendingKeys = keys;
    }

    private synchronized void addPendingKeys(CommandBatch entry) {
        if (pendingKeys != null) {
            for (MetadataRequest command : entry.getCommandsList()) {
                pendingKeys.addAll(
                        command.hasPut()
                                ? List.of(command.getPut().getObject().getKey())
                                : command.getDelete().getKeysList());
            }
        }
    }

    private CommandBatch createEntry(List<PendingRequest> batch) {
        long nowNanos = System.nanoTime();
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos) - TimeUnit.NANOSECONDS.toMillis(lastEntryNanos);
        lastEntryNanos = nowNanos;
        entryCounter.increment();
        return CommandBatch.newBuilder()
                .setElapsedMillis(Math.min(elapsedMillis, uploadTimeoutMillis / MIN_ENTRIES_PER_UPLOAD_TIMEOUT))
                .setUploadTimeoutMillis(uploadTimeoutMillis)
                .addAllCommands(batch.stream()
                        .map(PendingRequest::request)
                        .filter(request -> !isRead(request))
                        .toList())
                .build();
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
