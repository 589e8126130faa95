package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.mergepool.protocol.RelayBatch;
import io.mergepool.scheduler.SchedulerFixture.FakeExecutor;
import io.mergepool.scheduler.SchedulerFixture.FakeNode;
import io.mergepool.scheduler.relay.Relay;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Peers that reach the active scheduler through a standby, in virtual time. */
class RelayTest {
    private final SchedulerFixture fixture = new SchedulerFixture();
    private final Relay relay = new Relay(fixture.loop, () -> {});
    private final FakeNode directNode = fixture.new FakeNode();
    private final FakeExecutor relayedExecutor;
    private boolean isLinkBlocked;
    private int batchCount;

    RelayTest() {
        relay.start(new Link(fixture.scheduler.connectRelay(new Link(relay), "")), "");
        fixture.connector = relay;
        relayedExecutor = fixture.new FakeExecutor("relayed", 1);
        fixture.connector = fixture.scheduler;
        directNode.submitJobs("tenant", 1);
        fixture.advanceSeconds(0.1);
    }

    @Test
    void carriesStreamsOfManyPeersInFewMessages() {
        fixture.connector = relay;
        batchCount = 0;
        List<FakeNode> nodes =
                Stream.generate(() -> fixture.new FakeNode()).limit(1000).toList();
        fixture.advanceSeconds(0.1);

        assertThat(nodes).allMatch(node -> node.directives.messages.size() == 1);
        assertThat(batchCount).isLessThan(10);
        assertThat(relayedExecutor.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void reassignsJobOfKilledExecutorAtOnce() {
        FakeExecutor spare = fixture.new FakeExecutor("spare", 1);
        relayedExecutor.isPaused = true;
        relayedExecutor.updates.onError(new IllegalStateException("Connection reset"));
        fixture.advanceSeconds(0.5);

        assertThat(spare.listJobIds()).containsExactly("tenant0");
        assertThat(relayedExecutor.isClosed).isTrue();
    }

    @Test
    void holdsJobsBehindSilentRelayUntilTheirExecutorsCouldHaveReconnected() {
        FakeExecutor spare = fixture.new FakeExecutor("spare", 1);
        isLinkBlocked = true;
        fixture.advanceSeconds(15);
        assertThat(relayedExecutor.isClosed).isTrue();
        assertThat(spare.listJobIds()).isEmpty();

        fixture.advanceSeconds(5);
        assertThat(spare.listJobIds()).containsExactly("tenant0");
    }

    @Test
    void closesRelayedStreamsWhenTermEnds() {
        assertThat(relay.isReady()).isTrue();
        fixture.scheduler.close();
        fixture.advanceSeconds(0);

        assertThat(relay.isReady()).isFalse();
        assertThat(relayedExecutor.isClosed).isTrue();
    }

    /** One direction of the relay stream. */
    private final class Link implements StreamObserver<RelayBatch> {
        private final StreamObserver<RelayBatch> target;

        Link(StreamObserver<RelayBatch> target) {
            this.target = target;
        }

        @Override
        public void onNext(RelayBatch batch) {
            batchCount++;
            deliverEvent(() -> target.onNext(batch));
        }

        @Override
        public void onError(Throwable error) {
            deliverEvent(() -> target.onError(error));
        }

        @Override
        public void onCompleted() {
            deliverEvent(target::onCompleted);
        }

        private void deliverEvent(Runnable event) {
            if (!isLinkBlocked) {
                fixture.loop.execute(event);
            }
        }
    }
}
