package io.mergepool.blobserver.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.disk.Chunks;
import io.mergepool.blobserver.network.TransferBudget;
import io.mergepool.blobserver.raft.MetadataService;
import io.mergepool.blobserver.raft.ObjectIndex;
import io.mergepool.blobserver.replica.Replicas;
import io.mergepool.blobserver.replica.ReplicatedWrite;
import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.protocol.blob.MetadataRequest;
import io.mergepool.protocol.blob.MetadataResponse.Outcome;
import io.mergepool.protocol.blob.ObjectRecord;
import io.mergepool.protocol.blob.PutCommand;
import io.mergepool.store.ObjectChecksums;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.ReferenceCountUtil;
import java.security.SecureRandom;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** PutObject: makes the body durable on a majority of its replicas, then commits the key under the request's condition. */
final class PutOperation implements S3Operation {
    /** Amazon S3's limit for one PUT. */
    private static final long MAX_OBJECT_BYTES = 5L << 30;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final String key;
    private final S3Exchange exchange;
    private final MetadataService metadata;
    private final Replicas replicas;
    private final PutCommand.Builder command = PutCommand.newBuilder();
    private final BodyId bodyId;
    private final long sizeBytes;
    private final TransferClass transferClass;
    private final Runnable reservation;
    private final ReplicatedWrite write;
    private @Nullable ByteBuf chunk;
    private CompletableFuture<Void> chunkWrites = completedFuture(null);
    private long chunkOffset;
    private int inFlightChunkCount;
    private boolean isExecuted;

    PutOperation(
            S3Request request,
            S3Exchange exchange,
            long clockMillis,
            MetadataService metadata,
            Replicas replicas,
            TransferBudget budget) {
        this.key = request.key();
        this.exchange = exchange;
        this.metadata = metadata;
        this.replicas = replicas;
        this.sizeBytes = request.getPayloadLength();
        if (request.headers().contains("x-amz-copy-source")) {
            throw S3Error.createNotImplemented("CopyObject");
        }
        if (request.headers().contains("x-amz-server-side-encryption-aws-kms-key-id")) {
            throw S3Error.createNotImplemented("encryption with a KMS key");
        }
        if (sizeBytes < 0) {
            throw new S3Error(411, "MissingContentLength", "PUT needs Content-Length");
        }
        if (sizeBytes > MAX_OBJECT_BYTES) {
            throw new S3Error(
                    400,
                    "EntityTooLarge",
                    "Expected at most %d bytes: sizeBytes=%d".formatted(MAX_OBJECT_BYTES, sizeBytes));
        }
        parseCondition(request.headers());
        this.transferClass = TransferClass.classifyUpload(
                command.hasIfMatchEtag(),
                command.hasIfAbsent(),
                sizeBytes,
                TransferClass.findByName(request.headers().get(TransferClass.HEADER_NAME, ""))
                        .filter(Set.of(TransferClass.CRITICAL, TransferClass.MAINTENANCE)::contains)
                        .orElse(TransferClass.CONTROL));
        this.bodyId = BodyId.newBuilder()
                .setStartClockMillis(clockMillis)
                .setNonce(RANDOM.nextLong())
                .build();
        this.write = replicas.startWrite(bodyId, sizeBytes, transferClass);
        this.reservation = budget.reserveMemory(sizeBytes, transferClass.isLatencyCritical());
    }

    private void parseCondition(HttpHeaders headers) {
        String ifNoneMatch = headers.get(HttpHeaderNames.IF_NONE_MATCH);
        String ifMatch = headers.get(HttpHeaderNames.IF_MATCH);
        if (ifNoneMatch != null && (ifMatch != null || !ifNoneMatch.equals("*"))) {
            throw S3Error.createNotImplemented("If-None-Match with an ETag or together with If-Match");
        }
        if (ifNoneMatch != null) {
            command.setIfAbsent(true);
        } else if (ifMatch != null) {
            command.setIfMatchEtag(quoteEtag(ifMatch));
        }
    }

    /** S3 accepts an ETag with or without its quotes. */
    static String quoteEtag(String etag) {
        return etag.startsWith("\"") ? etag : "\"" + etag + "\"";
    }

    @Override
    public boolean isBulk() {
        return transferClass == TransferClass.BULK;
    }

    @Override
    public void acceptData(ByteBuf data) {
        while (data.isReadable()) {
            int chunkLength = Chunks.computeChunkLength(chunkOffset, sizeBytes);
            if (chunk == null) {
                chunk = Chunks.allocateChunk(chunkLength);
            }
            chunk.writeBytes(data, Math.min(data.readableBytes(), chunkLength - chunk.writerIndex()));
            // The last chunk waits for execute, so that no replica is completed from an unverified body.
            if (chunk.writerIndex() == chunkLength && chunkOffset + chunkLength < sizeBytes) {
                appendChunk(chunk);
                chunk = null;
                chunkOffset += chunkLength;
            }
        }
    }

    /** A failed write also fails the last chunk, which reports the error. */
    private void appendChunk(ByteBuf fullChunk) {
        cacheChunk(fullChunk);
        updateInFlightCount(1);
        CompletableFuture<Void> chunkWrite = write.appendChunk(fullChunk);
        chunkWrites = CompletableFuture.allOf(chunkWrites, chunkWrite);
        var _ = chunkWrite.whenCompleteAsync((_, _) -> updateInFlightCount(-1), exchange.getEventLoop());
    }

    /** WAL objects and manifests, the conditional writes, are rarely read. */
    private void cacheChunk(ByteBuf fullChunk) {
        if (!command.hasIfAbsent() && !command.hasIfMatchEtag()) {
            replicas.getCache().addChunk(bodyId, chunkOffset, fullChunk);
        }
    }

    private void updateInFlightCount(int change) {
        inFlightChunkCount += change;
        exchange.setReading(inFlightChunkCount < TransferBudget.MAX_CHUNKS_PER_TRANSFER - 1);
    }

    @Override
    public CompletableFuture<Void> execute(int bodyChecksum) {
        isExecuted = true;
        if (chunk != null) {
            cacheChunk(chunk);
        }
        CompletableFuture<Body> durableBody = chunk == null
                ? completedFuture(Body.newBuilder()
                        .setId(bodyId)
                        .setChecksum(bodyChecksum)
                        .build())
                : write.finish(chunk, bodyChecksum);
        // Replicas of a refused upload would hold their space until the upload timeout, and could fill the disks.
        Runnable release = () -> replicas.releaseBody(bodyId);
        return durableBody
                .whenComplete((_, error) -> {
                    if (error != null) {
                        release.run();
                    }
                })
                .thenCompose(body -> metadata.execute(
                        MetadataRequest.newBuilder()
                                .setPut(command.setObject(ObjectRecord.newBuilder()
                                        .setKey(key)
                                        .setBody(body)
                                        .setModifiedEpochMillis(System.currentTimeMillis())))
                                .build(),
                        release))
                .thenCompose(result -> sendResponse(result.getOutcome(), bodyChecksum));
    }

    private CompletableFuture<Void> sendResponse(Outcome outcome, int checksum) {
        switch (outcome) {
            case SUCCEEDED -> {}
            case PRECONDITION_FAILED ->
                throw new S3Error(412, "PreconditionFailed", "The condition does not hold: key=" + key);
            case NO_SUCH_KEY -> throw S3Error.createNoSuchKey(key);
            default -> throw new S3Error(400, "RequestTimeout", "The upload took too long: key=" + key);
        }
        HttpResponse response = S3Exchange.createResponse(HttpResponseStatus.OK, 0);
        response.headers()
                .set(HttpHeaderNames.ETAG, ObjectIndex.formatEtag(bodyId))
                .set(ObjectChecksums.HEADER_NAME, ObjectChecksums.formatHeader(checksum));
        return exchange.sendEmptyResponse(response);
    }

    @Override
    public void close() {
        if (!isExecuted) {
            ReferenceCountUtil.release(chunk);
            write.abort();
            replicas.getCache().removeBody(bodyId);
        }
        // The chunks of an aborted upload stay in memory until a slow disk or peer has taken them.
        var _ = chunkWrites.whenComplete((_, _) -> reservation.run());
    }
}
