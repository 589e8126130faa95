package io.mergepool.client;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;

/** Sends an operator's change with a version that was read before it, so that a delayed attempt overwrites no later change. */
public final class ConditionalChanges {
    private static final int MAX_ATTEMPT_COUNT = 10;

    /** @param <E> the checked exception of the calls */
    @FunctionalInterface
    public interface VersionReader<E extends Exception> {
        long readVersion() throws E;
    }

    @FunctionalInterface
    public interface Change<T, E extends Exception> {
        T sendChange(long expectedVersion) throws E;
    }

    private ConditionalChanges() {}

    /** Reads the version again while {@code change} fails with FENCED. */
    public static <T, E extends Exception> T applyChange(VersionReader<E> versionReader, Change<T, E> change) throws E {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return change.sendChange(versionReader.readVersion());
            } catch (MergepoolException error) {
                if (error.getCode() != ErrorCode.FENCED || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw error;
                }
            }
        }
    }
}
