package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.Secrets;
import io.mergepool.common.StatusServer;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.TlsSettings;
import io.mergepool.poolclient.PoolJobQueue;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.ExecutorRegistration;
import io.mergepool.protocol.ExecutorUpdate;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.PoolAdminServiceGrpc;
import io.mergepool.protocol.PoolCap;
import io.mergepool.protocol.PoolServiceGrpc;
import io.mergepool.protocol.TenantBacklog;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The scheduler's listeners over real sockets: authentication, metrics, alert rules and the dashboard. */
@Timeout(180)
@SlowTest
class SchedulerServerTest {
    private static final String MARKUP_NAME = "<img src=x onerror=\"document.title='injected'\">";
    private static final Path ALERT_DIRECTORY = Path.of("..", "deploy", "prometheus");

    @TempDir
    Path directory;

    private final Secrets secrets = Secrets.generate();
    private final List<Throwable> loopErrors = new CopyOnWriteArrayList<>();
    private final ThreadEventLoop loop = new ThreadEventLoop("scheduler", loopErrors::add);
    private final List<ManagedChannel> channels = new ArrayList<>();
    private SchedulerServer server;
    private StatusServer statusServer;

    @BeforeEach
    void startServer() throws IOException {
        statusServer = StatusServer.start(new ListenerOptions(), TlsSettings.DISABLED);
        server = startScheduler("scheduler-1", loop);
        server.setActive(true);
        server.publishStatus(statusServer, createUrl("/dashboard"), secrets);
    }

    @AfterEach
    void stopServer() {
        channels.forEach(ManagedChannel::shutdownNow);
        server.close();
        statusServer.close();
        loop.close();
        assertThat(loopErrors).isEmpty();
    }

    @Test
    void answersAdminCallsOnlyWithAdminTokenAndWhileActive() {
        Empty empty = Empty.getDefaultInstance();
        var admin = PoolAdminServiceGrpc.newBlockingStub(openChannel(secrets.adminToken()));
        assertThat(admin.getPoolStatus(empty).getSchedulerName()).isEqualTo("scheduler-1");
        assertThatThrownBy(() -> admin.capPoolSize(
                        PoolCap.newBuilder().setExecutorCount(-1).build()))
                .hasMessageContaining("executor_count=-1");
        assertThatThrownBy(() -> PoolAdminServiceGrpc.newBlockingStub(openChannel(secrets.clusterSecret()))
                        .getPoolStatus(empty))
                .hasMessageContaining("UNAUTHENTICATED");

        server.setActive(false);
        assertThatThrownBy(() -> admin.getPoolStatus(empty)).hasMessageContaining("standby");
    }

    @Test
    void refusesCapThatArrivesAfterLaterOne() {
        var admin = PoolAdminServiceGrpc.newBlockingStub(openChannel(secrets.adminToken()));
        PoolCap liftedCap = PoolCap.newBuilder()
                .setExpectedVersion(
                        admin.getPoolStatus(Empty.getDefaultInstance()).getCapVersion())
                .build();
        var _ = admin.capPoolSize(liftedCap);

        assertThatThrownBy(() -> admin.capPoolSize(
                        liftedCap.toBuilder().setDurationSeconds(60).build()))
                .hasMessageContaining("expected_version=");
    }

    @Test
    void refusesStreamOnStandbyThatKnowsNoActiveScheduler() throws Exception {
        server.setActive(false);
        var call = PoolServiceGrpc.newBlockingV2Stub(openChannel(secrets.clusterSecret()))
                .connectNode();
        call.write(NodeUpdate.newBuilder()
                .setNodeAddress("127.0.0.1:1")
                .setIsHeartbeat(true)
                .build());

        assertThatThrownBy(call::read).hasMessageContaining("standby");
    }

    @Test
    void servesPeersOfStandbyThroughRelayUntilStandbyTakesOver() throws Exception {
        try (SchedulerServer standby = startScheduler("scheduler-2", loop)) {
            standby.setLeaderAddress("127.0.0.1:" + server.getPort());
            channels.add(new GrpcChannels(TlsSettings.DISABLED, secrets.clusterSecret())
                    .createChannel("127.0.0.1:" + standby.getPort()));
            PoolJobQueue queue = PoolJobQueue.connect(
                    loop, List.of(channels.getLast()), "127.0.0.1:1", NodeStatus::getDefaultInstance);
            queue.submitJob(SchedulerFixture.createJob("tenant", "job", 0));
            awaitQueuedJob(server);

            standby.setActive(true);
            awaitQueuedJob(standby);
            queue.close();
        }
    }

    @Test
    void reportsExitOfActiveSchedulerToStandby() throws Exception {
        try (SchedulerServer standby = startScheduler("scheduler-2", loop)) {
            String leaderAddress = "127.0.0.1:" + server.getPort();
            CompletableFuture<String> exitedAddress = new CompletableFuture<>();
            standby.setLeaderExitListener(exitedAddress::complete);
            standby.setLeaderAddress(leaderAddress);
            channels.add(new GrpcChannels(TlsSettings.DISABLED, secrets.clusterSecret())
                    .createChannel("127.0.0.1:" + standby.getPort()));
            try (PoolJobQueue queue = PoolJobQueue.connect(
                    loop, List.of(channels.getLast()), "127.0.0.1:1", NodeStatus::getDefaultInstance)) {
                queue.submitJob(SchedulerFixture.createJob("tenant", "job", 0));
                awaitQueuedJob(server);
                assertThat(exitedAddress).isNotDone();

                server.close();

                assertThat(exitedAddress).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(leaderAddress);
            }
        }
    }

    @Test
    void reportsSilentActiveSchedulerToStandbyThatHasPeers() throws Exception {
        try (SchedulerServer standby = startScheduler("scheduler-2", loop);
                ServerSocket silentLeader = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String leaderAddress = "127.0.0.1:" + silentLeader.getLocalPort();
            CompletableFuture<String> exitedAddress = new CompletableFuture<>();
            standby.setLeaderExitListener(exitedAddress::complete);
            standby.setLeaderAddress(leaderAddress);
            channels.add(new GrpcChannels(TlsSettings.DISABLED, secrets.clusterSecret())
                    .createChannel("127.0.0.1:" + standby.getPort()));
            try (PoolJobQueue _ = PoolJobQueue.connect(
                    loop, List.of(channels.getLast()), "127.0.0.1:1", NodeStatus::getDefaultInstance)) {
                assertThat(exitedAddress).succeedsWithin(Duration.ofMinutes(2)).isEqualTo(leaderAddress);
            }
        }
    }

    @Test
    void refusesDashboardDataWithoutAdminToken() throws Exception {
        assertThat(getResource("/dashboard/data", secrets.clusterSecret()).statusCode())
                .isEqualTo(401);
        assertThat(getResource("/dashboard/data", secrets.adminToken()).statusCode())
                .isEqualTo(200);
        assertThat(getResource("/dashboard", "none").body()).doesNotContain(secrets.adminToken(), " src=", "https://");
    }

    @Test
    void rendersPoolInBrowserWithNamesAsText() throws Exception {
        connectPeers();
        try (Browser browser = new Browser(directory)) {
            browser.openPage(createUrl("/dashboard"));
            assertThat(browser.waitForText("invalid admin token")).doesNotContain("node-1");
            browser.evaluateScript("token.value = 'pass\u2019word'; token.form.requestSubmit()");
            browser.waitForRefresh();
            assertThat(browser.waitForText("No current data")).contains("invalid admin token");
            browser.evaluateScript("token.value = '%s'; token.form.requestSubmit()".formatted(secrets.adminToken()));

            assertThat(browser.waitForText("node-1"))
                    .contains(MARKUP_NAME, "executor-1", "running-job", "queued-job", "quarantined-job")
                    .contains("Wrong checksum", "42%", "85% of row bound", "being merged", "No standby scheduler")
                    .doesNotContain("No current data", "No executor");
            assertThat(browser.evaluateScript("document.images.length")).isEqualTo("0");
            assertThat(browser.evaluateScript("document.querySelectorAll('path.used').length"))
                    .isEqualTo("1");
            assertThat(
                            browser.evaluateScript(
                                    "[...document.querySelectorAll('.scroll')].filter(e => e.scrollWidth > e.clientWidth).length"))
                    .as("tables with hidden columns")
                    .isEqualTo("0");

            browser.evaluateScript("getSelection().selectAllChildren(document.querySelector('#running-jobs td'))");
            channels.forEach(ManagedChannel::shutdownNow);
            browser.waitForText("No executor is connected");
            browser.waitForText("Disconnected storage nodes: 1 (east/node-1)");
            assertThat(browser.evaluateScript("getSelection().toString()")).isEqualTo("running-job");
        }
    }

    @Test
    void marksFiguresAsStaleAndLinksToSuccessorWhenSchedulerHangs() throws Exception {
        CountDownLatch resumption = new CountDownLatch(1);
        try (ThreadEventLoop standbyLoop = new ThreadEventLoop("standby", loopErrors::add);
                StatusServer standbyStatus = StatusServer.start(new ListenerOptions(), TlsSettings.DISABLED);
                SchedulerServer standby = startScheduler("scheduler-2", standbyLoop);
                Browser browser = new Browser(directory)) {
            String standbyUrl = "http://127.0.0.1:" + standbyStatus.getPort() + "/dashboard";
            standby.publishStatus(standbyStatus, standbyUrl, secrets);
            standby.setLeaderAddress("127.0.0.1:" + server.getPort());
            browser.openPage(standbyUrl + "#token=" + secrets.adminToken());
            assertThat(browser.waitForText("Open scheduler")).contains("scheduler-2 is the standby");
            browser.evaluateScript("document.links[0].click()");
            assertThat(browser.waitForText("scheduler-1")).doesNotContain("No standby", "No current data");

            loop.execute(() -> Uninterruptibles.awaitUninterruptibly(resumption));
            standby.setActive(true);
            assertThat(browser.waitForText("The scheduler does not answer")).contains("The figures are from");
            assertThat(browser.evaluateScript("document.body.className")).isEqualTo("stale");
            browser.evaluateScript("document.links[0].focus()");
            browser.waitForRefresh();
            assertThat(browser.evaluateScript("document.activeElement.tagName")).isEqualTo("A");
            browser.evaluateScript("document.links[0].click()");
            assertThat(browser.waitForText("scheduler-2"))
                    .contains("No standby")
                    .doesNotContain("No current data");
        } finally {
            resumption.countDown();
        }
    }

    @Test
    void saysWhyNoSchedulerIsActiveAndThenDrawsGap() throws Exception {
        connectPeers();
        try (Browser browser = new Browser(directory)) {
            server.setStoreFailureSupplier(() -> Optional.of(MARKUP_NAME));
            server.setActive(false);
            browser.openPage(createUrl("/dashboard#token=" + secrets.adminToken()));
            assertThat(browser.waitForText("No scheduler is active"))
                    .contains("object store, which fails: " + MARKUP_NAME);
            Thread.sleep(Duration.ofSeconds(4));

            server.setActive(true);

            browser.waitForText("no data");
            assertThat(browser.evaluateScript("""
                            const gap = [...document.querySelectorAll('#pool-chart .gap')].at(-1).getBBox();
                            const area = document.querySelector('#pool-chart .capacity');
                            area.isPointInFill({ x: gap.x + gap.width / 2, y: gap.y + gap.height - 2 })""")).isEqualTo("false");
        }
    }

    @Test
    void warnsOfRefusedWritesAndCountsNoBacklogOfSilentNode() throws Exception {
        String tenantName = MARKUP_NAME + "_of_a_long_name";
        var pool = PoolServiceGrpc.newStub(openChannel(secrets.clusterSecret()));
        NodeUpdate.Builder update = NodeUpdate.newBuilder()
                .setNodeAddress("127.0.0.1:1")
                .setGroupName("east")
                .addPolicies(SchedulerFixture.createPolicy(tenantName, 1).setIsCompactionPaused(true));
        update.getStatusBuilder()
                .setGroupName("east")
                .setBacklogRowCount(850)
                .setAdmissionLimitRowCount(500)
                .setMaxBacklogRowCount(1000)
                .addTenantBacklogsBuilder()
                .setTenantName(tenantName)
                .setRowCount(850)
                .setIsRefusingWrites(true);
        try (Browser browser = new Browser(directory)) {
            browser.openPage(createUrl("/dashboard#token=" + secrets.adminToken()));
            browser.waitForText("scheduler-1");
            update.getStatusBuilder().setNodeName("paused");
            pool.connectNode(new RecordingObserver<>()).onNext(update.build());
            update.getStatusBuilder().setNodeName("successor");
            sendRepeatedly(pool.connectNode(new RecordingObserver<>()), update.build());

            assertThat(browser.waitForText("Silent storage nodes"))
                    .contains("is not counted: 1 (east/paused)", "170% of row limit")
                    .contains(
                            "Tenants whose writes are refused: 1 (east/%s: compaction is paused)".formatted(tenantName))
                    .doesNotContain("1,700");
            assertThat(browser.evaluateScript("document.images.length")).isEqualTo("0");
            assertThat(
                            browser.evaluateScript(
                                    "[...document.querySelectorAll('td, .scroll')].filter(e => e.scrollWidth > e.clientWidth).length"))
                    .as("truncated cells and tables")
                    .isEqualTo("0");
        }
    }

    @Test
    void removesMetricsOfDeletedTenant() throws Exception {
        try (PoolJobQueue queue = PoolJobQueue.connect(
                loop, List.of(openChannel(secrets.clusterSecret())), "127.0.0.1:1", NodeStatus::getDefaultInstance)) {
            queue.setTenantPolicies(
                    List.of(SchedulerFixture.createPolicy("deleted", 1).build()));
            while (!getResource("/metrics", "none").body().contains("tenant=\"deleted\"")) {
                Thread.sleep(100);
            }

            queue.setTenantPolicies(List.of());

            while (getResource("/metrics", "none").body().contains("tenant=\"deleted\"")) {
                Thread.sleep(100);
            }
        }
    }

    @Test
    void acceptsBothValuesOnlyDuringRotation() {
        Secrets added = secrets.withSecondaryValues(Secrets.generateToken(), Secrets.generateToken());
        added.save(directory.resolve("secrets.json"));
        Secrets swapped = Secrets.load(directory.resolve("secrets.json")).swapValues();
        Secrets removed = swapped.withSecondaryValues("", "");
        assertThat(added.acceptsAdminToken(swapped.adminToken())).isTrue();
        assertThat(swapped.omitAdminToken().acceptsClusterSecret(secrets.clusterSecret()))
                .isTrue();
        assertThat(swapped.omitAdminToken().acceptsAdminToken(secrets.adminToken()))
                .isFalse();
        assertThat(removed.acceptsAdminToken(secrets.adminToken())).isFalse();
        assertThat(removed.acceptsClusterSecret("")).isFalse();
    }

    @Test
    void exportsEveryPoolMetricThatAlertRulesUse() throws Exception {
        connectPeers();
        List<String> metricNames = Pattern.compile("mergepool_(scheduler|tenant)_\\w+")
                .matcher(Files.readString(ALERT_DIRECTORY.resolve("alerts.yml")))
                .results()
                .map(MatchResult::group)
                .toList();

        assertThat(getResource("/metrics", "none").body())
                .contains(metricNames)
                .contains("mergepool_scheduler_running_jobs 1");
    }

    @Test
    void firesEachAlertOnlyForItsFault() throws Exception {
        assertThat(ExternalPrograms.runProgram(
                        directory,
                        List.of(
                                "promtool",
                                "test",
                                "rules",
                                ALERT_DIRECTORY.resolve("alerts_test.yml").toString())))
                .contains("SUCCESS");
    }

    private SchedulerServer startScheduler(String name, ThreadEventLoop schedulerLoop) throws IOException {
        return SchedulerServer.start(
                name,
                schedulerLoop,
                SchedulerConfig.createDefault(1, 4, 2),
                ExecutorProvider.EXTERNAL,
                GrpcServers.createBuilder(new ListenerOptions(), TlsSettings.DISABLED),
                TlsSettings.DISABLED,
                secrets);
    }

    private void awaitQueuedJob(SchedulerServer target) throws InterruptedException {
        channels.add(new GrpcChannels(TlsSettings.DISABLED, secrets.adminToken())
                .createChannel("127.0.0.1:" + target.getPort()));
        var admin = PoolAdminServiceGrpc.newBlockingStub(channels.getLast());
        while (admin.getPoolStatus(Empty.getDefaultInstance()).getSummary().getQueuedJobCount() != 1) {
            Thread.sleep(20);
        }
    }

    /** Connects a node and an executor, and waits until the dashboard's history holds two samples with their job. */
    private void connectPeers() throws Exception {
        var pool = PoolServiceGrpc.newStub(openChannel(secrets.clusterSecret()));
        JobDescriptor runningJob = SchedulerFixture.createJob(MARKUP_NAME, "running-job", 0);
        sendRepeatedly(
                pool.connectExecutor(new RecordingObserver<>()),
                ExecutorUpdate.newBuilder()
                        .setRegistration(ExecutorRegistration.newBuilder()
                                .setExecutorName("executor-1")
                                .setSlotCount(1))
                        .build());
        NodeStatus status = NodeStatus.newBuilder()
                .setNodeName("node-1")
                .setGroupName("east")
                .addTenantBacklogs(
                        TenantBacklog.newBuilder().setTenantName(MARKUP_NAME).setRowCount(850))
                .setBacklogRowCount(850)
                .setMaxBacklogRowCount(1000)
                .addJobs(JobStatus.newBuilder().setJob(runningJob).setProgressFraction(0.42))
                .addJobs(JobStatus.newBuilder()
                        .setJob(JobDescriptor.newBuilder()
                                .setJobId("quarantined-job")
                                .setTableName(MARKUP_NAME))
                        .setState(JobStatus.State.QUARANTINED)
                        .setFailureCause("Wrong checksum"))
                .build();
        sendRepeatedly(
                pool.connectNode(new RecordingObserver<>()),
                NodeUpdate.newBuilder()
                        .setNodeAddress("127.0.0.1:1")
                        .addSubmittedJobs(runningJob)
                        .addSubmittedJobs(SchedulerFixture.createJob(MARKUP_NAME, "queued-job", 0))
                        .setStatus(status)
                        .build());
        while (countBusySamples() < 2) {
            Thread.sleep(100);
        }
    }

    private long countBusySamples() throws Exception {
        JsonNode data = new ObjectMapper()
                .readTree(getResource("/dashboard/data", secrets.adminToken()).body());
        return data.get("history")
                .valueStream()
                .filter(sample -> sample.get("heldSlotCount").asInt() == 1)
                .count();
    }

    private <T> void sendRepeatedly(StreamObserver<T> updates, T update) {
        updates.onNext(update);
        loop.schedule(Duration.ofMillis(500), () -> sendRepeatedly(updates, update));
    }

    private HttpResponse<String> getResource(String path, String token) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create(createUrl(path)))
                            .header("Authorization", "Bearer " + token)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private String createUrl(String path) {
        return "http://127.0.0.1:" + statusServer.getPort() + path;
    }

    private ManagedChannel openChannel(String token) {
        channels.add(new GrpcChannels(TlsSettings.DISABLED, token).createChannel("127.0.0.1:" + server.getPort()));
        return channels.getLast();
    }
}
