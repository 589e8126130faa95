package io.mergepool.blobserver.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.blob.RaftStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecoveryGateTest {
    private final List<RaftStatus> reports = new ArrayList<>();
    private final MissingLogCheck missingLogCheck = new MissingLogCheck(3, false, () -> false, List::of);

    private void addReport(long term, long lastEntryTerm, long lastEntryIndex) {
        reports.add(RaftStatus.newBuilder()
                .setTerm(term)
                .setLastEntryTerm(lastEntryTerm)
                .setLastEntryIndex(lastEntryIndex)
                .build());
    }

    private static RequestVoteRequestProto createVoteRequest(long term, long lastEntryTerm, long lastEntryIndex) {
        return RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(term)
                .setCandidateLastEntry(
                        TermIndexProto.newBuilder().setTerm(lastEntryTerm).setIndex(lastEntryIndex))
                .build();
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "3, 2", "4, 3", "5, 4"})
    void needsReportFromEveryOtherServer(int serverCount, int requiredReportCount) throws IOException {
        RecoveryGate gate = new RecoveryGate(serverCount, false, () -> reports, List::of, missingLogCheck);
        while (reports.size() < requiredReportCount) {
            assertThatThrownBy(() -> gate.checkLeader(9)).hasMessageStartingWith("Recovering");
            assertThatThrownBy(() -> gate.checkCandidate(createVoteRequest(9, 9, 9)))
                    .hasMessageStartingWith("Recovering");
            addReport(1, 1, 1);
        }
        gate.checkLeader(9);
    }

    @Test
    void stopsRequiringEntryThatNoServerHas() throws IOException {
        addReport(5, 5, 101);
        addReport(5, 5, 90);
        RecoveryGate gate = new RecoveryGate(3, false, () -> reports, () -> reports, missingLogCheck);
        gate.checkLeader(5);

        reports.removeFirst();
        assertThatThrownBy(() -> gate.checkCandidate(createVoteRequest(6, 5, 100)))
                .hasMessageContaining("log is older");
        addReport(0, -1, -1);
        gate.checkCandidate(createVoteRequest(6, 5, 100));
        assertThatThrownBy(() -> gate.checkCandidate(createVoteRequest(6, 5, 89)))
                .hasMessageContaining("log is older");
    }

    @Test
    void keepsPromisesThatTheServerMayHaveForgotten() throws IOException {
        addReport(7, 4, 200);
        addReport(5, 5, 100);
        RecoveryGate gate = new RecoveryGate(3, false, () -> reports, List::of, missingLogCheck);

        assertThatThrownBy(() -> gate.checkLeader(6)).hasMessageStartingWith("Stale leader");
        assertThatThrownBy(() -> gate.checkCandidate(createVoteRequest(7, 5, 100)))
                .hasMessageContaining("may have voted");
        assertThatThrownBy(() -> gate.checkCandidate(createVoteRequest(8, 5, 99)))
                .hasMessageContaining("log is older");
        assertThatThrownBy(() -> gate.checkCandidate(createVoteRequest(8, 4, 200)))
                .hasMessageContaining("log is older");
        gate.checkLeader(7);
        gate.checkCandidate(createVoteRequest(8, 5, 100));
        gate.checkCandidate(
                createVoteRequest(5, 5, 100).toBuilder().setPreVote(true).build());
    }
}
