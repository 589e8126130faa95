package io.mergepool.query.expression;

/** Every operator and function that an {@link Expression} can call. {@link ScalarFunctions} computes them. */
public enum ScalarFunction {
    /** Two or more BOOLEANs, in three-valued logic. An argument must not fail on a row that an earlier one decided. */
    AND,
    OR,
    /** (condition, result)..., default. A result is evaluated only on the rows that select it. */
    CASE,
    /** An argument is evaluated only on the rows where all earlier ones are NULL. */
    COALESCE,
    IS_NULL,
    /** Two arguments of one type; NULL equals NULL. */
    IS_NOT_DISTINCT,
    /** Arguments of the result type; NULLs are skipped. */
    GREATEST,
    LEAST,
    /** (BIGINT row count of a scalar subquery, its value): the value, or an error if the count is above 1. */
    SINGLE_VALUE,
    /** (operand, constant of its type): the operand, or the constant for a row on which it fails. */
    TRY,
    /** (operand, any value): the operand's error value, or NULL. A row whose second argument is not NULL has no error. */
    ERROR_OF,
    /** (error value, value): the value, or the error if that is not NULL. */
    RAISE_IF,

    NOT,
    /** The six comparisons take two arguments of one type. If only one is a constant, it is the second. */
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    /** A value, then two or more distinct constants of its type, none of them NULL. */
    IN,
    /** The INT -1, 0 or 1 for two exact numbers whose types no DECIMAL covers. */
    COMPARE,
    /** A VARCHAR that is equal for two lists of arguments exactly if they are, even for exact numbers of different types. */
    ROW_KEY,
    /** The bits of a DOUBLE as a BIGINT, which tells -0.0 from 0.0, and the inverse. */
    DOUBLE_TO_BITS,
    BITS_TO_DOUBLE,
    /** Converts its argument to the result type. */
    CAST,
    /** CAST to a DECIMAL, but an error if that rounds the value. */
    EXACT_CAST,
    /** CAST of a DOUBLE to a DECIMAL, with the check of {@link #CHECKED_DIVIDE}. */
    CHECKED_CAST,
    /**
     * EXACT_CAST of text or CHECKED_CAST of a DOUBLE, but where that fails for lost digits, the result is the neighbor of the
     * exact value whose last digit is neither 0 nor 5. Rounding it to fewer digits, or comparing it with a number of fewer
     * digits, has the same result as for the exact value.
     */
    STICKY_CAST,

    /**
     * Two arguments of the result type. For a DECIMAL result, they are DECIMALs of any precision and scale, and the
     * exact result is rounded half away from zero to its scale.
     */
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER,
    /** DIVIDE of DECIMALs, but an error if rounding leaves fewer than {@link NumericFunctions#MIN_SIGNIFICANT_DIGITS} digits. */
    CHECKED_DIVIDE,
    /** CHECKED_DIVIDE, but rounds as {@link #STICKY_CAST} does instead of failing for lost digits. */
    STICKY_DIVIDE,
    /** MULTIPLY of DECIMALs, with the check of {@link #CHECKED_DIVIDE}, or with the rounding of {@link #STICKY_DIVIDE}. */
    CHECKED_MULTIPLY,
    STICKY_MULTIPLY,
    /** The DOUBLE nearest to the exact product of two or more DECIMALs. */
    PRODUCT_TO_DOUBLE,
    /** The same exact product as text, which a variance takes because no DECIMAL has its range. */
    PRODUCT_TO_TEXT,
    /** ADD of DECIMALs that are each rounded to the result's scale, with the check of {@link #CHECKED_DIVIDE}. */
    CHECKED_ADD,
    NEGATE,
    ABS,
    SIGN,
    /** These four take (number, BIGINT digit count). */
    ROUND,
    TRUNCATE,
    FLOOR,
    CEIL,
    /** These take and return DOUBLE. */
    POWER,
    SQRT,
    EXP,
    LN,
    LOG10,

    CONCAT,
    /** (text, pattern, escape character or ''). */
    LIKE,
    /** (pattern, escape character or ''): the same pattern with a backslash as its escape character. */
    NORMALIZE_ESCAPE,
    UPPER,
    LOWER,
    LENGTH,
    /** (text, BIGINT position[, BIGINT length]). */
    SUBSTRING,
    /** (text, BIGINT length). */
    LEFT,
    RIGHT,
    /** (text, searched text). */
    POSITION,
    STARTS_WITH,
    ENDS_WITH,
    REPLACE,
    /** (text, separator, BIGINT position). */
    SPLIT_PART,
    /** (text, characters). */
    LTRIM,
    RTRIM,

    /** (DATE or TIMESTAMP, constant name of a {@link TimeField}). */
    EXTRACT,
    DATE_TRUNC,
    /** (DATE or TIMESTAMP, BIGINT amount). */
    ADD_MONTHS,
    ADD_DAYS,
    ADD_MICROSECONDS,
    /** (TIMESTAMP, name of the time zone in which it is a local time, name of the result's zone). */
    CONVERT_TIMEZONE,
    /** (time, constant, constant): the time. The constants are for the binder, and the optimizer removes the call. */
    TAG_TIME,
    /** (start, end, constant name of a {@link TimeField}): the number of unit boundaries between two TIMESTAMPs. */
    DATE_DIFF,
    /** Like DATE_DIFF, but the number of whole units. */
    TIMESTAMP_DIFF;

    /** Returns whether the result is NULL exactly if an argument is. */
    public boolean isStrict() {
        return switch (this) {
            case AND,
                    OR,
                    CASE,
                    COALESCE,
                    IS_NULL,
                    IS_NOT_DISTINCT,
                    GREATEST,
                    LEAST,
                    SINGLE_VALUE,
                    TRY,
                    ERROR_OF,
                    RAISE_IF -> false;
            default -> true;
        };
    }

    public boolean isComparison() {
        return switch (this) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
            default -> false;
        };
    }

    /** Returns whether this comparison holds for two values whose comparator returned {@code order}. */
    public boolean acceptsOrder(int order) {
        return switch (this) {
            case EQUAL -> order == 0;
            case NOT_EQUAL -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> order <= 0;
            case GREATER -> order > 0;
            case GREATER_OR_EQUAL -> order >= 0;
            default -> throw new IllegalStateException(this + " is not a comparison");
        };
    }

    /** Returns the comparison that gives the same result with its arguments exchanged. */
    public ScalarFunction commuteComparison() {
        return switch (this) {
            case LESS -> GREATER;
            case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
            case GREATER -> LESS;
            case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            default -> this;
        };
    }

    public ScalarFunction negateComparison() {
        return switch (this) {
            case EQUAL -> NOT_EQUAL;
            case NOT_EQUAL -> EQUAL;
            case LESS -> GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> GREATER;
            case GREATER -> LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> LESS;
            default -> throw new IllegalStateException(this + " is not a comparison");
        };
    }
}
