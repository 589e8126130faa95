package io.mergepool.store;

import com.google.common.primitives.Longs;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An HTTP Range header with one range. Both bounds are inclusive; without {@code first}, {@code last} is a suffix length. */
public record RangeHeader(@Nullable Long first, @Nullable Long last) {
    private static final Pattern FORMAT = Pattern.compile("bytes=([0-9]{0,18})-([0-9]{0,18})");

    /** As in HTTP, a value that cannot be parsed has no bounds, and selects the whole object. */
    public static RangeHeader parseHeader(String value) {
        Matcher matcher = FORMAT.matcher(value);
        return matcher.matches()
                ? new RangeHeader(Longs.tryParse(matcher.group(1)), Longs.tryParse(matcher.group(2)))
                : new RangeHeader(null, null);
    }

    /** The size of a whole object is not known in advance. Files are read in ranges, and WAL objects whole. */
    public boolean isBulk() {
        return first != null && last != null && TransferClass.isLarge(last - first + 1);
    }

    @Override
    public String toString() {
        return "bytes=" + Objects.toString(first, "") + "-" + Objects.toString(last, "");
    }
}
