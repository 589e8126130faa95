package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.Throwables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.parse.SyntaxLimits;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns what Calcite throws into an error that names the cause and its position. */
final class PlanningErrors {
    private static final Logger LOGGER = LoggerFactory.getLogger(PlanningErrors.class);
    private static final Pattern MISSING_TABLE = Pattern.compile("Object '(.*?)' not found.*", Pattern.DOTALL);

    private PlanningErrors() {}

    static MergepoolException translateError(Throwable error, String sql) {
        for (Throwable cause : Throwables.getCausalChain(error)) {
            if (cause instanceof MergepoolException exception) {
                return exception;
            }
            if (cause instanceof StackOverflowError) {
                return SyntaxLimits.createDepthError();
            }
        }
        if (error instanceof SqlParseException parseError) {
            return translateParseError(parseError, sql);
        }
        String message = String.valueOf(Throwables.getRootCause(error).getMessage());
        if (error instanceof CalciteContextException contextError) {
            Matcher missingTable = MISSING_TABLE.matcher(message);
            return missingTable.matches()
                    ? SqlErrors.createTableNotFound(missingTable.group(1))
                    : createInvalidArgument("%s (line %d, column %d)"
                            .formatted(message, contextError.getPosLine(), contextError.getPosColumn()));
        }
        LOGGER.debug("Planning failed", error);
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, "The statement cannot be planned: " + message, error);
    }

    private static MergepoolException translateParseError(SqlParseException error, String sql) {
        SqlParserPos position = error.getPos();
        if (position != null && position.getLineNum() == 1 && position.getColumnNum() == 1) {
            return createUnsupportedStatement(sql);
        }
        // The lines after the first list every token that could have followed.
        return createInvalidArgument("Syntax error: "
                + String.valueOf(error.getMessage()).lines().findFirst().orElse(""));
    }

    static MergepoolException createUnsupportedStatement(String sql) {
        return createInvalidArgument(
                "Expected SELECT, WITH, VALUES, INSERT, UPDATE, DELETE, CREATE TABLE or DROP TABLE; found "
                        + SqlErrors.quoteValue(sql.strip()));
    }
}
