package io.mergepool.simulation;

import com.google.protobuf.Parser;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ManifestVersion;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.StoredMessages;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Replaces a manifest by one of its earlier versions, and later restores it unless its owner has written a later one. */
final class ManifestDamage implements SimulatedBucket.Listener {
    private static final int MAX_ROLLBACK_VERSION_COUNT = 6;

    private final Simulator simulator;
    private final SimulatedBucket bucket;
    private final LogDamage logDamage;
    private final Map<ShardId, List<Manifest>> versionsByShard = new HashMap<>();
    private final Map<ShardId, Manifest> originalsByShard = new HashMap<>();
    private final Set<ShardId> shardsDroppedDuringRollback = new HashSet<>();

    ManifestDamage(Simulator simulator, SimulatedBucket bucket, LogDamage logDamage) {
        this.simulator = simulator;
        this.bucket = bucket;
        this.logDamage = logDamage;
    }

    @Override
    public void handleWrite(String key, byte[] body) {
        if (key.endsWith("/manifest")) {
            Manifest manifest = StoredMessages.decodeMessage(key, body, Manifest.parser());
            if (manifest.getIsDropped() && originalsByShard.containsKey(manifest.getShard())) {
                shardsDroppedDuringRollback.add(manifest.getShard());
            }
            if (!isOutdatedWrite(manifest)) {
                versionsByShard
                        .computeIfAbsent(manifest.getShard(), _ -> new ArrayList<>())
                        .add(manifest);
            }
        }
    }

    @Override
    public void handleDelete(String key) {}

    /** A delayed write can match the ETag of a manifest that has been rolled back. Nothing may depend on that write. */
    boolean isOutdatedWrite(Manifest manifest) {
        Manifest original = originalsByShard.get(manifest.getShard());
        return original != null && !manifest.getIsDropped() && manifest.getVersion() <= original.getVersion();
    }

    boolean isDamaged() {
        return !originalsByShard.isEmpty();
    }

    /** Such a drop does not close the shard in the log. */
    boolean isDroppedDuringRollback(ShardId shard) {
        return shardsDroppedDuringRollback.contains(shard);
    }

    /** Does nothing while the last swap is incomplete, because its loss equals a crash before it. */
    void rollBackManifest(ShardId shard, Duration duration) {
        String key = BucketLayout.getManifestKey(shard);
        List<Manifest> versions = versionsByShard.getOrDefault(shard, List.of());
        long recordedVersion = readMessage(BucketLayout.getManifestVersionKey(shard), ManifestVersion.parser())
                .map(ManifestVersion::getVersion)
                .orElse(0L);
        if (originalsByShard.containsKey(shard)
                || versions.size() < 2
                || versions.getLast().getIsDropped()
                || versions.getLast().getVersion() != recordedVersion) {
            return;
        }
        simulator.recordEvent("manifest rolled back", key);
        Manifest original = versions.getLast();
        originalsByShard.put(shard, original);
        logDamage.expectDamage(key);
        putManifest(versions.reversed()
                .get(simulator.random.nextInt(1, Math.min(versions.size(), MAX_ROLLBACK_VERSION_COUNT + 1))));
        simulator.loop.schedule(duration, () -> {
            if (isOutdatedWrite(readMessage(key, Manifest.parser()).orElseThrow())) {
                putManifest(original);
            }
            originalsByShard.remove(shard);
        });
    }

    private <T> Optional<T> readMessage(String key, Parser<T> parser) {
        return bucket.readObject(key).map(body -> StoredMessages.decodeMessage(key, body, parser));
    }

    private void putManifest(Manifest manifest) {
        bucket.getContents()
                .put(
                        BucketLayout.getManifestKey(manifest.getShard()),
                        ByteBuffer.wrap(StoredMessages.encodeMessage(
                                BucketLayout.getManifestKey(manifest.getShard()), manifest)))
                .join();
    }
}
