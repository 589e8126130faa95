package io.mergepool.shard;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.mergepool.protocol.ShardId;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** The layout of the bucket. Every prefix starts with a hash, which spreads requests over S3's partitions. */
public final class BucketLayout {
    private BucketLayout() {}

    private static String addHash(String path) {
        int hash = Hashing.murmur3_32_fixed()
                .hashString(path, StandardCharsets.UTF_8)
                .asInt();
        return HexFormat.of().toHexDigits((short) hash) + "/" + path;
    }

    public static String formatShard(ShardId shard) {
        return shard.getTableId() + "-" + shard.getShardIndex();
    }

    public static ShardId parseShard(String text) {
        int separatorIndex = text.lastIndexOf('-');
        return ShardId.newBuilder()
                .setTableId(Long.parseLong(text.substring(0, separatorIndex)))
                .setShardIndex(Integer.parseInt(text.substring(separatorIndex + 1)))
                .build();
    }

    /** A lease's key is this prefix and the node id. */
    public static String getLeasePrefix(String groupName) {
        return addHash("groups/" + groupName + "/leases/");
    }

    /** A drop marker's key is this prefix and {@link #formatShard}. */
    public static String getDropMarkerPrefix(String groupName) {
        return addHash("groups/" + groupName + "/dropped/");
    }

    public static String getDeploymentIdKey() {
        return addHash("deployment-id");
    }

    public static String getCatalogVersionKey(String groupName) {
        return addHash("groups/" + groupName + "/catalog-version");
    }

    public static String getUploadProbeKey(String groupName) {
        return addHash("groups/" + groupName + "/upload-probe");
    }

    public static String getStatementPrefix(String groupName) {
        return addHash("groups/" + groupName + "/statements/");
    }

    /** A staged file's key is this prefix, its coordinator's node id, a slash and a unique name. */
    public static String getStagingPrefix(String groupName) {
        return addHash("groups/" + groupName + "/staged/");
    }

    public static String getStreamPrefix(String groupName, int streamIndex) {
        return addHash("groups/" + groupName + "/wal/" + streamIndex + "/");
    }

    /** The WAL of a node of format version 1. */
    public static String getLogPrefix(String nodeId) {
        return addHash("wal/" + nodeId + "/");
    }

    /** Keys of one log sort by slot. */
    public static String getSlotKey(String logPrefix, long slot) {
        return logPrefix + HexFormat.of().toHexDigits(slot);
    }

    public static long parseSlot(String slotKey) {
        return HexFormat.fromHexDigitsToLong(slotKey, slotKey.length() - 2 * Long.BYTES, slotKey.length());
    }

    public static String getManifestKey(ShardId shard) {
        return getShardPrefix(shard) + "manifest";
    }

    public static String getManifestVersionKey(ShardId shard) {
        return getShardPrefix(shard) + "version";
    }

    public static String getFilePrefix(ShardId shard) {
        return getShardPrefix(shard) + "files/";
    }

    public static String getEpochPrefix(ShardId shard, long epoch) {
        return getFilePrefix(shard) + epoch + "/";
    }

    /** Returns the epoch in a file's {@code key}, or Long.MAX_VALUE for a key that no owner would write. */
    public static long parseEpoch(String filePrefix, String key) {
        int separatorIndex = key.indexOf('/', filePrefix.length());
        Long epoch = separatorIndex < 0 ? null : Longs.tryParse(key.substring(filePrefix.length(), separatorIndex));
        return epoch == null ? Long.MAX_VALUE : epoch;
    }

    private static String getShardPrefix(ShardId shard) {
        return addHash("shards/" + formatShard(shard) + "/");
    }
}
