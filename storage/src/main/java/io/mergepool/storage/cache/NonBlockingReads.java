package io.mergepool.storage.cache;

import java.util.Optional;
import java.util.function.Supplier;

/** Runs reads on a thread that must not wait for a download, the cache's writer, a permit or a key search. */
public final class NonBlockingReads {
    private static final ScopedValue<Boolean> SCOPE = ScopedValue.newInstance();

    private static final class WouldBlockException extends RuntimeException {
        private static final long serialVersionUID = 1;

        WouldBlockException() {
            super(null, null, false, false);
        }
    }

    private NonBlockingReads() {}

    /** Returns the result of {@code read}, or nothing if it was abandoned at a {@link #checkMayBlock}. */
    public static <T> Optional<T> tryRead(Supplier<T> read) {
        try {
            return Optional.of(ScopedValue.where(SCOPE, true).call(read::get));
        } catch (WouldBlockException _) {
            return Optional.empty();
        }
    }

    /** Call before a wait or long work, at a point where the read may fail. Ends an enclosing {@link #tryRead}. */
    public static void checkMayBlock() {
        if (SCOPE.isBound()) {
            throw new WouldBlockException();
        }
    }
}
