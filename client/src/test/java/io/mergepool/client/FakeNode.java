package io.mergepool.client;

import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightConstants;
import org.apache.arrow.flight.FlightServer;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.NoOpFlightProducer;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.FlightSqlProducer.Schemas;
import org.apache.arrow.flight.sql.FlightSqlUtils;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetPrimaryKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetTables;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** A stock Flight server that records every ingest, fails as scripted, and answers each query with numbered rows. */
final class FakeNode extends NoOpFlightProducer implements AutoCloseable {
    static final int RESULT_BATCH_COUNT = 20;
    static final Schema SCHEMA = new Schema(List.of(
            Field.notNullable("id", new ArrowType.Int(64, true)), Field.nullable("name", ArrowType.Utf8.INSTANCE)));

    record Ingest(Map<String, String> options, List<List<Object>> rows) {}

    final List<Ingest> ingests = new CopyOnWriteArrayList<>();
    final List<Boolean> endsEarlierAttemptsFlags = new CopyOnWriteArrayList<>();
    final Queue<MergepoolException> ingestErrors = new ConcurrentLinkedQueue<>();
    final Queue<MergepoolException> statementErrors = new ConcurrentLinkedQueue<>();
    volatile String keyColumnName = "id";
    volatile String firstResultName = "";
    volatile boolean failsAfterRowCount;
    volatile Runnable beforeIngestResponse = () -> {};

    private final BufferAllocator allocator = new RootAllocator();
    private final FlightServer server;

    FakeNode() throws IOException {
        server = FlightServer.builder(allocator, Location.forGrpcInsecure("127.0.0.1", 0), this)
                .build()
                .start();
    }

    String getAddress() {
        return "127.0.0.1:" + server.getPort();
    }

    @Override
    public void getStream(CallContext context, Ticket ticket, ServerStreamListener listener) {
        if (FlightSqlUtils.parseOrThrow(ticket.getBytes()).is(CommandGetTables.class)) {
            sendTables(listener);
            return;
        }
        if (FlightSqlUtils.parseOrThrow(ticket.getBytes()).is(CommandGetPrimaryKeys.class)) {
            sendPrimaryKeys(listener);
            return;
        }
        MergepoolException error = statementErrors.poll();
        if (error != null) {
            listener.error(GrpcErrors.toStatusException(error));
            return;
        }
        if (failsAfterRowCount) {
            sendRowCountAndFail(listener);
            return;
        }
        try (VectorSchemaRoot root = VectorSchemaRoot.create(SCHEMA, allocator)) {
            listener.start(root);
            for (long id = 0; id < RESULT_BATCH_COUNT; id++) {
                root.allocateNew();
                JavaValues.setValue(root.getVector(0), 0, id);
                JavaValues.setValue(root.getVector(1), 0, id == 0 ? firstResultName : "");
                root.setRowCount(1);
                listener.putNext();
            }
            listener.completed();
        }
    }

    private void sendRowCountAndFail(ServerStreamListener listener) {
        Schema schema = new Schema(List.of(Field.notNullable("row_count", new ArrowType.Int(64, true))));
        try (VectorSchemaRoot root = VectorSchemaRoot.create(schema, allocator)) {
            JavaValues.setValue(root.getVector(0), 0, 7L);
            root.setRowCount(1);
            listener.start(root);
            listener.putNext();
            listener.error(CallStatus.UNAVAILABLE.toRuntimeException());
        }
    }

    private void sendPrimaryKeys(ServerStreamListener listener) {
        try (VectorSchemaRoot root = VectorSchemaRoot.create(Schemas.GET_PRIMARY_KEYS_SCHEMA, allocator)) {
            JavaValues.setValue(root.getVector("column_name"), 0, keyColumnName);
            root.setRowCount(1);
            listener.start(root);
            listener.putNext();
            listener.completed();
        }
    }

    private void sendTables(ServerStreamListener listener) {
        try (VectorSchemaRoot root = VectorSchemaRoot.create(Schemas.GET_TABLES_SCHEMA, allocator)) {
            JavaValues.setValue(root.getVector("table_name"), 0, "items");
            ((VarBinaryVector) root.getVector("table_schema")).setSafe(0, SCHEMA.serializeAsMessage());
            root.setRowCount(1);
            listener.start(root);
            listener.putNext();
            listener.completed();
        }
    }

    @Override
    public Runnable acceptPut(CallContext context, FlightStream stream, StreamListener<PutResult> responses) {
        return () -> {
            List<List<Object>> rows = new ArrayList<>();
            while (stream.next()) {
                IntStream.range(0, stream.getRoot().getRowCount())
                        .forEach(rowIndex -> rows.add(stream.getRoot().getFieldVectors().stream()
                                .map(vector -> JavaValues.getValue(vector, rowIndex))
                                .toList()));
            }
            ingests.add(new Ingest(parseOptions(stream), rows));
            endsEarlierAttemptsFlags.add(
                    context.getMiddleware(FlightConstants.HEADER_KEY).headers().containsKey("ends_earlier_attempts"));
            beforeIngestResponse.run();
            MergepoolException error = ingestErrors.poll();
            if (error == null) {
                responses.onCompleted();
            } else {
                responses.onError(GrpcErrors.toStatusException(error));
            }
        };
    }

    private static Map<String, String> parseOptions(FlightStream stream) {
        try {
            return Any.parseFrom(stream.getDescriptor().getCommand())
                    .unpack(CommandStatementIngest.class)
                    .getOptionsMap();
        } catch (InvalidProtocolBufferException error) {
            throw new IllegalArgumentException(error);
        }
    }

    @Override
    public void close() throws InterruptedException {
        server.close();
    }
}
