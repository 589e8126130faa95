package io.mergepool.blobserver.s3;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.disk.Chunks;
import io.mergepool.blobserver.network.Network;
import io.mergepool.common.StoreLatency;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one client connection on its event loop, one request at a time. */
public final class S3Connection extends ChannelInboundHandlerAdapter {
    /** A request whose body is still arriving. After an error the rest of the body is discarded. */
    private record IncomingRequest(S3Operation operation, PayloadDecoder decoder) {}

    private static final Logger LOG = LoggerFactory.getLogger(S3Connection.class);
    /** A stalled transfer holds buffer memory until this timeout. */
    private static final int IDLE_TIMEOUT_SECONDS = 90;
    /** Between requests the limit exceeds the store client's 5 to 10 minutes, so that the client closes first. */
    private static final int MAX_IDLE_TIMEOUT_COUNT = 8;

    private static final int MAX_HEAD_BYTES = 16 * 1024;

    private final Network network;
    private final SignatureVerifier verifier;
    private final S3Operations operations;
    private final S3Metrics metrics;
    private final StoreLatency addedLatency;
    private @Nullable S3Exchange exchange;
    private @Nullable IncomingRequest incoming;
    private @Nullable S3Error rejection;
    private int idleTimeoutCount;

    private S3Connection(
            Network network,
            SignatureVerifier verifier,
            S3Operations operations,
            S3Metrics metrics,
            StoreLatency addedLatency) {
        this.network = network;
        this.verifier = verifier;
        this.operations = operations;
        this.metrics = metrics;
        this.addedLatency = addedLatency;
    }

    public static void addHandlers(
            ChannelPipeline pipeline,
            Network network,
            SignatureVerifier verifier,
            S3Operations operations,
            S3Metrics metrics,
            StoreLatency addedLatency) {
        pipeline.addLast(
                new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                new HttpServerCodec(new HttpDecoderConfig()
                        .setMaxInitialLineLength(MAX_HEAD_BYTES)
                        .setMaxHeaderSize(MAX_HEAD_BYTES)
                        .setMaxChunkSize(Chunks.MAX_CHUNK_BYTES)),
                new S3Connection(network, verifier, operations, metrics, addedLatency));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!context.channel().isOpen()) {
            // The decoder still delivers the rest of what it has read.
            ReferenceCountUtil.release(message);
            return;
        }
        try {
            if (message instanceof HttpRequest request) {
                beginRequest(context, request);
            }
            if (message instanceof HttpContent content && incoming != null) {
                metrics.recordReceivedBytes(content.content().readableBytes());
                incoming.decoder().decode(content.content());
                if (message instanceof LastHttpContent) {
                    executeRequest(context, incoming);
                }
            }
        } catch (S3Error error) {
            discardIncomingRequest();
            rejection = error;
        } finally {
            ReferenceCountUtil.release(message);
        }
        // A client reads the response only after it has sent the whole body, unless it awaits 100 Continue.
        boolean isAwaitingContinue = message instanceof HttpRequest request && HttpUtil.is100ContinueExpected(request);
        // After a malformed head the decoder delivers nothing more.
        boolean mustClose = isAwaitingContinue
                || (message instanceof HttpRequest head && head.decoderResult().isFailure());
        if (rejection != null && (message instanceof LastHttpContent || mustClose)) {
            var _ = requireNonNull(exchange).sendError(rejection).whenComplete((_, _) -> {
                if (mustClose) {
                    var _ = context.close();
                }
            });
            rejection = null;
        } else if (isAwaitingContinue) {
            var _ = context.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void beginRequest(ChannelHandlerContext context, HttpRequest httpRequest) {
        // A client that does not read its responses would make them accumulate.
        if (exchange != null
                && (!exchange.isResponseComplete() || !context.channel().isWritable())) {
            throw new IllegalStateException("HTTP pipelining is not supported");
        }
        exchange = new S3Exchange(context, httpRequest, metrics);
        S3Request request = S3Request.parse(httpRequest);
        SignatureVerifier.Signature signature = verifier.verifyRequest(request);
        exchange.allowKeepAlive();
        PayloadDecoder decoder = new PayloadDecoder(
                request, signature, data -> requireNonNull(incoming).operation().acceptData(data));
        incoming = new IncomingRequest(operations.createOperation(request, exchange), decoder);
    }

    private void executeRequest(ChannelHandlerContext context, IncomingRequest request) {
        int checksum = request.decoder().finish();
        incoming = null;
        S3Exchange currentExchange = requireNonNull(exchange);
        currentExchange.completeRequest();
        Runnable execution = () -> {
            var _ = completedFuture(checksum)
                    .thenCompose(request.operation()::execute)
                    .whenComplete((_, error) -> {
                        request.operation().close();
                        if (error != null) {
                            S3Error s3Error = S3Error.convertError(error);
                            if (s3Error.getStatus() == HttpResponseStatus.INTERNAL_SERVER_ERROR.code()) {
                                LOG.warn("A request failed", error);
                            }
                            var _ = currentExchange.sendError(s3Error);
                        }
                    });
        };
        // The client now waits for the response, so the connection is idle. Its next request is likely to be similar.
        network.assignEventLoop(context.channel(), request.operation().isBulk(), () -> {
            long delayNanos = addedLatency.drawNanos(ThreadLocalRandom.current());
            if (delayNanos == 0) {
                execution.run();
            } else {
                var _ = context.executor().schedule(execution, delayNanos, TimeUnit.NANOSECONDS);
            }
        });
    }

    private void discardIncomingRequest() {
        if (incoming != null) {
            incoming.operation().close();
            incoming = null;
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        discardIncomingRequest();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            idleTimeoutCount = idle.isFirst() ? 1 : idleTimeoutCount + 1;
            if (exchange == null || !exchange.isResponseSent() || idleTimeoutCount == MAX_IDLE_TIMEOUT_COUNT) {
                var _ = context.close();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (!(error instanceof IOException)) {
            LOG.warn(
                    "Closing a client connection: address={}, cause={}",
                    context.channel().remoteAddress(),
                    error.toString());
        }
        var _ = context.close();
    }
}
