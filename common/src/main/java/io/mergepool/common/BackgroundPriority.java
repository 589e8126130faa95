package io.mergepool.common;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Raises the nice value of threads for which no write or lookup waits, so that the other threads get a busy CPU sooner.
 * Only Linux has a nice value for each thread; elsewhere this class does nothing. See journal/thread-priorities.md.
 *
 * <p>A thread inherits the value from the thread that starts it, and cannot lower it without a privilege.
 */
public final class BackgroundPriority {
    /** A fifth of the default weight. With less, flushes and installs fall behind whenever the CPUs are saturated. */
    static final int NICE_VALUE = 7;

    private static final int PRIO_PROCESS = 0;
    private static final int CURRENT_THREAD_ID = 0;

    @SuppressWarnings("restricted")
    private static final @Nullable MethodHandle SETPRIORITY =
            System.getProperty("os.name").equals("Linux")
                    ? Linker.nativeLinker()
                            .downcallHandle(
                                    Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                                    FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
                    : null;

    private BackgroundPriority() {}

    /** Returns a factory whose threads call {@link #applyToCurrentThread} before their task. */
    public static ThreadFactory wrapFactory(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            applyToCurrentThread();
            task.run();
        });
    }

    /** The kernel's refusal, as for a thread that already has a higher nice value, is ignored. */
    public static void applyToCurrentThread() {
        if (SETPRIORITY == null) {
            return;
        }
        try {
            SETPRIORITY.invokeExact(PRIO_PROCESS, CURRENT_THREAD_ID, NICE_VALUE);
        } catch (Throwable error) {
            throw new LinkageError("Cannot call setpriority: niceValue=" + NICE_VALUE, error);
        }
    }
}
