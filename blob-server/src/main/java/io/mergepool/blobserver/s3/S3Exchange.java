package io.mergepool.blobserver.s3;

import io.mergepool.blobserver.S3Error;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Sends the response to one request. Thread-safe, as long as calls do not overlap. */
final class S3Exchange {
    private final ChannelHandlerContext context;
    private final String operationName;
    private final boolean isKeepAliveRequested;
    private final S3Metrics metrics;
    private final long startNanos = System.nanoTime();
    private volatile boolean isKeepAlive;
    private volatile boolean isRequestComplete;
    private volatile boolean isResponseStarted;
    private volatile boolean isResponseComplete;
    private volatile @Nullable ChannelFuture lastWrite;

    S3Exchange(ChannelHandlerContext context, HttpRequest request, S3Metrics metrics) {
        this.context = context;
        this.operationName = S3Metrics.getOperationName(request);
        this.isKeepAliveRequested =
                HttpUtil.isKeepAlive(request) && request.decoderResult().isSuccess();
        this.metrics = metrics;
    }

    static HttpResponse createResponse(HttpResponseStatus status, long contentLength) {
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
        HttpUtil.setContentLength(response, contentLength);
        return response;
    }

    static String formatDate(long epochMillis) {
        return DateFormatter.format(Date.from(Instant.ofEpochMilli(epochMillis)));
    }

    /** Call it once the request is authenticated. Otherwise the response closes the connection. */
    void allowKeepAlive() {
        isKeepAlive = isKeepAliveRequested;
    }

    Executor getEventLoop() {
        return context.executor();
    }

    /** Stops or resumes reading the request's body. */
    void setReading(boolean isReading) {
        if (!isRequestComplete) {
            context.channel().config().setAutoRead(isReading);
        }
    }

    /** Makes {@link #setReading} ineffective, so that its late callers do not use a channel that changes event loops. */
    void completeRequest() {
        setReading(true);
        isRequestComplete = true;
    }

    CompletableFuture<Void> sendEmptyResponse(HttpResponse response) {
        return sendContent(response, Unpooled.EMPTY_BUFFER, true);
    }

    CompletableFuture<Void> sendXml(HttpResponseStatus status, String xml) {
        byte[] bytes = xml.getBytes(StandardCharsets.UTF_8);
        HttpResponse response = createResponse(status, bytes.length);
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_XML);
        return sendContent(response, Unpooled.wrappedBuffer(bytes), true);
    }

    /** Sends the error, or closes the connection if part of another response has been sent. */
    CompletableFuture<Void> sendError(S3Error error) {
        if (isResponseStarted) {
            return convertFuture(context.close());
        }
        return sendXml(HttpResponseStatus.valueOf(error.getStatus()), S3Xml.formatError(error));
    }

    /**
     * Sends and releases {@code content}, preceded by {@code response} on the first call. Completes once the socket has
     * accepted it.
     */
    CompletableFuture<Void> sendContent(HttpResponse response, ByteBuf content, boolean isLast) {
        metrics.recordSentBytes(content.readableBytes());
        if (!isResponseStarted) {
            isResponseStarted = true;
            metrics.recordRequest(operationName, response.status(), System.nanoTime() - startNanos);
            response.headers().set(HttpHeaderNames.DATE, formatDate(System.currentTimeMillis()));
            HttpUtil.setKeepAlive(response, isKeepAlive);
            var _ = context.write(response, context.voidPromise());
        }
        isResponseComplete = isLast;
        ChannelFuture write =
                context.writeAndFlush(isLast ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content));
        if (isLast) {
            lastWrite = write;
        }
        return convertFuture(isLast && !isKeepAlive ? write.addListener(ChannelFutureListener.CLOSE) : write);
    }

    boolean isResponseStarted() {
        return isResponseStarted;
    }

    boolean isResponseComplete() {
        return isResponseComplete;
    }

    /** Returns whether the socket has accepted the whole response. */
    boolean isResponseSent() {
        ChannelFuture write = lastWrite;
        return write != null && write.isDone();
    }

    private static CompletableFuture<Void> convertFuture(ChannelFuture future) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        future.addListener(completed -> {
            if (completed.isSuccess()) {
                result.complete(null);
            } else {
                result.completeExceptionally(S3Error.createUnavailable("The client has disconnected"));
            }
        });
        return result;
    }
}
