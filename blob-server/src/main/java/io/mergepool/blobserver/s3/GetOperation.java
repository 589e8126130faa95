package io.mergepool.blobserver.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.disk.Chunks;
import io.mergepool.blobserver.network.TransferBudget;
import io.mergepool.blobserver.raft.MetadataService;
import io.mergepool.blobserver.raft.ObjectIndex;
import io.mergepool.blobserver.replica.Replicas;
import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.MetadataRequest;
import io.mergepool.protocol.blob.MetadataResponse.Outcome;
import io.mergepool.protocol.blob.ObjectRecord;
import io.mergepool.store.ObjectChecksums;
import io.mergepool.store.RangeHeader;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** GetObject and HeadObject. Every byte is verified before it is sent. */
final class GetOperation implements S3Operation {
    private record ByteRange(long startOffset, long endOffset, boolean isPartial) {}

    /** A body can be overwritten and freed between the lookup and the read. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    private final S3Request request;
    private final RangeHeader rangeHeader;
    private final S3Exchange exchange;
    private final MetadataService metadata;
    private final Replicas replicas;
    private final TransferBudget budget;

    GetOperation(
            S3Request request,
            S3Exchange exchange,
            MetadataService metadata,
            Replicas replicas,
            TransferBudget budget) {
        this.request = request;
        this.rangeHeader = RangeHeader.parseHeader(request.headers().get(HttpHeaderNames.RANGE, ""));
        this.exchange = exchange;
        this.metadata = metadata;
        this.replicas = replicas;
        this.budget = budget;
    }

    @Override
    public boolean isBulk() {
        return rangeHeader.isBulk();
    }

    @Override
    public CompletableFuture<Void> execute(int bodyChecksum) {
        return lookUpAndSend(1, null);
    }

    /** @param missingBody the body of the previous attempt, if none of its holders had a requested block */
    private CompletableFuture<Void> lookUpAndSend(int attemptNumber, @Nullable Body missingBody) {
        return metadata.execute(
                        MetadataRequest.newBuilder().setLookupKey(request.key()).build())
                .thenCompose(result -> {
                    if (result.getOutcome() == Outcome.NO_SUCH_KEY) {
                        throw S3Error.createNoSuchKey(request.key());
                    }
                    Body body = result.getObjects(0).getBody();
                    return sendObject(result.getObjects(0)).exceptionallyCompose(error -> {
                        boolean isMissing = S3Error.isMissingReplica(error);
                        String message = S3Error.convertError(error).getMessage();
                        if (isMissing && body.equals(missingBody)) {
                            // It was the current body before and after the previous read, so it had not been freed.
                            throw S3Error.createObjectDamaged(message);
                        }
                        if (exchange.isResponseStarted() || attemptNumber == MAX_ATTEMPT_COUNT) {
                            return failedFuture(isMissing ? S3Error.createUnavailable(message) : error);
                        }
                        return lookUpAndSend(attemptNumber + 1, isMissing ? body : null);
                    });
                });
    }

    private CompletableFuture<Void> sendObject(ObjectRecord object) {
        Body body = object.getBody();
        String etag = ObjectIndex.formatEtag(body.getId());
        if (!PutOperation.quoteEtag(request.headers().get(HttpHeaderNames.IF_MATCH, etag))
                .equals(etag)) {
            throw new S3Error(412, "PreconditionFailed", "If-Match does not hold: key=" + request.key());
        }
        ByteRange range = resolveRange(body.getSizeBytes());
        long length = range.endOffset() - range.startOffset();
        HttpResponse response = S3Exchange.createResponse(
                range.isPartial() ? HttpResponseStatus.PARTIAL_CONTENT : HttpResponseStatus.OK, length);
        response.headers()
                .set(HttpHeaderNames.ETAG, etag)
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_OCTET_STREAM)
                .set(HttpHeaderNames.LAST_MODIFIED, S3Exchange.formatDate(object.getModifiedEpochMillis()));
        if (range.isPartial()) {
            response.headers()
                    .set(
                            HttpHeaderNames.CONTENT_RANGE,
                            "bytes " + range.startOffset() + "-" + (range.endOffset() - 1) + "/" + body.getSizeBytes());
        } else if (request.headers().contains("x-amz-checksum-mode", "ENABLED", true)) {
            response.headers().set(ObjectChecksums.HEADER_NAME, ObjectChecksums.formatHeader(body.getChecksum()));
        }
        if (length == 0 || request.method().equals(HttpMethod.HEAD)) {
            return exchange.sendEmptyResponse(response);
        }
        Runnable reservation = budget.reserveMemory(length, !TransferClass.isLarge(length));
        // After the first chunk an error can only close the connection, so the client's repeat learns of a later block
        // first.
        return replicas.recheckLostBlock(body, range.startOffset(), range.endOffset())
                .thenCompose(_ -> {
                    CompletableFuture<Void> result = new CompletableFuture<>();
                    sendChunks(response, body, range.startOffset(), range.endOffset(), completedFuture(null), result);
                    return result;
                })
                .whenComplete((_, _) -> reservation.run());
    }

    /** Reads the chunk at {@code offset} while the socket is still accepting the previous one. */
    private void sendChunks(
            HttpResponse response,
            Body body,
            long offset,
            long endOffset,
            CompletableFuture<Void> previousSend,
            CompletableFuture<Void> result) {
        int length = Chunks.computeChunkLength(offset, endOffset);
        boolean isLast = offset + length == endOffset;
        ByteBuf cached = replicas.getCache().findRange(body.getId(), offset, length);
        // A cached chunk waits for the event loop, which bounds the recursion.
        var _ = (cached == null
                        ? replicas.readChunk(body, offset, length)
                        : CompletableFuture.supplyAsync(() -> cached, exchange.getEventLoop()))
                .thenCompose(chunk -> previousSend
                        .whenComplete((_, error) -> ReferenceCountUtil.release(error == null ? null : chunk))
                        .thenApply(_ -> chunk))
                .thenCompose(chunk -> {
                    CompletableFuture<Void> send = exchange.sendContent(response, chunk, isLast);
                    if (isLast) {
                        return send.thenRun(() -> result.complete(null));
                    }
                    sendChunks(response, body, offset + length, endOffset, send, result);
                    return completedFuture(null);
                })
                .whenComplete((_, error) -> {
                    if (error != null) {
                        result.completeExceptionally(error);
                    }
                });
    }

    private ByteRange resolveRange(long sizeBytes) {
        ByteRange wholeObject = new ByteRange(0, sizeBytes, false);
        Long first = rangeHeader.first();
        Long last = rangeHeader.last();
        ByteRange range;
        if (first != null && (last == null || last >= first)) {
            range = new ByteRange(first, last == null ? sizeBytes : Math.min(sizeBytes, last + 1), true);
        } else if (first == null && last != null) {
            range = new ByteRange(Math.max(0, sizeBytes - last), sizeBytes, true);
        } else {
            return wholeObject;
        }
        if (range.startOffset() >= sizeBytes) {
            throw new S3Error(
                    416,
                    "InvalidRange",
                    "Range is outside the object: range=%s, sizeBytes=%d".formatted(rangeHeader, sizeBytes));
        }
        return range;
    }
}
