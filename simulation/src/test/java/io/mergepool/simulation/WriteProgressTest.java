package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.simulation.WriteLoops.Kind;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** No kind of write starves another, whatever attempts their clients abandon. All durations are in virtual time. */
class WriteProgressTest {
    private static final Duration BUSY_POOL_DELAY = Duration.ofSeconds(9);

    static Stream<Arguments> listPairs() {
        List<Kind> kinds = List.of(Kind.values());
        return kinds.stream()
                .flatMap(first -> kinds.subList(kinds.indexOf(first), kinds.size()).stream()
                        .flatMap(second -> Stream.of(Duration.ZERO, BUSY_POOL_DELAY)
                                .filter(poolDelay -> poolDelay.isZero() || second.isBulk)
                                .map(poolDelay -> Arguments.of(first, second, poolDelay))));
    }

    @ParameterizedTest
    @MethodSource("listPairs")
    void bothKindsMakeProgress(Kind first, Kind second, Duration poolDelay) {
        WriteLoops loops = new WriteLoops(poolDelay);
        for (Kind kind : List.of(first, second)) {
            loops.startLoop(kind, /* abandonsAttempts= */ false);
            loops.startLoop(kind, /* abandonsAttempts= */ false);
            loops.startLoop(kind, /* abandonsAttempts= */ true);
        }

        loops.awaitProgress();

        assertThat(loops.getMaxLatency(Kind.FEED)).isLessThan(Duration.ofSeconds(1));
        loops.checkHistory();
    }

    @DetectsRemoval(SafetyRule.BEGIN_RECORD_WAITS_FOR_EARLIER_REQUESTS)
    void bulkStatementCommitsBesideBulkIngests() {
        bothKindsMakeProgress(Kind.BULK_INGEST, Kind.BULK_STATEMENT, Duration.ZERO);
    }

    @DetectsRemoval(SafetyRule.BULK_PRIORITY_COVERS_EARLIER_STALL)
    void bulkStatementCommitsBesidePointStatementsOnBusyPool() {
        bothKindsMakeProgress(Kind.POINT_STATEMENT, Kind.BULK_STATEMENT, BUSY_POOL_DELAY);
    }

    @DetectsRemoval(SafetyRule.BLIND_BULK_COMMIT_IGNORES_STATEMENTS)
    void bulkIngestCommitsBesidePointStatementsOnBusyPool() {
        bothKindsMakeProgress(Kind.POINT_STATEMENT, Kind.BULK_INGEST, BUSY_POOL_DELAY);
    }

    @DetectsRemoval(SafetyRule.ONLY_COMMON_KEY_ENDS_TRANSACTION)
    void bulkTransactionCommitsBesideFeed() {
        bothKindsMakeProgress(Kind.FEED, Kind.BULK_TRANSACTION, Duration.ZERO);
    }

    private static void awaitBulkStatementsBesidePointStatements(Duration poolDelay) {
        WriteLoops loops = new WriteLoops(poolDelay);
        loops.startLoop(Kind.POINT_STATEMENT, /* abandonsAttempts= */ false);
        loops.startLoop(Kind.BULK_STATEMENT, /* abandonsAttempts= */ false);

        loops.awaitProgress();
    }

    @Test
    void bulkStatementCommitsIfPoolDelayIsBelowOneMinute() {
        awaitBulkStatementsBesidePointStatements(Duration.ofSeconds(50));
    }

    @Test
    void bulkStatementCommitsIfPoolDelayExceedsOneMinute() {
        awaitBulkStatementsBesidePointStatements(Duration.ofSeconds(65));
    }

    @Test
    void bulkStatementCommitsIfPoolDelayIsJustBelowQueryTimeout() {
        awaitBulkStatementsBesidePointStatements(Duration.ofSeconds(280));
    }
}
