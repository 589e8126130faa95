package io.mergepool.blobserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.blob.Body;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.protocol.blob.CommandBatch;
import io.mergepool.protocol.blob.MetadataRequest;
import io.mergepool.protocol.blob.MetadataResponse.Outcome;
import io.mergepool.protocol.blob.ObjectRecord;
import io.mergepool.protocol.blob.PutCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ObjectIndexTest {
    private final List<BodyId> releasedIds = new ArrayList<>();
    private final ObjectIndex index = new ObjectIndex(releasedIds::add);

    private static Outcome applyPut(
            ObjectIndex target, String key, long startClockMillis, long elapsedMillis, long uploadTimeoutMillis) {
        Body.Builder body = Body.newBuilder()
                .setId(BodyId.newBuilder().setStartClockMillis(startClockMillis))
                .setSizeBytes(10);
        CommandBatch batch = CommandBatch.newBuilder()
                .addCommands(MetadataRequest.newBuilder()
                        .setPut(PutCommand.newBuilder()
                                .setObject(ObjectRecord.newBuilder().setKey(key).setBody(body))))
                .setElapsedMillis(elapsedMillis)
                .setUploadTimeoutMillis(uploadTimeoutMillis)
                .build();
        return target.applyBatch(batch, 1).getResponses(0).getOutcome();
    }

    @Test
    void neverCommitsUploadThatMayHaveBeenCollected() {
        assertThat(applyPut(index, "a", 0, 100, 100)).isEqualTo(Outcome.SUCCEEDED);
        assertThat(applyPut(index, "b", 1, 2, 100)).isEqualTo(Outcome.UPLOAD_EXPIRED);
        // A leader with a longer timeout does not revive it.
        assertThat(applyPut(index, "b", 1, 0, 1_000)).isEqualTo(Outcome.UPLOAD_EXPIRED);
        assertThat(index.getObjectCount()).isEqualTo(1);
    }

    @Test
    void releasesBodiesThatLaterSnapshotLacks() {
        ObjectIndex leader = new ObjectIndex(_ -> {});
        for (ObjectIndex target : List.of(index, leader)) {
            applyPut(target, "kept", 1, 0, 100);
            applyPut(target, "replaced", 2, 0, 100);
        }
        applyPut(leader, "replaced", 3, 50, 100);
        index.restoreSnapshot(leader.createSnapshot());

        assertThat(releasedIds).extracting(BodyId::getStartClockMillis).containsExactly(2L);
        assertThat(index.createSnapshot()).isEqualTo(leader.createSnapshot());
        assertThat(index.getStoredBytes()).isEqualTo(20);
    }
}
