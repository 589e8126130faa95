package io.mergepool.blobserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.network.CommitHistory;
import io.mergepool.blobserver.network.Membership;
import io.mergepool.blobserver.network.Network;
import io.mergepool.blobserver.network.Peers;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.blob.PeerRequest;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Sends requests to one member whose peers are loopback listeners that never answer. */
@Isolated("Ratis's code injection is global")
@SlowTest
final class RaftRequestHandlerTest {
    private static final int RACE_COUNT = Integer.getInteger("mergepool.raceCount", 300);
    private static final String RUN_LOG_WORKER = "SegmentedRaftLogWorker.runWorker";

    private static final String REQUEST_VOTE = "RaftServerImpl.requestVote";

    private final Closer closer = Closer.create();

    @TempDir
    private Path directory;

    @AfterEach
    void closeMember() throws IOException {
        CodeInjectionForTesting.remove(RUN_LOG_WORKER);
        CodeInjectionForTesting.remove(REQUEST_VOTE);
        closer.close();
    }

    @Test
    void neverAcknowledgesEntryAndVotesForCandidateWithoutIt() throws IOException {
        RaftMember member = startMember();
        RandomGenerator random = new SplittableRandom(1);
        TermIndex lastEntry = null;
        int grantedCount = 0;
        // Follows the time in which the vote's thread wakes up, so that both requests win on any machine.
        long minDelayNanos = 0;
        for (long term = 1; term < 2L * RACE_COUNT; term += 2) {
            assertThat(isAcknowledged(member.handleRequest(createAppend(term, lastEntry))))
                    .isTrue();
            lastEntry = getSuccessor(term, lastEntry);
            PeerRequest append = createAppend(term, lastEntry);

            CompletableFuture<ByteString> vote = member.handleRequest(createVoteRequest(term + 1, lastEntry));
            for (long endNanos = System.nanoTime() + minDelayNanos + random.nextLong(100_000);
                    System.nanoTime() < endNanos; ) {
                Thread.onSpinWait();
            }
            boolean isAcknowledged = isAcknowledged(member.handleRequest(append));
            boolean isGranted = RequestVoteReplyProto.parseFrom(vote.join().toByteArray())
                    .getServerReply()
                    .getSuccess();

            assertThat(isAcknowledged && isGranted)
                    .as("acknowledged and voted: term=%d", term)
                    .isFalse();
            lastEntry = isAcknowledged ? getSuccessor(term, lastEntry) : lastEntry;
            grantedCount += isGranted ? 1 : 0;
            minDelayNanos = Math.max(0, minDelayNanos + (isGranted ? -20_000 : 20_000));
        }
        assertThat(grantedCount).isPositive();
    }

    @Test
    void defersAppendWhileVoteIsDecided() throws IOException {
        RaftMember member = startMember();
        TermIndex lastEntry = getSuccessor(1, null);
        assertThat(isAcknowledged(member.handleRequest(createAppend(1, null)))).isTrue();
        CompletableFuture<Boolean> voteStart = new CompletableFuture<>();
        CompletableFuture<Boolean> appendArrival = new CompletableFuture<>();
        CodeInjectionForTesting.put(REQUEST_VOTE, (_, _, _) -> voteStart.complete(true) && appendArrival.join());

        var _ = member.handleRequest(createVoteRequest(2, lastEntry));
        voteStart.join();
        CompletableFuture<ByteString> append = member.handleRequest(createAppend(1, lastEntry));
        long lastIndexDuringVote = member.getStatus().getLastEntryIndex();
        appendArrival.complete(true);
        append.join();

        assertThat(lastIndexDuringVote).isEqualTo(lastEntry.getIndex());
    }

    @Test
    void refusesRetransmissionAndSnapshotUntilEntryIsSynced() throws IOException {
        CompletableFuture<Boolean> workerStart = new CompletableFuture<>();
        CodeInjectionForTesting.put(RUN_LOG_WORKER, (_, _, _) -> workerStart.join());
        RaftMember member = startMember();
        closer.register(() -> workerStart.complete(true));
        PeerRequest append = createAppend(1, null);
        PeerRequest snapshot = PeerRequest.newBuilder()
                .setInstallSnapshot(RaftTransport.serializeMessage(InstallSnapshotRequestProto.newBuilder()
                        .setServerRequest(createHeader("a"))
                        .setLeaderTerm(1)
                        .build()))
                .build();

        CompletableFuture<ByteString> firstReply = member.handleRequest(append);
        while (member.getStatus().getLastEntryIndex() < 0) {
            Thread.onSpinWait();
        }

        assertThatThrownBy(member.handleRequest(append)::join).hasMessageContaining("not synced");
        assertThatThrownBy(member.handleRequest(snapshot)::join).hasMessageContaining("pendingAppendCount=1");
        workerStart.complete(true);
        assertThat(isAcknowledged(firstReply)).isTrue();
    }

    private RaftMember startMember() throws IOException {
        Map<String, HostAndPort> addresses = new HashMap<>();
        for (String name : List.of("a", "b", "c")) {
            ServerSocket listener = closer.register(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
            addresses.put(name, HostAndPort.fromParts("127.0.0.1", listener.getLocalPort()));
        }
        BlobServerConfig config = new BlobServerConfig(
                "c",
                directory,
                "mergepool",
                addresses,
                3,
                StoreLatency.NONE,
                BlobServerConfig.SpaceLimits.DEFAULT,
                0,
                BlobServerConfig.Timing.DEFAULT.withElectionTimeout(Duration.ofHours(1)),
                true);
        Files.createDirectories(directory.resolve("raft"));
        Network network = closer.register(new Network(TlsSettings.DISABLED, 10));
        CommitHistory history = new CommitHistory();
        Peers peers =
                closer.register(new Peers(config, "secret", network, closer.register(new Membership(config, history))));
        RaftMember member = closer.register(new RaftMember(config, new ObjectIndex(_ -> {}), history, peers, false));
        // With the marker, the member would vote only after its peers have reported.
        member.deleteRecoveryMarker();
        return member;
    }

    private static boolean isAcknowledged(CompletableFuture<ByteString> reply) throws IOException {
        return AppendEntriesReplyProto.parseFrom(reply.join().toByteArray()).getResult()
                == AppendEntriesReplyProto.AppendResult.SUCCESS;
    }

    private static TermIndex getSuccessor(long term, @Nullable TermIndex previous) {
        return TermIndex.valueOf(term, previous == null ? 0 : previous.getIndex() + 1);
    }

    private static PeerRequest createAppend(long term, @Nullable TermIndex previous) {
        AppendEntriesRequestProto.Builder append = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader("a"))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(getSuccessor(term, previous).getIndex())
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())));
        if (previous != null) {
            append.setPreviousLog(previous.toProto());
        }
        return PeerRequest.newBuilder()
                .setAppendEntries(RaftTransport.serializeMessage(append.build()))
                .build();
    }

    private static PeerRequest createVoteRequest(long term, TermIndex lastEntry) {
        return PeerRequest.newBuilder()
                .setRequestVote(RaftTransport.serializeMessage(RequestVoteRequestProto.newBuilder()
                        .setServerRequest(createHeader("b"))
                        .setCandidateTerm(term)
                        .setCandidateLastEntry(lastEntry.toProto())
                        .build()))
                .build();
    }

    private static RaftRpcRequestProto createHeader(String senderName) {
        return RaftMember.createHeader(senderName, "c");
    }
}
