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
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementRequest;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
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
