package io.mergepool.frontend.flight;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.mergepool.sql.parse.TableNames;
import java.util.Map;
import org.apache.arrow.flight.impl.Flight;

/** Flight's session actions. A session has no state, so an option can be set only to the one value that it has. */
final class SessionActions {
    static final String GET_OPTIONS_ACTION = "GetSessionOptions";
    static final String SET_OPTIONS_ACTION = "SetSessionOptions";
    static final String CLOSE_ACTION = "CloseSession";

    private static final Map<String, String> OPTIONS =
            Map.of("catalog", TableNames.CATALOG_NAME, "schema", TableNames.SCHEMA_NAME);

    private SessionActions() {}

    static Flight.Result getOptions() {
        Flight.GetSessionOptionsResult.Builder result = Flight.GetSessionOptionsResult.newBuilder();
        OPTIONS.forEach((name, value) -> result.putSessionOptions(
                name,
                Flight.SessionOptionValue.newBuilder().setStringValue(value).build()));
        return createResult(result.build());
    }

    static Flight.Result setOptions(ByteString body) {
        FlightMessages.checkArgumentSize(SET_OPTIONS_ACTION, body);
        Flight.SetSessionOptionsResult.Builder result = Flight.SetSessionOptionsResult.newBuilder();
        FlightMessages.parseMessage(Flight.SetSessionOptionsRequest.parser(), body)
                .getSessionOptionsMap()
                .forEach((name, value) -> {
                    if (!value.getStringValue().equals(OPTIONS.get(name))) {
                        Flight.SetSessionOptionsResult.ErrorValue error = OPTIONS.containsKey(name)
                                ? Flight.SetSessionOptionsResult.ErrorValue.INVALID_VALUE
                                : Flight.SetSessionOptionsResult.ErrorValue.INVALID_NAME;
                        result.putErrors(
                                name,
                                Flight.SetSessionOptionsResult.Error.newBuilder()
                                        .setValue(error)
                                        .build());
                    }
                });
        return createResult(result.build());
    }

    static Flight.Result closeSession() {
        return createResult(Flight.CloseSessionResult.newBuilder()
                .setStatus(Flight.CloseSessionResult.Status.CLOSED)
                .build());
    }

    private static Flight.Result createResult(MessageLite body) {
        return Flight.Result.newBuilder().setBody(body.toByteString()).build();
    }
}
