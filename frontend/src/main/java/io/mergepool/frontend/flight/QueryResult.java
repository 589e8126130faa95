package io.mergepool.frontend.flight;

import io.grpc.stub.ServerCallStreamObserver;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.frontend.arrow.ArrowResultEncoder;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.arrow.flight.impl.Flight;

/**
 * A running query and its way to the client. It computes the next batch only while the client's flow control window is
 * open, and holds no thread in between.
 */
final class QueryResult implements IdleStreamMonitor.IdleStream {
    private final ReentrantLock lock = new ReentrantLock();

    private final BatchIterator batches;
    private final ArrowResultEncoder encoder;
    private final ServerCallStreamObserver<Flight.FlightData> responses;
    private final IdleStreamMonitor idleMonitor;
    private Iterator<Flight.FlightData> pendingMessages = Collections.emptyIterator();
    private long idleStartNanos = System.nanoTime();
    private boolean isSchemaSent;
    private boolean isAtEnd;
    private boolean isClosed;

    private QueryResult(
            BatchIterator batches,
            ArrowResultEncoder encoder,
            ServerCallStreamObserver<Flight.FlightData> responses,
            IdleStreamMonitor idleMonitor) {

        this.batches = batches;
        this.encoder = encoder;
        this.responses = responses;
        this.idleMonitor = idleMonitor;
    }

    /** Reads the first of {@code batches}. If that fails, it closes them and sends nothing. */
    static QueryResult openResult(
            BatchIterator batches,
            ArrowResultEncoder encoder,
            ServerCallStreamObserver<Flight.FlightData> responses,
            IdleStreamMonitor idleMonitor) {
        try {
            QueryResult result = new QueryResult(batches, encoder, responses, idleMonitor);
            result.isAtEnd = !result.readBatch();
            return result;
        } catch (RuntimeException | Error error) {
            batches.close();
            throw error;
        }
    }

    /** Must be called from the gRPC handler. */
    void startStreaming() {
        responses.setOnCancelHandler(this::closeResult);
        responses.setOnReadyHandler(this::sendMessages);
        idleMonitor.addStream(this);
        idleStartNanos = System.nanoTime();
        sendMessages();
    }

    private boolean readBatch() {
        RowBatch batch = batches.readBatch();
        if (batch != null) {
            pendingMessages = encoder.encodeBatch(batch);
        }
        return batch != null;
    }

    private void sendMessages() {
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
                if (!pendingMessages.hasNext()) {
                    isAtEnd = !readBatch();
                } else if (responses.isReady()) {
                    responses.onNext(pendingMessages.next());
                } else {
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

    private void closeResult() {
        lock.lock();
        try {
            if (!isClosed) {
                isClosed = true;
                idleMonitor.removeStream(this);
                batches.close();
            }
        } finally {
            lock.unlock();
        }
    }
}
