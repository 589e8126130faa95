package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.SqlLimits;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest.TableDefinitionOptions;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Small Flight SQL requests whose rows are large because they have many columns. */
class WideRowMemoryTest {
    private static final int MIB = 1 << 20;

    @AutoClose
    private final SqlServerFixture server = new SqlServerFixture(
            new InMemoryWarehouse(), SqlLimits.createDefault(), new MemoryManager(96 * MIB, 1 << 30, Runnable::run));

    WideRowMemoryTest() throws Exception {}

    private static String selectCopies(int columnCount) {
        return "SELECT " + String.join(", ", Collections.nCopies(columnCount, "s")) + " FROM t";
    }

    @Test
    void reservesMessageOfLargeRow() throws Exception {
        server.executeUpdate("CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR)");
        server.queryRows("INSERT INTO t VALUES (1, ?), (2, ?)", "x".repeat(MIB), "y".repeat(MIB));

        assertThat(server.queryRows(selectCopies(10))).hasSize(2);
        // The query's own copy of the row fits.
        assertThatThrownBy(() -> server.queryRows(selectCopies(40))).hasMessageContaining("memory");
    }

    @Test
    void allocatesNoOmittedColumnsForRefusedIngest() throws Exception {
        server.executeUpdate(IntStream.range(0, 1000)
                .mapToObj(index -> "c" + index + " INT")
                .collect(Collectors.joining(", ", "CREATE TABLE t (id INT PRIMARY KEY, ", ")")));
        server.memory.createReservation("other", MemoryUse.MEMTABLE).forceReserveBytes(64 * MIB);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        try (IntVector keys = new IntVector("id", server.allocator)) {
            IntStream.range(0, 8000).forEach(key -> keys.setSafe(key, key));
            keys.setValueCount(8000);
            long startBytes = threads.getTotalThreadAllocatedBytes();

            assertThatThrownBy(() -> server.sqlClient.executeIngest(
                            VectorSchemaRoot.of(keys),
                            new FlightSqlClient.ExecuteIngestOptions(
                                    "t", TableDefinitionOptions.getDefaultInstance(), null, null, null),
                            SqlServerFixture.createHeaders("acme")))
                    .hasMessageContaining("memory");

            assertThat(threads.getTotalThreadAllocatedBytes() - startBytes).isLessThan(48L * MIB);
        }
    }
}
