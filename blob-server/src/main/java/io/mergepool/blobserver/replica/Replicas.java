package io.mergepool.blobserver.replica;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.disk.BodyStore;
import io.mergepool.blobserver.disk.BodyWriter;
import io.mergepool.blobserver.disk.ChunkCache;
import io.mergepool.blobserver.disk.Chunks;
import io.mergepool.blobserver.network.Peer;
import io.mergepool.blobserver.network.Peer.TrafficClass;
import io.mergepool.blobserver.network.PeerConnection.Reply;
import io.mergepool.blobserver.network.Peers;
import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.ReadChunkRequest;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads, writes and copies bodies across servers. Thread-safe. */
public final class Replicas {
    static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(10);
    private static final int CRITICAL_CALLS_PER_RANK = 4;
    private static final int MAX_LOST_BLOCK_COUNT = 1024;

    private final BlobServerConfig config;
    private final BodyStore bodies;
    private final ChunkCache cache;
    private final Peers peers;
    private final List<Peer> successors;

    /** The offset of the last block of a body that no holder had intact. */
    private final Cache<BodyId, Long> lostBlockOffsets =
            CacheBuilder.newBuilder().maximumSize(MAX_LOST_BLOCK_COUNT).build();

    public Replicas(BlobServerConfig config, BodyStore bodies, ChunkCache cache, Peers peers) {
        this.cache = cache;
        this.config = config;
        this.bodies = bodies;
        this.peers = peers;
        this.successors = new ArrayList<>(peers.getPeers());
        Collections.rotate(successors, -config.getServerNames().indexOf(config.name()));
    }

    static TrafficClass selectTrafficClass(boolean isLatencyCritical) {
        return isLatencyCritical ? TrafficClass.CRITICAL_BODY : TrafficClass.BULK_BODY;
    }

    /**
     * Replicates to the responsive peers with the fewest calls in flight, which avoids a slow one. A latency-critical
     * body also avoids a peer with slow heartbeats. Among equals the next server by name is preferred, so that
     * simultaneous bodies share one system call and one sync.
     */
    public ReplicatedWrite startWrite(BodyId id, long sizeBytes, TransferClass transferClass) {
        // Each entry is a peer's rank times the peer count, plus its index.
        long[] entries = new long[successors.size()];
        Arrays.setAll(
                entries,
                index -> (long) rankPeer(successors.get(index), id, transferClass.isLatencyCritical()) * entries.length
                        + index);
        Arrays.sort(entries);
        List<Peer> ranked = new ArrayList<>(entries.length);
        for (long entry : entries) {
            ranked.add(successors.get((int) (entry % entries.length)));
        }
        return new ReplicatedWrite(
                config,
                Body.newBuilder().setId(id).setSizeBytes(sizeBytes).build(),
                transferClass,
                // A client sends the reads of a key to the server that received it.
                bodies.createWriter(id, sizeBytes, transferClass, /* expectsReads= */ true),
                ranked);
    }

    private int rankPeer(Peer peer, BodyId id, boolean isLatencyCritical) {
        if (!peer.isResponsive()) {
            return Integer.MAX_VALUE;
        }
        if (peer.hasStalledWrite()) {
            return Integer.MAX_VALUE - 1;
        }
        if (!peer.getSlowStart().acceptsRequest((int) id.getNonce()) || (isLatencyCritical && peers.isSlow(peer))) {
            return Integer.MAX_VALUE - 2;
        }
        return peer.getCallCount(selectTrafficClass(isLatencyCritical))
                / (isLatencyCritical ? CRITICAL_CALLS_PER_RANK : 1);
    }

    /**
     * Frees the replicas of a body that will never be committed. A peer that misses the message frees its replica after
     * the upload timeout.
     */
    public void releaseBody(BodyId id) {
        cache.removeBody(id);
        bodies.releaseBody(id);
        for (Peer peer : peers.getPeers()) {
            var _ = peer.call(
                    TrafficClass.CRITICAL_BODY, PeerRequest.newBuilder().setReleaseBody(id), CHUNK_TIMEOUT);
        }
    }

    public ChunkCache getCache() {
        return cache;
    }

    /**
     * Returns verified bytes from this server or else from another holder. The caller releases them. The error is a {@linkplain
     * S3Error#isMissingReplica missing replica} only if every holder has answered so.
     */
    public CompletableFuture<ByteBuf> readChunk(Body body, long offset, int length) {
        int blockBytes = BodyStore.computeBlockBytes(body.getSizeBytes());
        return offset % blockBytes + length <= blockBytes
                ? readBlock(body, offset, length)
                : readFromOneHolder(body, offset, length)
                        .exceptionallyCompose(_ -> readBlocks(body, offset, length, blockBytes));
    }

    /** Fails like {@link #readChunk} if an earlier read found a lost block in the range, and that block is still unreadable. */
    public CompletableFuture<Void> recheckLostBlock(Body body, long startOffset, long endOffset) {
        Long offset = lostBlockOffsets.getIfPresent(body.getId());
        return offset == null
                        || offset >= endOffset
                        || offset + BodyStore.computeBlockBytes(body.getSizeBytes()) <= startOffset
                ? CompletableFuture.completedFuture(null)
                : readBlock(body, offset, 1).thenAccept(ByteBuf::release);
    }

    private CompletableFuture<ByteBuf> readBlock(Body body, long offset, int length) {
        return readFromOneHolder(body, offset, length).whenComplete((_, error) -> {
            if (error != null && S3Error.isMissingReplica(error)) {
                lostBlockOffsets.put(body.getId(), offset - offset % BodyStore.computeBlockBytes(body.getSizeBytes()));
            }
        });
    }

    /** Every holder may have another of the blocks damaged. */
    private CompletableFuture<ByteBuf> readBlocks(Body body, long offset, int length, int blockBytes) {
        ByteBuf chunk = Chunks.allocateChunk(length);
        CompletableFuture<ByteBuf> result = CompletableFuture.completedFuture(chunk);
        for (long start = offset; start < offset + length; start += blockBytes - start % blockBytes) {
            long blockOffset = start;
            int blockLength = (int) Math.min(offset + length - start, blockBytes - start % blockBytes);
            result = result.thenCompose(_ -> readBlock(body, blockOffset, blockLength))
                    .thenApply(block -> {
                        chunk.writeBytes(block);
                        block.release();
                        return chunk;
                    });
        }
        return result.whenComplete((_, error) -> {
            if (error != null) {
                chunk.release();
            }
        });
    }

    private CompletableFuture<ByteBuf> readFromOneHolder(Body body, long offset, int length) {
        CompletableFuture<ByteBuf> result = bodies.readChunk(body.getId(), offset, length);
        for (String holder : body.getHoldersList()) {
            if (!holder.equals(config.name())) {
                result = result.exceptionallyCompose(
                        earlierError -> readFromPeer(peers.getPeer(holder), body, offset, length)
                                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                                        S3Error.isMissingReplica(earlierError) ? error : earlierError)));
            }
        }
        return result;
    }

    private static CompletableFuture<ByteBuf> readFromPeer(Peer peer, Body body, long offset, int length) {
        ReadChunkRequest.Builder read =
                ReadChunkRequest.newBuilder().setBody(body).setOffset(offset).setLength(length);
        return peer.call(
                        selectTrafficClass(!TransferClass.isLarge(length)),
                        PeerRequest.newBuilder().setReadChunk(read),
                        Unpooled.EMPTY_BUFFER,
                        CHUNK_TIMEOUT)
                .thenApply(Reply::payload);
    }

    /** Writes a new replica from whichever holder has each chunk intact. Completes once the local replica is durable. */
    public CompletableFuture<Void> fetchBody(Body body, TransferClass transferClass) {
        BodyWriter writer = bodies.createWriter(body.getId(), body.getSizeBytes(), transferClass);
        CompletableFuture<Void> result = new CompletableFuture<>();
        fetchRemainingChunks(body, writer, result);
        return result;
    }

    private void fetchRemainingChunks(Body body, BodyWriter writer, CompletableFuture<Void> result) {
        long offset = writer.getAppendedBytes();
        if (offset == body.getSizeBytes()) {
            result.complete(null);
            return;
        }
        var _ = readChunk(body, offset, Chunks.computeChunkLength(offset, body.getSizeBytes()))
                .thenCompose(chunk -> writer.appendChunk(Chunks.alignChunk(chunk), body.getChecksum()))
                .whenComplete((_, error) -> {
                    if (error == null) {
                        fetchRemainingChunks(body, writer, result);
                    } else {
                        writer.abort();
                        result.completeExceptionally(error);
                    }
                });
    }
}
