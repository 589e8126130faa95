package io.mergepool.executor;

import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.Checkpoint;
import java.util.concurrent.CompletableFuture;

/** One merge whose progress and result the test sets. */
final class FakeMerge implements MergeRunner, MergeRunner.MergeTask {
    final CompletableFuture<Checkpoint> result = new CompletableFuture<>();
    MergeProgress progress = new MergeProgress(0, 0, Checkpoint.getDefaultInstance(), 0);
    final CompletableFuture<Void> finalUploadStart = new CompletableFuture<>();
    AttemptGrant startedGrant;
    AttemptLease lease;
    boolean isInterrupted;
    boolean isTransferring;
    int startCount;
    StoreWaits storeWaits = new StoreWaits(0, 0);

    @Override
    public MergeTask startMerge(AttemptGrant grant, AttemptLease attemptLease) {
        startedGrant = grant;
        startCount++;
        lease = attemptLease;
        return this;
    }

    @Override
    public MergeProgress getProgress() {
        return progress;
    }

    @Override
    public StoreWaits getStoreWaits() {
        return storeWaits;
    }

    @Override
    public boolean isTransferring() {
        return isTransferring;
    }

    @Override
    public void interrupt() {
        isInterrupted = true;
    }

    @Override
    public CompletableFuture<Void> getFinalUploadStart() {
        return finalUploadStart;
    }

    @Override
    public CompletableFuture<Checkpoint> getResult() {
        return result;
    }
}
