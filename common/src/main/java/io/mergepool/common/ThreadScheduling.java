package io.mergepool.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/**
 * Tells Linux's scheduler which threads a write or a lookup waits for, so that they get a busy CPU sooner. On other
 * systems, and where the kernel refuses a call, nothing changes. See journal/thread-scheduling.md.
 *
 * <p>A thread inherits the settings of the thread that starts it, and cannot lower its nice value without a privilege.
 */
public final class ThreadScheduling {
    /** A fifth of the default weight, so that flushes and installs progress while the CPUs are saturated. */
    static final int BACKGROUND_NICE_VALUE = 7;

    private static final long SHORT_SLICE_NANOS = 400_000;

    private static final int SCHED_OTHER = 0;
    private static final int SCHED_BATCH = 3;
    private static final long CURRENT_THREAD_ID = 0;

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int NICE_OFFSET = 16;
    private static final int SLICE_OFFSET = 24;

    /** The number of the system call sched_setattr, or 0. That of sched_getattr follows it. */
    private static final long SCHED_SETATTR = Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
            .getOrDefault(System.getProperty("os.name") + " " + System.getProperty("os.arch"), 0L);

    private static final class Libc {
        @SuppressWarnings("restricted")
        static final MethodHandle SYSCALL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1));
    }

    private ThreadScheduling() {}

    /** Returns a factory whose threads call {@link #applyBackgroundPolicy} before their task. */
    public static ThreadFactory createBackgroundFactory(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            applyBackgroundPolicy();
            task.run();
        });
    }

    /** Gives the calling thread less weight, and keeps it from preempting another thread when it wakes. */
    public static void applyBackgroundPolicy() {
        setAttributes(SCHED_BATCH, BACKGROUND_NICE_VALUE, 0);
    }

    /** From Linux 6.12 on, a thread with a short time slice preempts one with the default slice when it wakes. */
    public static void requestShortSlices() {
        setAttributes(SCHED_OTHER, Integer.MIN_VALUE, SHORT_SLICE_NANOS);
    }

    /** Keeps any policy other than the default. A {@code sliceNanos} of 0 selects the kernel's default. */
    private static void setAttributes(int policy, int minNiceValue, long sliceNanos) {
        if (SCHED_SETATTR == 0) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (callKernel(SCHED_SETATTR + 1, attributes, ATTRIBUTES_BYTES) == 0
                    && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
                attributes.set(JAVA_INT, POLICY_OFFSET, policy);
                attributes.set(JAVA_INT, NICE_OFFSET, Math.max(minNiceValue, attributes.get(JAVA_INT, NICE_OFFSET)));
                attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
                var _ = callKernel(SCHED_SETATTR, attributes, 0);
            }
        }
    }

    private static long callKernel(long callNumber, MemorySegment attributes, long sizeOrFlags) {
        try {
            return (long) Libc.SYSCALL.invokeExact(callNumber, CURRENT_THREAD_ID, attributes, sizeOrFlags, 0L);
        } catch (Throwable error) {
            throw new LinkageError("Cannot make a system call: callNumber=" + callNumber, error);
        }
    }
}
