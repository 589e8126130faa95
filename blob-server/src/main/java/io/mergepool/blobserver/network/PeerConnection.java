package io.mergepool.blobserver.network;

import com.google.common.net.HostAndPort;
import io.mergepool.blobserver.S3Error;
import io.mergepool.protocol.blob.PeerHandshake;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.PeerResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** One outgoing connection, on which any number of calls may be in flight. Thread-safe. */
public final class PeerConnection extends FrameHandler<PeerResponse> {
    /** The receiver releases {@code payload}. */
    public record Reply(PeerResponse response, ByteBuf payload) {}

    private record Call(CompletableFuture<Reply> reply, long deadlineNanos) {}

    private final String peerName;
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private final AtomicLong lastCallId = new AtomicLong();
    private final Queue<Runnable> queuedSends = new ArrayDeque<>();
    private final Channel channel;
    private boolean isHandshakeSent;
    private final CompletableFuture<String> closeCause = new CompletableFuture<>();

    private PeerConnection(Network network, HostAndPort address, boolean isBulk, PeerHandshake handshake) {
        super(PeerResponse.parser());
        this.peerName = handshake.getTargetName();
        ChannelFuture connecting = network.connect(address, isBulk, pipeline -> pipeline.addLast(this));
        this.channel = connecting.channel();
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                sendFrame(
                        channel,
                        PeerRequest.newBuilder().setHandshake(handshake).build(),
                        Unpooled.EMPTY_BUFFER);
            } else {
                close(String.valueOf(result.cause().getMessage()));
            }
            sendQueuedFrames();
        });
    }

    static PeerConnection open(Network network, HostAndPort address, boolean isBulk, PeerHandshake handshake) {
        return new PeerConnection(network, address, isBulk, handshake);
    }

    /** Sends {@code request} and releases {@code payload}. Calls from one thread arrive in order. */
    CompletableFuture<Reply> call(PeerRequest.Builder request, ByteBuf payload, Duration timeout) {
        long callId = lastCallId.incrementAndGet();
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        calls.put(callId, new Call(reply, System.nanoTime() + timeout.toNanos()));
        PeerRequest message = request.setCallId(callId).build();
        sendAfterHandshake(() -> sendFrame(channel, message, payload));
        if (isClosed()) {
            failCalls();
        }
        return reply;
    }

    private void sendAfterHandshake(Runnable send) {
        synchronized (queuedSends) {
            if (!isHandshakeSent) {
                queuedSends.add(send);
                return;
            }
        }
        send.run();
    }

    private void sendQueuedFrames() {
        synchronized (queuedSends) {
            for (Runnable send = queuedSends.poll(); send != null; send = queuedSends.poll()) {
                send.run();
            }
            isHandshakeSent = true;
        }
    }

    @Override
    public void handleFrame(ChannelHandlerContext context, PeerResponse response, ByteBuf payload) {
        Call call = calls.remove(response.getCallId());
        if (call != null && response.getErrorStatus() == 0) {
            call.reply().complete(new Reply(response, payload));
            return;
        }
        payload.release();
        String message = "server=%s: %s".formatted(peerName, response.getErrorMessage());
        if (call != null) {
            call.reply().completeExceptionally(S3Error.createPeerError(response.getErrorStatus(), message));
        } else if (response.getCallId() == 0) {
            close(response.getErrorMessage());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        super.channelInactive(context);
        close("connection closed");
    }

    /** Closes the connection if a call has timed out, which also frees the frames that are queued on it. */
    void checkTimeouts() {
        long nowNanos = System.nanoTime();
        if (calls.values().stream().anyMatch(call -> nowNanos - call.deadlineNanos() > 0)) {
            close("call timed out");
        }
    }

    int getCallCount() {
        return calls.size();
    }

    boolean isClosed() {
        return closeCause.isDone();
    }

    /** Completes with the cause when the connection closes, before its calls fail. */
    CompletableFuture<String> getCloseCause() {
        return closeCause;
    }

    /** Fails every call in flight. */
    void close(String cause) {
        if (closeCause.complete(cause)) {
            var _ = channel.close();
        }
        failCalls();
    }

    private void failCalls() {
        for (Long callId : new ArrayList<>(calls.keySet())) {
            Call call = calls.remove(callId);
            if (call != null) {
                call.reply()
                        .completeExceptionally(
                                S3Error.createUnavailable("server=%s: %s".formatted(peerName, closeCause.join())));
            }
        }
    }
}
