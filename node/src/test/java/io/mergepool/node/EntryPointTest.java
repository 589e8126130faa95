package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.Descriptors;
import io.grpc.MethodDescriptor;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.node.EntryPoints.Clients;
import io.mergepool.node.EntryPoints.EntryPoint;
import io.mergepool.node.catalog.CatalogLog;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.auth2.BearerCredentialWriter;
import org.apache.arrow.flight.grpc.CredentialCallOption;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends each of the {@link EntryPoints} to a node without shards, after an edit of which nobody has notified it and before its next poll.
 * The outcome must be the one that the node gives with a current replica.
 */
@Timeout(120)
@SlowTest
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EntryPointTest {
    private static final Set<String> RETRIABLE_ERRORS = Set.of("UNAVAILABLE", "40001");

    /** pgjdbc reports 08006 if it writes to a connection that the node has already closed. */
    private static final Set<String> TOKEN_ERRORS = Set.of("UNAUTHENTICATED", "28P01", "08006");

    private enum Edit {
        SWAP_TABLES,
        ADD_COLUMN,
        DROP_COLUMN,
        DROP_TABLE,
        ROTATE_TOKEN
    }

    /** @param response the result, or the code of the error */
    private record Outcome(String response, List<String> tableContents) {}

    private TestGroup group;
    private CatalogLog log;
    private StorageNode staleNode;
    private MergepoolClient ownerClient;
    private MergepoolClient staleClient;
    private FlightClient flight;
    private String token;
    private int runCount;

    @BeforeAll
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        group.walPutsPerSecond = 1000;
        StorageNode owner = group.startNode("a");
        log = owner.getCatalogLog();
        token = group.createTenant("shop");
        ownerClient = group.connect(owner, token);
        staleNode = group.startNode("b");
        group.drainNode("b");
        staleClient = group.connect(staleNode, token);
        flight = FlightClient.builder(staleClient.getAllocator(), new Location("grpc://" + staleNode.getAddress()))
                .build();
    }

    @AfterAll
    void stopGroup() throws Exception {
        flight.close();
        group.close();
    }

    static Stream<Arguments> listEditsAndEntryPoints() {
        return Stream.of(Edit.SWAP_TABLES, Edit.ADD_COLUMN, Edit.DROP_COLUMN, Edit.DROP_TABLE)
                .flatMap(edit ->
                        EntryPoints.listEntryPoints().stream().map(entryPoint -> Arguments.of(edit, entryPoint)));
    }

    @ParameterizedTest(name = "{0}, {1}")
    @MethodSource("listEditsAndEntryPoints")
    void outdatedReplicaChangesNoOutcome(Edit edit, EntryPoint entryPoint) throws Exception {
        Outcome expected = runRequest(edit, entryPoint, true);

        assertThat(runRequest(edit, entryPoint, false))
                .as("%s, %s", edit, entryPoint)
                .isEqualTo(expected);
        assertThat(expected.response)
                .isNotIn(RETRIABLE_ERRORS)
                .isNotIn(TOKEN_ERRORS)
                .isNotIn("INTERNAL", "XX000");
    }

    static Stream<EntryPoint> listTenantEntryPoints() {
        return EntryPoints.listEntryPoints().stream()
                .filter(entryPoint -> !entryPoint.variant().equals(EntryPoints.ADMIN_TOKEN_VARIANT));
    }

    @ParameterizedTest
    @MethodSource("listTenantEntryPoints")
    void refusesRotatedToken(EntryPoint entryPoint) throws Exception {
        Outcome outcome = runRequest(Edit.ROTATE_TOKEN, entryPoint, false);

        assertThat(outcome.response).as("%s", entryPoint).isIn(TOKEN_ERRORS);
    }

    /** A new RPC, action or command needs an entry point, or a reason why it needs none. */
    @Test
    void coversEveryOperation() throws ClassNotFoundException {
        Stream.Builder<String> operationNames = Stream.builder();
        Stream.of(FlightServiceGrpc.getServiceDescriptor(), AdminServiceGrpc.getServiceDescriptor())
                .flatMap(service -> service.getMethods().stream())
                .map(MethodDescriptor::getBareMethodName)
                .forEach(operationNames);
        flight.listActions(createCredentials()).forEach(action -> operationNames.add(action.getType()));
        FlightSql.getDescriptor().getMessageTypes().stream()
                .map(Descriptors.Descriptor::getName)
                .filter(name -> name.startsWith("Command"))
                .forEach(operationNames);
        Arrays.stream(Class.forName("io.mergepool.postgres.session.SqlCommand").getPermittedSubclasses())
                .map(Class::getSimpleName)
                .forEach(operationNames);

        assertThat(operationNames
                        .build()
                        .filter(name -> !Sets.union(
                                        EntryPoints.INDEPENDENT_OPERATIONS, EntryPoints.DISPATCHING_OPERATIONS)
                                .contains(name)))
                .hasSameElementsAs(EntryPoints.listEntryPoints().stream()
                        .map(EntryPoint::operationName)
                        .collect(Collectors.toSet()));
    }

    private CallOption createCredentials() {
        return new CredentialCallOption(new BearerCredentialWriter(token));
    }

    private Outcome runRequest(Edit edit, EntryPoint entryPoint, boolean isReplicaCurrent) throws Exception {
        createTables(edit == Edit.SWAP_TABLES);
        try (Connection postgres = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + staleNode.getPostgresPort() + "/mergepool", "any", token)) {
            Clients clients = new Clients(
                    staleClient.withToken(token),
                    staleClient.withToken(group.secrets.adminToken()),
                    flight,
                    createCredentials(),
                    postgres,
                    "producer-" + runCount++);
            if (entryPoint.isSentTwice()) {
                var _ = entryPoint.request().sendRequest(clients);
            }
            // The next poll follows this read by 500 ms.
            var _ = staleNode.getCatalogLog().readTenant("shop");
            commitEdits(edit);
            if (isReplicaCurrent) {
                var _ = staleNode.getCatalogLog().readTenant("shop");
            }
            String response = sendRequest(entryPoint, clients);
            return new Outcome(
                    RETRIABLE_ERRORS.contains(response) ? sendRequest(entryPoint, clients) : response, readTables());
        } finally {
            listTableNames()
                    .forEach(name -> commitEdit(
                            name, CatalogEdit.newBuilder().setDropTable(CatalogEdit.DropTable.getDefaultInstance())));
        }
    }

    private static String sendRequest(EntryPoint entryPoint, Clients clients) throws Exception {
        try {
            return entryPoint.request().sendRequest(clients).toString();
        } catch (MergepoolException error) {
            return error.getCode().name();
        } catch (FlightRuntimeException error) {
            return error.status().code().name();
        } catch (SQLException error) {
            return error.getSQLState();
        }
    }

    private void createTables(boolean hasReplacement) {
        createTable("t", "(k INT PRIMARY KEY, v INT, legacy INT NOT NULL) WITH (shard_count = 1)", 1, 40);
        if (hasReplacement) {
            createTable(
                    "staging",
                    "(k INT, v INT, legacy INT, added INT, PRIMARY KEY (v, k)) WITH (shard_count = 2)",
                    2,
                    2);
        }
    }

    private void createTable(String name, String definition, int key, long batchNumber) {
        MergepoolClient client = ownerClient.withToken(token);
        client.execute("CREATE TABLE " + name + " " + definition);
        try (VectorSchemaRoot rows =
                VectorSchemaRoot.of(createVector("k", key), createVector("v", 10 * key), createVector("legacy", key))) {
            rows.setRowCount(1);
            client.ingest(name, rows, "feed", batchNumber);
        }
    }

    private IntVector createVector(String name, int value) {
        IntVector vector = new IntVector(name, ownerClient.getAllocator());
        vector.setSafe(0, value);
        return vector;
    }

    private void commitEdits(Edit edit) {
        CatalogEdit.Builder message = CatalogEdit.newBuilder();
        switch (edit) {
            case SWAP_TABLES -> {
                commitEdit(
                        "t",
                        message.setRenameTable(
                                CatalogEdit.RenameTable.newBuilder().setNewName("retired")));
                commitEdit(
                        "staging",
                        message.setRenameTable(
                                CatalogEdit.RenameTable.newBuilder().setNewName("t")));
            }
            case ADD_COLUMN ->
                commitEdit(
                        "t",
                        message.setAddColumn(CatalogEdit.AddColumn.newBuilder()
                                .setColumn(new Column("added", ColumnType.INT, true).toMessage())));
            case DROP_COLUMN ->
                commitEdit(
                        "t",
                        message.setDropColumn(
                                CatalogEdit.DropColumn.newBuilder().setName("legacy")));
            case DROP_TABLE -> commitEdit("t", message.setDropTable(CatalogEdit.DropTable.getDefaultInstance()));
            case ROTATE_TOKEN -> {
                token = Secrets.generateToken();
                commitEdit(
                        "",
                        message.setSetToken(CatalogEdit.SetToken.newBuilder().setTokenHash(Secrets.hashToken(token))));
            }
        }
    }

    private void commitEdit(String tableName, CatalogEdit.Builder edit) {
        log.commitEdit(log.readTenant("shop").findTenant("shop").orElseThrow(), edit.setTableName(tableName));
    }

    private List<String> listTableNames() {
        return log.readTenant("shop").listTables().stream()
                .map(table -> table.definition().name())
                .sorted()
                .toList();
    }

    private List<String> readTables() {
        return listTableNames().stream()
                .map(name -> name + ownerClient.withToken(token).queryRows("SELECT * FROM " + name + " ORDER BY k"))
                .toList();
    }
}
