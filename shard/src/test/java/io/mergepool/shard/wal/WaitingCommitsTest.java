package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.LogRequest;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingCommitsTest {
    private final WaitingCommits commits = new WaitingCommits(8 << 20, Long.MAX_VALUE);
    private long lastDemandId;

    private PendingCommit createCommit(String tenantName, int sizeBytes) {
        LogRequest.Builder request = LogRequest.newBuilder();
        request.getCommitBuilder()
                .setRecord(CommitRecord.newBuilder().setTenantName(tenantName))
                .addWritesBuilder()
                .addBatchesBuilder()
                .setRows(ByteString.copyFrom(new byte[sizeBytes]));
        return new PendingCommit(request.build(), null, new CompletableFuture<>(), ++lastDemandId, 0);
    }

    @Test
    void tenantLeavesHalfOfTheBoundToOthers() {
        assertThat(Stream.generate(() -> commits.tryAddCommit(createCommit("a", 2 << 20)))
                        .limit(3))
                .containsExactly(true, true, false);

        assertThat(commits.tryAddCommit(createCommit("b", 2 << 20))).isTrue();
    }

    @Test
    void holdsOneOversizedRecordBesideSmallRecordsOfOtherTenants() {
        assertThat(commits.tryAddCommit(createCommit("a", 16 << 20))).isTrue();
        assertThat(commits.tryAddCommit(createCommit("b", 2 << 20))).isFalse();
        assertThat(commits.tryAddCommit(createCommit("b", 1000))).isTrue();

        commits.listCommits().forEach(commits::removeCommit);

        assertThat(commits.getTotalBytes()).isZero();
    }
}
