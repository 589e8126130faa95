package io.mergepool.blobserver.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.Threads;
import io.mergepool.blobserver.disk.DataDirectory;
import io.mergepool.blobserver.network.CommitHistory;
import io.mergepool.blobserver.network.Peer;
import io.mergepool.blobserver.network.Peers;
import io.mergepool.protocol.blob.CommandBatch;
import io.mergepool.protocol.blob.CommandBatchResult;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.protocol.blob.RaftStatus;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This server's Ratis instance. The group's membership is fixed. Thread-safe. */
public final class RaftMember implements Closeable {
    /** A command batch must fit in one append request. */
    static final int MAX_ENTRY_BYTES = 4 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
    private static final Duration SNAPSHOT_CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final long COMMIT_TIMEOUT_SECONDS = 10;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);
    private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(DataDirectory.RAFT_GROUP_UUID);

    private final Peers peers;
    private final boolean hasInitialBodies;
    /** Distinguishes lost segments from a log that Ratis has emptied because it has received a snapshot. */
    private final boolean hasInitialEntries;

    private final RecoveryMarkerFile recoveryMarker;
    private final MissingLogCheck missingLogCheck;
    private final CommitIndexFile commitIndexFile;
    private final long initialCommitIndex;
    /** Null for a single server, which writes the file before each acknowledgement. */
    private final @Nullable CommitIndexRecorder commitIndexRecorder;

    private final Duration uploadTimeout;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RaftRequestHandler requestHandler;
    private final RaftDirectory raftDirectory;
    private final IndexStateMachine stateMachine;
    private final RaftTransport transport;
    private final StallDetector leaderStall;
    private final StallDetector diskStall;

    private final ScheduledExecutorService snapshotScheduler = Threads.createScheduler("blob-snapshot-check");
    private final ClientId clientId = ClientId.randomId();
    private final long writerId = new SecureRandom().nextLong();
    private final AtomicLong lastCallId = new AtomicLong();
    private volatile boolean isStarted;

    /** @param hasInitialBodies whether the directory holds a body */
    public RaftMember(
            BlobServerConfig config, ObjectIndex index, CommitHistory history, Peers peers, boolean hasInitialBodies)
            throws IOException {
        this.peers = peers;
        this.hasInitialBodies = hasInitialBodies;
        this.uploadTimeout = config.timing().uploadTimeout();
        List<String> names = config.getServerNames();
        commitIndexFile = new CommitIndexFile(config.dataDirectory());
        initialCommitIndex = commitIndexFile.readIndex().orElse(0);
        Path directory = config.dataDirectory().resolve("raft");
        recoveryMarker = new RecoveryMarkerFile(directory);
        missingLogCheck = new MissingLogCheck(
                names.size(), config.isRecoveryGateDisabled(), recoveryMarker::isPresent, this::listLatestStatuses);
        RecoveryGate gate = new RecoveryGate(
                names.size(),
                config.isRecoveryGateDisabled(),
                () -> peers.getPeers().stream()
                        .map(Peer::getFirstStatus)
                        .filter(Objects::nonNull)
                        .toList(),
                () -> peers.getPeers().stream()
                        .filter(Peer::hasCurrentStatus)
                        .map(Peer::getLatestStatus)
                        .toList(),
                missingLogCheck);
        leaderStall = new StallDetector(config.timing().electionTimeout().multipliedBy(2));
        diskStall = new StallDetector(config.timing().electionTimeout().multipliedBy(10));
        stateMachine = new IndexStateMachine(index, history);
        raftDirectory = new RaftDirectory(directory.resolve(GROUP_ID.getUuid().toString()));
        raftDirectory.deleteIncompleteSnapshots();
        transport = new RaftTransport(peers, gate, raftDirectory);
        RaftProperties properties = createProperties(directory, config.timing());
        // A power loss can tear the last entry, and by default Ratis then refuses to start. A truncated log is an old
        // disk, which the gate makes safe; a single server cannot tell a torn entry from lost ones.
        if (names.size() > 1 || config.isRecoveryGateDisabled()) {
            RaftServerConfigKeys.Log.setCorruptionPolicy(
                    properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        }
        Parameters parameters = new Parameters();
        transport.register(properties, parameters);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(config.name()))
                .setGroup(RaftGroup.valueOf(
                        GROUP_ID,
                        names.stream()
                                .map(name -> RaftPeer.newBuilder().setId(name).build())
                                .toList()))
                .setProperties(properties)
                .setParameters(parameters)
                .setStateMachine(stateMachine)
                // RECOVER formats an empty directory. The gate, not this option, makes that safe.
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            server.start();
            division = server.getDivision(GROUP_ID);
            hasInitialEntries = division.getRaftLog().getLastEntryTermIndex() != null;
            checkLogStart();
            if (names.size() == 1) {
                checkSingleServerLog();
            } else if (config.isRecoveryGateDisabled()
                    && (!hasInitialEntries || division.getRaftLog().getNextIndex() <= initialCommitIndex)) {
                recoveryMarker.createFile();
            }
            checkMembership(names);
            loadCommittedEntries(history);
            raftDirectory.syncAll();
        } catch (IOException | RuntimeException error) {
            server.close();
            String advice = names.size() > 1
                    ? "If it is damaged and the other servers are intact, delete it"
                    : "Do not delete it: it is the only index of the objects. After a power loss, start once with"
                            + " --trust-data-directory; otherwise restore a backup";
            throw new IOException(
                    "Cannot load the Raft state in %s: %s. %s"
                            .formatted(directory, Throwables.getRootCause(error).getMessage(), advice),
                    error);
        }
        commitIndexRecorder =
                names.size() == 1 ? null : new CommitIndexRecorder(commitIndexFile, this::getAppliedIndex);
        isStarted = true;
        requestHandler = new RaftRequestHandler(division, gate, raftDirectory);
        Threads.scheduleRepeatedly(snapshotScheduler, SNAPSHOT_CHECK_INTERVAL, this::replaceDamagedSnapshot);
    }

    /**
     * Ratis applies the entries after the snapshot only once there is a leader, but {@code history} is compared before any vote.
     * A log that ends before commit-index is an earlier copy, whose last entries may never have been committed.
     */
    private void loadCommittedEntries(CommitHistory history) throws IOException {
        RaftLog log = division.getRaftLog();
        if (peers.getPeers().isEmpty() || log.getNextIndex() <= initialCommitIndex) {
            return;
        }
        for (long entryIndex = getSnapshotIndex() + 1; entryIndex <= initialCommitIndex; entryIndex++) {
            history.recordEntry(
                    entryIndex,
                    IndexStateMachine.parseBatch(log.get(entryIndex)).getWriterId());
        }
    }

    /** Ratis stores the membership without a checksum, and a leader commits the one that it has read. */
    private void checkMembership(List<String> expectedNames) throws IOException {
        List<String> storedNames = division.getRaftConf().getAllPeers().stream()
                .map(peer -> peer.getId().toString())
                .sorted()
                .toList();
        if (!storedNames.equals(expectedNames.stream().sorted().toList())) {
            throw new IOException("The stored membership is %s, expected %s".formatted(storedNames, expectedNames));
        }
    }

    /** Ratis drops a segment whose first entry is damaged. The server would then vote and lead, but apply nothing. */
    private void checkLogStart() throws IOException {
        long snapshotIndex = getSnapshotIndex();
        long startIndex = division.getRaftLog().getStartIndex();
        if (startIndex > snapshotIndex + 1) {
            throw new IOException(
                    "Log entries are missing: snapshotIndex=%d, logStartIndex=%d".formatted(snapshotIndex, startIndex));
        }
    }

    /** A single server elects itself without a {@link MissingLogCheck}. It accepts no body before it has committed a command. */
    private void checkSingleServerLog() throws IOException {
        long lastCommandIndex = findLastCommandIndex();
        if (lastCommandIndex < 0 && hasInitialBodies) {
            throw new IOException("Bodies are stored, but the log is empty. Mount or restore the directory");
        }
        commitIndexFile.checkLogEnd(lastCommandIndex);
    }

    /** Returns at least the snapshot's index. Skips the entries of elections, which a refused start may have added. */
    private long findLastCommandIndex() throws IOException {
        RaftLog log = division.getRaftLog();
        long snapshotIndex = getSnapshotIndex();
        for (long entryIndex = log.getNextIndex() - 1; entryIndex > snapshotIndex; entryIndex--) {
            if (log.get(entryIndex).hasStateMachineLogEntry()) {
                return entryIndex;
            }
        }
        return snapshotIndex;
    }

    private long getSnapshotIndex() {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        return snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
    }

    private List<RaftStatus> listLatestStatuses() {
        // Ratis can start an election before the constructor has returned. The local log counts as empty until then.
        RaftStatus localStatus = isStarted
                ? getStatus()
                : RaftStatus.newBuilder()
                        .setLastEntryIndex(-1)
                        .setHasInitialBodies(hasInitialBodies)
                        .setInitialCommitIndex(initialCommitIndex)
                        .build();
        return Stream.concat(
                        Stream.of(localStatus),
                        peers.getPeers().stream()
                                .filter(peer -> peer.getFirstStatus() != null)
                                .map(Peer::getLatestStatus))
                .toList();
    }

    /** Returns the cause if a {@link MissingLogCheck} prevents elections. */
    Optional<String> findMissingLogProblem() {
        return missingLogCheck.findProblem();
    }

    /** Requires that this server has caught up. */
    void deleteRecoveryMarker() {
        recoveryMarker.deleteFile();
    }

    /** A leader reads its snapshot only for a follower that is far behind, and would send a damaged one without end. */
    private void replaceDamagedSnapshot() {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (isLeader()
                && snapshot != null
                && transport.hasFollowerBelow(snapshot.getIndex())
                && stateMachine.requestSnapshotIfDamaged()) {
            try {
                var _ = commitBatch(CommandBatch.newBuilder()
                        .setUploadTimeoutMillis(uploadTimeout.toMillis())
                        .build());
            } catch (IOException | ExecutionException | TimeoutException error) {
                LOGGER.warn("Cannot commit the entry that replaces the damaged snapshot: {}", error.toString());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static RaftProperties createProperties(Path directory, BlobServerConfig.Timing timing) {
        RaftProperties properties = new RaftProperties();
        long electionMillis = timing.electionTimeout().toMillis();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        // LeaderFailover replaces a failed leader. Ratis's own timeouts also limit a vote, which takes three syncs in
        // series.
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, convertMillis(electionMillis * 3));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, convertMillis(electionMillis * 4));
        // By default a leader that lost its majority is no candidate for 10 s, although it may have the only full log.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, convertMillis(electionMillis));
        // By default Ratis shuts down after a pause of 60 s.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(10_000, TimeUnit.DAYS));
        // No request is submitted twice, so the retry cache only costs memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, convertMillis(5_000));

        // Commit-index entries would double the number of fsyncs.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // The leader has one append in flight per follower, so the thread that orders appends only adds a wake-up.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
        RaftServerConfigKeys.Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("32MB"));
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
        // By default a follower that is down keeps the log from being purged.
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, timing.snapshotEntryCount() / 4);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, timing.snapshotEntryCount());
        // A snapshot needs a later entry to be published.
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        return properties;
    }

    private static TimeDuration convertMillis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }

    /** Blocks until {@code batch} is applied. After a failure, the batch may or may not be committed. */
    CommandBatchResult commitBatch(CommandBatch batch)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        CommandBatch entry = batch.toBuilder().setWriterId(writerId).build();
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(lastCallId.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry.toByteArray())))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        // The division runs the submission on this thread, whereas the server would hand it to another and wait.
        RaftClientReply reply = ((RaftClientAsynchronousProtocol) division)
                .submitClientRequestAsync(request)
                .get(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (!reply.isSuccess()) {
            throw new IOException("The entry was not confirmed", reply.getException());
        }
        raftDirectory.syncLogDirectory();
        if (commitIndexRecorder == null) {
            commitIndexFile.writeIndex(reply.getLogIndex());
        }
        return CommandBatchResult.parseFrom(reply.getMessage().getContent().toByteArray());
    }

    /** Returns the serialized reply to another server's request. Does not block. */
    public CompletableFuture<ByteString> handleRequest(PeerRequest request) {
        return requestHandler.handleRequest(request);
    }

    /** Starts an election at once, unless this server has stopped following {@code leaderName} in {@code term}. */
    void startElection(String leaderName, long term) throws IOException {
        // Ratis offers this only as the last step of a leadership transfer, which compares logs with the leader's.
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        if (lastEntry != null && lastEntry.getTerm() == term) {
            requestHandler.startElection(StartLeaderElectionRequestProto.newBuilder()
                    .setServerRequest(createHeader(leaderName, server.getId().toString()))
                    .setLeaderLastEntry(lastEntry.toProto())
                    .build());
        }
    }

    static RaftRpcRequestProto createHeader(String senderName, String receiverName) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftPeerId.valueOf(senderName).toByteString())
                .setReplyId(RaftPeerId.valueOf(receiverName).toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(GROUP_ID.toByteString()))
                .build();
    }

    public RaftStatus getStatus() {
        // The log is read first: an entry that is purged meanwhile is then in the snapshot.
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        boolean isLogMissing = lastEntry == null && !hasInitialEntries;
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (snapshot != null && (lastEntry == null || snapshot.getTermIndex().compareTo(lastEntry) > 0)) {
            lastEntry = snapshot.getTermIndex();
        }
        return RaftStatus.newBuilder()
                .setTerm(division.getInfo().getCurrentTerm())
                .setLastEntryTerm(lastEntry == null ? -1 : lastEntry.getTerm())
                .setLastEntryIndex(lastEntry == null ? -1 : lastEntry.getIndex())
                .setHasInitialBodies(hasInitialBodies)
                .setIsLogMissing(isLogMissing)
                .setInitialCommitIndex(
                        commitIndexRecorder == null || commitIndexRecorder.hasAppliedEntry() ? 0 : initialCommitIndex)
                .setUnresponsiveLeaderName(getLeaderName()
                        .filter(name -> !name.equals(server.getId().toString())
                                && !peers.getPeer(name).canLead())
                        .orElse(""))
                .setIsLogStalled(leaderStall.checkStall(
                        division.getRaftLog().getFlushIndex(),
                        division.getInfo().isLeader()
                                ? transport.getFollowerMajorityIndex()
                                : RaftLog.INVALID_LOG_INDEX,
                        System.nanoTime()))
                .build();
    }

    /** Returns whether the disk has synced none of the log's new entries for ten election timeouts. */
    boolean isDiskStalled() {
        RaftLog log = division.getRaftLog();
        return diskStall.checkStall(log.getFlushIndex(), log.getNextIndex() - 1, System.nanoTime());
    }

    boolean isLeader() {
        return division.getInfo().isLeaderReady();
    }

    Optional<String> getLeaderName() {
        return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
    }

    long getAppliedIndex() {
        return division.getInfo().getLastAppliedIndex();
    }

    CompletableFuture<String> getFailure() {
        return stateMachine.getFailure();
    }

    /** Has a timeout, because Ratis can deadlock with its log's cache eviction while it closes (RATIS-2719). */
    @Override
    public void close() throws IOException {
        snapshotScheduler.shutdownNow();
        FutureTask<RaftServer> closing = new FutureTask<>(() -> {
            try (var _ = commitIndexRecorder) {
                server.close();
            }
            return server;
        });
        Threads.createFactory("blob-raft-close").newThread(closing).start();
        try {
            Futures.getChecked(closing, IOException.class, CLOSE_TIMEOUT);
        } finally {
            requestHandler.close();
        }
    }
}
