package io.mergepool.postgres;

import io.mergepool.common.ClientProbe;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads a socket up to its pending end, if any. The protocol has no message that a client must acknowledge. */
final class DisconnectionProbe implements ClientProbe {
    private final Channel channel;
    /** Confined to the channel's event loop. */
    private long readCount;

    DisconnectionProbe(Channel channel) {
        this.channel = channel;
    }

    void recordRead() {
        readCount++;
    }

    @Override
    public CompletableFuture<Long> probeClient(Duration maxAge) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        channel.eventLoop().execute(() -> pollSocket(result));
        return result;
    }

    private void pollSocket(CompletableFuture<Long> result) {
        long startNanos = System.nanoTime();
        long startReadCount = readCount;
        // Netty polls the sockets before it runs a task that another task has scheduled.
        var _ = channel.eventLoop()
                .schedule(
                        () -> {
                            if (!channel.isOpen()) {
                                result.completeExceptionally(
                                        new MergepoolException(ErrorCode.UNAVAILABLE, "The client has disconnected"));
                            } else if (readCount == startReadCount) {
                                result.complete(startNanos);
                            } else {
                                pollSocket(result);
                            }
                        },
                        0,
                        TimeUnit.NANOSECONDS);
    }
}
