package io.mergepool.shard.ledger;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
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
    /** @param epoch another owner may have skipped other rows in place of an entry that was never logged */
    private record Request(ShardId shard, long epoch, long requestHash) {
        Request(Manifest manifest, ProducerState request) {
            this(manifest.getShard(), manifest.getEpoch(), request.getRequestHash());
        }
    }

    private static final int MAX_HEAP_BYTES = 8 << 20;
    private static final int OBJECT_OVERHEAD_BYTES = 50;

    /** Limits the keys in a shard's response. */
    private static final int MAX_REQUEST_KEY_BYTES = 64 << 10;

    private final Cache<Request, List<ByteString>> keysByRequest = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_HEAP_BYTES)
            .<Request, List<ByteString>>weigher(
                    (_, keys) -> countKeyBytes(keys) + OBJECT_OVERHEAD_BYTES * (keys.size() + 4))
            .build();

    private static int countKeyBytes(List<ByteString> keys) {
        return keys.stream().mapToInt(ByteString::size).sum();
    }

    /** Adds the {@code keys} of a part of {@code request} that the owner of {@code manifest} has admitted. */
    public void addKeys(Manifest manifest, ProducerState request, List<ByteString> keys) {
        if (keys.isEmpty()) {
            return;
        }
        List<ByteString> allKeys = ImmutableList.copyOf(Iterables.concat(getKeys(manifest, request), keys));
        if (countKeyBytes(allKeys) <= MAX_REQUEST_KEY_BYTES) {
            keysByRequest.put(new Request(manifest, request), allKeys);
        }
    }

    /** Returns some or all of the keys that {@code request} has skipped. */
    public List<ByteString> getKeys(Manifest manifest, ProducerState request) {
        return Objects.requireNonNullElse(keysByRequest.getIfPresent(new Request(manifest, request)), List.of());
    }
}
