package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.mergepool.frontend.arrow.ArrowStreamDecoder;
import io.mergepool.frontend.statement.RequestCatalog;
import io.mergepool.frontend.statement.StatementCache;
import io.mergepool.frontend.statement.WriteAttempt;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.SqlRows;
import io.mergepool.protocol.StatementHandle;
import io.mergepool.query.Session;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementIngest;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutPreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutUpdateResult;
import org.jspecify.annotations.Nullable;

/** Creates the handler for the command of one DoPut. */
record PutCommands(
        Session session, RequestCatalog ingestCatalog, CallAuthenticator.Caller caller, StatementCache statements) {
    /** A value takes up to three fields of the handle, which the client sends back. */
    private static final int MAX_BOUND_VALUE_COUNT = RequestParser.MAX_FIELD_COUNT / 4;

    /** @param ingestListener receives the attempt of an ingest with a request id, before any check of its command */
    PutHandler createHandler(Any command, Consumer<WriteAttempt> ingestListener) {
        ByteString body = command.getValue();
        return switch (FlightMessages.getTypeName(command)) {
            case "CommandStatementIngest" -> {
                CommandStatementIngest ingest = FlightMessages.parseMessage(CommandStatementIngest.parser(), body);
                if (IngestStreamHandler.isSelected(ingest)) {
                    yield new IngestStreamHandler(session, ingestCatalog, caller, ingest);
                }
                RequestId requestId = caller.findRequestId(ingest.getOptionsMap());
                WriteAttempt attempt =
                        requestId == null ? null : caller.createWriteAttempt(session, requestId, ingest.getTable());
                // The error of a search must not end the attempts of the request that it looks for.
                Optional.ofNullable(attempt)
                        .filter(_ -> !IngestHandler.findsRepeat(ingest))
                        .ifPresent(ingestListener);
                yield new IngestHandler(session, ingestCatalog, ingest, attempt);
            }
            case "CommandStatementUpdate" -> {
                CommandStatementUpdate update = FlightMessages.parseMessage(CommandStatementUpdate.parser(), body);
                FlightMessages.refuseTransaction(!update.getTransactionId().isEmpty());
                yield new ParameterHandler(
                        session,
                        caller,
                        false,
                        Long.MAX_VALUE,
                        (rows, uint64Indexes) -> executeUpdate(update.getQuery(), rows, uint64Indexes));
            }
            case "CommandPreparedStatementUpdate" -> {
                ByteString handle = FlightMessages.parseMessage(CommandPreparedStatementUpdate.parser(), body)
                        .getPreparedStatementHandle();
                String sql = FlightMessages.parseHandle(handle).getSql();
                yield new ParameterHandler(
                        session,
                        caller,
                        true,
                        Long.MAX_VALUE,
                        (rows, uint64Indexes) -> executeUpdate(sql, rows, uint64Indexes));
            }
            case "CommandPreparedStatementQuery" -> {
                ByteString handle = FlightMessages.parseMessage(CommandPreparedStatementQuery.parser(), body)
                        .getPreparedStatementHandle();
                yield new ParameterHandler(
                        session,
                        caller,
                        true,
                        MAX_BOUND_VALUE_COUNT,
                        (rows, uint64Indexes) ->
                                bindParameters(FlightMessages.parseHandle(handle), rows, uint64Indexes));
            }
            default -> throw FlightMessages.createUnimplemented(FlightMessages.getTypeName(command));
        };
    }

    private DoPutUpdateResult executeUpdate(String sql, List<@Nullable Object[]> parameterRows, BitSet uint64Indexes) {
        long rowCount = statements.executeUpdate(
                session, caller, sql, parameterRows, uint64Indexes, caller.findRequestId(Map.of()));
        return DoPutUpdateResult.newBuilder().setRecordCount(rowCount).build();
    }

    private static DoPutPreparedStatementResult bindParameters(
            StatementHandle handle, List<@Nullable Object[]> parameterRows, BitSet uint64Indexes) {
        long valueCount = parameterRows.stream().mapToLong(row -> row.length).sum();
        long rowBytes =
                parameterRows.stream().mapToLong(SqlValues::estimateSizeBytes).sum();
        // The messages, and two encodings of them.
        CallMemory.reserveObjects(RequestParser.FIELD_BYTES * (parameterRows.size() + valueCount) + 2 * rowBytes);
        StatementHandle.Builder boundHandle = StatementHandle.newBuilder()
                .setSql(handle.getSql())
                .setUint64ParameterBitmap(ByteString.copyFrom(uint64Indexes.toByteArray()));
        if (parameterRows.size() == 1) {
            boundHandle.addAllParameters(
                    SqlValues.toMessage(parameterRows.getFirst()).getValuesList());
        } else {
            boundHandle.setParameterRows(SqlRows.newBuilder()
                    .addAllRows(parameterRows.stream().map(SqlValues::toMessage).toList()));
        }
        StatementHandle result = boundHandle.build();
        if (result.getSerializedSize() > SqlLimits.MAX_WRITE_BYTES) {
            throw createInvalidArgument("A query with its parameters has %d bytes; the limit is %d"
                    .formatted(result.getSerializedSize(), SqlLimits.MAX_WRITE_BYTES));
        }
        return DoPutPreparedStatementResult.newBuilder()
                .setPreparedStatementHandle(result.toByteString())
                .build();
    }

    /** Collects rows of parameters. A stream without columns stands for one row without values. */
    private static final class ParameterHandler implements PutHandler {
        private final boolean readsBatches;
        private final long maxValueCount;
        private final boolean isTagged;
        private final BiFunction<List<@Nullable Object[]>, BitSet, MessageLite> action;
        private final MemoryReservation memory;
        private final List<@Nullable Object[]> rows = new ArrayList<>();
        private final BitSet uint64Indexes = new BitSet();
        private long valueCount;
        private boolean hasColumns;

        ParameterHandler(
                Session session,
                CallAuthenticator.Caller caller,
                boolean readsBatches,
                long maxValueCount,
                BiFunction<List<@Nullable Object[]>, BitSet, MessageLite> action) {
            this.readsBatches = readsBatches;
            this.maxValueCount = maxValueCount;
            this.isTagged = TaggedParameters.areRequested(caller.headers());
            this.action = action;
            this.memory = session.createReservation(MemoryUse.STATEMENT);
        }

        @Override
        public boolean readsBatches() {
            return readsBatches;
        }

        @Override
        public void addBatch(ArrowStreamDecoder.DecodedBatch batch) {
            // Before the rows become objects, millions of which delay each collection for seconds.
            valueCount += (long) batch.rows().rowCount() * batch.types().size();
            if (valueCount > maxValueCount) {
                throw createInvalidArgument("A query is bound to at least %d parameter values; the limit is %d"
                        .formatted(valueCount, maxValueCount));
            }
            hasColumns |= !batch.types().isEmpty();
            uint64Indexes.or(batch.findUint64Columns());
            for (int rowIndex = 0; hasColumns && rowIndex < batch.rows().rowCount(); rowIndex++) {
                @Nullable Object[] row = batch.readParameters(rowIndex);
                if (isTagged) {
                    TaggedParameters.decodeRow(row);
                }
                memory.reserveBytes(SqlValues.estimateSizeBytes(row));
                rows.add(row);
            }
        }

        @Override
        public CompletableFuture<MessageLite> finishRequest() {
            return CompletableFuture.completedFuture(
                    action.apply(hasColumns ? rows : Collections.singletonList(new Object[0]), uint64Indexes));
        }

        @Override
        public void close() {
            memory.close();
        }
    }
}
