package io.mergepool.blobserver.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.network.Peer;
import io.mergepool.blobserver.network.Peers;
import io.mergepool.protocol.blob.PeerRequest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Sends Ratis's requests over the peer connections, behind the {@link RecoveryGate}. Ratis loads {@link Type} by name.
 */
final class RaftTransport implements RaftServerRpc, ServerFactory {
    /** Returns the transport that {@link #register} stored. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public ServerFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), RaftTransport.class);
        }
    }

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final Peers peers;
    private final RecoveryGate gate;
    private final RaftDirectory directory;
    private final Map<String, FollowerInfo> followers = new ConcurrentHashMap<>();

    RaftTransport(Peers peers, RecoveryGate gate, RaftDirectory directory) {
        this.directory = directory;
        this.peers = peers;
        this.gate = gate;
    }

    void register(RaftProperties properties, Parameters parameters) {
        RaftConfigKeys.Rpc.setType(properties, getRpcType());
        parameters.put(getRpcType().name(), this, RaftTransport.class);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        gate.checkCandidate(request);
        directory.syncLogDirectory();
        return RequestVoteReplyProto.parseFrom(callPeer(
                request.getServerRequest(), PeerRequest.newBuilder().setRequestVote(serializeMessage(request))));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(callPeer(
                request.getServerRequest(), PeerRequest.newBuilder().setAppendEntries(serializeMessage(request))));
        FollowerInfo follower =
                followers.get(request.getServerRequest().getReplyId().toStringUtf8());
        // Ratis never lowers a match index, and would keep resending from it. An unchecked exception makes it replace
        // the follower's appender and its indexes.
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && follower != null
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            throw new IllegalStateException("A follower has lost log entries: server=%s, nextIndex=%d, matchIndex=%d"
                    .formatted(follower.getId(), reply.getNextIndex(), follower.getMatchIndex()));
        }

        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(callPeer(
                request.getServerRequest(), PeerRequest.newBuilder().setInstallSnapshot(serializeMessage(request))));
    }

    /** On the leader, returns whether a responsive follower is not known to have the entry at {@code logIndex}. */
    boolean hasFollowerBelow(long logIndex) {
        return followers.entrySet().stream()
                .anyMatch(follower -> follower.getValue().getMatchIndex() < logIndex
                        && peers.getPeer(follower.getKey()).isResponsive());
    }

    /** On the leader, returns the last log index that a majority of the servers have stored without counting this one. */
    long getFollowerMajorityIndex() {
        return followers.values().stream()
                .map(FollowerInfo::getMatchIndex)
                .sorted(Comparator.reverseOrder())
                .skip(BlobServerConfig.computeMajority(1 + peers.getPeers().size()) - 1L)
                .findFirst()
                .orElse(RaftLog.INVALID_LOG_INDEX);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("The blob service does not transfer leadership");
    }

    private byte[] callPeer(RaftRpcRequestProto header, PeerRequest.Builder request) throws IOException {
        try {
            return peers.getPeer(header.getReplyId().toStringUtf8())
                    .call(Peer.TrafficClass.CONTROL, request, CALL_TIMEOUT)
                    .get()
                    .getRaftReply()
                    .toByteArray();
        } catch (ExecutionException error) {
            // Ratis retries a failed snapshot without any delay.
            if (request.hasInstallSnapshot()) {
                LockSupport.parkNanos(Peer.HEARTBEAT_INTERVAL.toNanos());
            }
            throw new IOException(S3Error.convertError(error).getMessage(), error);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(
                    "Interrupted while calling " + header.getReplyId().toStringUtf8());
        }
    }

    static ByteString serializeMessage(MessageLite message) {
        return UnsafeByteOperations.unsafeWrap(message.toByteArray());
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        followers.put(follower.getId().toString(), follower);
        return LogAppender.newLogAppenderDefault(server, state, follower);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    // Peers owns the connections and their addresses, so the remaining callbacks have nothing to do.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> addedPeers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception error, boolean shouldReconnect) {}

    @Override
    public void close() {}
}
