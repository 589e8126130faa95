package io.mergepool.node.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.ledger.CommitRecords;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides its rows among the shards and stages them for a {@link BulkCommit}, in bounded memory. */
final class BulkChangeSet implements ChangeSet {
    private static final class ShardBuffer {
        final List<Block> blocks = new ArrayList<>();
        long sizeBytes;
    }

    /** @param batchNumber counts the calls of {@link #addRows} */
    private record Block(byte[] content, long batchNumber) {}

    private record StagedFile(ShardId shard, long firstBatchNumber) {}

    private record Upload(CompletableFuture<Void> completion, long sizeBytes) {}

    private static final long SLICE_BYTES = 4L << 20;
    private static final long MAX_BUFFERED_BYTES = 16L << 20;
    private static final long MAX_UPLOADING_BYTES = 16L << 20;
    private static final long CANCELLATION_CHECK_MILLIS = 100;

    private final Session session;
    private final Runnable cancellationCheck;
    private final BulkCommit commit;
    /** Throws STALE_CATALOG for a dropped table. */
    private final Function<TableDefinition, CatalogSnapshot.Table> getActiveTable;

    private final MemoryReservation memory;
    /** Measures the current wait, for an upload or for the commit. */
    private final Stopwatch stopwatch = Stopwatch.createStarted();

    private final Map<Long, TableRows> emptyWritesByTableId = new LinkedHashMap<>();
    private final Map<ShardId, ShardBuffer> buffers = new LinkedHashMap<>();
    private final Deque<Upload> uploads = new ArrayDeque<>();
    private final List<StagedFile> stagedFiles = new ArrayList<>();

    /** For each savepoint, the number of the next batch. No staged file has rows from both sides of one. */
    private final List<Long> savepointBatchNumbers = new ArrayList<>();

    private long nextBatchNumber;
    private long bufferedBytes;
    private long uploadingBytes;

    BulkChangeSet(
            Session session,
            Runnable cancellationCheck,
            BulkCommit commit,
            Function<TableDefinition, CatalogSnapshot.Table> getActiveTable) {
        this.session = session;
        this.cancellationCheck = cancellationCheck;
        this.commit = commit;
        this.getActiveTable = getActiveTable;
        this.memory = session.createReservation(MemoryUse.INGEST);
    }

    @Override
    public void addRows(TableDefinition table, RowBatch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        emptyWritesByTableId.compute(
                table.tableId(),
                (_, write) -> write == null
                        ? new TableRows(table, RowBatches.selectRows(rows, new int[0], 0))
                        : new TableRows(write.table().mergeNames(table), write.rows()));
        int sliceRowCount =
                Math.clamp(SLICE_BYTES * rows.rowCount() / RowBatches.estimateSizeBytes(rows), 1, rows.rowCount());
        for (int start = 0; start < rows.rowCount(); start += sliceRowCount) {
            bufferRows(table, RowBatches.sliceRows(rows, start, Math.min(sliceRowCount, rows.rowCount() - start)));
            while (bufferedBytes > MAX_BUFFERED_BYTES) {
                stageLargestBuffer();
            }
        }
        nextBatchNumber++;
    }

    @Override
    public void createSavepoint() {
        savepointBatchNumbers.add(nextBatchNumber);
    }

    @Override
    public void releaseSavepoint() {
        savepointBatchNumbers.removeLast();
    }

    @Override
    public void rollBackToSavepoint() {
        long firstDiscardedNumber = savepointBatchNumbers.getLast();
        for (ShardBuffer buffer : buffers.values()) {
            while (!buffer.blocks.isEmpty() && buffer.blocks.getLast().batchNumber() >= firstDiscardedNumber) {
                int sizeBytes = buffer.blocks.removeLast().content().length;
                buffer.sizeBytes -= sizeBytes;
                bufferedBytes -= sizeBytes;
                memory.releaseBytes(sizeBytes);
            }
        }
        buffers.values().removeIf(buffer -> buffer.blocks.isEmpty());
        Predicate<StagedFile> isDiscarded = file -> file.firstBatchNumber() >= firstDiscardedNumber;
        stagedFiles.stream().filter(isDiscarded).forEach(file -> commit.removeLastFile(file.shard()));
        stagedFiles.removeIf(isDiscarded);
        emptyWritesByTableId
                .keySet()
                .retainAll(Stream.concat(
                                buffers.keySet().stream(), stagedFiles.stream().map(StagedFile::shard))
                        .map(ShardId::getTableId)
                        .collect(Collectors.toSet()));
    }

    private void bufferRows(TableDefinition table, RowBatch rows) {
        ShardId.Builder id = ShardId.newBuilder().setTableId(table.tableId());
        BatchCodec.encodeByShard(rows, getActiveTable.apply(table).keyCodec(), table.shardCount())
                .forEach((shardIndex, block) -> {
                    memory.reserveBytes(block.length);
                    ShardBuffer buffer =
                            buffers.computeIfAbsent(id.setShardIndex(shardIndex).build(), _ -> new ShardBuffer());
                    buffer.blocks.add(new Block(block, nextBatchNumber));
                    buffer.sizeBytes += block.length;
                    bufferedBytes += block.length;
                });
    }

    private void stageLargestBuffer() {
        while (uploadingBytes > MAX_UPLOADING_BYTES) {
            awaitOldestUpload();
        }
        ShardId shard = Collections.max(
                        buffers.entrySet(), Comparator.comparingLong(entry -> entry.getValue().sizeBytes))
                .getKey();
        ShardBuffer buffer = requireNonNull(buffers.remove(shard));
        // The file is a copy of the blocks.
        memory.reserveBytes(buffer.sizeBytes);
        stageBlocks(shard, buffer.blocks);
        memory.releaseBytes(buffer.sizeBytes);
        bufferedBytes -= buffer.sizeBytes;
        uploadingBytes += buffer.sizeBytes;
    }

    private void stageBlocks(ShardId shard, List<Block> blocks) {
        int start = 0;
        for (long endBatchNumber : Iterables.concat(savepointBatchNumbers, List.of(Long.MAX_VALUE))) {
            int end = start;
            long sizeBytes = 0;
            while (end < blocks.size() && blocks.get(end).batchNumber() < endBatchNumber) {
                sizeBytes += blocks.get(end++).content().length;
            }
            if (end > start) {
                List<byte[]> contents = Lists.transform(blocks.subList(start, end), Block::content);
                uploads.add(new Upload(commit.stageRows(shard, contents), sizeBytes));
                stagedFiles.add(new StagedFile(shard, blocks.get(start).batchNumber()));
            }
            start = end;
        }
    }

    private void awaitOldestUpload() {
        Upload upload = uploads.removeFirst();
        stopwatch.reset().start();
        while (!upload.completion.isDone()) {
            checkWait();
            commit.checkStore();
            upload.completion
                    .copy()
                    .completeOnTimeout(null, CANCELLATION_CHECK_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
        upload.completion.join();
        memory.releaseBytes(upload.sizeBytes);
        uploadingBytes -= upload.sizeBytes;
    }

    private void checkWait() {
        cancellationCheck.run();
        session.checkNotCancelled();
        for (TableRows write : emptyWritesByTableId.values()) {
            var _ = getActiveTable.apply(write.table());
        }
        Duration timeout = session.limits().queryTimeout();
        if (stopwatch.elapsed().compareTo(timeout) > 0) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "No row was changed, because the object store and the pool have not stored and sorted the rows within %d s"
                            .formatted(timeout.toSeconds()));
        }
    }

    private void stageAllBuffers() {
        while (!buffers.isEmpty()) {
            stageLargestBuffer();
        }
    }

    @Override
    public long retainShards(IntPredicate isRetained) {
        stageAllBuffers();
        return commit.retainShards(shard -> isRetained.test(shard.getShardIndex()));
    }

    @Override
    public CompletableFuture<CommitOutcome> commitChanges(@Nullable RequestId requestId, CommitRequest header) {
        stageAllBuffers();
        while (!uploads.isEmpty()) {
            awaitOldestUpload();
        }
        stopwatch.reset().start();
        List<TableRows> emptyWrites = List.copyOf(emptyWritesByTableId.values());
        if (!commit.hasRows()) {
            return session.warehouse().commitRecord(emptyWrites, requestId, header);
        }
        Executor executor = Context.current().fixedContextExecutor(Thread::startVirtualThread);
        CommitRequest.Builder identifiedHeader = header.toBuilder();
        if (requestId != null) {
            identifiedHeader
                    .getRecordBuilder()
                    .setTenantId(session.caller().tenantId())
                    .mergeRequest(CommitRecords.createIdentity(requestId).build());
        }
        return commit.commitRows(
                identifiedHeader.build(),
                emptyWrites.stream().allMatch(write -> write.table().schema().versioning() != null),
                this::checkWait,
                record -> CompletableFuture.runAsync(this::checkWait, executor)
                        .thenComposeAsync(
                                _ -> session.warehouse().commitRecord(emptyWrites, requestId, record), executor));
    }

    @Override
    public void close() {
        commit.close();
        buffers.clear();
        memory.close();
    }
}
