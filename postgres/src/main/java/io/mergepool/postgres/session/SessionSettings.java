package io.mergepool.postgres.session;

import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.mergepool.format.ColumnType;
import io.mergepool.postgres.wire.MessageWriter;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.bind.PostgresType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The run-time parameters of a connection. A value that the server would not honor is refused. */
final class SessionSettings {
    static final String ISOLATION = "transaction_isolation";
    static final String READ_ONLY = "transaction_read_only";
    static final String DEFAULT_PREFIX = "default_";
    static final String STATEMENT_TIMEOUT = "statement_timeout";

    private static final int MAX_VALUE_LENGTH = 256;
    private static final Pattern DURATION = Pattern.compile("(\\d{1,10}) *(|ms|s|min|h)");

    /** {@code normalizer} returns null for an unsupported value. A change of a reported setting causes a ParameterStatus. */
    private record Setting(
            String name, String defaultValue, boolean isReported, Function<String, @Nullable String> normalizer) {}

    /** The values that differ from the defaults. Immutable, so that a rollback can restore it. */
    record State(Map<String, String> sessionValues, Map<String, String> localValues) {}

    private static final Map<String, Setting> SETTINGS_BY_NAME = Maps.uniqueIndex(
            List.of(
                    createConstant("server_version", PostgresType.SERVER_VERSION, true, ""),
                    createConstant("server_version_num", "140000", false, ""),
                    createConstant("server_encoding", "UTF8", true, ""),
                    createConstant("client_encoding", "UTF8", true, "'?(utf-?8|unicode|sql_ascii)'?"),
                    createConstant("DateStyle", "ISO, MDY", true, "iso(, *(mdy|dmy|ymd))?"),
                    createConstant("IntervalStyle", "postgres", true, ""),
                    createConstant("TimeZone", "UTC", true, "(etc/)?(utc|gmt)|[+-]?00?(:00)?"),
                    createConstant("integer_datetimes", "on", true, ""),
                    createConstant("standard_conforming_strings", "on", true, ""),
                    createConstant("is_superuser", "off", true, ""),
                    createConstant("in_hot_standby", "off", true, ""),
                    createConstant("max_identifier_length", Integer.toString(SqlLimits.MAX_NAME_LENGTH), false, ""),
                    createConstant("max_index_keys", "32", false, ""),
                    createConstant(
                            "search_path", "public", false, "((\"?\\$user\"?|pg_catalog), *)*public(, *pg_catalog)?"),
                    new Setting("application_name", "", true, value -> value),
                    createChoice("extra_float_digits", "1", "2", "3"),
                    createChoice("client_min_messages", "notice", "debug", "log", "warning", "error"),
                    createChoice(DEFAULT_PREFIX + ISOLATION, "read committed", "read uncommitted"),
                    new Setting(
                            DEFAULT_PREFIX + READ_ONLY,
                            "off",
                            true,
                            value -> (Boolean) Casts.castValue(value, ColumnType.BOOLEAN) ? "on" : "off"),
                    new Setting(STATEMENT_TIMEOUT, "0", false, SessionSettings::normalizeMillis)),
            setting -> Ascii.toLowerCase(setting.name()));

    private final Map<String, String> reportedValues = new HashMap<>();
    private final State initialState;
    private State state = new State(Map.of(), Map.of());
    private @Nullable State reportedState;
    private @Nullable ZoneId startupZone;

    SessionSettings(Map<String, String> startupParameters) {
        startupParameters.forEach((name, value) -> {
            switch (Ascii.toLowerCase(name)) {
                // pgjdbc always sends the zone of its JVM, and then follows the reported one.
                case "timezone" -> startupZone = findZone(value);
                case "user", "database" -> {}
                case "options" -> applyOptions(value);
                default -> setValue(name, value, false);
            }
        });
        clearLocalValues();
        initialState = state;
    }

    private static @Nullable ZoneId findZone(String name) {
        try {
            return ZoneId.of(name);
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Returns the zone of the startup message if it has {@code offset} on {@code day}. A Calendar can give a date another zone. */
    ZoneId getClientZone(LocalDate day, ZoneOffset offset) {
        ZoneId zone = startupZone;
        return zone != null
                        && (day.atStartOfDay(zone).getOffset().equals(offset)
                                || day.atTime(LocalTime.MAX)
                                        .atZone(zone)
                                        .withLaterOffsetAtOverlap()
                                        .getOffset()
                                        .equals(offset))
                ? zone
                : offset;
    }

    private void applyOptions(String options) {
        for (String option : Splitter.onPattern("(^|\\s)(-c|--)")
                .trimResults()
                .omitEmptyStrings()
                .split(options)) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(option);
            setValue(parts.getFirst(), parts.getLast().replace("\\ ", " "), false);
        }
    }

    private static Setting createConstant(String name, String constant, boolean isReported, String synonymPattern) {
        Pattern synonyms = Pattern.compile(synonymPattern, Pattern.CASE_INSENSITIVE);
        return new Setting(
                name,
                constant,
                isReported,
                value -> value.equalsIgnoreCase(constant)
                                || synonyms.matcher(value).matches()
                        ? constant
                        : null);
    }

    /** The first of {@code choices} is the default. */
    private static Setting createChoice(String name, String... choices) {
        return new Setting(
                name,
                choices[0],
                false,
                value -> Arrays.stream(choices)
                        .filter(value::equalsIgnoreCase)
                        .findFirst()
                        .orElse(null));
    }

    private static @Nullable String normalizeMillis(String value) {
        Matcher match = DURATION.matcher(value);
        if (!match.matches()) {
            return null;
        }
        long unitMillis = switch (match.group(2)) {
            case "s" -> 1000;
            case "min" -> 60_000;
            case "h" -> 3_600_000;
            default -> 1;
        };
        return Long.toString(unitMillis * Long.parseLong(match.group(1)));
    }

    private static boolean isTransactionMode(String name) {
        return name.equalsIgnoreCase(ISOLATION) || name.equalsIgnoreCase(READ_ONLY);
    }

    /** Returns the setting of its default for a transaction mode. */
    private static Setting getSetting(String name) {
        Setting setting =
                SETTINGS_BY_NAME.get(Ascii.toLowerCase(isTransactionMode(name) ? DEFAULT_PREFIX + name : name));
        if (setting == null) {
            throw SqlState.UNDEFINED_OBJECT.createError(
                    "The setting %s does not exist".formatted(SqlErrors.quoteValue(name)));
        }
        return setting;
    }

    String getValue(String name) {
        return getValue(state, name);
    }

    private static String getValue(State source, String name) {
        Setting setting = getSetting(name);
        return source.localValues()
                .getOrDefault(
                        Ascii.toLowerCase(name),
                        source.sessionValues().getOrDefault(setting.name(), setting.defaultValue()));
    }

    void setValue(String name, String text, boolean isLocal) {
        Setting setting = getSetting(name);
        String value =
                text.length() > MAX_VALUE_LENGTH ? null : setting.normalizer().apply(text);
        if (value == null) {
            throw createUnsupported("%s = %s".formatted(name, SqlErrors.quoteValue(text)));
        }
        State changed = new State(new HashMap<>(state.sessionValues()), new HashMap<>(state.localValues()));
        changed.localValues().putAll(getTransactionModes());
        if (isLocal || isTransactionMode(name)) {
            changed.localValues().put(Ascii.toLowerCase(name), value);
        } else {
            changed.localValues().remove(Ascii.toLowerCase(name));
            changed.sessionValues().put(setting.name(), value);
        }
        state = changed;
    }

    /** Resets all settings but the transaction's modes if {@code name} is null. */
    void resetValue(@Nullable String name, boolean isLocal) {
        if (name == null) {
            state = new State(initialState.sessionValues(), getTransactionModes());
        } else {
            setValue(name, getValue(initialState, name), isLocal);
        }
    }

    /** A change of their defaults applies only to later transactions. */
    private Map<String, String> getTransactionModes() {
        return Map.of(ISOLATION, getValue(ISOLATION), READ_ONLY, getValue(READ_ONLY));
    }

    State getState() {
        return state;
    }

    void restoreState(State earlierState) {
        state = earlierState;
    }

    void clearLocalValues() {
        state = new State(state.sessionValues(), Map.of());
    }

    void reportChanges(MessageWriter writer) {
        if (state.equals(reportedState)) {
            return;
        }
        reportedState = state;
        for (Setting setting : SETTINGS_BY_NAME.values()) {
            String value = getValue(setting.name());
            if (setting.isReported() && !value.equals(reportedValues.put(setting.name(), value))) {
                writer.writeParameterStatus(setting.name(), value);
            }
        }
    }
}
