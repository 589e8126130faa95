package io.mergepool.sql.relation;

import io.mergepool.query.StatementTimer;
import java.util.function.Supplier;

/** The timer of the statement that the current thread plans. Every rewrite folds constants, so it is not a parameter. */
public final class PlanningTimer {

    private static final ScopedValue<StatementTimer> TIMER = ScopedValue.newInstance();

    private PlanningTimer() {}

    /** Calls {@code action}, in which binding and constant folding end with {@code timer}. */
    public static <T> T callWithTimer(StatementTimer timer, Supplier<T> action) {
        return ScopedValue.where(TIMER, timer).call(action::get);
    }

    /** See {@link StatementTimer#checkActive}. Does nothing outside {@link #callWithTimer}. */
    public static void checkActive() {
        if (TIMER.isBound()) {
            TIMER.get().checkActive();
        }
    }
}
