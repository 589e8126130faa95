package io.mergepool.query.exchange;

import io.mergepool.format.batch.RowBatch;
import java.util.function.Supplier;

/**
 * A batch in an inbox. Its reader decodes it, so that the network thread does not.
 *
 * @param sizeBytes the decoded size, which counts toward the sender's window
 * @param heapBytes the size until it is read
 */
record ReceivedBatch(int senderIndex, long sizeBytes, long heapBytes, Supplier<RowBatch> rows) {}
