package io.mergepool.node.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JobGrpcServiceTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "2, 2", "3, 3", "4, 4"})
    void refusesAnExecutorOfAnEarlierFormatBeforeTheJobIsTouched(int sentVersion, int expectedVersion) {
        BeginAttemptRequest request = BeginAttemptRequest.newBuilder()
                .setJobId("job")
                .setExecutorName("old")
                .setFormatVersion(sentVersion)
                .build();
        JobGrpcService service = new JobGrpcService(/* host= */ null);

        assertThatThrownBy(Futures.<AttemptGrant>startCall(observer -> service.beginAttempt(request, observer))::join)
                .hasMessageContaining(
                        "Executor old writes format version " + expectedVersion + ", but this node requires version 5");
    }
}
