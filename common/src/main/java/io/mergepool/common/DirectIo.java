package io.mergepool.common;

import static java.util.Objects.requireNonNull;

import java.nio.file.OpenOption;

/** The JDK's option for file I/O that bypasses the page cache. */
public final class DirectIo {
    public static final OpenOption OPEN_OPTION = loadOpenOption();

    private DirectIo() {}

    /** Uses reflection because javac's warning about this class of the jdk.unsupported module cannot be suppressed. */
    private static OpenOption loadOpenOption() {
        try {
            return (OpenOption) requireNonNull(Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null));
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("The JDK lacks the module jdk.unsupported", error);
        }
    }
}
