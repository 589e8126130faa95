package io.mergepool.bench.extremes;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks that a scenario's tables can be read, and have the rows that were acknowledged. Thread-safe. */
final class TableChecker {
    static final String UNREADABLE_PREFIX = "UNREADABLE_TABLE";

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private record RowCounts(long acknowledged, long sent) {
        RowCounts addCounts(RowCounts other) {
            return new RowCounts(acknowledged + other.acknowledged, sent + other.sent);
        }
    }

    private final Function<String, List<List<@Nullable Object>>> runQuery;
    private final Duration timeout;
    private final Consumer<String> outcomeHandler;
    private final Map<String, RowCounts> rowCountsByTable = new ConcurrentSkipListMap<>();

    /** @param timeout the time for which the queries of one check may fail */
    TableChecker(
            Function<String, List<List<@Nullable Object>>> runQuery,
            Duration timeout,
            Consumer<String> outcomeHandler) {
        this.runQuery = runQuery;
        this.timeout = timeout;
        this.outcomeHandler = outcomeHandler;
    }

    void addTable(String tableName) {
        rowCountsByTable.put(tableName, new RowCounts(0, 0));
    }

    /**
     * Runs a write of {@code rowCount} new keys. A table's row count is checked only if it has such a write, and then all its keys
     * must come from such writes.
     *
     * @param write returns whether it was acknowledged
     */
    @CanIgnoreReturnValue
    boolean recordWrite(String tableName, long rowCount, BooleanSupplier write) {
        rowCountsByTable.merge(tableName, new RowCounts(0, rowCount), RowCounts::addCounts);
        boolean isAcknowledged = write.getAsBoolean();
        if (isAcknowledged) {
            rowCountsByTable.merge(tableName, new RowCounts(rowCount, 0), RowCounts::addCounts);
        }
        return isAcknowledged;
    }

    /** The caller must have no write in progress. */
    void checkTables() throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (Map.Entry<String, RowCounts> table : rowCountsByTable.entrySet()) {
            outcomeHandler.accept(checkTable(table.getKey(), table.getValue(), stopwatch));
        }
    }

    private String checkTable(String tableName, RowCounts expected, Stopwatch stopwatch) throws InterruptedException {
        while (true) {
            try {
                long actual = (Long) Objects.requireNonNull(runQuery.apply("SELECT count(*) FROM " + tableName)
                        .getFirst()
                        .getFirst());
                return expected.sent == 0 || (actual >= expected.acknowledged && actual <= expected.sent)
                        ? "OK: table check"
                        : "%s: expected %d to %d rows, actual=%d, table=%s"
                                .formatted(
                                        ScenarioContext.WRONG_RESULT_PREFIX,
                                        expected.acknowledged,
                                        expected.sent,
                                        actual,
                                        tableName);
            } catch (MergepoolException error) {
                if (stopwatch.elapsed().compareTo(timeout) >= 0) {
                    return UNREADABLE_PREFIX + ": " + ScenarioContext.describeError(error);
                }
                outcomeHandler.accept(ScenarioContext.describeError(error));
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }
}
