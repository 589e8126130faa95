package io.mergepool.bench.extremes;

import java.io.IOException;
import java.util.Locale;

/** The kinds of legal but extreme use by one tenant. Its requests may be refused, but must not harm a node. */
@SuppressWarnings("ImmutableEnumChecker") // The actions are static methods.
enum Scenario {
    WIDE_TABLE(WriteScenarios::writeWideTable),
    MANY_SHARDS(WriteScenarios::writeManyShards),
    MANY_TABLES(WriteScenarios::createManyTables),
    REPEATED_STRINGS(WriteScenarios::writeRepeatedStrings),
    LARGE_VALUES(WriteScenarios::writeLargeValues),
    LONG_KEYS(WriteScenarios::writeLongKeys),
    LARGE_BATCHES(WriteScenarios::writeLargeBatches),
    PAUSED_COMPACTION(WriteScenarios::fillBacklog),
    UNFINISHED_INGESTS(WriteScenarios::leaveIngestsUnfinished),
    OPEN_DICTIONARIES(WriteScenarios::leaveDictionariesOpen),
    UNREAD_SELECTS(StatementScenarios::leaveSelectsUnread),
    IDLE_QUERIES(StatementScenarios::leaveManyQueriesIdle),
    HALF_READ_SORTS(StatementScenarios::leaveSortsHalfRead),
    LARGE_STATEMENTS(StatementScenarios::sendLargeStatements),
    LARGE_GROUPS(StatementScenarios::groupByKey),
    LARGE_MUTATIONS(StatementScenarios::mutateAllRows),
    LARGE_OPERATORS(StatementScenarios::runLargeOperators),
    LARGE_EXPRESSIONS(StatementScenarios::computeLongStrings),
    LARGE_ROWS(StatementScenarios::updateLargeRows),
    LARGE_LISTS(StatementScenarios::sendLongLists),
    COSTLY_LOOKUPS(StatementScenarios::runCostlyLookups),
    CONCURRENT_QUERIES(StatementScenarios::runConcurrentQueries),
    CONCURRENT_MUTATIONS(StatementScenarios::runConcurrentMutations),
    INSERT_SELECT(StatementScenarios::copyRows),
    SCHEMA_CHANGES(StatementScenarios::alterTable),
    MANY_CONNECTIONS(WriteScenarios::openManyConnections),
    MANY_PRODUCERS(WriteScenarios::writeWithManyProducers),
    VERSIONED_WRITES(WriteScenarios::writeVersionedRows);

    interface Action {
        void runScenario(ScenarioContext context) throws IOException, InterruptedException;
    }

    final Action action;

    Scenario(Action action) {
        this.action = action;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
