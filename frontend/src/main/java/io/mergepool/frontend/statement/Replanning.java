package io.mergepool.frontend.statement;

import com.google.common.base.Stopwatch;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.Session;
import java.util.function.Supplier;

/** Hides from clients that statements are planned with a replica of the catalog, which may lack the latest edits. */
final class Replanning {
    private Replanning() {}

    /** Repeats a failed {@code planningStep} if the replica was outdated, since a later edit may have added a name that it uses. */
    static <T> T planWithCurrentCatalog(Session session, Supplier<T> planningStep) {
        long version = session.warehouse().getCatalogVersion();
        try {
            return planningStep.get();
        } catch (MergepoolException error) {
            if ((error.getCode() != ErrorCode.INVALID_ARGUMENT && error.getCode() != ErrorCode.NOT_FOUND)
                    || session.warehouse().readCatalogVersion() == version) {
                throw error;
            }
            return planningStep.get();
        }
    }

    /** Repeats {@code planAndRun} while it fails with STALE_CATALOG, after which the replica has the edit that caused the error. */
    static <T> T repeatWhileStale(Session session, Supplier<T> planAndRun) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            try {
                return planAndRun.get();
            } catch (RuntimeException error) {
                if (GrpcErrors.toMergepoolException(error).getReason() != ErrorReason.STALE_CATALOG
                        || stopwatch.elapsed().compareTo(session.limits().queryTimeout()) >= 0) {
                    throw error;
                }
                session.checkNotCancelled();
            }
        }
    }
}
