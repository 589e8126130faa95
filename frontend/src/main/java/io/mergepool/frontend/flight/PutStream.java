package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.GrpcErrors;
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

/** One DoPut call. Nothing is written unless the client completes its stream. */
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
    }

    @Override
    public void onNext(Flight.FlightData message) {
        runStep(() -> {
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
            if (message.getSerializedSize() > SmallIngestFilter.MAX_MESSAGE_BYTES) {
                headroomWaiter.accept((long) MESSAGE_COPY_COUNT * message.getSerializedSize());
            }
            ArrowStreamDecoder openDecoder = Objects.requireNonNull(decoder);
            ArrowStreamDecoder.DecodedBatch batch = openDecoder.decodeMessage(message);
            if (batch != null) {
                handler.addBatch(batch);
                openDecoder.releaseBatch();
            }
        });
    }

    @Override
    public void onCompleted() {
        runStep(() -> {
            if (handler == null) {
                throw createInvalidArgument("The DoPut stream ended before its Flight descriptor");
            }
            finishRequest(handler);
        });
    }

    @Override
    public void onError(Throwable error) {
        runStep(() -> {
            endInput();
            if (handler != null) {
                handler.close();
            }
        });
    }

    @Override
    public void endIfIdle(long cutoffNanos, MergepoolException error) {
        if (lock.tryLock()) {
            try {
                if (!isEnded && idleStartNanos - cutoffNanos < 0) {
                    failRequest(error);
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
        endInput();
        Future<?> _ = finishedHandler.finishRequest().whenComplete((metadata, error) -> {
            if (error != null) {
                failRequest(error);
                return;
            }
            finishedHandler.close();
            responses.onNext(Flight.PutResult.newBuilder()
                    .setAppMetadata(metadata.toByteString())
                    .build());
            responses.onCompleted();
        });
    }

    private void failRequest(Throwable error) {
        endInput();
        if (handler == null) {
            sendFailure(error);
            return;
        }
        handler.close();
        var _ = handler.confirmFailure(error).thenAccept(this::sendFailure);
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
