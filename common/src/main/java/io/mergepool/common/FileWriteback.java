package io.mergepool.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.Range;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/** Writes dirty pages to the disk with Linux's sync_file_range, which unlike fsync flushes neither the journal nor the disk's cache. */
public final class FileWriteback {
    public static final boolean IS_SUPPORTED = System.getProperty("os.name").equals("Linux");

    private static final int O_RDONLY = 0;
    private static final int SYNC_FILE_RANGE_WRITE = 2;
    private static final int SYNC_FILE_RANGE_WAIT_AFTER = 4;

    private static final class Libc {
        static final MethodHandle OPEN = findFunction(
                "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
        static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
        static final MethodHandle SYNC_FILE_RANGE =
                findFunction("sync_file_range", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

        @SuppressWarnings("restricted")
        private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
            return Linker.nativeLinker()
                    .downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow(name), descriptor, options);
        }
    }

    private FileWriteback() {}

    /**
     * Blocks, and makes nothing durable. Ignores the errors of system calls, which an fsync through a descriptor that was already
     * open still reports. Does nothing unless {@link #IS_SUPPORTED}.
     *
     * @param byteRanges closed-open
     */
    public static void writeRanges(Path file, Collection<Range<Long>> byteRanges) {
        if (!IS_SUPPORTED) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            for (int flags : List.of(SYNC_FILE_RANGE_WRITE, SYNC_FILE_RANGE_WAIT_AFTER)) {
                for (Range<Long> range : byteRanges) {
                    Libc.SYNC_FILE_RANGE.invokeExact(
                            descriptor,
                            range.lowerEndpoint().longValue(),
                            range.upperEndpoint() - range.lowerEndpoint(),
                            flags);
                }
            }
            Libc.CLOSE.invokeExact(descriptor);
        } catch (Throwable error) {
            throw new IllegalStateException("Cannot call sync_file_range: file=" + file, error);
        }
    }
}
