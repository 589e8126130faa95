package io.mergepool.shard.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.LedgerRun;
import io.mergepool.protocol.LedgerState;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.UnfinishedMutation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerStatesTest {
    private static final Duration RETENTION = Duration.ofMillis(100);

    @Test
    void keepsEntriesUntilTheirRetentionHasPassed() {
        ProducerState version1Batch =
                ProducerState.newBuilder().setProducerHash(1).setBatchNumber(5).build();
        ProducerState firstPart = version1Batch.toBuilder()
                .setRequestHash(2)
                .setResumeKey(ByteString.copyFromUtf8("k"))
                .build();
        LedgerRun run =
                LedgerRun.newBuilder().setName("run").setExpiryMillis(1100).build();
        LedgerState state = LedgerStates.removeExpiredEntries(
                LedgerStates.addRequests(
                        LedgerState.newBuilder()
                                .addRequestRuns(run)
                                .addProducerRuns(run)
                                .build(),
                        List.of(version1Batch, firstPart)),
                1000,
                RETENTION);

        assertThat(state.getVersion1ProducersList()).containsExactly(version1Batch);
        assertThat(state.getUnfinishedMutationsList())
                .extracting(UnfinishedMutation::getLastPart)
                .containsExactly(firstPart);
        assertThat(LedgerStates.removeExpiredEntries(state, 1099, RETENTION))
                .isEqualTo(state.toBuilder().setClockMillis(1099).build());
        assertThat(LedgerStates.removeExpiredEntries(state, 1100, RETENTION))
                .isEqualTo(LedgerState.newBuilder()
                        .setRequests(state.getRequests())
                        .setClockMillis(1100)
                        .setProducers(state.getProducers())
                        .build());
    }

    @Test
    void removesInlineRequestsInTheOrderOfTheirCheckpoints() {
        LedgerState state = LedgerState.getDefaultInstance();
        for (long requestHash : List.of(1L, 2L, 3L)) {
            ProducerState request =
                    ProducerState.newBuilder().setRequestHash(requestHash).build();
            state = LedgerStates.removeExpiredEntries(
                    LedgerStates.addRequests(state, List.of(request)), 1000 + 2 * requestHash, RETENTION);
        }

        assertThat(LedgerStates.removeExpiredEntries(state, 1103, RETENTION)
                        .getRequests()
                        .getKeysList())
                .containsExactly(1L, 2L, 3L);
        assertThat(LedgerStates.removeExpiredEntries(state, 1104, RETENTION)
                        .getRequests()
                        .getKeysList())
                .containsExactly(3L);
    }
}
