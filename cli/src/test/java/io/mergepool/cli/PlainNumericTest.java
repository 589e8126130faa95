package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.JavaValues;
import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestCluster.Shared.class)
@SlowTest
class PlainNumericTest {
    private final TestCluster cluster;
    private final String tenantName;

    @TempDir
    Path directory;

    PlainNumericTest(TestCluster cluster) {
        this.cluster = cluster;
        this.tenantName = cluster.createTenantWithOrders();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE rates (id BIGINT PRIMARY KEY, rate NUMERIC)",
                "CREATE TABLE rates (id BIGINT PRIMARY KEY); ALTER TABLE rates ADD x DECIMAL; ALTER TABLE rates RENAME x TO rate"
            })
    void keepsDigitsOrRefusesValue(String definitionSql) throws IOException {
        runSql(definitionSql);

        runSql("INSERT INTO rates VALUES (1, 1.08345)");
        ingestRate(2, 1.08345);
        loadRate(3, 1.08345);
        assertThatThrownBy(() -> runSql("UPDATE rates SET rate = rate + 0.0000000000000000001"))
                .hasMessageContaining("18 digits");
        assertThatThrownBy(() -> ingestRate(2, 1e-19)).hasMessageContaining("cannot hold");
        assertThatThrownBy(() -> loadRate(3, 1e-19)).hasMessageContaining("18 digits");

        assertThat(runSql("SELECT rate FROM rates")).isEqualTo("rate\n" + "1.083450000000000000\n".repeat(3));
    }

    private String runSql(String sql) {
        return cluster.runCommand("sql", "--tenant", tenantName, "--format=csv", sql)
                .requireOutput();
    }

    private void ingestRate(long id, double rate) throws IOException {
        try (MergepoolClient client = cluster.getLocalCluster()
                        .connect(cluster.getLocalCluster().loadTenantToken(tenantName));
                VectorSchemaRoot row = VectorSchemaRoot.of(
                        new BigIntVector("id", client.getAllocator()),
                        new Float8Vector("rate", client.getAllocator()))) {
            JavaValues.setValue(row.getVector("id"), 0, id);
            JavaValues.setValue(row.getVector("rate"), 0, rate);
            row.setRowCount(1);
            client.ingest("rates", row);
        }
    }

    private void loadRate(long id, double rate) throws IOException {
        Path file = Files.writeString(directory.resolve("rates.csv"), "id,rate\n" + id + "," + rate);
        cluster.runCommand("load", "--tenant", tenantName, "--table=rates", file.toString())
                .requireOutput();
    }
}
