package io.mergepool.blobserver;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts threads under Linux's SCHED_IDLE policy, so that any other thread preempts them at once. Such a thread passes the
 * policy on to each thread that it starts, so an executor that it can reach must start its threads in advance.
 */
final class IdlePriority {
    private static final Logger LOG = LoggerFactory.getLogger(IdlePriority.class);
    private static final int SCHED_IDLE = 5;
    private static final int CURRENT_THREAD_ID = 0;
    private static final MethodHandle SCHED_SETSCHEDULER = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("sched_setscheduler"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    private IdlePriority() {}

    static ThreadFactory wrapFactory(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            lowerThread(CURRENT_THREAD_ID);
            task.run();
        });
    }

    /** Lowers the JIT compiler's threads, which start any further ones themselves. */
    static void lowerCompilerThreads() throws IOException {
        try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path task : tasks) {
                try {
                    if (Files.readString(task.resolve("comm")).contains("CompilerThre")) {
                        lowerThread(Integer.parseInt(task.getFileName().toString()));
                    }
                } catch (IOException _) {
                    // The thread has ended.
                }
            }
        }
    }

    private static void lowerThread(int threadId) {
        int result;
        try (Arena arena = Arena.ofConfined()) {
            // struct sched_param holds one int, the static priority, which must be 0.
            result = (int) SCHED_SETSCHEDULER.invokeExact(threadId, SCHED_IDLE, arena.allocate(JAVA_INT));
        } catch (Throwable error) {
            throw new LinkageError("Cannot call sched_setscheduler", error);
        }
        if (result != 0) {
            LOG.warn("sched_setscheduler refused SCHED_IDLE, so the thread keeps its priority: threadId={}", threadId);
        }
    }
}
