package io.mergepool.bench.check;

import com.google.common.collect.Lists;
import io.mergepool.bench.check.Answer.SampledRow;
import io.mergepool.bench.workload.QuerySpecification;
import io.mergepool.bench.workload.Tenant;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;

/**
 * Checks one tenant's history after its writers have ended. The work is split into independent tasks, which report to
 * one {@link CheckResult}.
 */
public final class HistoryChecker {
    private static final long KEYS_AND_OPERATIONS_PER_TASK = 10_000_000;
    private static final int MAX_TASK_COUNT = 8;

    private final TenantHistory history;
    private final Tenant tenant;
    private final KeySpace keySpace;
    private final CheckResult result;

    public interface QueryRunner {
        Answer runQuery(QuerySpecification query, SampledRow sample) throws Exception;
    }

    /** Sorts the tenant's keys, which takes about a second for 20 million of them. */
    public HistoryChecker(TenantHistory history, CheckResult result) {
        this.history = history;
        this.tenant = history.getTenant();
        this.keySpace = new KeySpace(tenant.getTable().keyColumns(), history.countKeys());
        this.result = result;
    }

    /** Returns tasks that check every logged answer. Each replays the log once, for one interval of time. */
    public List<Runnable> createLogTasks() {
        List<Answer> answers = history.listAnswersBySendTime();
        int taskCount = Math.clamp(
                (keySpace.getKeyCount() + history.countOperations()) / KEYS_AND_OPERATIONS_PER_TASK, 1, MAX_TASK_COUNT);
        return Lists.partition(answers, answers.size() / taskCount + 1).stream()
                .<Runnable>map(interval -> () -> {
                    try (Arena arena = Arena.ofConfined()) {
                        ReferenceTable reference = new ReferenceTable(history, keySpace.getKeyCount(), arena);
                        for (Answer answer : interval) {
                            reference.replayUntil(answer.sendNanos());
                            checkAnswer(answer, reference);
                        }
                    }
                })
                .toList();
    }

    /**
     * Returns tasks that read the whole table through {@code runner} and compare it with the reference. The table is
     * read as range scans of {@code rowsPerScan} rows plus the first row of the next scan, so no key lies between two
     * scans. The first scan has no lower bound, and the last one's limit exceeds the rows that can remain.
     */
    public List<Callable<Answer>> createTableTasks(int rowsPerScan, QueryRunner runner) {
        ReferenceTable reference = new ReferenceTable(history, keySpace.getKeyCount(), Arena.ofAuto());
        reference.replayUntil(Long.MAX_VALUE);
        List<Callable<Answer>> tasks = new ArrayList<>();
        SampledRow start = SampledRow.NONE;
        int startRank = 0;
        int liveCount = 0;
        for (int rank = 0; rank <= keySpace.getKeyCount(); rank++) {
            boolean isEnd = rank == keySpace.getKeyCount();
            int index = isEnd ? 0 : keySpace.getIndexAtRank(rank);
            if (isEnd || (ReferenceTable.isLive(reference.getAcknowledgedState(index)) && liveCount++ == rowsPerScan)) {
                QuerySpecification scan = QuerySpecification.createRangeScan(
                        "final table comparison", isEnd ? rank - startRank + 1 : rowsPerScan + 1);
                SampledRow scanStart = start;
                tasks.add(() -> checkAnswer(runner.runQuery(scan, scanStart), reference));
                start = new SampledRow(index, 0);
                startRank = rank;
                liveCount = 1;
            }
        }
        return tasks;
    }

    private Answer checkAnswer(Answer answer, ReferenceTable reference) {
        Optional<String> violation = answer.query().kind().isAggregation()
                ? new AggregateChecker(tenant.seed(), answer).findViolation(keySpace, reference)
                : new RowChecker(tenant, keySpace, reference).findViolation(answer);
        result.addAnswer(
                answer.rowDigests().getRowCount()
                        + (long) answer.aggregateRows().size(),
                violation.map(description -> "%s (tenant=%s, query=%s, sentAt=%.3f s, firstResultAt=%.3f s, %s)"
                        .formatted(
                                description,
                                tenant.name(),
                                answer.query().name(),
                                answer.sendNanos() / 1e9,
                                answer.firstResultNanos() / 1e9,
                                answer.sample())));
        return answer;
    }
}
