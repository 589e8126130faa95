package io.mergepool.blobserver.disk;

import io.mergepool.blobserver.disk.BodyFiles.BodyFile;
import io.mergepool.protocol.blob.BodyId;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The location of each replica. Frees a file when it is sealed and its last replica is gone. Thread-safe. */
final class ReplicaMap {
    /**
     * @param fileOffset the position of the header
     * @param isInPageCache whether this process wrote the replica through the page cache, which may have evicted it since
     */
    record Replica(SharedFile sharedFile, long fileOffset, BodyHeader header, boolean isInPageCache) {
        Replica(SharedFile sharedFile, long fileOffset, BodyHeader header) {
            this(sharedFile, fileOffset, header, false);
        }

        BodyFile getFile() {
            return sharedFile.file;
        }
    }

    /** A file and the replicas in it. It accepts new ones until it is sealed. */
    static final class SharedFile {
        private final BodyFile file;
        private final Set<Replica> replicas = new HashSet<>();
        private long liveBytes;
        private boolean isSealed;
        private boolean isDamaged;

        SharedFile(BodyFile file) {
            this.file = file;
        }

        BodyFile getFile() {
            return file;
        }
    }

    private final BodyFiles files;
    private final Map<BodyId, Replica> replicas = new ConcurrentHashMap<>();
    private final Set<Replica> corruptReplicas = ConcurrentHashMap.newKeySet();
    /** The sealed files that are less than half full, in the order of their last change. */
    private final LinkedHashMap<SharedFile, Long> sparseSinceNanos = new LinkedHashMap<>();

    ReplicaMap(BodyFiles files) {
        this.files = files;
    }

    @Nullable
    Replica getReplica(BodyId id) {
        return replicas.get(id);
    }

    /** If this is true after a read, the replica's file was not reused during the read. */
    boolean isCurrent(Replica replica) {
        return replica.equals(replicas.get(replica.header().getId()));
    }

    /** Adds a durable replica, in place of any other of the same body. */
    synchronized void addReplica(Replica replica) {
        replica.sharedFile().replicas.add(replica);
        replica.sharedFile().liveBytes +=
                BodyHeader.computeRecordBytes(replica.header().getSizeBytes());
        freeSpace(replicas.put(replica.header().getId(), replica));
    }

    /** Does nothing if {@code source} has been removed or replaced meanwhile. */
    synchronized void moveReplica(Replica source, Replica copy) {
        if (isCurrent(source)) {
            addReplica(copy);
        }
    }

    /** Performs no I/O unless the replica is the last of a damaged file. */
    synchronized void removeReplica(BodyId id) {
        freeSpace(replicas.remove(id));
    }

    private void freeSpace(@Nullable Replica removed) {
        if (removed != null) {
            corruptReplicas.remove(removed);
            removed.sharedFile().replicas.remove(removed);
            removed.sharedFile().liveBytes -=
                    BodyHeader.computeRecordBytes(removed.header().getSizeBytes());
            updateFileState(removed.sharedFile());
        }
    }

    /** @param isDamaged whether the file must be deleted instead of reused */
    synchronized void sealFile(SharedFile sharedFile, boolean isDamaged) {
        sharedFile.isSealed = true;
        sharedFile.isDamaged |= isDamaged;
        updateFileState(sharedFile);
    }

    private void updateFileState(SharedFile sharedFile) {
        if (!sharedFile.isSealed) {
            return;
        }
        sparseSinceNanos.remove(sharedFile);
        if (!sharedFile.replicas.isEmpty()) {
            if (2 * sharedFile.liveBytes < sharedFile.file.lengthBytes()) {
                sparseSinceNanos.put(sharedFile, System.nanoTime());
            }
        } else if (sharedFile.isDamaged) {
            files.deleteFile(sharedFile.file);
        } else {
            files.releaseFile(sharedFile.file);
        }
    }

    /**
     * Returns the replicas of a sparse file that has not changed for {@code minAge}, or an empty list. The same file is
     * returned again after {@code minAge} unless it is freed.
     */
    synchronized List<Replica> pollSparseFile(Duration minAge) {
        Map.Entry<SharedFile, Long> oldest = sparseSinceNanos.firstEntry();
        if (oldest == null || System.nanoTime() - oldest.getValue() < minAge.toNanos()) {
            return List.of();
        }
        updateFileState(oldest.getKey());
        return List.copyOf(oldest.getKey().replicas);
    }

    /** Returns whether {@code replica} is current and was not known to be corrupt. */
    synchronized boolean markCorrupt(Replica replica) {
        if (!isCurrent(replica)) {
            return false;
        }
        replica.sharedFile().isDamaged = true;
        return corruptReplicas.add(replica);
    }

    /** Returns whether there is a replica that is not known to be corrupt. */
    boolean containsBody(BodyId id) {
        Replica replica = replicas.get(id);
        return replica != null && !corruptReplicas.contains(replica);
    }

    List<BodyId> listBodyIds() {
        return List.copyOf(replicas.keySet());
    }

    int getReplicaCount() {
        return replicas.size();
    }
}
