package io.mergepool.shard.write;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.batch.RowMutation;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.ProducerState;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.storage.scan.Scans;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders a shard's UPDATE and DELETE statements among its plain writes. A statement is evaluated on a snapshot and is
 * applied only if no write that the snapshot may lack has a key that the statement changes. After repeated conflicts
 * it is evaluated exclusively, with other writes deferred, so it cannot starve.
 */
public final class MutationSequencer {
    private record DeferredRequest(Runnable task, CompletableFuture<Long> completion) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Changes(int rowCount, byte[] encodedRows, Set<ByteBuffer> keys) {}

    private static final class Statement {
        final RowMutation mutation;
        final @Nullable ProducerState producer;
        final CompletableFuture<Long> completion;
        /** The writes that have not yet been compared with the current evaluation. */
        final List<ShardWriter.Write> concurrentWrites = new ArrayList<>();

        int conflictCount;

        Statement(RowMutation mutation, @Nullable ProducerState producer, CompletableFuture<Long> completion) {
            this.mutation = mutation;
            this.producer = producer;
            this.completion = completion;
        }
    }

    private static final int MAX_OPTIMISTIC_EVALUATION_COUNT = 2;
    private static final int MAX_WAITING_REQUEST_COUNT = 1024;
    private static final long MAX_CHANGED_BYTES = 256L << 20;
    /** More concurrent rows than this are compared off the event loop. */
    private static final int MAX_LOOP_COMPARISON_ROW_COUNT = 4096;

    private static final Duration RETRY_AFTER = Duration.ofMillis(200);

    private final HostContext context;
    private final OwnedShard shard;
    private final ShardWriter writer;
    private final KeyCodec keyCodec;
    private final Set<Statement> activeStatements = new LinkedHashSet<>();
    private final Deque<DeferredRequest> deferredRequests = new ArrayDeque<>();
    private @Nullable Statement exclusiveStatement;

    public MutationSequencer(HostContext context, OwnedShard shard, ShardWriter writer) {
        this.context = context;
        this.shard = shard;
        this.writer = writer;
        this.keyCodec = new KeyCodec(shard.getSchema());
    }

    void submitWrite(ShardWriter.Write write) {
        if (exclusiveStatement == null) {
            admitWrite(write);
        } else if (checkCapacity(write.completion())) {
            deferredRequests.add(new DeferredRequest(() -> admitWrite(write), write.completion()));
        }
    }

    public void submitMutation(
            RowMutation mutation, @Nullable ProducerState producer, CompletableFuture<Long> completion) {
        if (checkCapacity(completion)) {
            startEvaluation(new Statement(mutation, producer, completion));
        }
    }

    private boolean checkCapacity(CompletableFuture<Long> completion) {
        if (deferredRequests.size() + activeStatements.size() < MAX_WAITING_REQUEST_COUNT) {
            return true;
        }
        completion.completeExceptionally(new MergepoolException(
                ErrorCode.RETRY_LATER,
                MAX_WAITING_REQUEST_COUNT + " requests are waiting for UPDATE or DELETE statements on the shard",
                null,
                RETRY_AFTER));
        return false;
    }

    private void admitWrite(ShardWriter.Write write) {
        if (writer.admitWrite(write)) {
            activeStatements.forEach(statement -> statement.concurrentWrites.add(write));
        }
    }

    private void startEvaluation(Statement statement) {
        if (exclusiveStatement != null) {
            deferredRequests.add(new DeferredRequest(() -> startEvaluation(statement), statement.completion));
            return;
        }
        if (writer.answerWithoutApplying(statement.producer, statement.completion)) {
            return;
        }
        activeStatements.add(statement);
        statement.concurrentWrites.clear();
        if (statement.conflictCount >= MAX_OPTIMISTIC_EVALUATION_COUNT) {
            exclusiveStatement = statement;
            writer.runAfterWrites(() -> evaluateStatement(statement));
        } else {
            statement.concurrentWrites.addAll(writer.getWritesInFlight());
            evaluateStatement(statement);
        }
    }

    private void evaluateStatement(Statement statement) {
        context.handleResult(
                context.computeInBackground(() -> computeChanges(statement.mutation)),
                changes -> validateChanges(statement, changes, true),
                error -> {
                    statement.completion.completeExceptionally(error);
                    endEvaluation(statement);
                });
    }

    /** Runs in the background. The WAL append that follows proves that the snapshot came from the current owner. */
    private Changes computeChanges(RowMutation mutation) {
        RowBatchBuilder changedRows = new RowBatchBuilder(shard.getSchema().getColumnTypes());
        long changedBytes = 0;
        try (BatchIterator candidates = Scans.scan(List.of(shard.acquireSnapshot()), mutation.getScanRequest())) {
            for (RowBatch batch = candidates.readBatch(); batch != null; batch = candidates.readBatch()) {
                RowBatch changes = mutation.computeChanges(batch);
                changedBytes += RowBatches.estimateSizeBytes(changes);
                if (changedBytes > MAX_CHANGED_BYTES) {
                    throw new MergepoolException(
                            ErrorCode.QUERY_LIMIT_EXCEEDED,
                            "The statement changes more than %d bytes in one shard: run it on smaller key ranges"
                                    .formatted(MAX_CHANGED_BYTES));
                }
                changedRows.appendRange(changes, 0, changes.rowCount());
            }
        }
        RowBatch rows = changedRows.build();
        return new Changes(
                rows.rowCount(), BatchCodec.encode(rows), listKeys(rows).collect(Collectors.toSet()));
    }

    private Stream<ByteBuffer> listKeys(RowBatch rows) {
        BytesVector keys = keyCodec.encodeKeys(rows);
        return IntStream.range(0, rows.rowCount())
                .mapToObj(index ->
                        ByteBuffer.wrap(keys.data(), keys.getStart(index), keys.getEnd(index) - keys.getStart(index)));
    }

    private boolean hasConflict(Changes changes, List<ShardWriter.Write> writes) {
        return !changes.keys().isEmpty()
                && writes.stream()
                        .anyMatch(write ->
                                listKeys(BatchCodec.decode(write.encodedRows())).anyMatch(changes.keys()::contains));
    }

    private void validateChanges(Statement statement, Changes changes, boolean mayUseBackground) {
        List<ShardWriter.Write> writes = List.copyOf(statement.concurrentWrites);
        statement.concurrentWrites.clear();
        if (mayUseBackground
                && writes.stream().mapToLong(ShardWriter.Write::rowCount).sum() > MAX_LOOP_COMPARISON_ROW_COUNT) {
            context.handleResult(context.computeInBackground(() -> hasConflict(changes, writes)), isConflict -> {
                if (isConflict) {
                    repeatEvaluation(statement);
                } else {
                    validateChanges(statement, changes, false);
                }
            });
        } else if (hasConflict(changes, writes)) {
            repeatEvaluation(statement);
        } else if (exclusiveStatement != null && exclusiveStatement != statement) {
            deferredRequests.add(
                    new DeferredRequest(() -> validateChanges(statement, changes, true), statement.completion));
        } else {
            ProducerState producer = statement.producer == null
                    ? null
                    : statement.producer.toBuilder()
                            .setChangedRowCount(changes.rowCount())
                            .build();
            admitWrite(
                    new ShardWriter.Write(changes.rowCount(), changes.encodedRows(), producer, statement.completion));
            endEvaluation(statement);
        }
    }

    private void repeatEvaluation(Statement statement) {
        context.metrics.mutationConflicts.increment();
        statement.conflictCount++;
        endEvaluation(statement);
        startEvaluation(statement);
    }

    private void endEvaluation(Statement statement) {
        activeStatements.remove(statement);
        if (exclusiveStatement == statement) {
            exclusiveStatement = null;
            while (exclusiveStatement == null && !deferredRequests.isEmpty()) {
                deferredRequests.removeFirst().task().run();
            }
        }
    }

    public void failRequests(MergepoolException error) {
        activeStatements.forEach(statement -> statement.completion.completeExceptionally(error));
        deferredRequests.forEach(request -> request.completion().completeExceptionally(error));
    }
}
