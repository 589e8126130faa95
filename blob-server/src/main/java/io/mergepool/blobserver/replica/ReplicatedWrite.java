package io.mergepool.blobserver.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.disk.BodyWriter;
import io.mergepool.blobserver.network.Peer;
import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.WriteChunkRequest;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes one body to this server and streams it to enough peers to form a majority of its replicas. If a peer fails,
 * another one fetches the finished local replica. One thread calls it.
 */
public final class ReplicatedWrite {
    private static final long MIN_FETCH_BYTES_PER_SECOND = 1 << 20;

    private final BlobServerConfig config;
    private final Body body;
    private final TransferClass transferClass;
    private final BodyWriter localWriter;
    private final List<Peer> peers;
    private final List<Peer> streamedPeers;
    private final Set<Peer> failedPeers = ConcurrentHashMap.newKeySet();

    /** @param peers all peers, in order of preference */
    ReplicatedWrite(
            BlobServerConfig config, Body body, TransferClass transferClass, BodyWriter localWriter, List<Peer> peers) {
        this.config = config;
        this.body = body;
        this.transferClass = transferClass;
        this.localWriter = localWriter;
        this.peers = peers;
        this.streamedPeers = peers.subList(0, BlobServerConfig.computeMajority(config.replicaCount()) - 1);
    }

    /** Writes and releases a chunk that is not the last. Fails only if the local write fails. */
    public CompletableFuture<Void> appendChunk(ByteBuf chunk) {
        return sendChunk(chunk, body);
    }

    /** Writes and releases the last chunk. Returns the body with its holders once a majority of them has synced it. */
    public CompletableFuture<Body> finish(ByteBuf lastChunk, int checksum) {
        Body completeBody = body.toBuilder().setChecksum(checksum).build();
        return sendChunk(lastChunk, completeBody).thenCompose(_ -> {
            List<Peer> syncedPeers = new ArrayList<>(streamedPeers);
            syncedPeers.removeAll(failedPeers);
            Deque<Peer> candidates = new ArrayDeque<>(peers.subList(streamedPeers.size(), peers.size()));
            candidates.addAll(failedPeers);
            return completeMajority(completeBody, syncedPeers, candidates, new ArrayList<>());
        });
    }

    public void abort() {
        if (localWriter.getAppendedBytes() > 0) {
            localWriter.abort();
            streamedPeers.forEach(this::abortRemoteWrite);
        }
    }

    private void abortRemoteWrite(Peer peer) {
        var _ = peer.call(
                Replicas.selectTrafficClass(transferClass.isLatencyCritical()),
                PeerRequest.newBuilder().setAbortWrite(body.getId()),
                Replicas.CHUNK_TIMEOUT);
    }

    private CompletableFuture<Void> sendChunk(ByteBuf chunk, Body descriptor) {
        WriteChunkRequest request = WriteChunkRequest.newBuilder()
                .setBody(descriptor)
                .setOffset(localWriter.getAppendedBytes())
                .setIsReplacement(transferClass == TransferClass.REPLACEMENT)
                .setIsLatencyCritical(transferClass.isLatencyCritical())
                .build();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        writes.add(localWriter.appendChunk(chunk.retain(), descriptor.getChecksum()));
        for (Peer peer : streamedPeers) {
            if (!failedPeers.contains(peer)) {
                writes.add(peer.call(
                                Replicas.selectTrafficClass(transferClass.isLatencyCritical()),
                                PeerRequest.newBuilder().setWriteChunk(request),
                                chunk.retainedSlice(),
                                Replicas.CHUNK_TIMEOUT)
                        .handle((_, error) -> error != null && failedPeers.add(peer)));
            }
        }
        chunk.release();
        return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Body> completeMajority(
            Body completeBody, List<Peer> syncedPeers, Deque<Peer> candidates, List<S3Error> errors) {
        failedPeers.forEach(this::abortRemoteWrite);
        failedPeers.clear();
        if (syncedPeers.size() == streamedPeers.size()) {
            Set<Peer> holders = new LinkedHashSet<>(syncedPeers);
            holders.addAll(peers);
            Body.Builder result = completeBody.toBuilder().addHolders(config.name());
            Iterables.limit(holders, config.replicaCount() - 1).forEach(peer -> result.addHolders(peer.getName()));
            return completedFuture(result.build());
        }
        Peer candidate = candidates.poll();
        if (candidate == null) {
            String message = "Cannot store %d replicas: %s"
                    .formatted(streamedPeers.size() + 1, Lists.transform(errors, S3Error::getMessage));
            boolean isFull = errors.stream().anyMatch(error -> error.getStatus() == S3Error.INSUFFICIENT_STORAGE);
            return failedFuture(isFull ? S3Error.createStorageFull(message) : S3Error.createUnavailable(message));
        }
        return candidate
                .call(
                        Replicas.selectTrafficClass(transferClass.isLatencyCritical()),
                        PeerRequest.newBuilder()
                                .setFetchBody(completeBody.toBuilder().addHolders(config.name())),
                        Replicas.CHUNK_TIMEOUT.plusSeconds(body.getSizeBytes() / MIN_FETCH_BYTES_PER_SECOND))
                .handle((_, error) -> {
                    if (error == null) {
                        syncedPeers.add(candidate);
                    } else {
                        errors.add(S3Error.convertError(error));
                    }
                    return completeBody;
                })
                .thenCompose(_ -> completeMajority(completeBody, syncedPeers, candidates, errors));
    }
}
