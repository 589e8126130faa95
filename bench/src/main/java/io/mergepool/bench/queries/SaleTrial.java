package io.mergepool.bench.queries;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import io.mergepool.bench.clickhouse.EmbeddedClickHouse;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Times the queries on Mergepool and on ClickHouse with FINAL, a round on each in turn, while that system takes a batch of
 * changes a second. A system first catches up with the other's batches. Afterwards both are compared with DuckDB.
 */
final class SaleTrial {
    private static final int MAX_LOW_CARDINALITY_VALUE_COUNT = 10_000;

    /** The times are medians. */
    record QueryResult(String name, double mergepoolMs, double clickhouseMs) {}

    /**
     * @param meanSpeedup the geometric mean of ClickHouse's time over Mergepool's, for the queries that neither failed
     * @param mergepoolRowsPerSecond the changes that it took during its rounds
     */
    record Result(
            double meanSpeedup,
            double totalSpeedup,
            double mergepoolRowsPerSecond,
            double clickhouseRowsPerSecond,
            Map<String, String> mergepoolFailures,
            Map<String, String> clickhouseFailures,
            List<QueryResult> queries) {}

    private final class Peer {
        final Function<String, List<List<@Nullable Object>>> queryRunner;
        final BiConsumer<String, VectorSchemaRoot> writer;
        /** Replaces the templates whose name it has. */
        final List<QueryTemplate> dialect;

        final ListMultimap<String, Double> millisByName = ArrayListMultimap.create();
        final Map<String, String> failuresByName = new TreeMap<>();
        int batchCount;
        long roundRowCount;
        long roundNanos;

        Peer(
                Function<String, List<List<@Nullable Object>>> queryRunner,
                BiConsumer<String, VectorSchemaRoot> writer,
                List<QueryTemplate> dialect) {
            this.queryRunner = queryRunner;
            this.writer = writer;
            this.dialect = dialect;
        }

        /** Returns the number of rows. */
        long writeBatch() {
            changes.forEach(table -> writer.accept(table.tableName(), table.getBatch(batchCount)));
            long rowCount = changes.stream()
                    .mapToLong(table -> table.getBatch(batchCount).getRowCount())
                    .sum();
            batchCount++;
            return rowCount;
        }

        void catchUpWith(Peer other) {
            while (batchCount < other.batchCount) {
                writeBatch();
            }
        }

        /** Returns no rows if the query fails, or has failed before. */
        List<List<@Nullable Object>> runQuery(QueryTemplate template, int runIndex) {
            String sql = dialect.stream()
                    .filter(other -> other.name().equals(template.name()))
                    .findAny()
                    .orElse(template)
                    .formatQuery(runIndex, scale);
            try {
                return failuresByName.containsKey(template.name()) ? List.of() : queryRunner.apply(sql);
            } catch (MergepoolException error) {
                failuresByName.put(template.name(), error.getCode() + ": " + error.getMessage());
                return List.of();
            }
        }

        void runRound(int runIndex, boolean isTimed) throws InterruptedException {
            CountDownLatch end = new CountDownLatch(1);
            long startNanos = System.nanoTime();
            try (TaskGroup tasks = new TaskGroup()) {
                tasks.startPlatformThread("sale-writer", () -> {
                    long dueNanos = startNanos;
                    while (!end.await(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                        roundRowCount += writeBatch();
                        dueNanos += TimeUnit.SECONDS.toNanos(1);
                    }
                });
                for (QueryTemplate template : templates) {
                    long queryStartNanos = System.nanoTime();
                    runQuery(template, runIndex);
                    if (isTimed) {
                        millisByName.put(template.name(), (System.nanoTime() - queryStartNanos) / 1e6);
                    }
                }
                end.countDown();
                tasks.awaitAll();
            }
            roundNanos += System.nanoTime() - startNanos;
        }

        double computeMedianMillis(String queryName) {
            return Quantiles.median().compute(millisByName.get(queryName));
        }
    }

    private final DuckDb duckDb;
    private final EmbeddedClickHouse clickHouse;
    private final List<QueryTemplate> templates;
    private final BigDecimal scale;
    private final List<SaleChanges> changes;
    private final Peer mergepoolPeer;
    private final Peer clickHousePeer;

    SaleTrial(
            DuckDb duckDb,
            MergepoolClient client,
            EmbeddedClickHouse clickHouse,
            List<SaleChanges> changes,
            List<QueryTemplate> templates,
            BigDecimal scale)
            throws IOException {
        this.duckDb = duckDb;
        this.clickHouse = clickHouse;
        this.changes = changes;
        this.templates = templates;
        this.scale = scale;
        mergepoolPeer = new Peer(client::queryRows, client::ingest, List.of());
        clickHousePeer =
                new Peer(clickHouse::queryRows, clickHouse::insertRows, QueryTemplate.readTemplates("clickhouse.sql"));
    }

    /** Copies a table from DuckDB into one part. Only a table that changes is a ReplacingMergeTree, and so pays for FINAL. */
    void loadClickHouse(String tableName, String keyColumns, Path directory) throws SQLException, IOException {
        List<String> columns = new ArrayList<>();
        for (List<@Nullable Object> column : duckDb.queryRows("DESCRIBE " + tableName)) {
            boolean isLowCardinality = "VARCHAR".equals(column.get(1))
                    && (Long) requireNonNull(duckDb.queryRows("SELECT approx_count_distinct(%s) FROM %s"
                                            .formatted(column.getFirst(), tableName))
                                    .getFirst()
                                    .getFirst())
                            <= MAX_LOW_CARDINALITY_VALUE_COUNT;
            columns.add(column.getFirst() + " " + (isLowCardinality ? "LowCardinality(String)" : column.get(1)));
        }
        boolean hasChanges =
                changes.stream().anyMatch(table -> table.tableName().equals(tableName));
        clickHouse.queryRows("CREATE TABLE %s (%s%s ORDER BY (%s)"
                .formatted(
                        tableName,
                        String.join(", ", columns),
                        hasChanges
                                ? ", _version UInt64 MATERIALIZED generateSnowflakeID(), _deleted UInt8) ENGINE = ReplacingMergeTree(_version, _deleted)"
                                : ") ENGINE = MergeTree",
                        keyColumns));
        Path file = directory.resolve(tableName + ".parquet");
        duckDb.executeStatement("COPY %s TO '%s'".formatted(tableName, file));
        clickHouse.queryRows(
                "INSERT INTO %s SELECT *%s FROM file('%s')".formatted(tableName, hasChanges ? ", 0" : "", file));
        clickHouse.queryRows("OPTIMIZE TABLE %s FINAL".formatted(tableName));
        Files.delete(file);
    }

    Result runTrial(int warmUpRoundCount, int roundCount) throws InterruptedException, SQLException {
        for (int round = 0; round < warmUpRoundCount + roundCount; round++) {
            System.err.printf("Sale round %d of %d%n", round + 1, warmUpRoundCount + roundCount);
            clickHousePeer.runRound(round, round >= warmUpRoundCount);
            mergepoolPeer.catchUpWith(clickHousePeer);
            mergepoolPeer.runRound(round, round >= warmUpRoundCount);
            clickHousePeer.catchUpWith(mergepoolPeer);
        }
        checkAnswers(warmUpRoundCount + roundCount);
        List<QueryResult> results = templates.stream()
                .map(QueryTemplate::name)
                .filter(name -> !mergepoolPeer.failuresByName.containsKey(name)
                        && !clickHousePeer.failuresByName.containsKey(name))
                .map(name -> new QueryResult(
                        name, mergepoolPeer.computeMedianMillis(name), clickHousePeer.computeMedianMillis(name)))
                .toList();
        return new Result(
                Math.exp(results.stream()
                        .mapToDouble(result -> Math.log(result.clickhouseMs / result.mergepoolMs))
                        .average()
                        .orElse(Double.NEGATIVE_INFINITY)),
                results.stream().mapToDouble(QueryResult::clickhouseMs).sum()
                        / results.stream().mapToDouble(QueryResult::mergepoolMs).sum(),
                1e9 * (double) mergepoolPeer.roundRowCount / (double) mergepoolPeer.roundNanos,
                1e9 * (double) clickHousePeer.roundRowCount / (double) clickHousePeer.roundNanos,
                mergepoolPeer.failuresByName,
                clickHousePeer.failuresByName,
                results);
    }

    private void checkAnswers(int runIndex) throws SQLException {
        for (SaleChanges table : changes) {
            table.applyBatches(duckDb, mergepoolPeer.batchCount);
        }
        for (QueryTemplate template : templates) {
            List<List<@Nullable Object>> expected = duckDb.queryRows(template.formatQuery(runIndex, scale));
            for (Peer peer : List.of(mergepoolPeer, clickHousePeer)) {
                String difference = QueryComparison.findDifference(peer.runQuery(template, runIndex), expected);
                if (difference != null) {
                    peer.failuresByName.putIfAbsent(template.name(), difference);
                }
            }
        }
    }
}
