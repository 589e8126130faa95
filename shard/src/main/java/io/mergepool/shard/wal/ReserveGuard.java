package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.store.TransferClass;
import java.util.List;

/**
 * Limits the edits that a tenant can repeat without end on a full store, which may be unable to take the checkpoint that lets their
 * slots be deleted. They stop when the reserve's share for {@link TransferClass#MAINTENANCE} is in use, which leaves the rest to node starts
 * and dropped tables. A refused slot would block all later ones, so another object tests that share. Leader loop only.
 */
final class ReserveGuard {
    private final LeaderTerm term;
    private boolean isChecking;
    private boolean isShareUsed;

    ReserveGuard(LeaderTerm term) {
        this.term = term;
    }

    /** Throws UNAVAILABLE if the store is full and has refused the last test. Starts the next test. */
    void checkShare() {
        if (term.findRefusal().isEmpty()) {
            isShareUsed = false;
            return;
        }
        if (!isChecking) {
            isChecking = true;
            String key = term.getStream().prefix() + "reserve-check";
            term.handleResult(
                    term.store
                            .createUnlessRefused(key, new byte[1], TransferClass.MAINTENANCE)
                            .thenCompose(
                                    result -> term.store.delete(List.of(key)).thenApply(_ -> result.isEmpty())),
                    isRefused -> {
                        isChecking = false;
                        isShareUsed = isRefused;
                    });
        }
        if (isShareUsed) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The object store is full, and the rest of its reserve is for node starts and DROP TABLE. Drop a table or add space");
        }
    }
}
