package io.mergepool.shard.write;

import com.google.common.hash.Hashing;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.RequestId;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest batch of each producer that wrote to a shard. The least recently used producers beyond a limit expire, and
 * the oldest expired ones beyond another limit are forgotten.
 */
public final class ProducerTable {
    static final int MAX_PRODUCER_COUNT = 4096;
    static final int MAX_EXPIRED_PRODUCER_COUNT = 16_384;

    private final SequencedMap<Long, ProducerState> producers = new LinkedHashMap<>();
    private final SequencedSet<Long> expiredHashes;

    ProducerTable(Manifest manifest) {
        manifest.getProducersList().forEach(producer -> producers.put(producer.getProducerHash(), producer));
        expiredHashes = new LinkedHashSet<>(manifest.getExpiredProducerHashesList());
    }

    public static @Nullable ProducerState createState(@Nullable RequestId requestId) {
        if (requestId == null) {
            return null;
        }
        return ProducerState.newBuilder()
                .setProducerHash(Hashing.sha256()
                        .hashString(requestId.getProducerId(), StandardCharsets.UTF_8)
                        .asLong())
                .setBatchNumber(requestId.getBatchNumber())
                .build();
    }

    /** Returns {@code manifest} with {@code batches} recorded. Recording a batch twice changes nothing. */
    public static Manifest addBatches(Manifest manifest, List<ProducerState> batches) {
        ProducerTable table = new ProducerTable(manifest);
        batches.forEach(table::recordBatch);
        return manifest.toBuilder()
                .clearProducers()
                .addAllProducers(table.producers.values())
                .clearExpiredProducerHashes()
                .addAllExpiredProducerHashes(table.expiredHashes)
                .build();
    }

    boolean isExpired(ProducerState batch) {
        return expiredHashes.contains(batch.getProducerHash());
    }

    /** Returns the changed row count if {@code batch} must not be applied again. It is 0 for an earlier batch. */
    OptionalLong findDuplicate(ProducerState batch) {
        ProducerState latest = producers.get(batch.getProducerHash());
        if (latest == null || latest.getBatchNumber() < batch.getBatchNumber()) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(latest.getBatchNumber() == batch.getBatchNumber() ? latest.getChangedRowCount() : 0);
    }

    void recordBatch(ProducerState batch) {
        if (isExpired(batch) || findDuplicate(batch).isPresent()) {
            return;
        }
        producers.putLast(batch.getProducerHash(), batch);
        if (producers.size() > MAX_PRODUCER_COUNT) {
            expiredHashes.add(producers.pollFirstEntry().getKey());
            if (expiredHashes.size() > MAX_EXPIRED_PRODUCER_COUNT) {
                expiredHashes.removeFirst();
            }
        }
    }
}
