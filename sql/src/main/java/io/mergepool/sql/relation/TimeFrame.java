package io.mergepool.sql.relation;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a DATE or TIMESTAMP expression stands for. It is the difference between PostgreSQL's timestamp and timestamptz, which the one
 * type TIMESTAMP does not record.
 *
 * @param clientZone the zone of the date parameters that the value is computed from, or null if there is none
 */
public record TimeFrame(Kind kind, @Nullable String clientZone) {
    public static final TimeFrame LOCAL = new TimeFrame(Kind.LOCAL, null);
    public static final TimeFrame INSTANT = new TimeFrame(Kind.INSTANT, null);

    /** The zone of a value that is computed from parameters of different zones. */
    public static final String SEVERAL_ZONES = "several";

    public enum Kind {
        /** A date and time of day without a zone. */
        LOCAL,
        INSTANT,
        /** One or the other, depending on the row. */
        MIXED
    }

    /** Returns the frame of a value that is chosen from one of this frame and one of {@code other}. */
    public TimeFrame combineFrames(TimeFrame other) {
        return new TimeFrame(
                kind == other.kind ? kind : Kind.MIXED,
                clientZone == null || other.clientZone == null || clientZone.equals(other.clientZone)
                        ? (clientZone == null ? other.clientZone : clientZone)
                        : SEVERAL_ZONES);
    }

    public boolean isClientTime(Kind expectedKind) {
        return clientZone != null && kind == expectedKind;
    }

    /** Returns {@code time} with this frame. Only the optimizer folds the result, so that the binder keeps the frame of a constant. */
    public Expression tagTime(Expression time) {
        return new Call(
                ScalarFunction.TAG_TIME,
                List.of(time, Calls.createText(kind.name()), Calls.createText(Objects.toString(clientZone, ""))),
                time.type());
    }

    static TimeFrame readTag(Call tag) {
        String zone = readText(tag, 2);
        return new TimeFrame(Kind.valueOf(readText(tag, 1)), zone.isEmpty() ? null : zone);
    }

    private static String readText(Call tag, int argumentIndex) {
        return String.valueOf(((Constant) tag.arguments().get(argumentIndex)).value());
    }
}
