package io.mergepool.cli.load;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ValueLimits;
import java.nio.charset.StandardCharsets;

/**
 * Derives the producer id for a load of several batches. A node recognizes each batch as a repeat by itself. If two
 * versions of a file shared an id, an edited batch would overwrite the rows of a later batch that is skipped.
 */
public final class ProducerIds {
    private ProducerIds() {}

    /** Applies a node's check to {@code producerId}, because the node may receive only the derived id. */
    public static void checkProducerId(String producerId) {
        if (producerId.isEmpty() || producerId.length() > ValueLimits.MAX_PRODUCER_ID_LENGTH) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "--producer-id must have 1 to %d characters, but has %d"
                            .formatted(ValueLimits.MAX_PRODUCER_ID_LENGTH, producerId.length()));
        }
    }

    /** The table is no part of the result, because a node keeps the ids of ingests per table, also across a rename. */
    public static String deriveProducerId(String producerId, HashCode contentHash) {
        return "load-" + Hashing.sha256().hashString(contentHash + producerId, StandardCharsets.UTF_8);
    }
}
