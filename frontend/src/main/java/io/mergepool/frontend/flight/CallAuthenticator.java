package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.mergepool.common.BearerTokens;
import io.mergepool.common.ClientPinger;
import io.mergepool.common.ClientProbe;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ValueLimits;
import io.mergepool.frontend.statement.StatementCaller;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Authenticates each call by its bearer token, or by a Basic password that is the token, and keeps its headers. */
public final class CallAuthenticator implements ServerInterceptor {
    static final String PRODUCER_ID = "producer_id";
    static final String BATCH_NUMBER = "batch_number";

    private static final Context.Key<Caller> CALLER_KEY = Context.key("mergepool.sql.caller");
    private static final Metadata.Key<String> PRODUCER_ID_KEY =
            Metadata.Key.of(PRODUCER_ID, Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> BATCH_NUMBER_KEY =
            Metadata.Key.of(BATCH_NUMBER, Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> ATTEMPT_NUMBER_KEY =
            Metadata.Key.of("attempt_number", Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> ENDS_EARLIER_ATTEMPTS_KEY =
            Metadata.Key.of("ends_earlier_attempts", Metadata.ASCII_STRING_MARSHALLER);

    private final Warehouse warehouse;

    record Caller(TenantAccess access, Metadata headers, Optional<ClientPinger> pinger) implements StatementCaller {
        @Override
        public CompletableFuture<Void> readCancellations() {
            return pinger.map(ClientPinger::sendPing).orElseGet(() -> CompletableFuture.completedFuture(null));
        }

        String tenantName() {
            return access.getTenantName();
        }

        @Override
        public OptionalLong findAttemptNumber() {
            return parseAttemptNumber(headers.get(ATTEMPT_NUMBER_KEY));
        }

        @Override
        public boolean endsEarlierAttempts() {
            String value = headers.get(ENDS_EARLIER_ATTEMPTS_KEY);
            return value != null && IngestHandler.parseOption(ENDS_EARLIER_ATTEMPTS_KEY.name(), value);
        }

        /** Returns the request id in {@code options} or else in the headers, or null if there is none. */
        @Nullable
        RequestId findRequestId(Map<String, String> options) {
            String producerId = options.getOrDefault(PRODUCER_ID, headers.get(PRODUCER_ID_KEY));
            String batchText = options.getOrDefault(BATCH_NUMBER, headers.get(BATCH_NUMBER_KEY));
            return producerId == null && batchText == null ? null : parseRequestId(producerId, batchText);
        }
    }

    static OptionalLong parseAttemptNumber(@Nullable String text) {
        if (text == null) {
            return OptionalLong.empty();
        }
        Long number = Longs.tryParse(text);
        if (number == null || number < 0) {
            throw createInvalidArgument("Expected an integer of 0 or more: attempt_number=" + text);
        }
        return OptionalLong.of(number);
    }

    static RequestId parseRequestId(@Nullable String producerId, @Nullable String batchText) {
        Long batchNumber = batchText == null ? null : Longs.tryParse(batchText);
        if (producerId == null
                || producerId.isEmpty()
                || producerId.length() > ValueLimits.MAX_PRODUCER_ID_LENGTH
                || batchNumber == null
                || batchNumber < 0) {
            throw createInvalidArgument(
                    "Expected a producer_id of 1 to %d characters together with a batch_number of 0 or more: producer_id=%s, batch_number=%s"
                            .formatted(ValueLimits.MAX_PRODUCER_ID_LENGTH, producerId, batchText));
        }
        return RequestId.newBuilder()
                .setProducerId(producerId)
                .setBatchNumber(batchNumber)
                .build();
    }

    public CallAuthenticator(Warehouse warehouse) {
        this.warehouse = warehouse;
    }

    /** Returns the caller of the gRPC call that this thread is handling. */
    static Caller getCaller() {
        return requireNonNull(CALLER_KEY.get());
    }

    /** Returns the access of the gRPC call that this thread is handling. */
    public static TenantAccess getAccess() {
        return getCaller().access();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String header = headers.get(BearerTokens.AUTHORIZATION_KEY);
        String bearerToken = BearerTokens.parseToken(header);
        String token = BearerTokens.parseTokenOrPassword(header);
        Caller caller;
        try {
            if (token == null) {
                throw new MergepoolException(
                        ErrorCode.UNAUTHENTICATED,
                        "The request has no header \"authorization: Bearer TOKEN\" with a tenant's token");
            }
            caller = new Caller(warehouse.authenticateTenant(token), headers, ClientPinger.findPinger(call));
        } catch (RuntimeException error) {
            return GrpcErrors.refuseCall(call, GrpcErrors.toMergepoolException(error));
        }
        return Contexts.interceptCall(
                Context.current()
                        .withValues(
                                CALLER_KEY,
                                caller,
                                ClientProbe.CONTEXT_KEY,
                                caller.pinger().orElse(null)),
                bearerToken == null ? returnToken(call, token) : call,
                headers,
                next);
    }

    /** Flight clients expect a Basic handshake to return the bearer token for later calls. */
    private static <Q, R> ServerCall<Q, R> returnToken(ServerCall<Q, R> call, String token) {
        return new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
            @Override
            public void sendHeaders(Metadata headers) {
                headers.put(BearerTokens.AUTHORIZATION_KEY, "Bearer " + token);
                super.sendHeaders(headers);
            }
        };
    }
}
