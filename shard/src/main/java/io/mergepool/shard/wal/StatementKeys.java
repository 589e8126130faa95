package io.mergepool.shard.wal;

import com.google.common.collect.Iterables;
import io.mergepool.protocol.CommitRequest;
import java.util.List;
import java.util.stream.Stream;

/** The keys that one evaluation of a statement reads and writes. For one thread. */
record StatementKeys(List<KeyMatcher> reads, List<KeyMatcher> writes) {
    static StatementKeys fromRequest(CommitRequest request) {
        return new StatementKeys(
                createMatchers(request.getReadSet().getTablesList().stream().map(TableKeys::selectReadKeys)),
                createMatchers(request.getWritesList().stream().map(TableKeys::selectWrittenKeys)));
    }

    private static List<KeyMatcher> createMatchers(Stream<TableKeys> tables) {
        return tables.filter(keys -> !keys.isEmpty()).map(KeyMatcher::new).toList();
    }

    /** Returns what another evaluation may access: the same keys if all reads are by key, and otherwise the whole tables. */
    StatementKeys predictNextEvaluation() {
        return reads.stream().allMatch(read -> read.keys.keyHashes() != null)
                ? this
                : new StatementKeys(selectTables(reads), selectTables(writes));
    }

    private static List<KeyMatcher> selectTables(List<KeyMatcher> matchers) {
        return createMatchers(matchers.stream().map(matcher -> TableKeys.selectTable(matcher.keys.tableId())));
    }

    /** Returns whether one of the two statements writes what the other reads or writes. */
    boolean conflictsWithStatement(StatementKeys other) {
        return Iterables.any(other.reads, read -> writesKeys(read.keys))
                || Iterables.any(other.writes, write -> writesKeys(write.keys) || readsKeys(write.keys));
    }

    boolean writesKeys(TableKeys keys) {
        return Iterables.any(writes, write -> write.overlapsKeys(keys));
    }

    boolean usesTable(long tableId) {
        TableKeys table = TableKeys.selectTable(tableId);
        return readsKeys(table) || writesKeys(table);
    }

    private boolean readsKeys(TableKeys keys) {
        return Iterables.any(reads, read -> read.overlapsKeys(keys));
    }

    long computeSizeBytes() {
        return Stream.concat(reads.stream(), writes.stream())
                .mapToLong(KeyMatcher::computeSizeBytes)
                .sum();
    }
}
