package io.mergepool.shard.wal;

/** Carries calls to the leaders of a group's log streams. Thread-safe; does not block. */
public interface LogTransport {
    /** If the future fails, the outcome is unknown. A call may be delayed, reordered or delivered twice. */
    CompletableFuture<LogResponse> callLeader(String nodeId, String address, LogRequest request);
}
