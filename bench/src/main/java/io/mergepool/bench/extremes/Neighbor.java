package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.common.ErrorCode;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Counts the outcomes that a {@link NeighborProcess} prints, inside and outside the takeovers. */
final class Neighbor implements AutoCloseable {
    private static final Duration MIN_LOGGED_LATENCY = Duration.ofSeconds(2);

    /**
     * @param failedAttempts the attempts that were refused or failed outside the takeovers, by error
     * @param unavailableAttemptsDuringPauses not part of {@code failedAttempts}, because no request can complete without the
     *     paused process
     */
    record Result(
            long requestCount,
            long requestCountOutsideTakeovers,
            Map<String, Integer> failedAttempts,
            Map<String, Integer> unavailableAttemptsDuringPauses,
            long wrongAnswerCount,
            double maxLatencySecondsOutsideTakeovers) {}

    private final Process process;
    private final BufferedReader output;
    private final NodeKiller killer;
    private final Multiset<String> failedAttempts = HashMultiset.create();
    private final Multiset<String> unavailableAttemptsDuringPauses = HashMultiset.create();
    private long requestCount;
    private long requestCountOutsideTakeovers;
    private long wrongAnswerCount;
    private long maxLatencyMillis;

    /** Returns after the neighbor's first request. */
    Neighbor(List<String> addresses, List<String> postgresUris, String token, NodeKiller killer) throws IOException {
        this.process = NeighborProcess.startProcess(addresses, postgresUris, token);
        this.output = process.inputReader(UTF_8);
        this.killer = killer;
        readOutcome();
    }

    /** Throws if the process ends first. */
    void readOutcomes(BooleanSupplier isRunning) throws IOException {
        while (isRunning.getAsBoolean()) {
            readOutcome();
        }
    }

    private void readOutcome() throws IOException {
        String line = output.readLine();
        if (line == null) {
            throw new IOException("The neighbor's process has ended");
        }
        List<String> fields = Splitter.on(' ').limit(3).splitToList(line);
        Instant start = Instant.ofEpochMilli(Long.parseLong(fields.get(0)));
        Instant end = Instant.ofEpochMilli(Long.parseLong(fields.get(1)));
        String outcome = fields.get(2);
        boolean isAnswer = outcome.equals(NeighborProcess.RIGHT_ANSWER) || outcome.equals(NeighborProcess.WRONG_ANSWER);
        requestCount += isAnswer ? 1 : 0;
        wrongAnswerCount += outcome.equals(NeighborProcess.WRONG_ANSWER) ? 1 : 0;
        if (killer.overlapsTakeover(start, end)) {
            return;
        }
        boolean overlapsPause = killer.overlapsPause(start, end);
        if (overlapsPause && outcome.startsWith(ErrorCode.UNAVAILABLE + ":")) {
            unavailableAttemptsDuringPauses.add(outcome);
            return;
        }
        if (!isAnswer) {
            System.err.println(end + " The neighbor's request failed: " + outcome);
            failedAttempts.add(outcome);
            return;
        }
        if (overlapsPause) {
            return;
        }
        Duration latency = Duration.between(start, end);
        requestCountOutsideTakeovers++;
        maxLatencyMillis = Math.max(maxLatencyMillis, latency.toMillis());
        if (latency.compareTo(MIN_LOGGED_LATENCY) > 0) {
            System.err.println(end + " The neighbor's request took " + latency.toMillis() + " ms");
        }
    }

    Result createResult() {
        return new Result(
                requestCount,
                requestCountOutsideTakeovers,
                ExtremesCommand.toCounts(failedAttempts),
                ExtremesCommand.toCounts(unavailableAttemptsDuringPauses),
                wrongAnswerCount,
                maxLatencyMillis / 1e3);
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
