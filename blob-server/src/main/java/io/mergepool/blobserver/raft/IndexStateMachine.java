package io.mergepool.blobserver.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.InvalidProtocolBufferException;
import io.mergepool.blobserver.Threads;
import io.mergepool.blobserver.disk.DataDirectory;
import io.mergepool.blobserver.network.CommitHistory;
import io.mergepool.protocol.blob.CommandBatch;
import io.mergepool.protocol.blob.CommandBatchResult;
import io.mergepool.protocol.blob.ObjectRecord;
import io.mergepool.protocol.blob.SnapshotHeader;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the {@link ObjectIndex} to Ratis: applies log entries, and writes and loads snapshots. */
final class IndexStateMachine extends BaseStateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexStateMachine.class);

    private final ObjectIndex index;
    private final CommitHistory history;
    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private volatile boolean hasSnapshot;
    private volatile boolean isSnapshotDamaged;
    private volatile @Nullable FutureTask<SingleFileSnapshotInfo> snapshotWrite;

    IndexStateMachine(ObjectIndex index, CommitHistory history) {
        this.index = index;
        this.history = history;
    }

    /** Completes with the cause once Ratis cannot write its log or has shut itself down. */
    CompletableFuture<String> getFailure() {
        return failure;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        getLifeCycle().startAndTransition(this::loadLatestSnapshot, IOException.class);
    }

    /** Ratis pauses the state machine when it has received a snapshot, and then reinitializes it. */
    @Override
    public synchronized void pause() {
        hasSnapshot = true;
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public synchronized void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadLatestSnapshot, IOException.class);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    /** Ratis asks on every append, and its storage lists the directory each time until the first snapshot exists. */
    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return hasSnapshot ? storage.getLatestSnapshot() : null;
    }

    static CommandBatch parseBatch(LogEntryProto entry) throws InvalidProtocolBufferException {
        return CommandBatch.parseFrom(
                entry.getStateMachineLogEntry().getLogData().toByteArray());
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        CommandBatch batch;
        try {
            batch = parseBatch(entry);
        } catch (InvalidProtocolBufferException error) {
            failure.complete("Cannot parse the Raft log entry at index=" + entry.getIndex());
            throw new UncheckedIOException(error);
        }
        CommandBatchResult result = index.applyBatch(batch, entry.getIndex());
        history.recordEntry(entry.getIndex(), batch.getWriterId());
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        if (isSnapshotDamaged) {
            try {
                // The first call starts the write, and the call for a later entry publishes it.
                var _ = takeSnapshot();
            } catch (IOException error) {
                LOGGER.warn("Cannot replace the damaged snapshot: {}", error.toString());
            }
        }
        return completedFuture(Message.valueOf(UnsafeByteOperations.unsafeWrap(result.toByteArray())));
    }

    /**
     * Ratis calls this on the thread that applies entries, after every entry until it returns an index. The first call
     * starts to write the snapshot on another thread, so that commits continue, and a later call publishes it.
     */
    @Override
    public long takeSnapshot() throws IOException {
        FutureTask<SingleFileSnapshotInfo> write = snapshotWrite;
        if (write == null) {
            TermIndex lastApplied = getLastAppliedTermIndex();
            ObjectIndex.Snapshot state = index.createSnapshot();
            ObjectIndex.Snapshot snapshot = new ObjectIndex.Snapshot(
                    state.header().toBuilder()
                            .addAllWriterChanges(history.listWriterChanges(lastApplied.getIndex()))
                            .build(),
                    state.objects());
            // Outside the snapshot directory, which Ratis replaces when it receives a snapshot.
            Path temporaryFile =
                    requireNonNull(getSnapshotPath(lastApplied).getParent()).resolveSibling("incomplete-snapshot");
            write = new FutureTask<>(
                    () -> new SingleFileSnapshotInfo(writeSnapshot(snapshot, temporaryFile), lastApplied));
            snapshotWrite = write;
            Threads.createFactory("blob-snapshot").newThread(write).start();
        }
        if (!write.isDone()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        snapshotWrite = null;
        return publishSnapshot(requireNonNull(Futures.getChecked(write, IOException.class)));
    }

    private long publishSnapshot(SingleFileSnapshotInfo written) throws IOException {
        SnapshotInfo latest = getLatestSnapshot();
        if (latest != null && latest.getIndex() >= written.getIndex()) {
            // The leader has sent a later snapshot meanwhile.
            return RaftLog.INVALID_LOG_INDEX;
        }
        Path file = getSnapshotPath(written.getTermIndex());
        MD5Hash digest = written.getFile().getFileDigest();
        MD5FileUtil.saveMD5File(file.toFile(), digest);
        Files.move(written.getFile().getPath(), file, StandardCopyOption.ATOMIC_MOVE);
        DataDirectory.syncPath(requireNonNull(file.getParent()));
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, digest), written.getTermIndex()));
        hasSnapshot = true;
        isSnapshotDamaged = false;
        return written.getIndex();
    }

    /** Returns whether the latest snapshot file is damaged. The next entries that are applied then write a new one. */
    boolean requestSnapshotIfDamaged() {
        SingleFileSnapshotInfo latest = storage.getLatestSnapshot();
        if (!isSnapshotDamaged && latest != null) {
            try {
                verifySnapshot(latest);
            } catch (IOException error) {
                LOGGER.warn("Replacing a damaged snapshot: {}", error.toString());
                isSnapshotDamaged = true;
            }
        }
        return isSnapshotDamaged;
    }

    private static void verifySnapshot(SingleFileSnapshotInfo snapshot) throws IOException {
        Path file = snapshot.getFile().getPath();
        MD5Hash expectedDigest = snapshot.getFile().getFileDigest();
        if (expectedDigest != null && !expectedDigest.equals(MD5FileUtil.computeMd5ForFile(file.toFile()))) {
            throw new IOException("Corrupt snapshot: file=" + file);
        }
    }

    private Path getSnapshotPath(TermIndex lastEntry) {
        return storage.getSnapshotFile(lastEntry.getTerm(), lastEntry.getIndex())
                .toPath();
    }

    private static FileInfo writeSnapshot(ObjectIndex.Snapshot snapshot, Path temporaryFile) throws IOException {
        try (FileChannel channel = FileChannel.open(
                        temporaryFile,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.TRUNCATE_EXISTING,
                        StandardOpenOption.WRITE);
                OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16)) {
            snapshot.header().writeDelimitedTo(output);
            for (ObjectRecord object : snapshot.objects()) {
                object.writeDelimitedTo(output);
            }
            output.flush();
            channel.force(true);
        }
        return new FileInfo(temporaryFile, MD5FileUtil.computeMd5ForFile(temporaryFile.toFile()));
    }

    /** Waits for a snapshot that is being written, so that nothing writes to the directory after its lock is released. */
    @Override
    public void close() throws IOException {
        FutureTask<SingleFileSnapshotInfo> write = snapshotWrite;
        if (write != null) {
            Files.deleteIfExists(requireNonNull(Futures.getChecked(write, IOException.class))
                    .getFile()
                    .getPath());
        }
    }

    private void loadLatestSnapshot() throws IOException {
        SingleFileSnapshotInfo latest = storage.loadLatestSnapshot();
        if (latest == null) {
            return;
        }
        hasSnapshot = true;
        Path file = latest.getFile().getPath();
        verifySnapshot(latest);
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            SnapshotHeader header = SnapshotHeader.parseDelimitedFrom(input);
            if (header == null || header.getFormatVersion() != ObjectIndex.FORMAT_VERSION) {
                throw new IOException(
                        "Expected format_version=%d: file=%s".formatted(ObjectIndex.FORMAT_VERSION, file));
            }
            List<ObjectRecord> objects = new ArrayList<>();
            while (objects.size() < header.getObjectCount()) {
                ObjectRecord object = ObjectRecord.parseDelimitedFrom(input);
                if (object == null) {
                    throw new EOFException("Truncated snapshot: file=" + file);
                }
                objects.add(object);
            }
            index.restoreSnapshot(new ObjectIndex.Snapshot(header, objects));
            history.restoreSnapshot(latest.getIndex(), header.getWriterChangesList());
        }
        setLastAppliedTermIndex(latest.getTermIndex());
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
        LOGGER.info("Leader changed: server={}, leader={}", member.getPeerId(), leader);
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        failure.complete("Cannot write the Raft log: " + Throwables.getRootCause(cause));
    }

    @Override
    public void notifyServerShutdown(org.apache.ratis.proto.RaftProtos.RoleInfoProto role, boolean isWholeServer) {
        failure.complete("The Raft server has shut down");
    }
}
