package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.JobReference;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

@Timeout(60)
class GrpcListenerTest {
    private static final String TOKEN = "expected-token";

    private final List<ManagedChannel> channels = new ArrayList<>();
    private Server server;

    /** Fails with the code that the job id names, or succeeds for an empty id. */
    private static final class FailingService extends AdminServiceGrpc.AdminServiceImplBase {
        @Override
        public void cancelJob(JobReference request, StreamObserver<Empty> responses) {
            if (request.getJobId().isEmpty()) {
                responses.onNext(Empty.getDefaultInstance());
                responses.onCompleted();
            } else {
                responses.onError(GrpcErrors.toStatusException(new MergepoolException(
                        ErrorCode.valueOf(request.getJobId()), "表".repeat(10_000), null, Duration.ofMillis(750))));
            }
        }
    }

    @AfterEach
    void stopServer() {
        channels.forEach(ManagedChannel::shutdownNow);
        if (server != null) {
            server.shutdownNow();
        }
    }

    @ParameterizedTest
    @EnumSource(ErrorCode.class)
    void preservesCodeAndRetryAfterOfErrorWithLongMessage(ErrorCode code) throws IOException {
        startServer();

        MergepoolException error = catchError(openChannel(TOKEN), code.name());

        assertThat(error.getCode()).isEqualTo(code);
        assertThat(error.getRetryAfter()).isEqualTo(Duration.ofMillis(750));
        assertThat(error).hasMessageStartingWith("表表");
    }

    @Test
    void sendsBackpressureAsResourceExhausted() {
        assertThat(GrpcErrors.toStatusCode(ErrorCode.RETRY_LATER)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    }

    @Test
    void refusesMissingAndWrongToken() throws IOException {
        startServer();

        assertThat(catchError(openChannel(null), "").getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(catchError(openChannel(TOKEN + "x"), "").getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void refusesConnectionAboveLimitUntilAnotherCloses() throws Exception {
        startServer("--max-connections=1");
        ManagedChannel firstChannel = openChannel(TOKEN);
        ManagedChannel secondChannel = openChannel(TOKEN);
        callServer(firstChannel, "");

        assertThat(catchError(secondChannel, "")).hasMessageContaining("--max-connections=1");

        firstChannel.shutdownNow();
        while (catchThrowable(() -> callServer(secondChannel, "")) != null) {
            Thread.sleep(10);
        }
    }

    @Test
    void closesOldestConnectionBeyondTheWaitingOnes() throws Exception {
        startServer("--max-connections=1");
        ManagedChannel firstChannel = openChannel(TOKEN);
        callServer(firstChannel, "");
        for (int index = 0; index < ConnectionLimiter.MAX_WAITING_CONNECTION_COUNT; index++) {
            assertThat(catchError(openChannel(TOKEN), "").getCode()).isEqualTo(ErrorCode.RETRY_LATER);
        }

        assertThat(catchError(openChannel(TOKEN), "").getCode()).isEqualTo(ErrorCode.RETRY_LATER);
        waitUntilDisconnected(channels.get(1));
        assertThat(channels)
                .filteredOn(channel -> channel.getState(false) == ConnectivityState.READY)
                .hasSize(1 + ConnectionLimiter.MAX_WAITING_CONNECTION_COUNT);
        callServer(firstChannel, "");
    }

    @Test
    void admitsAnotherCallerInPlaceOfAnonymousAndSurplusConnections() throws Exception {
        server = GrpcServers.createBuilder(
                        parseOptions("--max-connections=4"), TlsSettings.DISABLED, Optional::ofNullable)
                .addService(new FailingService())
                .build()
                .start();
        for (String token : Arrays.asList(null, "greedy", "greedy", "greedy", "greedy")) {
            callServer(openChannel(token), "");
        }
        waitUntilDisconnected(channels.getFirst());
        assertThat(catchError(openChannel("greedy"), "").getCode()).isEqualTo(ErrorCode.RETRY_LATER);

        callServer(openChannel("other"), "");
        callServer(openChannel("other"), "");

        assertThat(catchError(openChannel("other"), "").getCode()).isEqualTo(ErrorCode.RETRY_LATER);
        waitUntilDisconnected(channels.get(3));
        waitUntilDisconnected(channels.get(4));
    }

    @Test
    void boundsTheBytesOfCallsWithoutKnownToken() throws Exception {
        // The calls stay open and read nothing, like those whose authentication or refusal is delayed.
        ServerCallHandler<JobReference, Empty> idleHandler = (_, _) -> new ServerCall.Listener<>() {};
        server = GrpcServers.createBuilder(parseOptions(), TlsSettings.DISABLED, Optional::ofNullable)
                .addService(ServerServiceDefinition.builder(AdminServiceGrpc.SERVICE_NAME)
                        .addMethod(AdminServiceGrpc.getRetryJobMethod(), idleHandler)
                        .addMethod(new FailingService()
                                .bindService()
                                .getMethod(AdminServiceGrpc.getCancelJobMethod().getFullMethodName()))
                        .build())
                .build()
                .start();
        JobReference request =
                JobReference.newBuilder().setJobId("x".repeat(1 << 19)).build();
        AdminServiceGrpc.AdminServiceFutureStub anonymous = AdminServiceGrpc.newFutureStub(openChannel(null));
        List<ListenableFuture<Empty>> calls =
                Stream.generate(() -> anonymous.retryJob(request)).limit(100).toList();

        int maxOpenCount = UnauthenticatedStreamLimiter.MAX_BYTES / request.getSerializedSize();
        while (calls.stream().filter(call -> !call.isDone()).count() > maxOpenCount) {
            Thread.sleep(10);
        }
        callServer(openChannel(TOKEN), "");

        channels.getFirst().shutdownNow();
        ManagedChannel laterChannel = openChannel(null);
        while (catchThrowable(() -> callServer(laterChannel, "")) != null) {
            Thread.sleep(10);
        }
    }

    private static void waitUntilDisconnected(ManagedChannel channel) throws InterruptedException {
        while (channel.getState(false) == ConnectivityState.READY) {
            Thread.sleep(10);
        }
    }

    @Test
    void requiresTlsOrExplicitFlagForNonLoopbackAddress() {
        assertThatThrownBy(() -> parseOptions("--host=0.0.0.0").getServiceAddress(TlsSettings.DISABLED))
                .hasMessageContaining("--allow-plaintext");
        assertThat(parseOptions("--host=0.0.0.0", "--port=7000", "--allow-plaintext")
                        .getServiceAddress(TlsSettings.DISABLED)
                        .getPort())
                .isEqualTo(7000);
        assertThat(parseOptions()
                        .getServiceAddress(TlsSettings.DISABLED)
                        .getAddress()
                        .isLoopbackAddress())
                .isTrue();
    }

    @Test
    void countsCallsWithAnotherSecret() throws IOException {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        server = GrpcServers.createBuilder(parseOptions(), TlsSettings.DISABLED)
                .intercept(new RejectedSecretCounter(registry, Set.of(AdminServiceGrpc.SERVICE_NAME)))
                .addService(GrpcServers.requireToken(new FailingService(), TOKEN::equals))
                .build()
                .start();

        callServer(openChannel(TOKEN), "");
        assertThat(catchError(openChannel("other"), "").getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);

        assertThat(registry.counter("mergepool.rejected.secrets").count()).isEqualTo(1);
    }

    @Test
    void requiresAdvertisedHostForWildcardAddress() {
        assertThatThrownBy(() -> parseOptions("--host=0.0.0.0").getAdvertisedAddress(7000))
                .hasMessageContaining("--advertised-host");
        assertThat(parseOptions("--host=0.0.0.0", "--advertised-host=::1").getAdvertisedAddress(7000))
                .isEqualTo("[::1]:7000");
    }

    private void startServer(String... flags) throws IOException {
        server = GrpcServers.createBuilder(parseOptions(flags), TlsSettings.DISABLED)
                .addService(GrpcServers.requireToken(new FailingService(), TOKEN::equals))
                .build()
                .start();
    }

    private ManagedChannel openChannel(String token) {
        channels.add(new GrpcChannels(TlsSettings.DISABLED, token).createChannel("127.0.0.1:" + server.getPort()));
        return channels.getLast();
    }

    private static ListenerOptions parseOptions(String... flags) {
        return CommandLine.populateCommand(new ListenerOptions(), flags);
    }

    private static Empty callServer(ManagedChannel channel, String jobId) {
        return AdminServiceGrpc.newBlockingStub(channel)
                .cancelJob(JobReference.newBuilder().setJobId(jobId).build());
    }

    private static MergepoolException catchError(ManagedChannel channel, String jobId) {
        Throwable error = catchThrowable(() -> callServer(channel, jobId));
        assertThat(error).isNotNull();
        return GrpcErrors.toMergepoolException(error);
    }
}
