package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.value.SqlErrors;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses the units of an INTERVAL literal. */
final class IntervalParser {
    private static final List<TimeField> MONTH_FIELDS = List.of(TimeField.YEAR, TimeField.MONTH);
    private static final List<TimeField> TIME_FIELDS =
            List.of(TimeField.DAY, TimeField.HOUR, TimeField.MINUTE, TimeField.SECOND);

    private IntervalParser() {}

    /** Parses what follows {@code amount}: one unit, a range such as DAY TO SECOND, or nothing if its text has the units. */
    static ExpressionSyntax parseUnits(TokenStream tokens, ExpressionSyntax amount) {
        TimeField unit = tryParseUnit(tokens);
        if (unit == null && amount instanceof ExpressionSyntax.Literal) {
            throw tokens.createSyntaxError("a unit of time");
        }
        if (unit == null
                || !(amount instanceof ExpressionSyntax.UntypedLiteral(String text))
                || text == null
                || !tokens.acceptText("TO")) {
            return new ExpressionSyntax.Interval(amount, unit);
        }
        return new ExpressionSyntax.Interval(
                new ExpressionSyntax.UntypedLiteral(insertUnits(text.strip(), unit, tryParseUnit(tokens))), null);
    }

    private static @Nullable TimeField tryParseUnit(TokenStream tokens) {
        String word = tokens.peekToken().keyword();
        TimeField unit = TimeField.findField(word);
        // An abbreviation such as d is an alias here.
        if (unit == null || !unit.isUnit() || !word.startsWith(unit.name())) {
            return null;
        }
        tokens.readToken();
        TypeParser.skipLength(tokens);
        return unit;
    }

    /** Turns '-1 02:03' from DAY to MINUTE into '-1 DAY -02 HOUR -03 MINUTE'. */
    private static String insertUnits(String text, TimeField firstUnit, @Nullable TimeField lastUnit) {
        List<TimeField> fields = MONTH_FIELDS.contains(firstUnit) ? MONTH_FIELDS : TIME_FIELDS;
        String sign = text.startsWith("-") ? "-" : "";
        List<String> amounts = Splitter.on(CharMatcher.anyOf(" :-")).splitToList(text.substring(sign.length()));
        int firstIndex = fields.indexOf(firstUnit);
        if (firstIndex < 0
                || firstIndex + amounts.size() > fields.size()
                || fields.get(firstIndex + amounts.size() - 1) != lastUnit) {
            throw createInvalidArgument("%s is not a valid INTERVAL from %s to %s"
                    .formatted(SqlErrors.quoteValue(text), firstUnit, lastUnit));
        }
        return IntStream.range(0, amounts.size())
                .mapToObj(index -> sign + amounts.get(index) + " " + fields.get(firstIndex + index))
                .collect(Collectors.joining(" "));
    }
}
