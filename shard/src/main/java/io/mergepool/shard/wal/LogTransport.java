package io.mergepool.shard.wal;

import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import java.util.concurrent.CompletableFuture;

/** Carries calls to the leaders of a group's log streams. Thread-safe; does not block. */
public interface LogTransport {
    /**
     * Delivers {@code request} only to the incarnation {@code nodeId}, and only if that uses the caller's bucket. If the future
     * fails, the outcome is unknown. A call may be delayed, reordered or delivered twice.
     */
    CompletableFuture<LogResponse> callLeader(String nodeId, String address, LogRequest request);
}
