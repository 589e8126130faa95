package io.mergepool.shard.ledger;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.ShardId;
import java.util.List;
import java.util.Objects;

/**
 * The keys that a node's latest statements have skipped, so that any attempt can evaluate those rows again. A ledger keeps
 * only their number. Thread-safe.
 */
public final class SkippedKeyCache {
    private sealed interface CacheKey {}

    /** Identifies a log entry: an attachment has one owner, which admits each part of a request once. */
    private record Part(ShardId shard, long attachment, ProducerState request) implements CacheKey {}

    /** @param epoch another owner may have skipped other rows in place of an entry that was never logged */
    private record Request(ShardId shard, long epoch, long requestHash) implements CacheKey {
        Request(Manifest manifest, ProducerState request) {
            this(manifest.getShard(), manifest.getEpoch(), request.getRequestHash());
        }
    }

    private static final int MAX_HEAP_BYTES = 8 << 20;
    private static final int OBJECT_OVERHEAD_BYTES = 50;

    /** Limits the keys in a shard's response. */
    private static final int MAX_REQUEST_KEY_BYTES = 64 << 10;

    private final Cache<CacheKey, List<ByteString>> keyLists = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_HEAP_BYTES)
            .<CacheKey, List<ByteString>>weigher(
                    (_, keys) -> countKeyBytes(keys) + OBJECT_OVERHEAD_BYTES * (keys.size() + 4))
            .build();

    private static int countKeyBytes(List<ByteString> keys) {
        return keys.stream().mapToInt(ByteString::size).sum();
    }

    /** Adds the {@code keys} of a part of {@code request} that the owner of {@code manifest} has admitted in {@code attachment}. */
    public void addKeys(Manifest manifest, long attachment, ProducerState request, List<ByteString> keys) {
        if (!keys.isEmpty() && countKeyBytes(keys) <= MAX_REQUEST_KEY_BYTES) {
            keyLists.put(new Part(manifest.getShard(), attachment, request), keys);
            addRequestKeys(manifest, request, keys);
        }
    }

    /** Adds the keys of the replayed {@code entry} to the epoch of {@code manifest}, if this node admitted that entry. */
    public void restoreKeys(Manifest manifest, LogEntry entry) {
        List<ByteString> keys =
                keyLists.getIfPresent(new Part(manifest.getShard(), entry.getAttachment(), entry.getProducer()));
        if (keys != null) {
            addRequestKeys(manifest, entry.getProducer(), keys);
        }
    }

    private void addRequestKeys(Manifest manifest, ProducerState request, List<ByteString> keys) {
        List<ByteString> allKeys = ImmutableList.copyOf(Iterables.concat(getKeys(manifest, request), keys));
        if (countKeyBytes(allKeys) <= MAX_REQUEST_KEY_BYTES) {
            keyLists.put(new Request(manifest, request), allKeys);
        }
    }

    /** Returns some or all of the keys that {@code request} has skipped. */
    public List<ByteString> getKeys(Manifest manifest, ProducerState request) {
        return Objects.requireNonNullElse(keyLists.getIfPresent(new Request(manifest, request)), List.of());
    }
}
