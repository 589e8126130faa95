package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.mergepool.common.IngestStreams;
import io.mergepool.frontend.arrow.ArrowStreamDecoder;
import io.mergepool.frontend.statement.RequestCatalog;
import io.mergepool.frontend.statement.WriteAttempt;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.Session;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.jspecify.annotations.Nullable;

/**
 * An ingest in which each record batch is a request of its own, which saves a call for each. The caller repeats {@link
 * #startMessage}, {@link #addBatch}, {@link #finishRequest} and {@link #close}.
 */
public final class IngestStreamHandler implements PutHandler {
    /** Adds {@link IngestStreams#SUPPORT_HEADER} to the responses of DoPut. */
    public static final ServerInterceptor SUPPORT_ANNOUNCER = new ServerInterceptor() {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            boolean isPut = call.getMethodDescriptor()
                    .getFullMethodName()
                    .equals(FlightServiceGrpc.getDoPutMethod().getFullMethodName());
            return next.startCall(isPut ? announceSupport(call) : call, headers);
        }
    };

    private static final int ID_FIELD_COUNT = 3;
    private static final int MAX_ID_BYTES = 1024;
    private static final Splitter ID_SPLITTER = Splitter.on(',').limit(ID_FIELD_COUNT);

    private final Session session;
    private final RequestCatalog catalog;
    private final CallAuthenticator.Caller caller;
    private final CommandStatementIngest command;
    private @Nullable WriteAttempt attempt;
    private @Nullable IngestHandler batchHandler;

    IngestStreamHandler(
            Session session, RequestCatalog catalog, CallAuthenticator.Caller caller, CommandStatementIngest command) {
        if (caller.findRequestId(command.getOptionsMap()) != null) {
            throw createInvalidArgument(
                    "With %s, each batch has its producer_id and batch_number in its app_metadata, and the call has none"
                            .formatted(IngestStreams.OPTION_NAME));
        }
        IngestHandler.checkCommand(command);
        this.session = session;
        this.catalog = catalog;
        this.caller = caller;
        this.command = command;
    }

    /** Returns whether {@code command} asks for a stream. */
    static boolean isSelected(CommandStatementIngest command) {
        return IngestHandler.isOptionSet(command, IngestStreams.OPTION_NAME);
    }

    private static <Q, R> ServerCall<Q, R> announceSupport(ServerCall<Q, R> call) {
        return new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendHeaders(Metadata headers) {
                headers.put(IngestStreams.SUPPORT_HEADER, "1");
                super.sendHeaders(headers);
            }
        };
    }

    /** Returns the attempt that {@code appMetadata} names, or null if it is empty. */
    @Nullable
    WriteAttempt startMessage(ByteString appMetadata) {
        attempt = appMetadata.isEmpty() ? null : parseAttempt(appMetadata);
        return attempt;
    }

    private WriteAttempt parseAttempt(ByteString appMetadata) {
        List<String> fields = appMetadata.size() <= MAX_ID_BYTES && appMetadata.isValidUtf8()
                ? ID_SPLITTER.splitToList(appMetadata.toStringUtf8())
                : List.of();
        if (fields.size() != ID_FIELD_COUNT) {
            throw createInvalidArgument(
                    "Expected the app_metadata of a batch to be empty, or the text BATCH_NUMBER,ATTEMPT_NUMBER,PRODUCER_ID");
        }
        RequestId requestId = CallAuthenticator.parseRequestId(fields.get(2), fields.get(0));
        return new WriteAttempt(
                session,
                requestId,
                command.getTable(),
                CallAuthenticator.parseAttemptNumber(fields.get(1).isEmpty() ? null : fields.get(1)),
                caller.endsEarlierAttempts(),
                caller::readCancellations);
    }

    @Override
    public void addBatch(ArrowStreamDecoder.DecodedBatch batch) {
        batchHandler = new IngestHandler(session, catalog, command, attempt);
        batchHandler.addBatch(batch);
    }

    @Override
    public CompletableFuture<? extends MessageLite> finishRequest() {
        return requireNonNull(batchHandler).finishRequest();
    }

    @Override
    public void close() {
        if (batchHandler != null) {
            batchHandler.close();
            batchHandler = null;
        }
    }
}
