package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.JobServiceGrpc;
import io.mergepool.protocol.PoolAdminServiceGrpc;
import io.mergepool.protocol.QueryList;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.VerificationRequest;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
@SlowTest
class TenantIsolationTest {
    // These accept a tenant's token for its own tables and queries.
    private static final List<String> TENANT_METHODS =
            List.of("Compact", "GetManifests", "VerifyShard", "SelectQueries");

    private final TestCluster cluster;
    private final LocalCluster processes;
    private final String ownerName;
    private final String otherName;

    TenantIsolationTest(TestCluster cluster) {
        this.cluster = cluster;
        this.processes = cluster.getLocalCluster();
        this.ownerName = cluster.createTenantWithOrders();
        this.otherName = cluster.createTenantWithOrders();
    }

    @Test
    void separatesTablesOfTheSameName() {
        OrdersModel model = new OrdersModel();
        model.applyOperations(cluster, ownerName, 100);
        cluster.runSql(ownerName, "CREATE TABLE private_notes (id BIGINT, PRIMARY KEY (id))");

        try (MergepoolClient client = processes.connect(processes.loadTenantToken(otherName))) {
            assertThat(client.queryRows("SELECT * FROM orders")).isEmpty();
            assertThat(client.execute("DELETE FROM orders")).isZero();
            for (String tableName : List.of("private_notes", ownerName + ".private_notes", ownerName + ".orders")) {
                assertFailsWith(
                        () -> client.queryRows("SELECT * FROM " + tableName),
                        ErrorCode.NOT_FOUND,
                        ErrorCode.INVALID_ARGUMENT);
            }
            client.execute("DROP TABLE orders");
        }

        assertThat(cluster.readOrders(ownerName)).isEqualTo(model.formatCsv());
    }

    @Test
    void acceptsTenantTokenOnlyForItsOwnTable() {
        TableReference table = TableReference.newBuilder()
                .setTenantName(ownerName)
                .setTableName("orders")
                .build();
        try (MergepoolClient owner = processes.connect(processes.loadTenantToken(ownerName))) {
            MergepoolClient other = owner.withToken(processes.loadTenantToken(otherName));

            assertThat(owner.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table)
                            .getManifestsCount())
                    .isEqualTo(4);
            assertRefused(() -> other.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table));
            assertRefused(() -> other.callAdmin(
                    AdminServiceGrpc.getVerifyShardMethod(),
                    VerificationRequest.newBuilder().setTable(table).build()));
            assertRefused(() -> other.requestCompaction(table, true));
            assertRefused(() -> owner.withToken("unknown").queryRows("SELECT * FROM orders"));
        }
    }

    @Test
    void refusesTenantTokenOnEveryOperatorAndJobMethod() {
        String token = processes.loadTenantToken(otherName);
        try (MergepoolClient nodes = processes.connect(token);
                MergepoolClient schedulers = processes.connectToPool().withToken(token)) {
            assertAllMethodsRefused(nodes, AdminServiceGrpc.getServiceDescriptor());
            assertAllMethodsRefused(nodes, JobServiceGrpc.getServiceDescriptor());
            assertAllMethodsRefused(schedulers, PoolAdminServiceGrpc.getServiceDescriptor());
        }
    }

    @Test
    void listsAndCancelsOnlyTheTenantsOwnQueries() throws Exception {
        String sql = "SELECT max(a.k * b.k + c.k * d.k) FROM numbers a, numbers b, numbers c, numbers d";
        QuerySelection cancellation =
                QuerySelection.newBuilder().setCancels(true).build();
        try (MergepoolClient owner = processes.connect(processes.loadTenantToken(ownerName));
                MergepoolClient other = processes.connect(processes.loadTenantToken(otherName))) {
            owner.execute("CREATE TABLE numbers (k INT PRIMARY KEY)");
            owner.execute(IntStream.range(0, 2000)
                    .mapToObj(key -> "(" + key + ")")
                    .collect(Collectors.joining(", ", "INSERT INTO numbers VALUES ", "")));
            CompletableFuture<?> result =
                    CompletableFuture.supplyAsync(() -> owner.queryRows(sql), Thread.ofPlatform()::start);
            TestCluster.waitUntil(
                    "the query runs",
                    () -> selectQueries(owner, QuerySelection.getDefaultInstance()).getQueriesList().stream()
                            .anyMatch(query -> query.getSql().equals(sql)));

            assertThat(selectQueries(other, cancellation).getQueriesList()).isEmpty();
            assertRefused(() -> selectQueries(
                    other, cancellation.toBuilder().setTenantName(ownerName).build()));

            assertThat(selectQueries(owner, cancellation).getQueriesList()).isNotEmpty();
            assertThatThrownBy(result::join).hasMessageContaining("query cancel");
        }
    }

    private static QueryList selectQueries(MergepoolClient client, QuerySelection selection) {
        return client.callAdmin(AdminServiceGrpc.getSelectQueriesMethod(), selection);
    }

    @Test
    void keepsSecretsOutOfLogsAndProcessArguments() throws IOException {
        Secrets secrets = processes.getSecrets();
        String[] secretValues = {
            secrets.adminToken(), secrets.clusterSecret(), secrets.s3SecretKey(), processes.loadTenantToken(ownerName)
        };
        new OrdersModel().applyOperations(cluster, ownerName, 100);
        cluster.compactOrders(ownerName);

        for (ProcessStatus process : processes.listProcesses()) {
            assertThat(Files.readString(process.logFile())).as(process.name()).doesNotContain(secretValues);
            assertThat(ProcessHandle.of(process.pid())
                            .orElseThrow()
                            .info()
                            .commandLine()
                            .orElseThrow())
                    .doesNotContain(secretValues);
        }
        assertThat(Files.readString(processes.getDataDirectory().resolve("executor-command.txt")))
                .doesNotContain(secretValues);
    }

    private static void assertAllMethodsRefused(MergepoolClient client, ServiceDescriptor service) {
        assertThat(service.getMethods())
                .filteredOn(method -> !TENANT_METHODS.contains(method.getBareMethodName()))
                .isNotEmpty()
                .allSatisfy(method -> assertRefused(() -> callWithEmptyRequest(client, method)));
    }

    private static <Q> void callWithEmptyRequest(MergepoolClient client, MethodDescriptor<Q, ?> method) {
        client.callAdmin(method, method.parseRequest(InputStream.nullInputStream()));
    }

    private static void assertRefused(ThrowingCallable call) {
        assertFailsWith(call, ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED);
    }

    private static void assertFailsWith(ThrowingCallable call, ErrorCode... expectedCodes) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        MergepoolException.class,
                        error -> assertThat(error.getCode())
                                .as(error.getMessage())
                                .isIn(List.of(expectedCodes)));
    }
}
