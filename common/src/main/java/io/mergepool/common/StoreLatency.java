package io.mergepool.common;

import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;

/** A log-normal delay with the given median and 99th percentile. Equal values give a constant delay. */
public record StoreLatency(int p50Millis, int p99Millis) {
    public static final StoreLatency NONE = new StoreLatency(0, 0);

    private static final int MAX_MILLIS = 60_000;
    private static final double STANDARD_NORMAL_P99 = 2.3263478740408408;

    /** Parses {@code P50,P99}, or one number for a constant delay. */
    public static final class Converter implements ITypeConverter<StoreLatency> {
        private static final Pattern FORMAT = Pattern.compile("([0-9]{1,9})(?:,([0-9]{1,9}))?");

        @Override
        public StoreLatency convert(String text) {
            Matcher matcher = FORMAT.matcher(text);
            if (!matcher.matches()) {
                throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Expected P50,P99 in milliseconds: " + text);
            }
            int p50Millis = Integer.parseInt(matcher.group(1));
            return new StoreLatency(
                    p50Millis, matcher.group(2) == null ? p50Millis : Integer.parseInt(matcher.group(2)));
        }
    }

    public StoreLatency {
        if ((p50Millis != 0 || p99Millis != 0) && (p50Millis <= 0 || p50Millis > p99Millis || p99Millis > MAX_MILLIS)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected 0 < P50 <= P99 <= %d, or 0: --store-latency=%d,%d"
                            .formatted(MAX_MILLIS, p50Millis, p99Millis));
        }
    }

    public static StoreLatency createConstant(int millis) {
        return new StoreLatency(millis, millis);
    }

    public long drawNanos(RandomGenerator random) {
        double sigma = p50Millis == p99Millis ? 0 : Math.log((double) p99Millis / p50Millis) / STANDARD_NORMAL_P99;
        return Math.round(p50Millis * 1e6 * Math.exp(sigma * random.nextGaussian()));
    }

    @Override
    public String toString() {
        return p50Millis + "," + p99Millis;
    }
}
