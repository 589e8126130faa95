package io.mergepool.sql.parse;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses the name of a type, for columns and casts alike. */
final class TypeParser {
    private TypeParser() {}

    /** Parses a name and a type, and returns them as a nullable column. */
    static Column parseColumn(TokenStream tokens) {
        String name = tokens.parseName();
        ColumnType type = parseType(tokens);
        return new Column(name, Objects.requireNonNullElse(type, ColumnType.DEFAULT_DECIMAL), true, type == null);
    }

    /** Returns whether the next tokens are TIMESTAMPTZ or TIMESTAMP WITH TIME ZONE, with or without a precision. */
    static boolean isAtZonedTimestamp(TokenStream tokens) {
        return tokens.isAt("TIMESTAMPTZ")
                || tokens.isAt("TIMESTAMP", "WITH")
                || (tokens.isAt("TIMESTAMP", "(") && tokens.peekToken(4).matches("WITH"));
    }

    /** Returns null for DECIMAL without a precision. */
    static @Nullable ColumnType parseType(TokenStream tokens) {
        if (tokens.acceptAny("BOOLEAN", "BOOL")) {
            return ColumnType.BOOLEAN;
        } else if (tokens.acceptAny("INT", "INTEGER", "INT4", "INT2", "SMALLINT", "TINYINT")) {
            return ColumnType.INT;
        } else if (tokens.acceptAny("BIGINT", "INT8", "LONG")) {
            return ColumnType.BIGINT;
        } else if (tokens.acceptAny("DOUBLE", "FLOAT", "FLOAT4", "FLOAT8", "REAL")) {
            tokens.acceptText("PRECISION");
            skipLength(tokens);
            return ColumnType.DOUBLE;
        } else if (tokens.acceptAny("DECIMAL", "NUMERIC", "DEC")) {
            return tokens.isAt("(")
                    ? tokens.parseEnclosed(() -> ColumnType.createDecimal(
                            tokens.parseInteger(), tokens.acceptText(",") ? tokens.parseInteger() : 0))
                    : null;
        } else if (tokens.acceptAny("VARCHAR", "TEXT", "STRING", "CHAR", "CHARACTER", "NVARCHAR")) {
            tokens.acceptText("VARYING");
            skipLength(tokens);
            return ColumnType.VARCHAR;
        } else if (tokens.acceptText("DATE")) {
            return ColumnType.DATE;
        } else if (tokens.acceptAny("TIMESTAMP", "TIMESTAMPTZ", "DATETIME")) {
            skipLength(tokens);
            if (tokens.acceptAny("WITH", "WITHOUT")) {
                tokens.expectText("TIME", "ZONE");
            }
            return ColumnType.TIMESTAMP;
        }
        throw tokens.createSyntaxError("a type (BOOLEAN, INT, BIGINT, DOUBLE, DECIMAL, VARCHAR, DATE or TIMESTAMP)");
    }

    static void skipLength(TokenStream tokens) {
        if (tokens.isAt("(")) {
            tokens.parseEnclosed(tokens::parseInteger);
        }
    }
}
