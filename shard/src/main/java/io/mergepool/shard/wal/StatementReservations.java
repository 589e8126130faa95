package io.mergepool.shard.wal;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ReservationRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a statement whose record exceeds its sender's window wait for earlier statements without the record. It would otherwise hold
 * the memory that their next evaluations need. Its reservation is requested only once it is first. Leader loop only.
 */
final class StatementReservations {
    private static final class Call {
        final ReservationRequest request;
        final CompletableFuture<LogResponse> result;

        @Nullable
        WaitCondition condition;

        Call(ReservationRequest request, CompletableFuture<LogResponse> result) {
            this.request = request;
            this.result = result;
        }
    }

    private final LeaderTerm term;
    private final StatementPriorities priorities;
    private final SetMultimap<WaitCondition, Call> callsByCondition = LinkedHashMultimap.create();

    StatementReservations(LeaderTerm term, StatementPriorities priorities) {
        this.term = term;
        this.priorities = priorities;
        priorities.addChangeListener(this::signalCondition);
    }

    /** Like {@link InboundRecords#reserveBytes}. The statement's priority, if any, lasts until its record or its next request arrives. */
    void reserveBytes(ReservationRequest request, CompletableFuture<LogResponse> result) {
        if (!priorities.hasPriority(request.getTenantName(), request.getStatementId())) {
            term.memory.records.reserveBytes(request, result);
            return;
        }
        Call call = new Call(request, result);
        reserveIfFirst(call);
        if (!result.isDone()) {
            // The blind writes that wait for the statement may hold the memory.
            priorities.endBlindWriteDelay(request.getTenantName(), request.getStatementId());
            EventLoop.Timer timeout = term.loop.schedule(
                    InboundRecords.QUEUE_TIMEOUT,
                    () -> result.complete(call.condition == null ? InboundRecords.createRefusal() : createRefusal()));
            var _ = result.whenComplete((_, _) -> {
                timeout.cancel();
                callsByCondition.remove(call.condition, call);
            });
        }
        priorities.extendPriority(request.getTenantName(), request.getStatementId(), request.getSizeBytes());
    }

    private void reserveIfFirst(Call call) {
        Optional<WaitCondition> delay =
                priorities.findDelay(call.request.getTenantName(), call.request.getStatementId());
        call.condition = delay.orElse(null);
        if (delay.isPresent()) {
            callsByCondition.put(delay.get(), call);
        } else {
            term.memory.records.reserveBytes(call.request, call.result);
        }
    }

    private void signalCondition(WaitCondition condition) {
        for (Call call : callsByCondition.removeAll(condition)) {
            term.scheduleTask(Duration.ZERO, () -> {
                if (!call.result.isDone()) {
                    reserveIfFirst(call);
                }
            });
        }
    }

    private static LogResponse createRefusal() {
        MergepoolException error =
                new MergepoolException(ErrorCode.NOT_OWNER, "A conflicting statement is still running");
        return LogResponse.newBuilder()
                .setRefusal(CommitMessages.createRefusal(error).toBuilder().setIsQueued(true))
                .build();
    }
}
