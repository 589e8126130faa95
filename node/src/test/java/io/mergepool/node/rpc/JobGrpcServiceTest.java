package io.mergepool.node.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import org.junit.jupiter.api.Test;

final class JobGrpcServiceTest {
    @Test
    void refusesAnExecutorOfFormatVersion1BeforeTheJobIsTouched() {
        BeginAttemptRequest request = BeginAttemptRequest.newBuilder()
                .setJobId("job")
                .setExecutorName("old")
                .build();
        JobGrpcService service = new JobGrpcService(/* host= */ null);

        assertThatThrownBy(Futures.<AttemptGrant>startCall(observer -> service.beginAttempt(request, observer))::join)
                .hasMessageContaining("Executor old writes format version 1, but this node requires version 2");
    }
}
