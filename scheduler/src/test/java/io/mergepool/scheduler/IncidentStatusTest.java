package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.poolclient.PoolJobQueue;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.scheduler.records.PoolRecords;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the scheduler reports to the dashboard and to {@code pool status} during an incident, in virtual time. */
class IncidentStatusTest {
    private final ObjectStore store = new InMemoryObjectStore();
    private final SplittableRandom random = new SplittableRandom(1);

    /** It does nothing once the test stops advancing its clock. */
    private final class SchedulerTerm {
        final SchedulerFixture fixture = new SchedulerFixture();
        final PoolRecords records = new PoolRecords(store, fixture.loop, 100);

        SchedulerTerm() {
            records.setTerm(Optional.of(fixture.scheduler));
        }

        SchedulerFixture.FakeNode connectNode(String nodeName, String deploymentId) {
            SchedulerFixture.FakeNode node = fixture.new FakeNode().setGroup("east", deploymentId, deploymentId);
            node.sendUpdate(NodeUpdate.newBuilder().setStatus(createStatus(nodeName)));
            return node;
        }

        PoolJobQueue startQueue(NodeStatus.Builder status) {
            PoolJobQueue queue = new PoolJobQueue(
                    fixture.loop, random.split(), List.of(fixture.scheduler::connectNode), "node:1", status::build);
            queue.start();
            return queue;
        }

        List<String> listLostNamesAfter(double seconds) {
            fixture.advanceSeconds(seconds);
            return fixture.scheduler.getRoster().listLostNames();
        }

        List<String> listTenantNamesAfter(double seconds) {
            fixture.advanceSeconds(seconds);
            return fixture.scheduler.listTenants().stream()
                    .map(tenant -> tenant.getPolicy().getTenantName())
                    .toList();
        }
    }

    @Test
    void countsAllQuarantinedJobsAsFailing() {
        SchedulerTerm term = new SchedulerTerm();
        NodeStatus.Builder status = createStatus("node-1");
        for (int index = 0; index < 40; index++) {
            status.addJobsBuilder()
                    .setJob(SchedulerFixture.createJob("shop", "job-" + index, 0))
                    .setState(index == 0 ? JobStatus.State.BACKOFF : JobStatus.State.QUARANTINED)
                    .setFailureCause("Missing input");
        }
        var _ = term.startQueue(status);
        term.fixture.advanceSeconds(3);

        assertThat(term.fixture.scheduler.getSummary().getFailingJobCount()).isEqualTo(40);
        assertThat(term.fixture.scheduler.getSummary().getFailureCause())
                .isEqualTo("Job job-1 of tenant shop is quarantined: Missing input");

        status.clearJobs();
        term.fixture.advanceSeconds(3);
        assertThat(term.fixture.scheduler.getSummary().getFailingJobCount()).isZero();
    }

    @Test
    void stopsListingDeletedTenantUntilItIsCreatedAgain() {
        SchedulerTerm term = new SchedulerTerm();
        List<PoolJobQueue> queues =
                List.of(term.startQueue(createStatus("node-1")), term.startQueue(createStatus("node-2")));
        queues.forEach(queue -> queue.setTenantPolicies(createPolicies("kept", "deleted")));
        assertThat(term.listTenantNamesAfter(3)).containsExactly("kept", "deleted");

        queues.forEach(queue -> queue.setTenantPolicies(createPolicies("kept")));
        assertThat(term.listTenantNamesAfter(3)).containsExactly("kept");

        queues.forEach(queue -> queue.setTenantPolicies(createPolicies("kept", "deleted")));
        assertThat(term.listTenantNamesAfter(3)).containsExactly("kept", "deleted");
    }

    @Test
    void keepsLostNodeAcrossFailoversUntilItReturns() {
        SchedulerTerm first = new SchedulerTerm();
        first.connectNode("node-1", "shop").updates.onCompleted();
        assertThat(first.listLostNamesAfter(2)).containsExactly("east/node-1");

        SchedulerTerm second = new SchedulerTerm();
        var _ = second.connectNode("node-1", "other-deployment");
        assertThat(second.listLostNamesAfter(2)).containsExactly("east/node-1");

        SchedulerTerm third = new SchedulerTerm();
        var _ = third.connectNode("node-1", "other-deployment");
        assertThat(third.listLostNamesAfter(2)).containsExactly("east/node-1");
        var _ = third.connectNode("node-1", "shop");
        assertThat(third.listLostNamesAfter(20)).isEmpty();
    }

    @Test
    void reportsNodeThatFailsTogetherWithSchedulerButNoDrainedOne() {
        SchedulerTerm first = new SchedulerTerm();
        var _ = first.connectNode("failed", "shop");
        var _ = first.connectNode("healthy", "shop");
        first.connectNode("drained", "shop")
                .sendUpdate(NodeUpdate.newBuilder()
                        .setStatus(createStatus("drained").setIsDraining(true)));
        first.fixture.advanceSeconds(2);

        SchedulerTerm second = new SchedulerTerm();
        assertThat(second.listLostNamesAfter(5)).isEmpty();
        var _ = second.connectNode("healthy", "shop");
        assertThat(second.listLostNamesAfter(6)).containsExactly("east/failed");
    }

    @Test
    void ignoresDisconnectionsThatReplacedSchedulerSeesAfterPause() {
        SchedulerTerm paused = new SchedulerTerm();
        SchedulerFixture.FakeNode node = paused.connectNode("node-1", "shop");
        paused.fixture.advanceSeconds(2);
        SchedulerTerm successor = new SchedulerTerm();
        var _ = successor.connectNode("node-1", "shop");
        successor.fixture.advanceSeconds(2);

        node.updates.onCompleted();
        assertThat(paused.listLostNamesAfter(3)).containsExactly("east/node-1");
        paused.records.setTerm(Optional.empty());
        paused.fixture.advanceSeconds(20);

        assertThat(new SchedulerTerm().listLostNamesAfter(2)).isEmpty();
    }

    @Test
    void reportsNoNodeThatStopsBetweenTwoHeartbeats() {
        SchedulerTerm term = new SchedulerTerm();
        PoolJobQueue stopped = term.startQueue(createStatus("stopped"));
        PoolJobQueue failed = term.startQueue(createStatus("failed"));
        term.fixture.advanceSeconds(3);

        stopped.announceStop();
        stopped.close();
        failed.close();

        assertThat(term.listLostNamesAfter(1)).containsExactly("east/failed");
    }

    @Test
    void replacesDamagedRoster() {
        store.put("scheduler/nodes", ByteBuffer.wrap(new byte[9])).join();
        SchedulerTerm first = new SchedulerTerm();
        first.connectNode("node-1", "shop").updates.onCompleted();
        first.fixture.advanceSeconds(2);

        assertThat(new SchedulerTerm().listLostNamesAfter(1)).containsExactly("east/node-1");
    }

    private static NodeStatus.Builder createStatus(String nodeName) {
        return NodeStatus.newBuilder().setGroupName("east").setNodeName(nodeName);
    }

    private static List<TenantPolicy> createPolicies(String... tenantNames) {
        return Stream.of(tenantNames)
                .map(name -> SchedulerFixture.createPolicy(name, 1).build())
                .toList();
    }
}
