package io.mergepool.postgres.session;

import io.mergepool.postgres.wire.ResultField;
import io.mergepool.sql.bind.PostgresType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A prepared statement, with what its client has been told about it. */
final class PreparedCommand {
    final SqlCommand command;

    /** Without {@link #announcedFields}. */
    final long sizeBytes;

    /** Whether {@link PreparedObjects} holds the statement and reserves its memory. */
    boolean isReserved;

    /** UNKNOWN where the client has declared no type. */
    final List<PostgresType> parameterTypes;

    /** The types of a ParameterDescription, once one is computed. */
    @Nullable
    List<PostgresType> inferredTypes;

    /** The last RowDescription, by which the client decodes a portal that it does not describe. */
    @Nullable
    List<ResultField> announcedFields;

    PreparedCommand(SqlCommand command, List<PostgresType> parameterTypes, long sizeBytes) {
        this.command = command;
        this.parameterTypes = parameterTypes;
        this.sizeBytes = sizeBytes;
    }

    long estimateTotalBytes() {
        return sizeBytes + (announcedFields == null ? 0 : ResultField.estimateSizeBytes(announcedFields));
    }
}
