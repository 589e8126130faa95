package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.Ascii;
import io.grpc.Metadata;
import io.mergepool.protocol.SqlValue;
import io.mergepool.query.value.SqlValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parameters that arrive as text with a type tag (docs/clients.md). A client uses them if it can send only the
 * parameter types that the server declares, as one that is built on the Arrow JDBC driver does.
 */
final class TaggedParameters {
    private static final Metadata.Key<String> ENCODING_KEY =
            Metadata.Key.of("mergepool-parameter-encoding", Metadata.ASCII_STRING_MARSHALLER);

    private TaggedParameters() {}

    static boolean areRequested(Metadata headers) {
        return "tagged-text".equals(headers.get(ENCODING_KEY));
    }

    /** Replaces each element of {@code row} with the value that it encodes. */
    static void decodeRow(@Nullable Object[] row) {
        Arrays.setAll(row, index -> decodeValue(String.valueOf(row[index])));
    }

    private static @Nullable Object decodeValue(String text) {
        SqlValue.Builder value = SqlValue.newBuilder();
        try {
            String body = text.substring(1);
            switch (text.charAt(0)) {
                case 'N' -> {}
                case 'B' -> value.setBooleanValue(Integer.parseInt(body) != 0);
                case 'I' -> value.setIntegerValue(Long.parseLong(body));
                case 'F' -> value.setDoubleValue(Double.parseDouble(body)).setIsSinglePrecision(body.endsWith("f"));
                case 'D' -> value.setDecimalValue(body);
                case 'S' -> value.setTextValue(body);
                case 'd' -> value.setDateValue(Integer.parseInt(body));
                case 't' -> value.setTimestampValue(Long.parseLong(body));
                default -> throw new IllegalArgumentException();
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            throw createInvalidArgument("Invalid tagged parameter: " + Ascii.truncate(text, 60, "..."));
        }
        return SqlValues.fromMessage(value.build());
    }
}
