package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.cluster.Role;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestCluster.Shared.class)
@SlowTest
class ChangeFeedExampleTest {
    /** A transaction updates row 1 and deletes row 2 before the snapshot at LSN 500, and commits after it. */
    private static final List<String> EVENTS = """
            {"op": "r", "before": null, "after": {"id": 1, "name": "stale"}, "source": {"lsn": 500}}
            {"op": "r", "before": null, "after": {"id": 2, "name": "deleted"}, "source": {"lsn": 500}}
            {"op": "r", "before": null, "after": {"id": 3, "name": "unchanged"}, "source": {"lsn": 500}}
            {"op": "u", "before": null, "after": {"id": 1, "name": "updated"}, "source": {"lsn": 400}}
            {"op": "d", "before": {"id": 2}, "after": null, "source": {"lsn": 450}}
            null
            {"op": "c", "before": null, "after": {"id": 4, "name": "created"}, "source": {"lsn": 600}}
            {"schema": {}, "payload": {"op": "u", "after": {"id": 4, "name": "renamed"}, "source": {"lsn": 700}}}
            """.lines().toList();

    private final TestCluster cluster;

    ChangeFeedExampleTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesTransactionThatWasOpenDuringSnapshot(boolean isReversed, @TempDir Path directory) throws Exception {
        String tenantName = cluster.createTenantWithOrders();
        Path eventFile = Files.write(directory.resolve("events.jsonl"), isReversed ? EVENTS.reversed() : EVENTS);

        TestPrograms.runPython(
                Path.of("../examples/python/change_feed.py"),
                Map.of(
                        "MERGEPOOL_TOKEN",
                        cluster.getLocalCluster().loadTenantToken(tenantName),
                        "PYTHONDONTWRITEBYTECODE",
                        "1"),
                "grpc://"
                        + cluster.getLocalCluster()
                                .listAddresses(Role.STORAGE_NODE)
                                .getFirst(),
                eventFile.toString());

        assertThat(cluster.runCommand(
                                "sql",
                                "--tenant",
                                tenantName,
                                "--format=csv",
                                "SELECT id, name FROM customers ORDER BY id")
                        .requireOutput())
                .isEqualTo("id,name\n1,updated\n3,unchanged\n4,renamed\n");
    }
}
