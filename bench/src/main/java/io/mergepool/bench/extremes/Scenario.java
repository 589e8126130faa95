package io.mergepool.bench.extremes;

import io.mergepool.cluster.Role;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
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
    VERSIONED_WRITES(WriteScenarios::writeVersionedRows),
    COMPOSITE_KEYS(WriteScenarios::writeCompositeKeys),
    WIDE_INSERTS(ExpansionScenarios::insertIntoWideTable),
    KEY_LISTS(ExpansionScenarios::selectKeyLists),
    FILTERED_UNIONS(ExpansionScenarios::filterUnionByList),
    LONG_TEXT_JOINS(ExpansionScenarios::joinOnLongText),
    TEXT_SEARCHES(ExpansionScenarios::searchLongText),
    SLOW_DELETE(ExpansionScenarios::ingestDuringSlowDelete),
    TEXT_CONDITIONS(ExpansionScenarios::deleteWithManyTextCalls),
    COPIED_COLUMNS(ExpansionScenarios::copyValueIntoManyColumns),
    SINGLE_ROW_BATCHES(StreamScenarios::ingestSingleRowBatches),
    RANGE_UPDATES(StreamScenarios::updateOverlappingRanges),
    PARAMETER_ROWS(StreamScenarios::bindManyRows),
    EXPANDED_PARAMETERS(StreamScenarios::insertExpandedParameters),
    CONVERTED_INGEST(StreamScenarios::ingestConvertedText),
    ADDED_COLUMNS(CatalogScenarios::addColumnsAfterIngest),
    CONCURRENT_DDL(CatalogScenarios::createTablesConcurrently),
    PARTITION_DROPS(CatalogScenarios::dropManyPartitions),
    ADMIN_CALLS(CatalogScenarios::sendConcurrentAdminCalls),
    FULL_BACKLOG_COLUMNS(CatalogScenarios::addColumnsToFullBacklog),
    NARROW_BATCHES(WriteScenarios::writeNarrowBatches),
    NARROW_REWRITES(WriteScenarios::rewriteNarrowRows),
    COMPRESSED_MESSAGES(UnauthenticatedScenarios::sendCompressedMessages),
    PIPELINED_STORE_REQUESTS(UnauthenticatedScenarios::pipelineStoreRequests),
    STORE_OUTAGE(context -> WriteScenarios.ingestDuringPause(context, Role.BLOB_SERVER)),
    PAUSED_NODE(context -> WriteScenarios.ingestDuringPause(context, Role.STORAGE_NODE)),
    WIDE_COPY_ROWS(PostgresScenarios::copyWideRows),
    WIDE_RESULT_ROWS(PostgresScenarios::selectWideRows),
    IDLE_TRANSACTIONS(PostgresScenarios::leaveTransactionsIdle),
    BULK_COPY(PostgresScenarios::copyManyRows),
    BULK_LONG_KEYS(BulkScenarios::ingestLongKeys),
    BULK_LATE_VERSIONS(BulkScenarios::ingestBesideLateVersions),
    BULK_WIDE_SORT(BulkScenarios::insertUnorderedWideRows),
    BULK_WIDE_METADATA(BulkScenarios::insertOrderedWideRows),
    BULK_LARGE_ROWS(BulkScenarios::mergeLargeRows),
    GROUP_INGESTS(GroupScenarios::ingestThroughAllNodes),
    MIXED_LOG_SLOTS(GroupScenarios::writeSmallAndLargeSlots),
    WIDE_SHARD_COLUMNS(GroupScenarios::addColumnsToWideShards),
    WIDE_SHARD_WRITES(GroupScenarios::writeToWideShards),
    UNRESOLVED_PAGES(GroupScenarios::countUnresolvedRows);

    /** Those of release 0.2.0. A change of this list changes what every seed selects. */
    static final List<Scenario> BASE = List.copyOf(EnumSet.range(WIDE_TABLE, VERSIONED_WRITES));

    static final List<Scenario> ADDITIONAL = List.copyOf(EnumSet.range(COMPOSITE_KEYS, PIPELINED_STORE_REQUESTS));

    /** These run alone, because a pause makes the neighbor's requests fail, which would hide another scenario's effect. */
    static final List<Scenario> PAUSING = List.of(STORE_OUTAGE, PAUSED_NODE);

    /** These run alone, and each is followed by a kill of nodes while its tables exist. */
    static final List<Scenario> BEFORE_KILL = List.copyOf(EnumSet.range(WIDE_COPY_ROWS, UNRESOLVED_PAGES));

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
