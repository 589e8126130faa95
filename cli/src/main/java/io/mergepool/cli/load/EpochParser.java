package io.mergepool.cli.load;

import io.mergepool.cli.load.InputOptions.EpochUnit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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

    Instant parseInstant(String text) {
        double number = Double.parseDouble(text);
        for (EpochUnit unit : EpochUnit.values()) {
            double seconds = number / Math.pow(10, unit.fractionDigitCount);
            if (!convention.isConfigured() && seconds >= MIN_RECENT_SECONDS && seconds < MAX_RECENT_SECONDS) {
                convention.observeValue(unit, text, position);
            }
        }
        EpochUnit unit = convention.resolveValue(EpochUnit.MS, true, text, position);
        if (Math.abs(number) / Math.pow(10, unit.fractionDigitCount) > MAX_SECONDS
                || new BigDecimal(text).scale() > MAX_SCALE) {
            throw new InvalidInputException(
                    InvalidInputException.quoteValue(text) + " is out of range for a time; check --epoch-unit");
        }
        BigDecimal micros =
                new BigDecimal(text).movePointRight(EpochUnit.US.fractionDigitCount - unit.fractionDigitCount);
        return Instant.EPOCH.plus(micros.setScale(0, RoundingMode.FLOOR).longValueExact(), ChronoUnit.MICROS);
    }
}
