package io.mergepool.query.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.ExchangeCredit;
import io.mergepool.protocol.ExchangeRows;
import io.mergepool.query.task.Worker;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** This node's sending side of one exchange, with a window of unread bytes for each receiver. Thread-safe. */
final class Outbox {
    private static final int BATCH_OVERHEAD_BYTES = 256;

    private final Mailboxes mailboxes;
    private final int exchangeId;

    /** The receivers that need no more rows. */
    private final BitSet closedReceivers = new BitSet();

    private int receiverCount;

    private final long[] unreadBytes;
    private final Waiters waiters = new Waiters();
    private int remainingWorkerCount;
    private volatile boolean isFull;
    private volatile boolean isAbandoned;

    Outbox(Mailboxes mailboxes, int exchangeId) {
        this.mailboxes = mailboxes;
        this.exchangeId = exchangeId;
        this.unreadBytes = new long[mailboxes.getNodeCount()];
    }

    /** Precedes the first rows. The receivers are the nodes below {@code receiverCount}. */
    synchronized void openOutbox(int receiverCount, int workerCount) {
        this.receiverCount = receiverCount;
        remainingWorkerCount = workerCount;
        updateState();
    }

    /** Returns whether no receiver needs more rows. */
    boolean isAbandoned() {
        return isAbandoned;
    }

    /** Returns true, and suspends {@code worker}, if a receiver's window is full. */
    boolean suspendIfFull(Worker worker) {
        if (!isFull) {
            return false;
        }
        waiters.addWorker(worker);
        if (!isFull) {
            waiters.wakeAll();
        }
        return true;
    }

    void sendRows(int receiverIndex, RowBatch rows) {
        sendToRange(receiverIndex, receiverIndex + 1, rows, false);
    }

    /** Each worker's last call has {@code endsWorker}. The last of those calls ends the exchange for the receivers. */
    void sendToAll(@Nullable RowBatch rows, boolean endsWorker) {
        sendToRange(0, receiverCount, rows, endsWorker);
    }

    private void sendToRange(int firstReceiver, int endReceiver, @Nullable RowBatch rows, boolean endsWorker) {
        ExchangeRows.Builder message = ExchangeRows.newBuilder().setExchangeId(exchangeId);
        if (rows != null) {
            message.setSizeBytes(BATCH_OVERHEAD_BYTES + RowBatches.estimateSizeBytes(rows));
            if (firstReceiver != mailboxes.nodeIndex || endReceiver > firstReceiver + 1) {
                message.setBatch(encodeRows(rows, message.getSizeBytes()));
            }
        }
        synchronized (this) {
            message.setIsLast(endsWorker && --remainingWorkerCount == 0);
            for (int receiver = firstReceiver; receiver < endReceiver; receiver++) {
                if (!closedReceivers.get(receiver) && (rows != null || message.getIsLast() || !endsWorker)) {
                    unreadBytes[receiver] += message.getSizeBytes();
                    mailboxes.sendRows(receiver, message.build(), rows);
                }
            }
            updateState();
        }
        if (message.getIsLast()) {
            waiters.wakeAll();
        }
    }

    private ByteString encodeRows(RowBatch rows, long sizeBytes) {
        Mailboxes.checkMessageSize(sizeBytes);
        try (MemoryReservation memory = mailboxes.memory.createChild()) {
            // The encoder's buffer, and its result.
            memory.reserveBytes(2 * sizeBytes);
            return UnsafeByteOperations.unsafeWrap(BatchCodec.encode(rows));
        }
    }

    void addCredit(int receiverIndex, ExchangeCredit credit) {
        synchronized (this) {
            unreadBytes[receiverIndex] -= credit.getSizeBytes();
            if (credit.getIsClosed()) {
                closedReceivers.set(receiverIndex);
            }
            updateState();
        }
        waiters.wakeAll();
    }

    private void updateState() {
        boolean hasFullWindow = false;
        for (int receiver = 0; receiver < receiverCount; receiver++) {
            hasFullWindow |= !closedReceivers.get(receiver) && unreadBytes[receiver] >= mailboxes.getWindowBytes();
        }
        // Receivers return no credit after the last rows.
        isFull = hasFullWindow && remainingWorkerCount > 0;
        isAbandoned = closedReceivers.nextClearBit(0) >= receiverCount;
    }
}
