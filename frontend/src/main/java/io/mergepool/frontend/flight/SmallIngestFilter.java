package io.mergepool.frontend.flight;

import com.google.protobuf.Any;
import io.mergepool.common.IngestStreams;
import java.util.function.Predicate;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;

/**
 * Tests the messages of one DoPut call, in order, for whether handling them takes about a millisecond and cannot block.
 * That holds for the schema and the first record batch of a small ingest, and for the end of the stream after them.
 * It holds for every small batch of an ingest stream, and for one row of a query's parameters.
 */
public final class SmallIngestFilter implements Predicate<Flight.FlightData> {
    /** Columns of NULLs take no bytes in a message. */
    static final int MAX_ROW_COUNT = 2048;

    private final Predicate<String> isTableCached;
    private boolean hasCommand;
    private boolean hasBatch;
    private String tableName = "";
    private boolean isStream;
    private boolean bindsParameters;

    /** @param isTableCached whether the warehouse finds the caller's table of that name without blocking */
    public SmallIngestFilter(Predicate<String> isTableCached) {
        this.isTableCached = isTableCached;
    }

    @Override
    public boolean test(Flight.FlightData message) {
        try {
            return message.getSerializedSize() <= IngestStreams.MAX_SMALL_MESSAGE_BYTES
                    && (hasCommand ? testBatch(message) : testCommand(message))
                    && (bindsParameters || isTableCached.test(tableName));
        } catch (RuntimeException _) {
            // The call's handler reports what is malformed.
            return false;
        }
    }

    private boolean testCommand(Flight.FlightData message) {
        hasCommand = true;
        Any command = FlightMessages.parseCommand(message.getFlightDescriptor());
        String typeName = FlightMessages.getTypeName(command);
        if (!typeName.equals("CommandStatementIngest")) {
            bindsParameters = typeName.equals("CommandPreparedStatementQuery");
            return bindsParameters;
        }
        CommandStatementIngest ingest =
                FlightMessages.parseMessage(CommandStatementIngest.parser(), command.getValue());
        tableName = ingest.getTable();
        isStream = IngestStreamHandler.isSelected(ingest);
        return true;
    }

    private boolean testBatch(Flight.FlightData message) {
        boolean isOnlyBatch = isStream || !hasBatch;
        hasBatch = true;
        return isOnlyBatch && isSmallBatch(message, bindsParameters ? 1 : MAX_ROW_COUNT);
    }

    private static boolean isSmallBatch(Flight.FlightData message, int maxRowCount) {
        Message header = Message.getRootAsMessage(message.getDataHeader().asReadOnlyByteBuffer());
        return header.headerType() == MessageHeader.RecordBatch
                && ((RecordBatch) header.header(new RecordBatch())).length() <= maxRowCount;
    }
}
