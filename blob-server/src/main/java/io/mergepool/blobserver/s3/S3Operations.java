package io.mergepool.blobserver.s3;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.network.TransferBudget;
import io.mergepool.blobserver.raft.MetadataService;
import io.mergepool.blobserver.raft.ObjectIndex;
import io.mergepool.blobserver.replica.Replicas;
import io.mergepool.protocol.blob.DeleteCommand;
import io.mergepool.protocol.blob.ListQuery;
import io.mergepool.protocol.blob.MetadataRequest;
import io.mergepool.protocol.blob.MetadataResponse;
import io.mergepool.store.ObjectKeys;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Routes an authenticated request to its operation, and implements those that move no object body. Thread-safe. */
public final class S3Operations {
    /** Room for 1,000 keys of 1,024 bytes and their markup. */
    private static final int MAX_DELETE_REQUEST_BYTES = 2 << 20;

    private static final Set<String> LIST_PARAMETERS = Set.of(
            "list-type",
            "prefix",
            "start-after",
            "continuation-token",
            "max-keys",
            "encoding-type",
            "fetch-owner",
            "delimiter");

    private final String bucket;
    private final MetadataService metadata;
    private final ObjectIndex index;
    private final Replicas replicas;
    private final TransferBudget budget = new TransferBudget();

    public S3Operations(BlobServerConfig config, MetadataService metadata, ObjectIndex index, Replicas replicas) {
        this.bucket = config.bucket();
        this.metadata = metadata;
        this.index = index;
        this.replicas = replicas;
    }

    S3Operation createOperation(S3Request request, S3Exchange exchange) {
        if (!metadata.isCaughtUp()) {
            throw S3Error.createUnavailable("This server has not caught up with the others yet");
        }
        if (!request.bucket().equals(bucket)) {
            throw new S3Error(
                    404,
                    "NoSuchBucket",
                    "bucket=%s does not exist; this service has bucket=%s".formatted(request.bucket(), bucket));
        }
        return request.key().isEmpty()
                ? createBucketOperation(request, exchange)
                : createObjectOperation(request, exchange);
    }

    private S3Operation createBucketOperation(S3Request request, S3Exchange exchange) {
        if (request.method().equals(HttpMethod.HEAD)) {
            return _ -> metadata.isServing()
                    ? exchange.sendEmptyResponse(S3Exchange.createResponse(HttpResponseStatus.OK, 0))
                    : failedFuture(S3Error.createUnavailable("This server reaches no leader"));
        }
        if (request.method().equals(HttpMethod.GET)
                && request.getParameter("list-type", "").equals("2")) {
            checkParameters(request, LIST_PARAMETERS);
            return _ -> listObjects(request, exchange);
        }
        if (request.method().equals(HttpMethod.POST) && request.parameters().containsKey("delete")) {
            return createBatchDelete(request, exchange);
        }
        throw S3Error.createNotImplemented("%s on a bucket with parameters %s"
                .formatted(request.method(), request.parameters().keySet()));
    }

    private S3Operation createObjectOperation(S3Request request, S3Exchange exchange) {
        checkParameters(request, Set.of());
        return switch (request.method().name()) {
            case "PUT" -> {
                if (metadata.shouldRefuseUploads()) {
                    throw S3Error.createUnavailable("This server's disk does not sync");
                }
                yield new PutOperation(request, exchange, index.getClockMillis(), metadata, replicas, budget);
            }
            case "GET", "HEAD" -> new GetOperation(request, exchange, metadata, replicas, budget);
            case "DELETE" -> {
                if (request.headers().contains(HttpHeaderNames.IF_MATCH)) {
                    throw S3Error.createNotImplemented("conditional DELETE");
                }
                yield _ -> deleteKeys(List.of(request.key()))
                        .thenCompose(_ -> exchange.sendEmptyResponse(
                                S3Exchange.createResponse(HttpResponseStatus.NO_CONTENT, 0)));
            }
            default -> throw S3Error.createNotImplemented(request.method() + " on an object");
        };
    }

    /** An unknown parameter selects another S3 operation, such as UploadPart, and must not be ignored. */
    private static void checkParameters(S3Request request, Set<String> supportedNames) {
        for (String name : request.parameters().keySet()) {
            if (!supportedNames.contains(name) && !name.equals("x-id")) {
                throw S3Error.createNotImplemented("the parameter " + name);
            }
        }
    }

    private CompletableFuture<Void> listObjects(S3Request request, S3Exchange exchange) {
        if (!request.getParameter("delimiter", "").isEmpty()) {
            throw S3Error.createNotImplemented("listings with a delimiter");
        }
        ListQuery query;
        try {
            String token = request.getParameter("continuation-token", "");
            query = ListQuery.newBuilder()
                    .setPrefix(request.getParameter("prefix", ""))
                    .setStartAfter(
                            token.isEmpty()
                                    ? request.getParameter("start-after", "")
                                    : S3Xml.parseContinuationToken(token))
                    .setMaxKeyCount(Math.clamp(
                            Long.parseUnsignedLong(request.getParameter("max-keys", "1000")),
                            0,
                            ObjectKeys.MAX_KEYS_PER_REQUEST))
                    .build();
        } catch (IllegalArgumentException error) {
            throw S3Error.createInvalidArgument("Invalid max-keys or continuation-token: " + error.getMessage());
        }
        boolean isUrlEncoded = request.getParameter("encoding-type", "").equals("url");
        return metadata.execute(MetadataRequest.newBuilder().setList(query).build())
                .thenComposeAsync(
                        page -> exchange.sendXml(
                                HttpResponseStatus.OK, S3Xml.formatListing(bucket, query, page, isUrlEncoded)),
                        exchange.getEventLoop());
    }

    private S3Operation createBatchDelete(S3Request request, S3Exchange exchange) {
        if (request.getPayloadLength() > MAX_DELETE_REQUEST_BYTES) {
            throw new S3Error(
                    400,
                    "MaxMessageLengthExceeded",
                    "Expected at most %d bytes: contentLength=%d"
                            .formatted(MAX_DELETE_REQUEST_BYTES, request.getPayloadLength()));
        }
        Runnable reservation = budget.reserveMemory(request.getPayloadLength(), true);
        ByteArrayOutputStream xml = new ByteArrayOutputStream();
        return new S3Operation() {
            @Override
            public void acceptData(ByteBuf data) {
                xml.writeBytes(ByteBufUtil.getBytes(data));
            }

            @Override
            public CompletableFuture<Void> execute(int bodyChecksum) {
                S3Xml.DeleteRequest delete = S3Xml.parseDeleteRequest(xml.toByteArray());
                return deleteKeys(delete.keys())
                        .thenCompose(_ -> exchange.sendXml(HttpResponseStatus.OK, S3Xml.formatDeleteResult(delete)));
            }

            @Override
            public void close() {
                reservation.run();
            }
        };
    }

    private CompletableFuture<MetadataResponse> deleteKeys(List<String> keys) {
        return metadata.execute(MetadataRequest.newBuilder()
                .setDelete(DeleteCommand.newBuilder().addAllKeys(keys))
                .build());
    }
}
