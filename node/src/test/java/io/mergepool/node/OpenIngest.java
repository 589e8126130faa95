package io.mergepool.node;

import com.google.protobuf.Any;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.arrow.flight.AsyncPutListener;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.auth2.BearerCredentialWriter;
import org.apache.arrow.flight.grpc.CredentialCallOption;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** An ingest of the row (k = 1, body = 'ingested') whose table the node has resolved, and whose stream has not ended. */
final class OpenIngest implements AutoCloseable {
    private final BufferAllocator allocator = new RootAllocator();
    private final FlightClient client;
    private final VectorSchemaRoot rows;
    private final FlightClient.ClientStreamListener stream;

    OpenIngest(StorageNode node, String token, String tableName) throws Exception {
        this(node, token, tableName, "ingested");
    }

    OpenIngest(StorageNode node, String token, String tableName, String firstBody) throws Exception {
        client = FlightClient.builder(allocator, new Location("grpc://" + node.getAddress()))
                .build();
        CallOption credentials = new CredentialCallOption(new BearerCredentialWriter(token));
        IntVector keys = new IntVector("k", allocator);
        VarCharVector bodies = new VarCharVector("body", allocator);
        keys.setSafe(0, 1);
        bodies.setSafe(0, firstBody.getBytes(StandardCharsets.UTF_8));
        rows = new VectorSchemaRoot(List.of(keys, bodies));
        rows.setRowCount(1);
        client.listActions(credentials).forEach(_ -> {});
        stream = client.startPut(
                FlightDescriptor.command(Any.pack(CommandStatementIngest.newBuilder()
                                .setTable(tableName)
                                .build())
                        .toByteArray()),
                rows,
                new AsyncPutListener(),
                credentials);
        stream.putNext();
        // The connection's network thread handles a small ingest itself, before it reads a later call.
        client.listActions(credentials).forEach(_ -> {});
    }

    /** Sends another batch with the row (k = 1, body = {@code body}). */
    void sendRow(String body) {
        ((VarCharVector) rows.getVector("body")).setSafe(0, body.getBytes(StandardCharsets.UTF_8));
        rows.setRowCount(1);
        stream.putNext();
    }

    void finishIngest() {
        stream.completed();
        stream.getResult();
    }

    @Override
    public void close() throws InterruptedException {
        client.close();
        rows.close();
        allocator.close();
    }
}
