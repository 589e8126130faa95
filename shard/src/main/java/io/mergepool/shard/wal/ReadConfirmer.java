package io.mergepool.shard.wal;

import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.shard.HostContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gets a commit position for the reads that a fetch has left unconfirmed. Its call waits for the leader's lease, so that no fetch of
 * rows and credit has to. One call is in flight at a time. Event loop only.
 */
final class ReadConfirmer {
    private final HostContext context;
    private final LeaderConnection connection;
    private final CatalogReplica catalog;
    /** The shards of the next call, each with the attachment under which it follows this stream. */
    private final Map<ShardLog, Long> attachmentsByShard = new LinkedHashMap<>();

    private boolean isCalling;

    ReadConfirmer(HostContext context, LeaderConnection connection, CatalogReplica catalog) {
        this.context = context;
        this.connection = connection;
        this.catalog = catalog;
    }

    void addShard(ShardLog shard, long attachment) {
        attachmentsByShard.put(shard, attachment);
    }

    /** After a failed call, the reads stay with their shards, whose next fetch includes them. */
    void startCall() {
        if (isCalling || attachmentsByShard.isEmpty()) {
            return;
        }
        LogFetch.Builder fetch = LogFetch.newBuilder().setIsForStatus(true);
        List<Consumer<Long>> positionHandlers = new ArrayList<>();
        attachmentsByShard.forEach((shard, attachment) -> {
            List<CompletableFuture<Long>> reads = shard.listWaitingReads();
            if (!reads.isEmpty()) {
                fetch.setIsForRead(fetch.getIsForRead() || shard.hasWaitingQuery());
                positionHandlers.add(position -> {
                    if (shard.hasAttachment(attachment)) {
                        shard.confirmReads(reads, position);
                    }
                });
            }
        });
        attachmentsByShard.clear();
        if (positionHandlers.isEmpty()) {
            return;
        }
        isCalling = true;
        context.handleResult(
                connection
                        .callLeader(LogRequest.newBuilder().setFetch(fetch))
                        .thenCompose(catalog::awaitVersion)
                        .thenApply(LogResponse::getCommittedEndSlot),
                position -> {
                    positionHandlers.forEach(handler -> handler.accept(position));
                    isCalling = false;
                    startCall();
                },
                _ -> isCalling = false);
    }
}
