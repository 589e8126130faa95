package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class NameResolutionTest {
    @Test
    void distinguishesNamesThatDifferInDotlessI(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            MergepoolClient client = group.connect(group.startNode("a"), group.createTenant("shop"));
            client.execute("CREATE TABLE sira (k INT PRIMARY KEY, amount INT)");
            client.execute("CREATE TABLE IF NOT EXISTS sıra (k INT PRIMARY KEY, amount INT, sinir INT)");
            client.execute("INSERT INTO sira VALUES (1, 10)");
            client.execute("ALTER TABLE sıra DROP COLUMN amount");
            client.execute("ALTER TABLE sıra ADD COLUMN sınır INT");
            try (BatchWriter writer = new BatchWriter(client, "sıra")) {
                writer.upsertRow(1, 2, 3);
            }
            client.execute("UPDATE sıra SET sınır = sınır + 90");

            assertThat(client.queryRows("SELECT sira.AMOUNT, sinir, sınır FROM SIRA JOIN sıra ON sira.k = sıra.k"))
                    .containsExactly(List.of(10, 2, 93));
        }
    }
}
