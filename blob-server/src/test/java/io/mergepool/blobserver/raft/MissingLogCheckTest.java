package io.mergepool.blobserver.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.blob.RaftStatus;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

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
        MissingLogCheck check = new MissingLogCheck(3, true, () -> List.of(emptyStatus, emptyStatus, intactStatus));

        assertThatThrownBy(() -> check.checkCandidate(RequestVoteRequestProto.getDefaultInstance()))
                .hasMessageContaining("The candidate's log is empty");
        check.checkCandidate(RequestVoteRequestProto.newBuilder()
                .setCandidateLastEntry(TermIndex.valueOf(1, 9).toProto())
                .build());
    }
}
