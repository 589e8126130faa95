package io.mergepool.frontend.flight;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.Objects;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutUpdateResult;

/**
 * The tickets that GetFlightInfo returns for an applied update. A node may refuse a DoGet before it has read the ticket, and
 * a client library reports that as the update's error. While a token has unused tickets, this interceptor therefore
 * replaces such a RETRY_LATER by UNAVAILABLE. It must run before every interceptor that refuses calls.
 */
public final class RowCountTickets implements ServerInterceptor {
    private static final Duration TICKET_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_TOKEN_COUNT = 10_000;
    private static final Metadata.Key<String> AUTHORIZATION_KEY =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
    private static final ByteString TICKET_PREFIX =
            Any.pack(DoPutUpdateResult.getDefaultInstance()).toByteString();

    private final Cache<String, Integer> ticketCountsByToken = Caffeine.newBuilder()
            .expireAfterWrite(TICKET_TIMEOUT)
            .maximumSize(MAX_TOKEN_COUNT)
            .executor(Runnable::run)
            .build();

    static Any createTicket(long rowCount) {
        return Any.pack(DoPutUpdateResult.newBuilder().setRecordCount(rowCount).build());
    }

    static boolean hasRowCount(Flight.Ticket ticket) {
        return ticket.getTicket().startsWith(TICKET_PREFIX);
    }

    static long parseRowCount(Any ticket) {
        return FlightMessages.parseMessage(DoPutUpdateResult.parser(), ticket.getValue())
                .getRecordCount();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String methodName = call.getMethodDescriptor().getFullMethodName();
        if (methodName.equals(FlightServiceGrpc.getGetFlightInfoMethod().getFullMethodName())) {
            return next.startCall(new IssuingCall<>(call, getToken(headers)), headers);
        }
        return methodName.equals(FlightServiceGrpc.getDoGetMethod().getFullMethodName())
                        && ticketCountsByToken.getIfPresent(getToken(headers)) != null
                ? new RedeemingCall<>(call, getToken(headers)).startCall(headers, next)
                : next.startCall(call, headers);
    }

    private static String getToken(Metadata headers) {
        return Objects.requireNonNullElse(headers.get(AUTHORIZATION_KEY), "");
    }

    private final class IssuingCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private final String token;

        IssuingCall(ServerCall<Q, R> call, String token) {
            super(call);
            this.token = token;
        }

        @Override
        public void sendMessage(R message) {
            if (message instanceof Flight.FlightInfo info
                    && hasRowCount(info.getEndpoint(0).getTicket())) {
                ticketCountsByToken.asMap().merge(token, 1, Integer::sum);
            }
            super.sendMessage(message);
        }
    }

    private final class RedeemingCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private final String token;
        private volatile boolean hasOtherTicket;

        RedeemingCall(ServerCall<Q, R> call, String token) {
            super(call);
            this.token = token;
        }

        ServerCall.Listener<Q> startCall(Metadata headers, ServerCallHandler<Q, R> next) {
            return new SimpleForwardingServerCallListener<>(next.startCall(this, headers)) {
                @Override
                public void onMessage(Q message) {
                    if (message instanceof Flight.Ticket ticket && hasRowCount(ticket)) {
                        ticketCountsByToken.asMap().computeIfPresent(token, (_, count) -> count > 1 ? count - 1 : null);
                    } else {
                        hasOtherTicket = true;
                    }
                    super.onMessage(message);
                }
            };
        }

        @Override
        public void close(Status status, Metadata trailers) {
            if (hasOtherTicket || status.getCode() != Status.Code.RESOURCE_EXHAUSTED) {
                super.close(status, trailers);
                return;
            }
            StatusRuntimeException error = GrpcErrors.toStatusException(new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The node cannot return the result; if it is the row count of an update, the update is applied: "
                            + status.getDescription(),
                    null,
                    GrpcErrors.toMergepoolException(status, trailers).getRetryAfter()));
            super.close(error.getStatus(), error.getTrailers());
        }
    }
}
