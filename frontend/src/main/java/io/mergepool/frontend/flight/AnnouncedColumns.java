package io.mergepool.frontend.flight;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.grpc.Metadata;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.protocol.StatementHandle;
import java.util.List;

/**
 * Ties a ticket to the columns that GetFlightInfo has announced. DoGet plans the query again, and a client that labels the
 * result by the announced schema would show one column's values under another's name or type after an ALTER TABLE.
 */
final class AnnouncedColumns {
    private static final Metadata.Key<String> SCHEMA_SOURCE_KEY =
            Metadata.Key.of("mergepool-schema-source", Metadata.ASCII_STRING_MARSHALLER);

    private AnnouncedColumns() {}

    /** Returns whether the client with {@code headers} ignores the schema of a FlightInfo. */
    static boolean readsSchemaFromStream(Metadata headers) {
        return "stream".equals(headers.get(SCHEMA_SOURCE_KEY));
    }

    /** Adds nothing for a client that reads the schema from the stream. */
    static StatementHandle addToHandle(StatementHandle handle, List<Column> columns, Metadata headers) {
        return readsSchemaFromStream(headers)
                ? handle
                : handle.toBuilder().setColumnsHash(hashColumns(columns)).build();
    }

    static void checkColumns(StatementHandle handle, List<Column> columns) {
        if (handle.hasColumnsHash() && handle.getColumnsHash() != hashColumns(columns)) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "The columns that were announced for the query have changed; run the query again");
        }
    }

    /** Omits the precision of a decimal, which can depend on the value of now() and changes no value. */
    private static long hashColumns(List<Column> columns) {
        Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
        columns.forEach(column -> hasher.putInt(column.name().length())
                .putUnencodedChars(column.name())
                .putInt(column.type().kind().getNumber())
                .putInt(column.type().scale()));
        return hasher.hash().asLong();
    }
}
