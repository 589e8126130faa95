package io.mergepool.blobserver.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.Threads;
import io.mergepool.blobserver.disk.BodyStore;
import io.mergepool.blobserver.disk.Chunks;
import io.mergepool.blobserver.raft.MetadataService;
import io.mergepool.blobserver.raft.ObjectIndex;
import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.protocol.blob.ObjectRecord;
import io.mergepool.store.TransferClass;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this server's replicas equal to what the index assigns to it: fetches missing ones, deletes those whose upload
 * never committed, and reads all of them periodically to find corruption.
 */
public final class ReplicaRepairer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepairer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final long SCRUB_BYTES_PER_SECOND = 16 << 20;
    private static final int MIN_SCRUB_COST_BYTES = 16 * 1024;
    private static final int MAX_CONCURRENT_FETCH_COUNT = 8;

    private final BlobServerConfig config;
    private final ObjectIndex index;
    private final MetadataService metadata;
    private final BodyStore bodies;
    private final Replicas replicas;
    private final Counter fetchedReplicaCounter;
    private final ScheduledExecutorService repairScheduler = Threads.createScheduler("blob-repair");
    private final ScheduledExecutorService scrubScheduler = Threads.createScheduler("blob-scrub");
    private final AtomicInteger missingReplicaCount = new AtomicInteger();
    private Map<BodyId, Long> firstMissingNanos = Map.of();
    private long nextPassNanos = System.nanoTime();
    private volatile boolean hasCompletedPass;

    public ReplicaRepairer(
            BlobServerConfig config,
            ObjectIndex index,
            MetadataService metadata,
            BodyStore bodies,
            Replicas replicas,
            MeterRegistry registry) {
        this.config = config;
        this.index = index;
        this.metadata = metadata;
        this.bodies = bodies;
        this.replicas = replicas;
        this.fetchedReplicaCounter = registry.counter("mergepool.blob.fetched.replicas");
        Gauge.builder("mergepool.blob.missing.replicas", missingReplicaCount::get)
                .register(registry);
        Threads.scheduleRepeatedly(repairScheduler, POLL_INTERVAL, this::runPassIfDue);
    }

    public boolean hasCompletedPass() {
        return hasCompletedPass;
    }

    private void runPassIfDue() {
        if (!metadata.isCaughtUp() || System.nanoTime() - nextPassNanos < 0) {
            return;
        }
        ObjectIndex.Snapshot snapshot = index.createSnapshot();
        deleteOrphans(snapshot);
        fetchReplicas(findDueObjects(snapshot));
        nextPassNanos = System.nanoTime() + config.timing().repairInterval().toNanos();
        if (!hasCompletedPass) {
            hasCompletedPass = true;
            Threads.scheduleRepeatedly(scrubScheduler, config.timing().scrubInterval(), this::scrubReplicas);
        }
    }

    private void deleteOrphans(ObjectIndex.Snapshot snapshot) {
        Set<BodyId> unreferencedIds = new HashSet<>(bodies.listBodyIds());
        snapshot.objects()
                .forEach(object -> unreferencedIds.remove(object.getBody().getId()));
        unreferencedIds.stream()
                .filter(id -> id.getStartClockMillis() < snapshot.header().getMinUploadClockMillis())
                .forEach(bodies::releaseBody);
        if (!unreferencedIds.isEmpty()) {
            // Advances the index clock in an idle service, so that the remaining uploads expire.
            var _ = metadata.execute(MetadataService.BARRIER);
        }
    }

    /** Most bodies are deleted young, so a holder beyond the write majority waits before it copies one. */
    private List<ObjectRecord> findDueObjects(ObjectIndex.Snapshot snapshot) {
        long nowNanos = System.nanoTime();
        Map<BodyId, Long> stillMissingNanos = new HashMap<>();
        List<ObjectRecord> lostObjects = new ArrayList<>();
        List<ObjectRecord> delayedObjects = new ArrayList<>();
        for (ObjectRecord object : snapshot.objects()) {
            Body body = object.getBody();
            if (!body.getHoldersList().contains(config.name()) || bodies.containsBody(body.getId())) {
                continue;
            }
            long missingSinceNanos = firstMissingNanos.getOrDefault(body.getId(), nowNanos);
            stillMissingNanos.put(body.getId(), missingSinceNanos);
            if (ObjectIndex.isInWriteMajority(body, config.name())) {
                lostObjects.add(object);
            } else if (nowNanos - missingSinceNanos
                    >= config.timing().replicationDelay().toNanos()) {
                delayedObjects.add(object);
            }
        }
        firstMissingNanos = stillMissingNanos;
        lostObjects.addAll(delayedObjects);
        return lostObjects;
    }

    private void fetchReplicas(List<ObjectRecord> objects) {
        missingReplicaCount.set(objects.size());
        AtomicReference<String> lastFailure = new AtomicReference<>("");
        // Routine copies run one at a time. A server that is restoring its disk is not ready yet and may go faster.
        int concurrency = hasCompletedPass ? 1 : MAX_CONCURRENT_FETCH_COUNT;
        Semaphore permits = new Semaphore(concurrency);
        try {
            for (ObjectRecord object : objects) {
                permits.acquire();
                var _ = fetchReplica(object).whenComplete((_, error) -> {
                    if (error == null || !index.isCurrent(object)) {
                        missingReplicaCount.decrementAndGet();
                    } else {
                        lastFailure.set("key=" + object.getKey() + ": "
                                + S3Error.convertError(error).getMessage());
                    }
                    permits.release();
                });
            }
            permits.acquire(concurrency);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return;
        }
        if (missingReplicaCount.get() > 0) {
            LOG.warn("Cannot fetch {} replicas, including {}", missingReplicaCount, lastFailure);
        }
    }

    private CompletableFuture<Void> fetchReplica(ObjectRecord object) {
        if (!index.isCurrent(object)) {
            return completedFuture(null);
        }
        Body body = object.getBody();
        TransferClass transferClass = TransferClass.classifyUpload(
                false,
                false,
                body.getSizeBytes(),
                ObjectIndex.isInWriteMajority(body, config.name())
                        ? TransferClass.MAINTENANCE
                        : TransferClass.CRITICAL);
        return replicas.fetchBody(body, transferClass).thenRun(() -> {
            fetchedReplicaCounter.increment();
            if (!index.isCurrent(object)) {
                bodies.releaseBody(body.getId());
            }
        });
    }

    /** A failed read marks the replica as corrupt, and the next pass fetches it again. */
    private void scrubReplicas() {
        try {
            for (ObjectRecord object : index.createSnapshot().objects()) {
                Body body = object.getBody();
                for (long offset = 0;
                        offset < body.getSizeBytes() && bodies.containsBody(body.getId());
                        offset += Chunks.MAX_CHUNK_BYTES) {
                    int length = Chunks.computeChunkLength(offset, body.getSizeBytes());
                    bodies.verifyChunk(body.getId(), offset, length)
                            .exceptionally(_ -> null)
                            .join();
                    Thread.sleep(Duration.ofSeconds(Math.max(length, MIN_SCRUB_COST_BYTES))
                            .dividedBy(SCRUB_BYTES_PER_SECOND));
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        repairScheduler.shutdownNow();
        scrubScheduler.shutdownNow();
    }
}
