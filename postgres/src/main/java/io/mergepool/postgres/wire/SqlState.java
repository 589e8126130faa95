package io.mergepool.postgres.wire;

import io.mergepool.common.MergepoolException;

/** The error codes of PostgreSQL's appendix A that this server reports. */
public enum SqlState {
    PROTOCOL_VIOLATION("08P01"),
    FEATURE_NOT_SUPPORTED("0A000"),
    /** Drivers recognize this error by its routine, and prepare the statement again. */
    RESULT_TYPE_CHANGED("0A000"),
    NUMERIC_VALUE_OUT_OF_RANGE("22003"),
    DIVISION_BY_ZERO("22012"),
    CHARACTER_NOT_IN_REPERTOIRE("22021"),
    INVALID_PARAMETER_VALUE("22023"),
    INVALID_TEXT_REPRESENTATION("22P02"),
    INVALID_BINARY_REPRESENTATION("22P03"),
    BAD_COPY_FILE_FORMAT("22P04"),
    NOT_NULL_VIOLATION("23502"),
    ACTIVE_SQL_TRANSACTION("25001"),
    READ_ONLY_SQL_TRANSACTION("25006"),
    NO_ACTIVE_SQL_TRANSACTION("25P01"),
    IN_FAILED_SQL_TRANSACTION("25P02"),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("25P03"),
    INVALID_SQL_STATEMENT_NAME("26000"),
    INVALID_AUTHORIZATION_SPECIFICATION("28000"),
    INVALID_PASSWORD("28P01"),
    INVALID_CURSOR_NAME("34000"),
    INVALID_SAVEPOINT_SPECIFICATION("3B001"),
    SERIALIZATION_FAILURE("40001"),
    STATEMENT_COMPLETION_UNKNOWN("40003"),
    SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION("42000"),
    INSUFFICIENT_PRIVILEGE("42501"),
    SYNTAX_ERROR("42601"),
    UNDEFINED_COLUMN("42703"),
    UNDEFINED_OBJECT("42704"),
    UNDEFINED_TABLE("42P01"),
    DUPLICATE_CURSOR("42P03"),
    DUPLICATE_PREPARED_STATEMENT("42P05"),
    DUPLICATE_TABLE("42P07"),
    INSUFFICIENT_RESOURCES("53000"),
    TOO_MANY_CONNECTIONS("53300"),
    PROGRAM_LIMIT_EXCEEDED("54000"),
    OBJECT_NOT_IN_PREREQUISITE_STATE("55000"),
    QUERY_CANCELED("57014"),
    ADMIN_SHUTDOWN("57P01"),
    SYSTEM_ERROR("58000"),
    INTERNAL_ERROR("XX000"),
    DATA_CORRUPTED("XX001");

    private final String code;

    SqlState(String code) {
        this.code = code;
    }

    public String getCode() {
        return code;
    }

    public PostgresException createError(String message) {
        return new PostgresException(this, message);
    }

    static SqlState classifyError(MergepoolException error) {
        return switch (error.getReason()) {
            case SYNTAX_ERROR -> SYNTAX_ERROR;
            case UNSUPPORTED_FEATURE -> FEATURE_NOT_SUPPORTED;
            case UNDEFINED_COLUMN -> UNDEFINED_COLUMN;
            case INVALID_TEXT -> INVALID_TEXT_REPRESENTATION;
            case VALUE_OUT_OF_RANGE -> NUMERIC_VALUE_OUT_OF_RANGE;
            case DIVISION_BY_ZERO -> DIVISION_BY_ZERO;
            case NOT_NULL_VIOLATION -> NOT_NULL_VIOLATION;
            case CONFLICT, KEY_CONFLICT -> SERIALIZATION_FAILURE;
            default ->
                switch (error.getCode()) {
                    case INVALID_ARGUMENT -> SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION;
                    case UNAUTHENTICATED -> INVALID_PASSWORD;
                    case PERMISSION_DENIED -> INSUFFICIENT_PRIVILEGE;
                    case NOT_FOUND -> UNDEFINED_TABLE;
                    case ALREADY_EXISTS -> DUPLICATE_TABLE;
                    case RETRY_LATER -> INSUFFICIENT_RESOURCES;
                    case UNAVAILABLE, NOT_OWNER, FENCED -> SYSTEM_ERROR;
                    case QUERY_LIMIT_EXCEEDED -> PROGRAM_LIMIT_EXCEEDED;
                    case CORRUPT_DATA -> DATA_CORRUPTED;
                    default -> INTERNAL_ERROR;
                };
        };
    }
}
