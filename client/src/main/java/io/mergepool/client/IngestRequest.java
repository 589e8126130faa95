package io.mergepool.client;

import com.google.protobuf.ByteString;
import io.mergepool.common.IngestStreams;
import io.mergepool.protocol.RequestId;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** One batch of rows to ingest, on the heap, so that it can be sent again unchanged. */
record IngestRequest(String tableName, Schema schema, Flight.FlightData batch, RequestId requestId) {
    /** Copies {@code rows}. */
    IngestRequest(String tableName, VectorSchemaRoot rows, RequestId requestId) {
        this(tableName, rows.getSchema(), FlightMessages.createBatchMessage(rows), requestId);
    }

    /** Returns the messages of a DoPut call for this request alone. */
    List<Flight.FlightData> createCallMessages() {
        Map<String, String> options =
                FlightMessages.createIdOptions(requestId.getProducerId(), requestId.getBatchNumber());
        return List.of(FlightMessages.createIngestCommand(tableName, schema, options), batch);
    }

    /** Returns the first message of an ingest stream for requests with this table and schema. */
    Flight.FlightData createStreamCommand() {
        return FlightMessages.createIngestCommand(tableName, schema, Map.of(IngestStreams.OPTION_NAME, "true"));
    }

    Flight.FlightData createStreamMessage(long attemptNumber) {
        String id = requestId.getBatchNumber() + "," + attemptNumber + "," + requestId.getProducerId();
        return batch.toBuilder().setAppMetadata(ByteString.copyFromUtf8(id)).build();
    }
}
