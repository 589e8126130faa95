package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.protobuf.MessageLite;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.IngestStreams;
import io.mergepool.common.MergepoolException;
import io.mergepool.frontend.arrow.ArrowStreamDecoder;
import io.mergepool.frontend.statement.WriteAttempt;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.apache.arrow.flight.impl.Flight;
import org.jspecify.annotations.Nullable;

/** One DoPut call. Nothing is written unless the client completes its stream, except by an {@link IngestStreamHandler}. */
final class PutStream implements StreamObserver<Flight.FlightData>, IdleStreamMonitor.IdleStream {
    /** The rows of a message are decoded, encoded for their shards, and sent. */
    private static final int MESSAGE_COPY_COUNT = 3;

    private final ReentrantLock lock = new ReentrantLock();
    private final MemoryReservation memory;
    private final LongConsumer headroomWaiter;
    private final PutCommands commands;
    private final ServerCallStreamObserver<Flight.PutResult> responses;
    private final IdleStreamMonitor idleMonitor;
    private @Nullable PutHandler handler;
    private @Nullable WriteAttempt ingestAttempt;
    private long idleStartNanos = System.nanoTime();
    private boolean isEnded;
    /** Whether a batch of an ingest stream awaits its outcome. No message is read meanwhile. */
    private boolean isCommitting;

    private boolean isHalfClosed;

    /** Null once the input has ended: its memory is then unreserved, and the call may stay open. */
    private @Nullable ArrowStreamDecoder decoder;

    PutStream(
            PutCommands commands, ServerCallStreamObserver<Flight.PutResult> responses, IdleStreamMonitor idleMonitor) {
        this.commands = commands;
        this.memory = commands.session().createReservation(MemoryUse.INGEST);
        this.headroomWaiter = commands.session().memory().createHeadroomWaiter();
        this.decoder = new ArrowStreamDecoder(memory);
        this.responses = responses;
        this.idleMonitor = idleMonitor;
        // With a handler, responding to a cancelled call does nothing instead of throwing.
        responses.setOnCancelHandler(() -> {});
        idleMonitor.addStream(this);
        responses.disableAutoRequest();
        responses.request(1);
    }

    @Override
    public void onNext(Flight.FlightData message) {
        lock.lock();
        try {
            runStep(() -> handleMessage(message));
            if (isCommitting) {
                commitBatch(Objects.requireNonNull(handler));
            } else {
                responses.request(1);
            }
        } finally {
            lock.unlock();
        }
    }

    private void handleMessage(Flight.FlightData message) {
        commands.caller().access().checkToken();
        if (handler == null) {
            handler = commands.createHandler(
                    FlightMessages.parseCommand(message.getFlightDescriptor()), attempt -> ingestAttempt = attempt);
        }
        if (!handler.readsBatches()) {
            // The Java client waits for the response to a plain update before it completes its stream.
            finishRequest(handler);
            return;
        }
        ArrowStreamDecoder openDecoder = Objects.requireNonNull(decoder);
        if (handler instanceof IngestStreamHandler stream) {
            ingestAttempt = stream.startMessage(message.getAppMetadata());
            openDecoder.resetRowNumbers();
        }
        if (message.getSerializedSize() > IngestStreams.MAX_SMALL_MESSAGE_BYTES) {
            headroomWaiter.accept((long) MESSAGE_COPY_COUNT * message.getSerializedSize());
        }
        ArrowStreamDecoder.DecodedBatch batch = openDecoder.decodeMessage(message);
        if (batch != null) {
            handler.addBatch(batch);
            openDecoder.releaseBatch();
            if (handler instanceof IngestStreamHandler) {
                CallMemory.startWrite(0);
                isCommitting = true;
            }
        } else if (handler instanceof IngestStreamHandler && ingestAttempt != null) {
            throw createInvalidArgument("Only a record batch of an ingest stream may have app_metadata");
        }
    }

    private void commitBatch(PutHandler stream) {
        Future<?> _ = CompletableFuture.completedFuture(stream)
                .thenCompose(PutHandler::finishRequest)
                .whenComplete((metadata, error) -> {
                    lock.lock();
                    try {
                        isCommitting = false;
                        if (error == null) {
                            answerBatch(stream, metadata);
                        } else {
                            failRequest(error);
                        }
                    } finally {
                        lock.unlock();
                    }
                });
    }

    private void answerBatch(PutHandler stream, MessageLite metadata) {
        stream.close();
        commands.ingestCatalog().startNextRequest();
        ingestAttempt = null;
        runStep(() -> {
            sendResult(metadata);
            if (isHalfClosed) {
                endStream();
            } else {
                responses.request(1);
            }
        });
    }

    private void sendResult(MessageLite metadata) {
        responses.onNext(Flight.PutResult.newBuilder()
                .setAppMetadata(metadata.toByteString())
                .build());
    }

    private void endStream() {
        endInput();
        responses.onCompleted();
    }

    @Override
    public void onCompleted() {
        runStep(() -> {
            isHalfClosed = true;
            if (handler == null) {
                throw createInvalidArgument("The DoPut stream ended before its Flight descriptor");
            }
            if (!(handler instanceof IngestStreamHandler)) {
                finishRequest(handler);
            } else if (!isCommitting) {
                endStream();
            }
        });
    }

    @Override
    public void onError(Throwable error) {
        runStep(() -> {
            endInput();
            if (handler != null && !isCommitting) {
                handler.close();
            }
        });
    }

    @Override
    public void endIfIdle(long cutoffNanos, MergepoolException error) {
        if (lock.tryLock()) {
            try {
                if (!isEnded && !isCommitting && idleStartNanos - cutoffNanos < 0) {
                    // A batch that the client of an ingest stream has just sent is not at fault.
                    failRequest(
                            handler instanceof IngestStreamHandler
                                            && !error.getCode().isRetriable()
                                    ? new MergepoolException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()))
                                    : error);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    private void runStep(Runnable step) {
        lock.lock();
        try {
            if (!isEnded) {
                step.run();
                idleStartNanos = System.nanoTime();
            }
        } catch (RuntimeException error) {
            failRequest(error);
        } finally {
            lock.unlock();
        }
    }

    private void finishRequest(PutHandler finishedHandler) {
        CallMemory.startWrite(0);
        endInput();
        Future<?> _ = finishedHandler.finishRequest().whenComplete((metadata, error) -> {
            if (error != null) {
                failRequest(error);
                return;
            }
            finishedHandler.close();
            sendResult(metadata);
            responses.onCompleted();
        });
    }

    private void failRequest(Throwable error) {
        endInput();
        if (handler != null) {
            handler.close();
        }
        var _ = commands.ingestCatalog().confirmIngestFailure(error).thenAccept(this::sendFailure);
    }

    private void sendFailure(Throwable failure) {
        if (ingestAttempt == null || !WriteAttempt.endsOtherAttempts(GrpcErrors.toMergepoolException(failure))) {
            FlightRequestHandler.sendError(responses, failure);
            return;
        }
        var _ = CompletableFuture.completedFuture(ingestAttempt)
                .thenCompose(WriteAttempt::commitIngestFailure)
                .whenComplete((_, logError) ->
                        FlightRequestHandler.sendError(responses, logError == null ? failure : logError));
    }

    private void endInput() {
        isEnded = true;
        decoder = null;
        memory.close();
        idleMonitor.removeStream(this);
    }
}
