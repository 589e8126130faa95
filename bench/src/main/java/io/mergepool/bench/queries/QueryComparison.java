package io.mergepool.bench.queries;

import com.google.common.math.Quantiles;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one query alternately on both systems, with new literals each time, and compares the answers. */
final class QueryComparison {
    /** The systems divide and add floating-point numbers differently. */
    private static final double RELATIVE_TOLERANCE = 1e-9;

    /** The times are medians, and are 0 if the query failed. */
    record Result(
            String name,
            double mergepoolMs,
            double duckdbMs,
            double timeRatio,
            List<Double> mergepoolRunsMs,
            List<Double> duckdbRunsMs,
            @Nullable String failure) {}

    private final QueryTemplate template;
    private final List<Double> mergepoolMillis = new ArrayList<>();
    private final List<Double> duckdbMillis = new ArrayList<>();
    private @Nullable String failure;

    QueryComparison(QueryTemplate template) {
        this.template = template;
    }

    void runQuery(MergepoolClient client, DuckDb duckDb, int runIndex, BigDecimal scale, boolean isTimed)
            throws SQLException {
        if (failure != null) {
            return;
        }
        String sql = template.formatQuery(runIndex, scale);
        try {
            long startNanos = System.nanoTime();
            List<List<@Nullable Object>> expected = duckDb.queryRows(sql);
            long middleNanos = System.nanoTime();
            List<List<@Nullable Object>> actual = client.queryRows(sql);
            if (isTimed) {
                mergepoolMillis.add((System.nanoTime() - middleNanos) / 1e6);
                duckdbMillis.add((middleNanos - startNanos) / 1e6);
            }
            failure = findDifference(actual, expected);
        } catch (MergepoolException error) {
            failure = error.getCode() + ": " + error.getMessage();
        }
    }

    static @Nullable String findDifference(List<List<@Nullable Object>> actual, List<List<@Nullable Object>> expected) {
        if (actual.size() != expected.size()) {
            return "The result has %d rows, expected %d".formatted(actual.size(), expected.size());
        }
        for (int index = 0; index < actual.size(); index++) {
            List<@Nullable Object> row = actual.get(index);
            List<@Nullable Object> expectedRow = expected.get(index);
            if (row.size() != expectedRow.size()
                    || !IntStream.range(0, row.size())
                            .allMatch(column -> areEqual(row.get(column), expectedRow.get(column)))) {
                return "Row %d is %s, expected %s".formatted(index, row, expectedRow);
            }
        }
        return null;
    }

    private static boolean areEqual(@Nullable Object actual, @Nullable Object expected) {
        if (!(actual instanceof Number left && expected instanceof Number right)) {
            return Objects.equals(actual, expected);
        }
        return (left instanceof Double || right instanceof Double)
                ? Math.abs(left.doubleValue() - right.doubleValue())
                        <= RELATIVE_TOLERANCE * Math.abs(right.doubleValue())
                : new BigDecimal(left.toString()).compareTo(new BigDecimal(right.toString())) == 0;
    }

    Result getResult() {
        double mergepoolMs = failure == null ? Quantiles.median().compute(mergepoolMillis) : 0;
        double duckdbMs = failure == null ? Quantiles.median().compute(duckdbMillis) : 0;
        return new Result(
                template.name(),
                mergepoolMs,
                duckdbMs,
                failure == null ? mergepoolMs / duckdbMs : 0,
                mergepoolMillis,
                duckdbMillis,
                failure);
    }
}
