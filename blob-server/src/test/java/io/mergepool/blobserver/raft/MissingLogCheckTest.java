package io.mergepool.blobserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.blob.RaftStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MissingLogCheckTest {
    @Test
    void refusesEmptyCandidateIfAnotherServerHasLogAndBodies() throws IOException {
        RaftStatus emptyStatus = RaftStatus.newBuilder()
                .setLastEntryTerm(-1)
                .setLastEntryIndex(-1)
                .build();
        RaftStatus intactStatus = RaftStatus.newBuilder()
                .setLastEntryTerm(1)
                .setLastEntryIndex(9)
                .setHasInitialBodies(true)
                .build();
        MissingLogCheck check =
                new MissingLogCheck(3, true, () -> false, () -> List.of(emptyStatus, emptyStatus, intactStatus));

        assertThatThrownBy(() -> check.checkCandidate(RequestVoteRequestProto.getDefaultInstance()))
                .hasMessageContaining("The candidate's log is empty");
        check.checkCandidate(RequestVoteRequestProto.newBuilder()
                .setCandidateLastEntry(TermIndex.valueOf(1, 9).toProto())
                .build());
    }

    @Test
    void electsOnlyNewestRemainingLogAfterAllServersHaveReported() throws IOException {
        List<RaftStatus> statuses = new ArrayList<>(
                List.of(createStatus(-1, -1), createStatus(-1, -1), createStatus(-1, -1), createStatus(1, 5)));
        MissingLogCheck check = new MissingLogCheck(5, true, () -> false, () -> statuses);
        assertThatThrownBy(() -> check.checkCandidate(createRequest(5))).hasMessageContaining("missing on 3 of 5");

        statuses.add(createStatus(1, 9));

        assertThatThrownBy(() -> check.checkCandidate(createRequest(5))).hasMessageContaining("missing on 3 of 5");
        check.checkCandidate(createRequest(9));
    }

    @Test
    void refusesCandidateBelowHighestReportedCommitIndexUnlessTrusted() throws IOException {
        List<RaftStatus> statuses = new ArrayList<>(List.of(
                createStatus(1, 8),
                createStatus(1, 8),
                createStatus(1, 5).toBuilder().setInitialCommitIndex(9).build()));
        MissingLogCheck check = new MissingLogCheck(3, false, () -> false, () -> statuses);
        assertThatThrownBy(() -> check.checkCandidate(createRequest(8))).hasMessageContaining("commitIndex=9");
        assertThat(check.findProblem().orElseThrow()).contains("lastEntryIndex=8, commitIndex=9");
        new MissingLogCheck(3, true, () -> false, () -> statuses).checkCandidate(createRequest(8));

        statuses.set(0, createStatus(1, 9));

        check.checkCandidate(createRequest(9));
        assertThat(check.findProblem()).isEmpty();
    }

    @Test
    void requiresAllStatusesAndNewestLogWithRecoveryMarker() throws IOException {
        List<RaftStatus> statuses = new ArrayList<>(List.of(createStatus(1, 5), createStatus(1, 5)));
        MissingLogCheck check = new MissingLogCheck(3, true, () -> true, () -> statuses);
        assertThatThrownBy(() -> check.checkCandidate(createRequest(5))).hasMessageContaining("statusCount=2");
        new MissingLogCheck(3, true, () -> false, () -> statuses).checkCandidate(createRequest(5));

        statuses.add(createStatus(1, 9));

        assertThatThrownBy(() -> check.checkCandidate(createRequest(5))).hasMessageContaining("lastEntryIndex=5");
        check.checkCandidate(createRequest(9));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCandidateBehindSnapshotOfServerWithoutLog(boolean hasRecoveryMarker) throws IOException {
        RaftStatus snapshotStatus =
                createStatus(1, 9).toBuilder().setIsLogMissing(true).build();
        MissingLogCheck check = new MissingLogCheck(
                3,
                true,
                () -> hasRecoveryMarker,
                () -> List.of(createStatus(1, 5), createStatus(1, 5), snapshotStatus));

        assertThatThrownBy(() -> check.checkCandidate(createRequest(5))).isInstanceOf(IOException.class);
        check.checkCandidate(createRequest(9));
    }

    private static RaftStatus createStatus(long lastEntryTerm, long lastEntryIndex) {
        return RaftStatus.newBuilder()
                .setLastEntryTerm(lastEntryTerm)
                .setLastEntryIndex(lastEntryIndex)
                .setHasInitialBodies(true)
                .build();
    }

    private static RequestVoteRequestProto createRequest(long lastEntryIndex) {
        return RequestVoteRequestProto.newBuilder()
                .setCandidateLastEntry(TermIndex.valueOf(1, lastEntryIndex).toProto())
                .build();
    }
}
