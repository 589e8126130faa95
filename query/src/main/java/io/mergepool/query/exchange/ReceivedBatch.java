package io.mergepool.query.exchange;

import io.mergepool.format.batch.RowBatch;
import java.util.function.Supplier;

/**
 * A batch in an exchange. Between nodes it is encoded, and its reader decodes it.
 *
 * @param sizeBytes what it takes from its sender's window
 */
record ReceivedBatch(int senderIndex, long sizeBytes, Supplier<RowBatch> rows) {}
