package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.Status;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeConnectionsTest {
    @Test
    void raisesShareOfServerThatRefusedConnectionsGradually() throws IOException, InterruptedException {
        String address;
        try (FakeNode stoppedNode = new FakeNode()) {
            address = stoppedNode.getAddress();
        }
        try (NodeConnections connections = new NodeConnections(List.of(address), TlsSettings.DISABLED)) {
            NodeConnection connection = connections.getConnection(address);
            assertThat(connection.computeWeight(System.nanoTime())).isEqualTo(1);
            long startNanos = System.nanoTime();
            connection.requestProbe();
            while (connection.computeWeight(startNanos) > 0) {
                Thread.sleep(10);
            }
            long refusalNanos = System.nanoTime();
            connection.recordCallEnd(Status.OK, new Metadata());

            Duration duration = NodeConnection.SLOW_START_DURATION;
            assertThat(connection.computeWeight(startNanos + duration.toNanos() / 2))
                    .isLessThanOrEqualTo(0.5);
            assertThat(connection.computeWeight(refusalNanos + duration.toNanos() / 2))
                    .isGreaterThanOrEqualTo(0.5);
            assertThat(connection.computeWeight(refusalNanos + duration.toNanos()))
                    .isEqualTo(1);
            assertThat(Stream.generate(() -> connections.selectConnection(null)).limit(20))
                    .as("the only server is selected whatever its weight")
                    .containsOnly(connection);
        }
    }
}
