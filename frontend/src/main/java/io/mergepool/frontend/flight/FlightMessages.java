package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.query.value.SqlErrors;
import org.apache.arrow.flight.impl.Flight;

/** Reads and builds the protobuf messages inside Flight requests. */
final class FlightMessages {
    /** Holds the six names of CommandGetCrossReference at their maximum length, or patterns that escape every character. */
    private static final int MAX_ARGUMENT_BYTES = 8 << 10;

    private FlightMessages() {}

    /** Refuses the encoded {@code arguments} of a metadata command or action, before they are parsed, if they are too large. */
    static void checkArgumentSize(String requestName, ByteString arguments) {
        if (arguments.size() > MAX_ARGUMENT_BYTES) {
            throw createInvalidArgument("The names, patterns and other arguments of %s have %d bytes; the limit is %d"
                    .formatted(SqlErrors.quoteValue(requestName), arguments.size(), MAX_ARGUMENT_BYTES));
        }
    }

    static <T extends Message> T parseMessage(Parser<T> parser, ByteString bytes) {
        return RequestParser.parseMessage(parser, bytes);
    }

    static Any parseCommand(Flight.FlightDescriptor descriptor) {
        if (descriptor.getType() != Flight.FlightDescriptor.DescriptorType.CMD) {
            throw createInvalidArgument("Expected a Flight descriptor with a Flight SQL command; found one of type "
                    + descriptor.getType());
        }
        return parseMessage(Any.parser(), descriptor.getCmd());
    }

    /** Returns the name of the packed message without its package, such as CommandStatementQuery. */
    static String getTypeName(Any command) {
        return command.getTypeUrl().substring(command.getTypeUrl().lastIndexOf('.') + 1);
    }

    static StatementHandle parseHandle(ByteString handle) {
        return parseMessage(StatementHandle.parser(), handle);
    }

    static void refuseTransaction(boolean hasTransactionId) {
        if (hasTransactionId) {
            throw createUnsupported("A transaction");
        }
    }

    static StatusRuntimeException createUnimplemented(String name) {
        return Status.UNIMPLEMENTED
                .withDescription("The Flight SQL request " + SqlErrors.quoteValue(name) + " is not supported")
                .asRuntimeException();
    }
}
