package io.mergepool.shard.wal;

import io.mergepool.protocol.CommitRequest;
import java.util.List;
import java.util.stream.Stream;

/** The keys that one evaluation of a statement reads and writes. For one thread. */
record StatementKeys(List<KeyMatcher> reads, List<KeyMatcher> writes) {
    static StatementKeys fromRequest(CommitRequest request) {
        return new StatementKeys(
                createMatchers(TableKeys.mergeReadKeys(request.getReadSet().getTablesList())),
                createMatchers(request.getWritesList().stream().map(TableKeys::selectWrittenKeys)));
    }

    private static List<KeyMatcher> createMatchers(Stream<TableKeys> tables) {
        return tables.filter(keys -> !keys.isEmpty()).map(KeyMatcher::new).toList();
    }

    long computeSizeBytes() {
        return Stream.concat(reads.stream(), writes.stream())
                .mapToLong(KeyMatcher::computeSizeBytes)
                .sum();
    }
}
