package io.mergepool.blobserver.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.disk.BodyWriter;
import io.mergepool.blobserver.disk.Chunks;
import io.mergepool.blobserver.network.Peer;
import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.PeerResponse;
import io.mergepool.protocol.blob.WriteChunkRequest;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes one body to this server and streams it to enough peers to form a majority of its replicas. If a peer fails,
 * another one fetches the finished local replica. If one server's sync of a small body lags behind the others', a further
 * peer fetches it too, and the first majority completes the write. One thread calls it.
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
    /** The servers that have synced the last chunk. */
    private final List<String> syncedNames = new CopyOnWriteArrayList<>();

    /** Completes when the majority lacks only one server. */
    private final CompletableFuture<Boolean> hedgeCondition = new CompletableFuture<>();

    private final CompletableFuture<Body> durableBody = new CompletableFuture<>();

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
        return sendChunk(chunk, body, _ -> {});
    }

    /** Writes and releases the last chunk. Returns the body with its holders once a majority of them has synced it. */
    public CompletableFuture<Body> finish(ByteBuf lastChunk, int checksum) {
        Body completeBody = body.toBuilder().setChecksum(checksum).build();
        CompletableFuture<Void> writes = sendChunk(lastChunk, completeBody, this::recordSync);
        if (transferClass.isLatencyCritical()
                && body.getSizeBytes() <= Chunks.MAX_CHUNK_BYTES
                && !streamedPeers.isEmpty()
                && peers.size() > streamedPeers.size()) {
            var _ = hedgeCondition.thenRunAsync(
                    () -> sendHedge(completeBody, writes),
                    CompletableFuture.delayedExecutor(
                            config.timing().electionTimeout().toNanos(), TimeUnit.NANOSECONDS, Runnable::run));
        }
        var _ = writes.thenCompose(_ -> {
                    if (durableBody.isDone()) {
                        return durableBody;
                    }
                    List<Peer> syncedPeers = new ArrayList<>(streamedPeers);
                    syncedPeers.removeAll(failedPeers);
                    Deque<Peer> candidates = new ArrayDeque<>(peers.subList(streamedPeers.size(), peers.size()));
                    candidates.addAll(failedPeers);
                    return completeMajority(completeBody, syncedPeers, candidates, new ArrayList<>());
                })
                .handle((result, error) ->
                        error == null ? durableBody.complete(result) : durableBody.completeExceptionally(error));
        return durableBody;
    }

    private void recordSync(String serverName) {
        syncedNames.add(serverName);
        if (syncedNames.size() >= streamedPeers.size()) {
            hedgeCondition.complete(true);
        }
    }

    /** A server whose disk hangs still answers heartbeats, so nothing else would end the wait before the timeout. */
    private void sendHedge(Body completeBody, CompletableFuture<Void> writes) {
        List<String> sourceNames = List.copyOf(syncedNames);
        if (writes.isDone() || sourceNames.size() != streamedPeers.size()) {
            return;
        }
        streamedPeers.stream()
                .filter(peer -> !sourceNames.contains(peer.getName()))
                .forEach(peer -> peer.recordStalledWrite(writes));
        Peer candidate = peers.get(streamedPeers.size());
        var _ = requestFetch(candidate, completeBody.toBuilder().addAllHolders(sourceNames))
                .thenRun(() -> durableBody.complete(
                        addHolders(completeBody, Iterables.concat(sourceNames, List.of(candidate.getName())))));
    }

    /** Lists {@code majorityNames} first, and then this server and the peers in their order. */
    private Body addHolders(Body completeBody, Iterable<String> majorityNames) {
        Set<String> names = Sets.newLinkedHashSet(majorityNames);
        names.add(config.name());
        peers.forEach(peer -> names.add(peer.getName()));
        return completeBody.toBuilder()
                .addAllHolders(Iterables.limit(names, config.replicaCount()))
                .build();
    }

    private CompletableFuture<PeerResponse> requestFetch(Peer peer, Body.Builder source) {
        return peer.call(
                Replicas.selectTrafficClass(transferClass.isLatencyCritical()),
                PeerRequest.newBuilder().setFetchBody(source).setTransferClass(transferClass.name()),
                Replicas.CHUNK_TIMEOUT.plusSeconds(body.getSizeBytes() / MIN_FETCH_BYTES_PER_SECOND));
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

    /** @param successListener receives the name of each server that has written the chunk */
    private CompletableFuture<Void> sendChunk(ByteBuf chunk, Body descriptor, Consumer<String> successListener) {
        WriteChunkRequest request = WriteChunkRequest.newBuilder()
                .setBody(descriptor)
                .setOffset(localWriter.getAppendedBytes())
                .setIsReplacement(transferClass == TransferClass.REPLACEMENT)
                .setIsLatencyCritical(transferClass.isLatencyCritical())
                .build();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        writes.add(localWriter
                .appendChunk(chunk.retain(), descriptor.getChecksum())
                .thenRun(() -> successListener.accept(config.name())));
        for (Peer peer : streamedPeers) {
            if (!failedPeers.contains(peer)) {
                writes.add(peer.call(
                                Replicas.selectTrafficClass(transferClass.isLatencyCritical()),
                                PeerRequest.newBuilder().setWriteChunk(request).setTransferClass(transferClass.name()),
                                chunk.retainedSlice(),
                                Replicas.CHUNK_TIMEOUT)
                        .thenRun(() -> successListener.accept(peer.getName()))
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
            return completedFuture(addHolders(
                    completeBody,
                    Iterables.concat(List.of(config.name()), Lists.transform(syncedPeers, Peer::getName))));
        }
        Peer candidate = candidates.poll();
        if (candidate == null) {
            String message = "Cannot store %d replicas: %s"
                    .formatted(streamedPeers.size() + 1, Lists.transform(errors, S3Error::getMessage));
            boolean isFull = errors.stream().anyMatch(error -> error.getStatus() == S3Error.INSUFFICIENT_STORAGE);
            return failedFuture(isFull ? S3Error.createStorageFull(message) : S3Error.createUnavailable(message));
        }
        return requestFetch(candidate, completeBody.toBuilder().addHolders(config.name()))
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
