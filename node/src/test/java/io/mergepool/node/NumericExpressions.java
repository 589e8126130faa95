package io.mergepool.node;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Generates expressions over the table {@code numbers} whose exact result PostgreSQL and the manual agree on. */
final class NumericExpressions {
    static final String COLUMNS =
            "k INT PRIMARY KEY, i INT, l BIGINT, n NUMERIC(12, 2), w NUMERIC(38, 2), p NUMERIC, s TEXT";

    /** The kinds of the columns from i to s. */
    static final List<Kind> COLUMN_KINDS = List.of(Kind.INT, Kind.BIGINT, Kind.MONEY, Kind.MONEY, Kind.LONG, Kind.TEXT);

    /** A product with more digits after the point may be rounded. */
    private static final int MAX_EXACT_SCALE = 20;

    private static final Pattern PLACEHOLDER = Pattern.compile("<([A-Z]+)>");

    /** Pairs that a DOUBLE cannot tell apart, ties, and divisors with an exact reciprocal. */
    private static final List<String> BOUNDARY_VALUES = List.of(
            "0",
            "1",
            "2",
            "3",
            "4",
            "100",
            "1000000",
            "0.5",
            "2.5",
            "0.001",
            "1e-18",
            "1.23e-16",
            "1e-20",
            "0.99999999999999999999",
            "0.49999999999999999999",
            "0.999999999999999999",
            "100.000000000000000001",
            "2147483647",
            "9007199254740993",
            "999999999999999999",
            "1e18",
            "1000000000000000001",
            "5e18");

    enum Kind {
        INT(9, 0, Types.INTEGER),
        BIGINT(19, 0, Types.BIGINT),
        MONEY(10, 2, Types.NUMERIC),
        SHORT(19, 6, Types.NUMERIC),
        LONG(19, 18, Types.NUMERIC),
        TEXT(19, 20, Types.NUMERIC);

        final int maxIntegerDigits;
        final int maxScale;
        final int sqlType;

        Kind(int maxIntegerDigits, int maxScale, int sqlType) {
            this.maxIntegerDigits = maxIntegerDigits;
            this.maxScale = maxScale;
            this.sqlType = sqlType;
        }
    }

    /** @param sql has a placeholder such as {@code <INT>} for each number of that {@link Kind} */
    private record Term(String sql, int scale) {}

    private final Random random;

    NumericExpressions(long seed) {
        random = new Random(seed);
    }

    static List<Kind> listKinds(String template) {
        return PLACEHOLDER
                .matcher(template)
                .results()
                .map(match -> Kind.valueOf(match.group(1)))
                .toList();
    }

    static String fillTemplate(String template, List<String> texts) {
        List<String> remainingTexts = new ArrayList<>(texts);
        return PLACEHOLDER.matcher(template).replaceAll((MatchResult _) -> remainingTexts.removeFirst());
    }

    int createIndex(int bound) {
        return random.nextInt(bound);
    }

    BigDecimal createValue(Kind kind) {
        while (true) {
            BigDecimal value = random.nextBoolean()
                    ? new BigDecimal(selectOne(BOUNDARY_VALUES))
                    : new BigDecimal(new BigInteger(1 + random.nextInt(40), random), random.nextInt(kind.maxScale + 1));
            if (value.scale() <= kind.maxScale && value.precision() - value.scale() <= kind.maxIntegerDigits) {
                BigDecimal plain = value.setScale(Math.max(0, value.scale()), RoundingMode.UNNECESSARY);
                return random.nextInt(4) == 0 ? plain.negate() : plain;
            }
        }
    }

    static String spellPlainly(Kind kind, BigDecimal value) {
        return " " + value.toPlainString() + (kind.maxScale > 0 && value.scale() == 0 ? ". " : " ");
    }

    /** Returns a literal with an exponent, or with zeros at its end as a plain NUMERIC column returns it. */
    String spellRandomly(Kind kind, BigDecimal value) {
        if (kind.maxScale == 0) {
            return spellPlainly(kind, value);
        }
        BigDecimal digits = random.nextBoolean()
                ? value.stripTrailingZeros()
                : value.setScale(Math.max(value.scale(), kind.maxScale), RoundingMode.UNNECESSARY);
        int exponent = selectOne(List.of(0, -digits.scale(), digits.precision() - digits.scale() - 1));
        return " %s%s%s%d "
                .formatted(
                        digits.scaleByPowerOfTen(-exponent).toPlainString(),
                        selectOne(List.of("e", "E")),
                        exponent >= 0 ? selectOne(List.of("", "+")) : "",
                        exponent);
    }

    /** Returns a number or a condition without a division. */
    String createExactExpression() {
        return random.nextInt(3) == 0
                ? createCondition(2)
                : createTerm(1 + random.nextInt(3)).sql();
    }

    /** Returns a use of a cast of text, which has more digits than the cast keeps. */
    String createCastExpression() {
        return selectOne(List.of(
                        "floor(%s)",
                        "ceil(%s)",
                        "trunc(%s, 17)",
                        "trunc(%s, 18)",
                        "round(%s)",
                        "round(%s, 17)",
                        "round(%s, 18)",
                        "CAST(%s AS NUMERIC(30, 0))",
                        "%s < <LONG>",
                        "%s = <SHORT>"))
                .formatted(
                        selectOne(List.of("%s", "-%s", "abs(%s)", "(%s + n)", "(p - %s)", "(%s * 100)", "(%s * <INT>)"))
                                .formatted("CAST(s AS NUMERIC)"));
    }

    /** Returns a DECIMAL. */
    String createDividend() {
        return selectOne(List.of("n", "w", "p", "<SHORT>", "<LONG>", "(n * <MONEY>)", "(p + i)"));
    }

    String createDivisor() {
        return selectOne(List.of("i", "l", "n", "p", "<INT>", "<INT>", "<MONEY>", "<SHORT>"));
    }

    private Term createTerm(int depth) {
        if (depth == 0) {
            return selectOne(List.of(
                    new Term("i", 0),
                    new Term("l", 0),
                    new Term("n", 2),
                    new Term("w", 2),
                    new Term("p", 18),
                    new Term("<INT>", 0),
                    new Term("<BIGINT>", 0),
                    new Term("<MONEY>", 2),
                    new Term("<SHORT>", 6),
                    new Term("<SHORT>", 6),
                    new Term("<LONG>", 18)));
        }
        Term left = createTerm(depth - 1);
        Term right = createTerm(random.nextInt(depth));
        int productScale = left.scale() + right.scale();
        int largerScale = Math.max(left.scale(), right.scale());
        int choice = random.nextInt(8);
        if (choice == 0 && productScale <= MAX_EXACT_SCALE) {
            return new Term("(%s * %s)".formatted(left.sql(), right.sql()), productScale);
        } else if (choice == 1) {
            // PostgreSQL rounds an integer as a DOUBLE.
            String number = "CAST(%s AS NUMERIC)".formatted(left.sql());
            return new Term(
                    selectOne(List.of(
                                    "floor(%s)",
                                    "ceil(%s)",
                                    "round(%s)",
                                    "round(%s, 1)",
                                    "round(%s, -2)",
                                    "trunc(%s, 2)",
                                    "sign(%s)",
                                    "abs(%s)",
                                    "(- %s)",
                                    "CAST(%s AS BIGINT)",
                                    "CAST(%s AS NUMERIC(30, 2))"))
                            .formatted(number),
                    Math.max(2, left.scale()));
        } else if (choice == 2) {
            return new Term(
                    "CASE WHEN %s THEN %s ELSE %s END".formatted(createCondition(depth - 1), left.sql(), right.sql()),
                    largerScale);
        }
        return new Term(
                selectOne(List.of(
                                "(%s + %s)",
                                "(%s - %s)",
                                "(%s %% %s)",
                                "greatest(%s, %s)",
                                "least(%s, %s)",
                                "coalesce(%s, %s)",
                                "nullif(CAST(%s AS NUMERIC), %s)",
                                "(SELECT max(x) FROM (VALUES (%s), (%s)) v (x))",
                                "(SELECT min(x) FROM (SELECT %s AS x UNION SELECT %s) u)"))
                        .formatted(left.sql(), right.sql()),
                largerScale);
    }

    private String createCondition(int depth) {
        String comparison = selectOne(List.of("=", "<>", "<", "<=", ">", ">="));
        return selectOne(List.of(
                        "%s " + comparison + " %s",
                        "(%s, k) " + comparison + " (%s, k)",
                        "(%s, 1) IN ((%s, 1), (<SHORT>, 1))",
                        "%s IN (%s, <SHORT>, <LONG>)",
                        "%s NOT IN (SELECT %s)",
                        "%s IN (VALUES (%s), (<SHORT>))",
                        "%s BETWEEN %s AND <SHORT>",
                        "%s IS NOT DISTINCT FROM %s"))
                .formatted(
                        createTerm(random.nextInt(depth + 1)).sql(),
                        createTerm(random.nextInt(depth + 1)).sql());
    }

    <T> T selectOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
