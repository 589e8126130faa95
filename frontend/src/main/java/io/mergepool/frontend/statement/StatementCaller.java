package io.mergepool.frontend.statement;

import io.mergepool.protocol.RequestId;
import io.mergepool.query.Session;
import io.mergepool.query.TenantAccess;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The authenticated client of a statement, in any protocol. */
public interface StatementCaller {
    TenantAccess access();

    /** Returns the number by which the client orders the attempts of a request. */
    OptionalLong findAttemptNumber();

    /** See {@link WriteAttempt#endsEarlierAttempts()}. */
    default boolean endsEarlierAttempts() {
        return false;
    }

    /** Completes when the session is marked as cancelled if its client has cancelled the statement before now. */
    CompletableFuture<Void> readCancellations();

    default WriteAttempt createWriteAttempt(Session session, RequestId requestId, String tableName) {
        return new WriteAttempt(
                session, requestId, tableName, findAttemptNumber(), endsEarlierAttempts(), this::readCancellations);
    }
}
