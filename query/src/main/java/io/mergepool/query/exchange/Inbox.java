package io.mergepool.query.exchange;

import com.google.common.collect.Iterables;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.ExchangeCredit;
import io.mergepool.query.task.Worker;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batches of one exchange that this node has received and not yet read. Thread-safe. */
final class Inbox {
    static final int ANY_SENDER = -1;

    private final Mailboxes mailboxes;
    private final int exchangeId;
    private final List<ReceivedBatch> batches = new ArrayList<>();
    private final BitSet finishedSenders = new BitSet();

    /** By sender: the bytes that were read and not yet returned to its window. */
    private final long[] readBytes;

    private final Waiters waiters = new Waiters();
    private boolean isClosed;

    Inbox(Mailboxes mailboxes, int exchangeId) {
        this.mailboxes = mailboxes;
        this.exchangeId = exchangeId;
        this.readBytes = new long[mailboxes.getNodeCount()];
    }

    void addBatch(int senderIndex, @Nullable ReceivedBatch batch, boolean isLast) {
        synchronized (this) {
            if (batch != null && !isClosed) {
                // The senders' windows bound these bytes.
                mailboxes.memory.forceReserveBytes(batch.heapBytes());
                batches.add(batch);
            }
            finishedSenders.set(senderIndex, isLast);
        }
        waiters.wakeAll();
    }

    /** Returns whether {@code senderIndex}, which may be ANY_SENDER, has nothing more to be read. */
    synchronized boolean isExhausted(int senderIndex) {
        return findBatch(senderIndex) < 0
                && (senderIndex == ANY_SENDER
                        ? finishedSenders.cardinality() == readBytes.length
                        : finishedSenders.get(senderIndex));
    }

    synchronized boolean hasFinished(int senderIndex) {
        return finishedSenders.get(senderIndex);
    }

    private int findBatch(int senderIndex) {
        return Iterables.indexOf(batches, batch -> senderIndex == ANY_SENDER || batch.senderIndex() == senderIndex);
    }

    /** Returns the next batch of {@code senderIndex}, which may be ANY_SENDER, or null if none has arrived. */
    @Nullable
    RowBatch pollRows(int senderIndex) {
        ReceivedBatch batch;
        long creditBytes = 0;
        synchronized (this) {
            int position = findBatch(senderIndex);
            if (position < 0) {
                return null;
            }
            batch = batches.remove(position);
            int sender = batch.senderIndex();
            readBytes[sender] += batch.sizeBytes();
            if (readBytes[sender] >= mailboxes.getWindowBytes() / 4 && !finishedSenders.get(sender)) {
                creditBytes = readBytes[sender];
                readBytes[sender] = 0;
            }
        }
        mailboxes.memory.releaseBytes(batch.heapBytes());
        if (creditBytes > 0) {
            mailboxes.sendCredit(
                    batch.senderIndex(),
                    ExchangeCredit.newBuilder()
                            .setExchangeId(exchangeId)
                            .setSizeBytes(creditBytes)
                            .build());
        }
        return batch.rows().get();
    }

    /** Suspends {@code worker} until {@code senderIndex} has a batch or is exhausted. */
    void suspendWorker(Worker worker, int senderIndex) {
        waiters.addWorker(worker);
        boolean isReady;
        synchronized (this) {
            isReady = findBatch(senderIndex) >= 0 || isExhausted(senderIndex);
        }
        if (isReady) {
            waiters.wakeAll();
        }
    }

    /** Discards the unread and all later batches. */
    synchronized void discardBatches() {
        isClosed = true;
        batches.forEach(batch -> mailboxes.memory.releaseBytes(batch.heapBytes()));
        batches.clear();
        waiters.removeAll();
    }

    /** Tells the senders that no more rows are needed. */
    void closeInbox() {
        discardBatches();
        for (int sender = 0; sender < readBytes.length; sender++) {
            if (!hasFinished(sender)) {
                mailboxes.sendCredit(
                        sender,
                        ExchangeCredit.newBuilder()
                                .setExchangeId(exchangeId)
                                .setIsClosed(true)
                                .build());
            }
        }
    }
}
