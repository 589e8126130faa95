package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.mergepool.bench.extremes.ScenarioContext.Table;
import io.mergepool.common.GrpcErrors;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementRequest;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;

/** The {@link Scenario}s that send many batches in one call. */
final class StreamScenarios {
    private static final int MAX_VALUE_LENGTH = 1_000_000;

    /** Outlasts the restart of a killed node. */
    private static final Duration PREPARE_TIMEOUT = Duration.ofMinutes(1);

    /** The streams to a killed node fail at once. */
    private static final Duration STREAM_INTERVAL = Duration.ofMillis(200);

    private StreamScenarios() {}

    /** A bit on the wire becomes a row of parameters. */
    static void bindManyRows(ScenarioContext context) throws IOException, InterruptedException {
        ManagedChannel channel = context.openChannel();
        int rowCount = context.drawSize(1000, 1_000_000);
        Message command = CommandPreparedStatementQuery.newBuilder()
                .setPreparedStatementHandle(prepareStatement(channel, "SELECT CAST(? AS BOOLEAN)"))
                .build();
        BitVector values = new BitVector("parameter", context.client.getAllocator());
        try (VectorSchemaRoot rows = VectorSchemaRoot.of(values)) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                values.setSafe(rowIndex, 1);
            }
            rows.setRowCount(rowCount);
            repeatStream(context, channel, command, rows, 16);
        }
    }

    /** Each row of short parameters becomes a long value. */
    static void insertExpandedParameters(ScenarioContext context) throws IOException, InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        ManagedChannel channel = context.openChannel();
        String sql = "INSERT INTO %s VALUES (?, '%s' || ?)"
                .formatted(table.name(), "y".repeat(context.drawSize(1000, MAX_VALUE_LENGTH)));
        Message command = CommandPreparedStatementUpdate.newBuilder()
                .setPreparedStatementHandle(prepareStatement(channel, sql))
                .build();
        try (VectorSchemaRoot rows = context.createRows(table, 0, context.drawSize(100, 4000), 8, true)) {
            repeatStream(context, channel, command, rows, 1);
        }
    }

    /** Long text becomes a number, so the converted rows are far smaller than the received ones. */
    static void ingestConvertedText(ScenarioContext context) throws IOException, InterruptedException {
        Table table = context.createTable(0, context.drawShardCount(4));
        int valueLength = context.drawSize(1000, MAX_VALUE_LENGTH);
        int rowCount = 16 * MAX_VALUE_LENGTH / valueLength;
        VarCharVector keys = new VarCharVector("k", context.client.getAllocator());
        try (VectorSchemaRoot rows = VectorSchemaRoot.of(keys)) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                keys.setSafe(
                        rowIndex,
                        Strings.padStart(Integer.toString(rowIndex), valueLength, ' ')
                                .getBytes(UTF_8));
            }
            rows.setRowCount(rowCount);
            Message command =
                    CommandStatementIngest.newBuilder().setTable(table.name()).build();
            repeatStream(context, context.openChannel(), command, rows, 300);
        }
    }

    /** Each batch has one row and two columns, and becomes a vector for every column of a wide table. */
    static void ingestSingleRowBatches(ScenarioContext context) throws InterruptedException {
        int columnCount = context.drawSize(100, 1023);
        // A NULL counts as 4 bytes, so the node buffers the whole stream as one part.
        int maxRowCount = 12_000_000 / columnCount;
        Table table = context.createTable(columnCount, context.drawShardCount(4));
        AtomicLong nextKey = new AtomicLong();
        context.runThreads(context.drawSize(2, 8), () -> {
            ManagedChannel channel = context.openChannel();
            while (context.isRunning()) {
                sendSingleRowBatches(context, channel, table, nextKey.getAndAdd(maxRowCount), maxRowCount);
                Thread.sleep(STREAM_INTERVAL);
            }
        });
    }

    private static void sendSingleRowBatches(
            ScenarioContext context, ManagedChannel channel, Table table, long firstKey, int maxRowCount)
            throws IOException, InterruptedException {
        Message command =
                CommandStatementIngest.newBuilder().setTable(table.name()).build();
        try (VectorSchemaRoot row =
                ScenarioContext.createRows(context.client.getAllocator(), 1, firstKey, 1, 8, true)) {
            PutCall call = new PutCall(channel, command, row.getSchema(), context::countOutcome);
            int rowCount = 0;
            for (boolean isOpen = true; isOpen && rowCount < maxRowCount && context.isRunning(); rowCount++) {
                ((BigIntVector) row.getVector("k")).set(0, firstKey + rowCount);
                try (ArrowRecordBatch batch = new VectorUnloader(row).getRecordBatch()) {
                    isOpen = call.sendBatch(batch, batch);
                }
            }
            if (call.completeStream()) {
                context.checkResult(
                        "SELECT count(c0) FROM %s WHERE k >= %d AND k < %d AND c1 IS NULL"
                                .formatted(table.name(), firstKey, firstKey + maxRowCount),
                        rowCount);
            }
        }
    }

    /** Each parameter row matches a suffix of the keys, and is the last to change the first rows of that suffix. */
    static void updateOverlappingRanges(ScenarioContext context) throws IOException, InterruptedException {
        // Each node scans up to four shards at a time, and a shard's rows fit in one scan batch.
        int shardCount = context.drawSize(1, 12);
        int keyInterval = 2 * shardCount;
        int maxParameterRowCount = context.drawSize(100, 1000);
        int rowCount = keyInterval * maxParameterRowCount;
        Table table = context.createTable(
                1, "(k BIGINT PRIMARY KEY, c0 VARCHAR, n BIGINT) WITH (shard_count = %d)".formatted(shardCount));
        context.loadAcknowledgedRows(table, 0, rowCount, 1000);
        ManagedChannel channel = context.openChannel();
        String sql = "UPDATE %s SET n = coalesce(n, 0) + 1 WHERE k >= ? * %d".formatted(table.name(), keyInterval);
        Message command = CommandPreparedStatementUpdate.newBuilder()
                .setPreparedStatementHandle(prepareStatement(channel, sql))
                .build();
        context.runThreads(1, () -> {
            long minExpectedSum = 0;
            long maxExpectedSum = 0;
            // The first call is small, because one of the full size can outlast the scenario.
            for (int parameterRowCount = 10; context.isRunning(); parameterRowCount = maxParameterRowCount) {
                long incrementCount = LongStream.range(0, parameterRowCount)
                        .map(index -> rowCount - index * keyInterval)
                        .sum();
                // A call that fails applies each increment at most once.
                maxExpectedSum += incrementCount;
                if (sendAscendingParameters(context, channel, command, parameterRowCount)) {
                    minExpectedSum += incrementCount;
                }
                context.checkResult("SELECT coalesce(sum(n), 0) FROM " + table.name(), minExpectedSum, maxExpectedSum);
                Thread.sleep(STREAM_INTERVAL);
            }
        });
    }

    /** Binds each number below {@code rowCount} as one row, and returns whether the call was acknowledged. */
    private static boolean sendAscendingParameters(
            ScenarioContext context, ManagedChannel channel, Message command, int rowCount)
            throws IOException, InterruptedException {
        try (VectorSchemaRoot rows =
                        ScenarioContext.createRows(context.client.getAllocator(), 0, 0, rowCount, 0, true);
                ArrowRecordBatch batch = new VectorUnloader(rows).getRecordBatch()) {
            PutCall call = new PutCall(channel, command, rows.getSchema(), context::countOutcome);
            call.sendBatch(batch, batch);
            return call.completeStream();
        }
    }

    private static ByteString prepareStatement(ManagedChannel channel, String sql) throws IOException {
        Flight.Action action = Flight.Action.newBuilder()
                .setType("CreatePreparedStatement")
                .setBody(Any.pack(ActionCreatePreparedStatementRequest.newBuilder()
                                .setQuery(sql)
                                .build())
                        .toByteString())
                .build();
        try {
            Flight.Result result = FlightServiceGrpc.newBlockingStub(channel)
                    .withWaitForReady()
                    .withDeadlineAfter(PREPARE_TIMEOUT)
                    .doAction(action)
                    .next();
            return Any.parseFrom(result.getBody())
                    .unpack(ActionCreatePreparedStatementResult.class)
                    .getPreparedStatementHandle();
        } catch (StatusRuntimeException error) {
            throw GrpcErrors.toMergepoolException(error);
        }
    }

    private static void repeatStream(
            ScenarioContext context, ManagedChannel channel, Message command, VectorSchemaRoot rows, int batchCount)
            throws InterruptedException {
        try (ArrowRecordBatch batch = new VectorUnloader(rows).getRecordBatch()) {
            context.runThreads(1, () -> {
                while (context.isRunning()) {
                    PutCall call = new PutCall(channel, command, rows.getSchema(), context::countOutcome);
                    for (int index = 0;
                            index < batchCount && context.isRunning() && call.sendBatch(batch, batch);
                            index++) {}
                    call.completeStream();
                    Thread.sleep(STREAM_INTERVAL);
                }
            });
        }
    }
}
