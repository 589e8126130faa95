package io.mergepool.frontend.flight;

import static java.util.Objects.requireNonNull;

import io.grpc.stub.ServerCallStreamObserver;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.frontend.arrow.ArrowResultEncoder;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.Session;
import io.mergepool.query.TenantAccess;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.arrow.flight.impl.Flight;
import org.jspecify.annotations.Nullable;

/**
 * A running query and its way to the client. It computes the next batch only while the client's flow control window is
 * open, and holds no thread in between.
 */
final class QueryResult implements IdleStreamMonitor.IdleStream {
    private static final int MAX_SHORT_RESULT_BYTES = 64 << 10;

    private final ReentrantLock lock = new ReentrantLock();

    private final TenantAccess access = CallAuthenticator.getAccess();
    private final Session session;
    private final BatchIterator batches;
    private final ArrowResultEncoder encoder;
    private final ServerCallStreamObserver<Flight.FlightData> responses;
    private final IdleStreamMonitor idleMonitor;
    private Iterator<Flight.FlightData> pendingMessages = Collections.emptyIterator();
    private @Nullable RowBatch pendingBatch;

    /** Holds the batch that waits for the client, which outlives a query that fails meanwhile. Null until the first wait. */
    private @Nullable MemoryReservation memory;

    /** Holds a large message until gRPC has copied it. */
    private @Nullable MemoryReservation messageMemory;

    private long idleStartNanos = System.nanoTime();
    private boolean isSchemaSent;
    private boolean isAtEnd;
    private volatile boolean isClosed;

    private QueryResult(
            Session session,
            BatchIterator batches,
            ArrowResultEncoder encoder,
            ServerCallStreamObserver<Flight.FlightData> responses,
            IdleStreamMonitor idleMonitor) {
        this.session = session;
        this.batches = batches;
        this.encoder = encoder;
        this.responses = responses;
        this.idleMonitor = idleMonitor;
    }

    /** Reads the first of {@code batches}. If that fails, it closes them and sends nothing. */
    static QueryResult openResult(
            Session session,
            BatchIterator batches,
            ArrowResultEncoder encoder,
            ServerCallStreamObserver<Flight.FlightData> responses,
            IdleStreamMonitor idleMonitor) {
        try {
            QueryResult result = new QueryResult(session, batches, encoder, responses, idleMonitor);
            result.isAtEnd = !result.readBatch();
            return result;
        } catch (RuntimeException | Error error) {
            batches.close();
            throw error;
        }
    }

    /** Returns whether sending the result neither blocks nor takes long. Call it before {@link #startStreaming}. */
    boolean isShort() {
        return isAtEnd
                || (batches.isExhausted()
                        && RowBatches.estimateSizeBytes(requireNonNull(pendingBatch)) <= MAX_SHORT_RESULT_BYTES);
    }

    boolean isClosed() {
        return isClosed;
    }

    void startStreaming() {
        lock.lock();
        try {
            if (!isClosed) {
                idleMonitor.addStream(this);
                idleStartNanos = System.nanoTime();
                sendMessages();
            }
        } finally {
            lock.unlock();
        }
    }

    private boolean readBatch() {
        RowBatch batch = batches.readBatch();
        if (batch != null) {
            pendingMessages = encoder.encodeBatch(batch, this::reserveMessage);
            pendingBatch = batch;
        }
        return batch != null;
    }

    void sendMessages() {
        lock.lock();
        try {
            if (isClosed) {
                return;
            }

            if (!isSchemaSent) {
                responses.onNext(encoder.getSchemaData());
                isSchemaSent = true;
            }
            while (!isAtEnd) {
                access.checkToken();
                if (!pendingMessages.hasNext()) {
                    isAtEnd = !readBatch();
                } else if (responses.isReady()) {
                    responses.onNext(pendingMessages.next());
                    releaseMessage();
                } else {
                    reservePendingBatch();
                    idleStartNanos = System.nanoTime();
                    return;
                }
            }
            closeResult();
            responses.onCompleted();
        } catch (RuntimeException error) {
            closeResult();
            FlightRequestHandler.sendError(responses, error);
        } finally {
            lock.unlock();
        }
    }

    /** The columns of a row can share one value, so its message may be far larger than all that the query has reserved. */
    private void reserveMessage(long sizeBytes) {
        messageMemory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT);
        messageMemory.reserveBytes(sizeBytes);
    }

    private void releaseMessage() {
        if (messageMemory != null) {
            messageMemory.close();
            messageMemory = null;
        }
    }

    private void reservePendingBatch() {
        memory = memory == null ? session.createReservation(MemoryUse.STATEMENT) : memory;
        memory.setBytes(RowBatches.estimateSizeBytes(requireNonNull(pendingBatch)));
    }

    @Override
    public void endIfIdle(long cutoffNanos, MergepoolException error) {
        if (lock.tryLock()) {
            try {
                if (!isClosed && idleStartNanos - cutoffNanos < 0) {
                    closeResult();
                    FlightRequestHandler.sendError(responses, error);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    void closeResult() {
        lock.lock();
        try {
            if (!isClosed) {
                isClosed = true;
                idleMonitor.removeStream(this);
                batches.close();
                // gRPC keeps this object until the client has read the messages that precede the status.
                pendingMessages = Collections.emptyIterator();
                pendingBatch = null;
                releaseMessage();
                if (memory != null) {
                    memory.close();
                }
            }
        } finally {
            lock.unlock();
        }
    }
}
