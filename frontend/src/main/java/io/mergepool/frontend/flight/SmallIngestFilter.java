package io.mergepool.frontend.flight;

import com.google.protobuf.Any;
import java.util.function.Predicate;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;

/**
 * Tests the messages of one DoPut call, in order, for whether handling them takes about a millisecond and cannot block.
 * That holds for the schema and the first record batch of a small ingest, and for the end of the stream after them.
 */
public final class SmallIngestFilter implements Predicate<Flight.FlightData> {
    static final int MAX_MESSAGE_BYTES = 256 << 10;
    /** Columns of NULLs take no bytes in a message. */
    static final int MAX_ROW_COUNT = 2048;

    private final Predicate<String> isTableCached;
    private int messageCount;

    /** @param isTableCached whether the warehouse finds the caller's table of that name without blocking */
    public SmallIngestFilter(Predicate<String> isTableCached) {
        this.isTableCached = isTableCached;
    }

    @Override
    public boolean test(Flight.FlightData message) {
        try {
            return message.getSerializedSize() <= MAX_MESSAGE_BYTES
                    && switch (++messageCount) {
                        case 1 -> isIngestIntoCachedTable(message);
                        case 2 -> isSmallBatch(message);
                        default -> false;
                    };
        } catch (RuntimeException _) {
            // The call's handler reports what is malformed.
            return false;
        }
    }

    private boolean isIngestIntoCachedTable(Flight.FlightData message) {
        Any command = FlightMessages.parseCommand(message.getFlightDescriptor());
        return FlightMessages.getTypeName(command).equals("CommandStatementIngest")
                && isTableCached.test(FlightMessages.parseMessage(CommandStatementIngest.parser(), command.getValue())
                        .getTable());
    }

    private static boolean isSmallBatch(Flight.FlightData message) {
        Message header = Message.getRootAsMessage(message.getDataHeader().asReadOnlyByteBuffer());
        return header.headerType() == MessageHeader.RecordBatch
                && ((RecordBatch) header.header(new RecordBatch())).length() <= MAX_ROW_COUNT;
    }
}
