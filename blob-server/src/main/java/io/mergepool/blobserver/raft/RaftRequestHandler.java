package io.mergepool.blobserver.raft;

import com.google.protobuf.ByteString;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.Threads;
import io.mergepool.protocol.blob.PeerRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Passes other servers' requests to Ratis, behind the {@link RecoveryGate}, and adds the ordering and durability checks
 * that Ratis 3.3.1 lacks. Thread-safe. See journal/ratis-defects.md.
 */
final class RaftRequestHandler implements AutoCloseable {
    private final RaftServer.Division division;
    private final RecoveryGate gate;
    private final RaftDirectory directory;
    private final ExecutorService executor = Executors.newCachedThreadPool(Threads.createFactory("blob-raft"));
    /**
     * Ratis releases its own lock between checking an append's term and adding the entries to the log, and a vote in
     * between would ignore entries that are then acknowledged (RATIS-2644). This lock covers both steps.
     */
    private final ReentrantLock logLock = new ReentrantLock();

    private final AtomicInteger pendingAppendCount = new AtomicInteger();

    RaftRequestHandler(RaftServer.Division division, RecoveryGate gate, RaftDirectory directory) {
        this.division = division;
        this.gate = gate;
        this.directory = directory;
    }

    /** Returns the serialized reply. Does not block. */
    @SuppressWarnings("FutureReturnValueIgnored") // thenCompose unwraps the nested future.
    CompletableFuture<ByteString> handleRequest(PeerRequest request) {
        CompletableFuture<? extends MessageLite> reply = switch (request.getOperationCase()) {
            case APPEND_ENTRIES ->
                callOn(Runnable::run, () -> handleAppend(request.getAppendEntries()))
                        .thenCompose(Function.identity());
            case REQUEST_VOTE -> callOn(executor, () -> handleVote(request.getRequestVote()));
            default -> callOn(executor, () -> handleSnapshot(request.getInstallSnapshot()));
        };
        return reply.thenCompose(message -> syncDirectory().thenApply(_ -> RaftTransport.serializeMessage(message)));
    }

    /** The calling thread may be an event loop, which also answers heartbeats and must not wait for the disk. */
    @SuppressWarnings("FutureReturnValueIgnored") // thenCompose unwraps the nested future.
    private CompletableFuture<Boolean> syncDirectory() {
        return callOn(Runnable::run, directory::isLogDirectorySynced)
                .thenCompose(isSynced -> isSynced
                        ? CompletableFuture.completedFuture(true)
                        : callOn(executor, () -> {
                            directory.syncLogDirectory();
                            return true;
                        }));
    }

    void startElection(StartLeaderElectionRequestProto request) throws IOException {
        var _ = callWithLock(() -> division.getRaftServer().startLeaderElection(request));
    }

    /** Appends on the calling thread, unless that would wait for the lock or change this server's term or role. */
    @SuppressWarnings("FutureReturnValueIgnored") // thenCompose unwraps the nested future.
    private CompletableFuture<AppendEntriesReplyProto> handleAppend(ByteString message) throws IOException {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message.toByteArray());
        gate.checkLeader(request.getLeaderTerm());
        DivisionInfo state = division.getInfo();
        if (state.isFollower() && state.getCurrentTerm() == request.getLeaderTerm() && logLock.tryLock()) {
            try {
                return appendEntries(request);
            } finally {
                logLock.unlock();
            }
        }
        return callOn(executor, () -> callWithLock(() -> appendEntries(request)))
                .thenCompose(Function.identity());
    }

    private CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request)
            throws IOException {
        CompletableFuture<AppendEntriesReplyProto> result =
                division.getRaftServer().appendEntriesAsync(request);
        pendingAppendCount.incrementAndGet();
        return result.whenComplete((_, _) -> pendingAppendCount.decrementAndGet())
                .thenApply(this::checkFlushed);
    }

    /** Ratis can acknowledge entries before it has synced them (RATIS-2906). After the error, the leader resends them. */
    private AppendEntriesReplyProto checkFlushed(AppendEntriesReplyProto reply) {
        long flushIndex = division.getRaftLog().getFlushIndex();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && reply.getMatchIndex() > flushIndex) {
            throw S3Error.createUnavailable("The entries are not synced yet: matchIndex=%d, flushIndex=%d"
                    .formatted(reply.getMatchIndex(), flushIndex));
        }
        return reply;
    }

    private RequestVoteReplyProto handleVote(ByteString message) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(message.toByteArray());
        gate.checkCandidate(request);
        CheckedSupplier<RequestVoteReplyProto, IOException> vote =
                () -> division.getRaftServer().requestVote(request);
        // A pre-vote promises nothing.
        return gate.adjustVoteReply(request.getPreVote() ? vote.get() : callWithLock(vote));
    }

    private InstallSnapshotReplyProto handleSnapshot(ByteString message) throws IOException {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(message.toByteArray());
        gate.checkLeader(request.getLeaderTerm());
        InstallSnapshotReplyProto reply = callWithLock(() -> {
            // Ratis would discard the queued writes, whose appends would then never end (RATIS-2902).
            if (pendingAppendCount.get() > 0) {
                throw new IOException("Cannot install a snapshot yet: pendingAppendCount=" + pendingAppendCount);
            }
            if (request.getSnapshotChunk().getRequestIndex() == 0
                    && request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
                directory.deleteIncompleteSnapshots();
            }
            return division.getRaftServer().installSnapshot(request);
        });
        if (request.getSnapshotChunk().getDone()) {
            directory.syncAll();
        }
        return reply;
    }

    private <T> T callWithLock(CheckedSupplier<T, IOException> task) throws IOException {
        logLock.lock();
        try {
            return task.get();
        } finally {
            logLock.unlock();
        }
    }

    private static <T> CompletableFuture<T> callOn(Executor executor, CheckedSupplier<T, IOException> task) {
        return CompletableFuture.supplyAsync(() -> JavaUtils.callAsUnchecked(task, CompletionException::new), executor);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
