package io.mergepool.query;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps its rows for one commit record, and moves them to a bulk commit once they exceed that. */
final class SpillingChangeSet implements ChangeSet {
    private final Session session;
    private final Runnable cancellationCheck;
    private ChangeSet delegate;

    SpillingChangeSet(Session session, Runnable cancellationCheck) {
        this.session = session;
        this.cancellationCheck = cancellationCheck;
        this.delegate = new RecordChangeSet(session);
    }

    @Override
    public void addRows(TableDefinition table, RowBatch rows) {
        if (delegate instanceof RecordChangeSet record && !record.hasCapacityFor(rows)) {
            delegate = session.warehouse().createBulkChangeSet(session, cancellationCheck);
            try (record) {
                record.copyChanges(delegate);
            }
        }
        delegate.addRows(table, rows);
        session.memory().setCollectsRows(true);
    }

    @Override
    public void createSavepoint() {
        delegate.createSavepoint();
    }

    @Override
    public void releaseSavepoint() {
        delegate.releaseSavepoint();
    }

    @Override
    public void rollBackToSavepoint() {
        delegate.rollBackToSavepoint();
    }

    @Override
    public long retainShards(IntPredicate isRetained) {
        return delegate.retainShards(isRetained);
    }

    @Override
    public CompletableFuture<CommitOutcome> commitChanges(@Nullable RequestId requestId, CommitRequest header) {
        // A bulk commit still has to stage its buffers.
        session.memory().setCollectsRows(!(delegate instanceof RecordChangeSet));
        return delegate.commitChanges(requestId, header);
    }

    @Override
    public void close() {
        session.memory().setCollectsRows(false);
        delegate.close();
    }
}
