package io.mergepool.client;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.jspecify.annotations.Nullable;

/** A streamed result. The server sends only as fast as the batches are read. Not thread-safe. */
public final class QueryResult implements AutoCloseable {
    private final BlockingCall<Flight.Ticket, Flight.FlightData> call;
    private final BufferAllocator allocator;
    private final VectorSchemaRoot root;
    private Flight.@Nullable FlightData firstBatch;

    /** Waits for the first batch or the end of the result, so that a failure until then can be retried. */
    QueryResult(BlockingCall<Flight.Ticket, Flight.FlightData> call, BufferAllocator allocator) {
        Flight.FlightData schemaMessage = call.readResponse();
        if (schemaMessage == null) {
            throw new MergepoolException(ErrorCode.INTERNAL, "The server sent a result without a schema");
        }
        this.call = call;
        this.allocator = allocator;
        this.firstBatch = call.readResponse();
        this.root = VectorSchemaRoot.create(FlightMessages.parseSchema(schemaMessage), allocator);
    }

    /** Returns the vectors that {@link #loadNextBatch} fills. They are valid until the next batch or the close. */
    public VectorSchemaRoot getRoot() {
        return root;
    }

    /** Returns false at the end. Throws UNAVAILABLE if the server fails after the first batch: run the query again. */
    public boolean loadNextBatch() {
        Flight.FlightData message = firstBatch == null ? call.readResponse() : firstBatch;
        firstBatch = null;
        if (message == null) {
            return false;
        }
        try (ArrowRecordBatch batch = FlightMessages.parseBatch(message, allocator)) {
            new VectorLoader(root).load(batch);
        }
        return true;
    }

    /** Returns a row of the current batch, as the types of {@link JavaValues}. */
    public List<@Nullable Object> getRow(int rowIndex) {
        List<@Nullable Object> row = new ArrayList<>(root.getFieldVectors().size());
        for (FieldVector vector : root.getFieldVectors()) {
            row.add(JavaValues.getValue(vector, rowIndex));
        }
        return row;
    }

    /** Reads the remaining batches into memory. */
    public List<List<@Nullable Object>> readRows() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        while (loadNextBatch()) {
            for (int rowIndex = 0; rowIndex < root.getRowCount(); rowIndex++) {
                rows.add(getRow(rowIndex));
            }
        }
        return rows;
    }

    /** Cancels the query if it is still running. */
    @Override
    public void close() {
        call.close();
        root.close();
    }
}
