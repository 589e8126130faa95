package io.mergepool.query.exchange;

import io.mergepool.protocol.QueryMessage;

/** An ordered stream of messages to another node. Once it has failed, it delivers nothing more. Thread-safe. */
public interface QueryLink {
    /** Does not block. Throws UNAVAILABLE if the link has failed. */
    void sendMessage(QueryMessage message);
}
