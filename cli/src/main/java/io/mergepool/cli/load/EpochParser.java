package io.mergepool.cli.load;

import io.mergepool.cli.load.InputOptions.EpochUnit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;

/** Parses a number of seconds, or of a smaller unit, since 1970. A time from 1990 to 2099 shows the file's unit. */
record EpochParser(Convention<EpochUnit> convention, Supplier<String> position) {
    private static final long MIN_RECENT_SECONDS =
            Instant.parse("1990-01-01T00:00:00Z").getEpochSecond();
    private static final long MAX_RECENT_SECONDS =
            Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();
    private static final long MAX_SECONDS =
            Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();
    private static final int MAX_SCALE = 30;
    private static final long MILLIS_PER_DAY = Duration.ofDays(1).toMillis();

    Instant parseInstant(String text) {
        double number = Double.parseDouble(text);
        for (EpochUnit unit : EpochUnit.values()) {
            double seconds = number / Math.pow(10, unit.fractionDigitCount);
            // pandas writes a date as milliseconds, and those of early 1970 are in the range of recent seconds.
            boolean mayBeEarlyDate = unit == EpochUnit.S && number % MILLIS_PER_DAY == 0;
            if (!convention.isConfigured()
                    && !mayBeEarlyDate
                    && seconds >= MIN_RECENT_SECONDS
                    && seconds < MAX_RECENT_SECONDS) {
                convention.observeValue(unit, text, position);
            }
        }
        EpochUnit unit = convention.resolveValue(EpochUnit.MS, true, text, position);
        if (Math.abs(number) / Math.pow(10, unit.fractionDigitCount) > MAX_SECONDS
                || new BigDecimal(text).scale() > MAX_SCALE) {
            throw new InvalidInputException(
                    InvalidInputException.quoteValue(text) + " is out of range for a time; check --epoch-unit");
        }
        BigDecimal exactSeconds = new BigDecimal(text).movePointLeft(unit.fractionDigitCount);
        BigDecimal wholeSeconds = exactSeconds.setScale(0, RoundingMode.FLOOR);
        BigDecimal nanos = exactSeconds.subtract(wholeSeconds).movePointRight(EpochUnit.NS.fractionDigitCount);
        if (nanos.stripTrailingZeros().scale() > 0) {
            throw new InvalidInputException(InvalidInputException.quoteValue(text) + " has digits beyond nanoseconds");
        }
        return Instant.ofEpochSecond(wholeSeconds.longValueExact(), nanos.longValueExact());
    }
}
