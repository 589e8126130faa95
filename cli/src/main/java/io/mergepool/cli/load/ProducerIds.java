package io.mergepool.cli.load;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.Identifiers;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;

/**
 * Selects the producer id for a load of several batches. A node recognizes each batch as a repeat by itself. If two
 * versions of a file shared an id, an edited batch would overwrite the rows of a later batch that is skipped.
 */
public final class ProducerIds {
    private ProducerIds() {}

    /** Returns the same id for each run with {@code producerId} and {@code contentHash}, and another for other content. */
    public static String selectProducerId(
            MergepoolClient client, String tableName, String producerId, HashCode contentHash) {
        String markerId = "load-"
                + Hashing.sha256()
                        .hashString(producerId + "\0" + Identifiers.normalizeName(tableName), StandardCharsets.UTF_8);
        // Positive, so that it is a valid batch number.
        long contentNumber = (contentHash.asLong() >>> 2) + 1;
        String contentId = markerId + "-" + contentNumber;
        if (client.findLastBatchNumber(producerId, tableName).isEmpty()
                || client.findLastBatchNumber(contentId, tableName).isPresent()) {
            return contentId;
        }
        // Release 0.2.0 sent producerId itself, so this may be the repeat of its load. Only the first content may use
        // that id. A statement that changes no row records the content as the batch number of markerId.
        OptionalLong firstContentNumber = client.findLastBatchNumber(markerId, tableName);
        if (firstContentNumber.isEmpty()) {
            client.executeWithId(
                    markerId, contentNumber, "DELETE FROM \"" + tableName.replace("\"", "\"\"") + "\" WHERE FALSE");
        }
        return firstContentNumber.orElse(contentNumber) == contentNumber ? producerId : contentId;
    }
}
