package io.mergepool.cli;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rows of a load as one ingest. With a --producer-id, its producer is derived from the rows, whatever columns the table has
 * by then. Its batch number is a <em>generation</em>, which rises whenever the same paths have other rows than in their last run,
 * or any run since has found one of their files edited.
 *
 * @param paths as the user has given them
 * @param files the staged files, in order
 */
record LoadSender(LoadRequests requests, List<Path> paths, List<Path> files) {
    /** The number that is recorded for the paths has the generation above this many bits of the content hash. */
    private static final int CONTENT_BITS = 40;

    private static final long CONTENT_MASK = (1L << CONTENT_BITS) - 1;
    private static final int MAX_CONCURRENT_FILE_COUNT = 64;

    /**
     * Returns the number of stored rows, which is 0 if an earlier run has stored them. Throws INVALID_ARGUMENT if an earlier run with
     * {@code producerId} has read other rows from the same files.
     */
    long sendRows(@Nullable String producerId) throws IOException {
        LoadRequests.Range allRows = requests.selectRemainingRows(LoadRequests.Offset.START);
        if (allRows.rowCount() == 0) {
            return 0;
        }
        if (producerId == null) {
            requests.ingestRows(allRows, UUID.randomUUID().toString(), 1);
            return allRows.rowCount();
        }
        HashCode contentHash = requests.rows().computeContentHash();
        checkContent(producerId, contentHash.asLong() >>> 2);
        String ingestProducerId = deriveProducerId("load-all-", producerId, contentHash);
        // Read before the record of the paths, which a concurrent run of the same rows writes before its ingest.
        OptionalLong lastGeneration = requests.findLastBatchNumber(ingestProducerId);
        long generation = selectGeneration(producerId, contentHash, lastGeneration);
        OptionalLong legacyRowCount = generation == 1 && lastGeneration.isEmpty()
                ? completeLegacyLoad(producerId, contentHash)
                : OptionalLong.empty();
        return legacyRowCount.orElseGet(() -> requests.ingestUnlessRepeated(allRows, ingestProducerId, generation));
    }

    private void checkContent(String producerId, long contentNumber) {
        String key =
                deriveProducerId("load-content-", producerId, requests.rows().getFileHash());
        OptionalLong recordedNumber = requests.findLastBatchNumber(key);
        if (recordedNumber.isEmpty()) {
            requests.recordNumber(key, contentNumber);
        } else if (recordedNumber.getAsLong() != contentNumber) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("An earlier run with --producer-id %s read this file with other flags or into other columns of table %s."
                                    + " To store all its rows again, pass another --producer-id")
                            .formatted(producerId, requests.tableName()));
        }
    }

    /**
     * Records the generation before the rows are sent, so the rerun of an interrupted run selects the same.
     *
     * @param lastGeneration the highest in which these rows were loaded, from any paths
     */
    private long selectGeneration(String producerId, HashCode contentHash, OptionalLong lastGeneration) {
        long editCount = IntStream.range(0, files.size())
                .boxed()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_FILE_COUNT, index -> countEdits(producerId, index)))
                .mapToLong(Long::longValue)
                .sum();
        long contentBits = (contentHash.asLong() + editCount) & CONTENT_MASK;
        // An earlier run may have named the same files by other paths, such as their directory.
        Map<String, OptionalLong> recordsByKey = Stream.of(paths, files)
                .map(list -> list.stream().map(LoadSender::formatPath).collect(Collectors.joining("\0")))
                .distinct()
                .map(pathNames -> deriveProducerId(
                        "load-paths-", producerId, Hashing.sha256().hashString(pathNames, StandardCharsets.UTF_8)))
                .collect(Collectors.toMap(key -> key, requests::findLastBatchNumber));
        long generation = recordsByKey.values().stream()
                .mapToLong(recorded -> computeGeneration(recorded, contentBits, lastGeneration))
                .max()
                .orElseThrow();
        // A later run may have only one of these keys, and must select the batch number of this run.
        long number = generation << CONTENT_BITS | contentBits;
        recordsByKey.forEach((key, recorded) -> {
            if (recorded.orElse(0) != number) {
                requests.recordNumber(key, number);
            }
        });
        return generation;
    }

    private static long computeGeneration(OptionalLong recorded, long contentBits, OptionalLong lastGeneration) {
        if (recorded.isEmpty()) {
            return lastGeneration.orElse(1);
        }
        long recordedGeneration = recorded.getAsLong() >>> CONTENT_BITS;
        return (recorded.getAsLong() & CONTENT_MASK) == contentBits
                ? recordedGeneration
                : Math.max(recordedGeneration, lastGeneration.orElse(0)) + 1;
    }

    /** Returns how often the runs of {@code producerId}, this one included, have found the file's bytes changed. */
    private long countEdits(String producerId, int fileIndex) {
        String key = deriveProducerId(
                "load-file-",
                producerId,
                Hashing.sha256().hashString(formatPath(files.get(fileIndex)), StandardCharsets.UTF_8));
        long contentBits = requests.rows().getFileHash(fileIndex).asLong() & CONTENT_MASK;
        OptionalLong recorded = requests.findLastBatchNumber(key);
        if (recorded.isPresent() && (recorded.getAsLong() & CONTENT_MASK) == contentBits) {
            return recorded.getAsLong() >>> CONTENT_BITS;
        }
        long editCount = recorded.isEmpty() ? 0 : (recorded.getAsLong() >>> CONTENT_BITS) + 1;
        requests.recordNumber(key, editCount << CONTENT_BITS | contentBits);
        return editCount;
    }

    private static String formatPath(Path path) {
        return path.toString().equals("-")
                ? "-"
                : path.toAbsolutePath().normalize().toString();
    }

    /** 0.3.0 sent several batches under a derived id. It sent a single one, as 0.2.0 sent all, under {@code producerId} itself. */
    private OptionalLong completeLegacyLoad(String producerId, HashCode contentHash) throws IOException {
        LegacyLoads loads = new LegacyLoads(requests);
        OptionalLong rowCount = loads.completeLoad(deriveProducerId("load-", producerId, contentHash), true);
        return rowCount.isPresent() ? rowCount : loads.completeLoad(producerId, false);
    }

    /** The table is no part of the result, because a node keeps the ids of ingests per table, also across a rename. */
    private static String deriveProducerId(String prefix, String producerId, HashCode hash) {
        return prefix + Hashing.sha256().hashString(hash + producerId, StandardCharsets.UTF_8);
    }
}
