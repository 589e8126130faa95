package io.mergepool.blobserver;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.mergepool.blobserver.disk.BodyStore;
import io.mergepool.blobserver.disk.BodyWriter;
import io.mergepool.blobserver.network.FrameHandler;
import io.mergepool.blobserver.network.Membership;
import io.mergepool.blobserver.network.Network;
import io.mergepool.blobserver.network.PeerConnection.Reply;
import io.mergepool.blobserver.raft.MetadataService;
import io.mergepool.blobserver.raft.RaftMember;
import io.mergepool.blobserver.replica.Replicas;
import io.mergepool.common.Secrets;
import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.protocol.blob.PeerHandshake;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.PeerResponse;
import io.mergepool.protocol.blob.ReadChunkRequest;
import io.mergepool.protocol.blob.WriteChunkRequest;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves one incoming connection from another server, on its event loop. */
final class PeerHandler extends FrameHandler<PeerRequest> {
    private static final int MAX_HANDSHAKE_BYTES = 16 * 1024;
    private static final int HANDSHAKE_TIMEOUT_SECONDS = 10;
    private static final PeerResponse EMPTY_RESPONSE = PeerResponse.getDefaultInstance();

    private final Network network;
    private final Secrets secrets;
    /** Without the secret. */
    private final PeerHandshake expectedHandshake;

    private final Membership membership;
    private final RaftMember raft;
    private final MetadataService metadata;
    private final BodyStore bodies;
    private final Replicas replicas;
    private final Map<BodyId, BodyWriter> writers = new HashMap<>();
    private volatile boolean isAuthenticated;
    private boolean hasReceivedRequest;
    /** The requests that have arrived while the connection moves to another event loop, or null if it does not. */
    private @Nullable List<Runnable> deferredRequests;

    PeerHandler(
            Network network,
            Secrets secrets,
            PeerHandshake expectedHandshake,
            Membership membership,
            RaftMember raft,
            MetadataService metadata,
            BodyStore bodies,
            Replicas replicas) {
        super(PeerRequest.parser());
        this.expectedHandshake = expectedHandshake;
        this.network = network;
        this.secrets = secrets;
        this.membership = membership;
        this.raft = raft;
        this.metadata = metadata;
        this.bodies = bodies;
        this.replicas = replicas;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        super.handlerAdded(context);
        Runnable closeIfUnauthenticated = () -> {
            if (!isAuthenticated) {
                var _ = context.close();
            }
        };
        var _ = context.executor().schedule(closeIfUnauthenticated, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public int getMaxFrameBytes() {
        return isAuthenticated ? MAX_MESSAGE_BYTES : MAX_HANDSHAKE_BYTES;
    }

    @Override
    public void handleFrame(ChannelHandlerContext context, PeerRequest request, ByteBuf payload) {
        if (!isAuthenticated) {
            payload.release();
            authenticate(context, request.getHandshake());
            return;
        }
        // A connection carries one traffic class, and no response is pending before its first request.
        boolean mustMove = !hasReceivedRequest && isBulk(request);
        hasReceivedRequest = true;
        if (mustMove) {
            deferredRequests = new ArrayList<>();
        }
        if (deferredRequests == null) {
            handleRequest(context, request, payload);
        } else {
            deferredRequests.add(() -> handleRequest(context, request, payload));
        }
        if (mustMove) {
            network.assignEventLoop(context.channel(), true, () -> handleDeferredRequests(context));
        }
    }

    private static boolean isBulk(PeerRequest request) {
        return request.hasWriteChunk()
                ? !request.getWriteChunk().getIsLatencyCritical()
                : TransferClass.isLarge(request.getReadChunk().getLength());
    }

    private void handleDeferredRequests(ChannelHandlerContext context) {
        requireNonNull(deferredRequests).forEach(Runnable::run);
        deferredRequests = null;
        if (!context.channel().isActive()) {
            abortWriters();
        }
    }

    private void handleRequest(ChannelHandlerContext context, PeerRequest request, ByteBuf payload) {
        try {
            var _ = executeRequest(request, payload).whenComplete((reply, error) -> {
                PeerResponse.Builder response =
                        error == null ? reply.response().toBuilder() : createErrorResponse(S3Error.convertError(error));
                sendFrame(
                        context.channel(),
                        response.setCallId(request.getCallId()).build(),
                        error == null ? reply.payload() : Unpooled.EMPTY_BUFFER);
            });
        } finally {
            payload.release();
        }
    }

    private void authenticate(ChannelHandlerContext context, PeerHandshake handshake) {
        String problem;
        if (!secrets.acceptsClusterSecret(handshake.getClusterSecret())) {
            problem = "cluster_secret differs";
        } else if (!handshake.toBuilder().clearClusterSecret().build().equals(expectedHandshake)) {
            problem = "--peer differs: this address has name=%s, servers=%s"
                    .formatted(expectedHandshake.getTargetName(), expectedHandshake.getServerNamesList());
        } else {
            isAuthenticated = true;
            return;
        }
        sendFrame(
                context.channel(),
                createErrorResponse(new S3Error(403, "AccessDenied", problem)).build(),
                Unpooled.EMPTY_BUFFER);
        var _ = context.close();
    }

    private CompletableFuture<Reply> executeRequest(PeerRequest request, ByteBuf payload) {
        Optional<String> refusal = membership.findRefusal(request.getSenderIdentity());
        // A caller with an identity needs this server's to join, and checks it before it uses the status.
        if (refusal.isPresent() && !(request.hasGetStatus() && request.hasSenderIdentity())) {
            return failedFuture(S3Error.createUnavailable(refusal.get()));
        }
        if ((request.hasWriteChunk() || request.hasFetchBody()) && !metadata.canStoreBodies()) {
            return failedFuture(S3Error.createUnavailable("The server has not yet verified that bodies/ is mounted"));
        }
        if (request.hasReadChunk()) {
            ReadChunkRequest read = request.getReadChunk();
            return bodies.readChunk(read.getBody().getId(), read.getOffset(), read.getLength())
                    .thenApply(chunk -> new Reply(EMPTY_RESPONSE, chunk));
        }
        CompletableFuture<PeerResponse> response = switch (request.getOperationCase()) {
            case GET_STATUS ->
                completedFuture(membership
                        .answerHeartbeat(request)
                        .setStatus(raft.getStatus())
                        .build());
            case METADATA ->
                metadata.executeAsLeader(request.getMetadata())
                        .thenApply(result ->
                                PeerResponse.newBuilder().setMetadata(result).build());
            case WRITE_CHUNK ->
                writeChunk(request.getWriteChunk(), getTransferClass(request), payload)
                        .thenApply(_ -> EMPTY_RESPONSE);
            case ABORT_WRITE -> {
                Optional.ofNullable(writers.remove(request.getAbortWrite())).ifPresent(BodyWriter::abort);
                yield completedFuture(EMPTY_RESPONSE);
            }
            case RELEASE_BODY -> {
                bodies.releaseBody(request.getReleaseBody());
                yield completedFuture(EMPTY_RESPONSE);
            }
            case FETCH_BODY ->
                replicas.fetchBody(request.getFetchBody(), getTransferClass(request))
                        .thenApply(_ -> EMPTY_RESPONSE);
            case REQUEST_VOTE, APPEND_ENTRIES, INSTALL_SNAPSHOT ->
                raft.handleRequest(request)
                        .thenApply(reply ->
                                PeerResponse.newBuilder().setRaftReply(reply).build());
            default -> failedFuture(S3Error.createNotImplemented("operation=" + request.getOperationCase()));
        };
        return response.thenApply(message -> new Reply(message, Unpooled.EMPTY_BUFFER));
    }

    /** Derives the class from the request's other fields if an earlier release has sent it. */
    private static TransferClass getTransferClass(PeerRequest request) {
        WriteChunkRequest write = request.getWriteChunk();
        Body body = request.hasFetchBody() ? request.getFetchBody() : write.getBody();
        return TransferClass.findByName(request.getTransferClass())
                .orElseGet(() -> TransferClass.classifyUpload(
                        write.getIsReplacement(), write.getIsLatencyCritical(), body.getSizeBytes()));
    }

    private CompletableFuture<Void> writeChunk(WriteChunkRequest request, TransferClass transferClass, ByteBuf chunk) {
        Body body = request.getBody();
        BodyWriter writer = request.getOffset() == 0
                ? bodies.createWriter(body.getId(), body.getSizeBytes(), transferClass)
                : writers.remove(body.getId());
        if (writer == null) {
            return failedFuture(S3Error.createUnavailable(
                    "The chunks before offset=%d used another connection".formatted(request.getOffset())));
        }
        CompletableFuture<Void> write = writer.appendChunk(chunk.retain(), body.getChecksum());
        if (writer.getAppendedBytes() < body.getSizeBytes()) {
            writers.put(body.getId(), writer);
        }
        return write;
    }

    private static PeerResponse.Builder createErrorResponse(S3Error error) {
        return PeerResponse.newBuilder().setErrorStatus(error.getStatus()).setErrorMessage(error.getMessage());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        super.channelInactive(context);
        abortWriters();
    }

    private void abortWriters() {
        writers.values().forEach(BodyWriter::abort);
        writers.clear();
    }
}
