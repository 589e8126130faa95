package io.mergepool.blobserver.raft;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.protocol.blob.CommandBatch;
import io.mergepool.protocol.blob.CommandBatchResult;
import io.mergepool.protocol.blob.ListQuery;
import io.mergepool.protocol.blob.MetadataRequest;
import io.mergepool.protocol.blob.MetadataResponse;
import io.mergepool.protocol.blob.MetadataResponse.Outcome;
import io.mergepool.protocol.blob.ObjectRecord;
import io.mergepool.protocol.blob.PutCommand;
import io.mergepool.protocol.blob.SnapshotHeader;
import io.mergepool.store.ObjectKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state: which body each key has. Deterministic and thread-safe.
 *
 * <p>The index has its own clock, which only log entries advance. A put is rejected once its upload is too old on that
 * clock, so a body that is too old and unreferenced can never become referenced, whatever the servers' clocks say.
 */
public final class ObjectIndex {
    public record Snapshot(SnapshotHeader header, List<ObjectRecord> objects) {}

    static final int FORMAT_VERSION = 1;

    private final NavigableMap<String, ObjectRecord> objects = new TreeMap<>(ObjectKeys.ORDER);
    private final Consumer<BodyId> releaseListener;
    private volatile long clockMillis;
    private long minUploadClockMillis;
    private long storedBytes;

    /** @param releaseListener receives each body that no object can reference any more; must not block */
    public ObjectIndex(Consumer<BodyId> releaseListener) {
        this.releaseListener = releaseListener;
    }

    /** The suffix tells S3 tools that the value is not an MD5 digest. */
    public static String formatEtag(BodyId id) {
        return "\"" + HexFormat.of().toHexDigits(id.getStartClockMillis())
                + HexFormat.of().toHexDigits(id.getNonce()) + "-1\"";
    }

    /** Returns whether {@code serverName} had synced {@code body} before its commit. */
    public static boolean isInWriteMajority(Body body, String serverName) {
        int holderIndex = body.getHoldersList().indexOf(serverName);
        return holderIndex >= 0 && holderIndex < BlobServerConfig.computeMajority(body.getHoldersCount());
    }

    synchronized CommandBatchResult applyBatch(CommandBatch batch, long logIndex) {
        long newClockMillis = clockMillis + batch.getElapsedMillis();
        clockMillis = newClockMillis;
        minUploadClockMillis = Math.max(minUploadClockMillis, newClockMillis - batch.getUploadTimeoutMillis());
        CommandBatchResult.Builder result = CommandBatchResult.newBuilder();
        for (MetadataRequest command : batch.getCommandsList()) {
            Outcome outcome = command.hasPut() ? applyPut(command.getPut()) : Outcome.SUCCEEDED;
            command.getDelete().getKeysList().forEach(key -> releaseObject(objects.remove(key)));
            result.addResponses(
                    MetadataResponse.newBuilder().setOutcome(outcome).setLogIndex(logIndex));
        }
        return result.build();
    }

    private Outcome applyPut(PutCommand put) {
        ObjectRecord object = put.getObject();
        Outcome outcome = checkPut(put, objects.get(object.getKey()));
        if (outcome == Outcome.SUCCEEDED) {
            storedBytes += object.getBody().getSizeBytes();
            releaseObject(objects.put(object.getKey(), object));
        } else {
            releaseListener.accept(object.getBody().getId());
        }
        return outcome;
    }

    private Outcome checkPut(PutCommand put, @Nullable ObjectRecord current) {
        if (put.getObject().getBody().getId().getStartClockMillis() < minUploadClockMillis) {
            return Outcome.UPLOAD_EXPIRED;
        }
        if (current == null) {
            return put.hasIfMatchEtag() ? Outcome.NO_SUCH_KEY : Outcome.SUCCEEDED;
        }
        boolean isMet = put.hasIfMatchEtag()
                ? put.getIfMatchEtag().equals(formatEtag(current.getBody().getId()))
                : !put.getIfAbsent();
        return isMet ? Outcome.SUCCEEDED : Outcome.PRECONDITION_FAILED;
    }

    private void releaseObject(@Nullable ObjectRecord removed) {
        if (removed != null) {
            storedBytes -= removed.getBody().getSizeBytes();
            releaseListener.accept(removed.getBody().getId());
        }
    }

    /** Answers a lookup or a listing from this server's state, which may be stale. */
    synchronized MetadataResponse executeQuery(MetadataRequest query) {
        MetadataResponse.Builder response = MetadataResponse.newBuilder();
        if (query.hasLookupKey()) {
            ObjectRecord object = objects.get(query.getLookupKey());
            return (object == null ? response.setOutcome(Outcome.NO_SUCH_KEY) : response.addObjects(object)).build();
        }
        ListQuery list = query.getList();
        boolean startsAtPrefix = ObjectKeys.ORDER.compare(list.getStartAfter(), list.getPrefix()) < 0;
        for (ObjectRecord object : objects.tailMap(
                        startsAtPrefix ? list.getPrefix() : list.getStartAfter(), startsAtPrefix)
                .values()) {
            if (!object.getKey().startsWith(list.getPrefix())) {
                break;
            }
            if (response.getObjectsCount() == list.getMaxKeyCount()) {
                return response.setIsTruncated(true).build();
            }
            response.addObjects(object);
        }
        return response.build();
    }

    public synchronized boolean isCurrent(ObjectRecord object) {
        return object.equals(objects.get(object.getKey()));
    }

    public synchronized Snapshot createSnapshot() {
        SnapshotHeader header = SnapshotHeader.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setClockMillis(clockMillis)
                .setMinUploadClockMillis(minUploadClockMillis)
                .setObjectCount(objects.size())
                .build();
        return new Snapshot(header, new ArrayList<>(objects.values()));
    }

    /** Replaces the state with a later one. */
    synchronized void restoreSnapshot(Snapshot snapshot) {
        Map<String, ObjectRecord> previousObjects = new HashMap<>(objects);
        objects.clear();
        for (ObjectRecord object : snapshot.objects()) {
            objects.put(object.getKey(), object);
            if (!previousObjects.remove(object.getKey(), object)) {
                storedBytes += object.getBody().getSizeBytes();
            }
        }
        previousObjects.values().forEach(this::releaseObject);
        clockMillis = snapshot.header().getClockMillis();
        minUploadClockMillis = snapshot.header().getMinUploadClockMillis();
    }

    public long getClockMillis() {
        return clockMillis;
    }

    synchronized long getStoredBytes() {
        return storedBytes;
    }

    synchronized int getObjectCount() {
        return objects.size();
    }
}
