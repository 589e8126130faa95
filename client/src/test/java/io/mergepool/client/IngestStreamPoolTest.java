package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.IngestStreams;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class IngestStreamPoolTest {
    /** A batch of an ingest stream. */
    private record Batch(int callNumber, String appMetadata) {}

    private final List<Batch> streamedBatches = new CopyOnWriteArrayList<>();
    private final Queue<MergepoolException> streamErrors = new ConcurrentLinkedQueue<>();
    private final AtomicInteger callCount = new AtomicInteger();
    private volatile boolean announcesSupport = true;
    private Server server;
    private MergepoolClient client;
    private long batchNumber;

    @BeforeEach
    void startServer() throws Exception {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new PutService())
                .intercept(new SupportAnnouncer())
                .build()
                .start();
        client = MergepoolClient.connect(List.of("127.0.0.1:" + server.getPort()), "token", TlsSettings.DISABLED);
    }

    @AfterEach
    void stopServer() {
        client.close();
        server.shutdownNow();
    }

    @Test
    void sendsSeveralBatchesInOneCallAndEndsItWhenIdle() throws Exception {
        while (streamedBatches.stream().map(Batch::callNumber).distinct().count() == streamedBatches.size()) {
            sendBatch();
        }
        assertThat(streamedBatches.getLast().appMetadata).matches(batchNumber + ",[0-9]+,producer");

        server.shutdown();
        assertThat(server.awaitTermination(30, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void repeatsFailedBatchInAnotherCallWithHigherAttemptNumber() {
        streamErrors.add(new MergepoolException(ErrorCode.UNAVAILABLE, "Scripted"));
        while (streamedBatches.size() < 2) {
            sendBatch();
        }
        assertThat(streamedBatches.get(1).callNumber).isGreaterThan(streamedBatches.get(0).callNumber);
        assertThat(parseAttemptNumber(streamedBatches.get(1)))
                .isGreaterThan(parseAttemptNumber(streamedBatches.get(0)));
        assertThat(callCount.get()).isEqualTo((int) batchNumber + 1);
    }

    @Test
    void opensNoStreamToServerThatDoesNotAnnounceThem() {
        announcesSupport = false;
        for (int count = 0; count < 20; count++) {
            sendBatch();
        }
        assertThat(streamedBatches).isEmpty();
        assertThat(callCount).hasValue(20);
    }

    private static long parseAttemptNumber(Batch batch) {
        return Long.parseLong(batch.appMetadata.split(",", -1)[1]);
    }

    private void sendBatch() {
        try (VectorSchemaRoot rows = VectorSchemaRoot.create(FakeNode.SCHEMA, client.getAllocator())) {
            client.ingest("items", rows, "producer", ++batchNumber);
        }
    }

    private final class SupportAnnouncer implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata requestHeaders, ServerCallHandler<Q, R> next) {
            return next.startCall(
                    new SimpleForwardingServerCall<>(call) {
                        @Override
                        public void sendHeaders(Metadata headers) {
                            if (announcesSupport) {
                                headers.put(IngestStreams.SUPPORT_HEADER, "1");
                            }
                            super.sendHeaders(headers);
                        }
                    },
                    requestHeaders);
        }
    }

    /** Answers each record batch at once. */
    private final class PutService extends FlightServiceGrpc.FlightServiceImplBase {
        @Override
        public StreamObserver<Flight.FlightData> doPut(StreamObserver<Flight.PutResult> responses) {
            int callNumber = callCount.incrementAndGet();
            return new StreamObserver<>() {
                @Override
                public void onNext(Flight.FlightData message) {
                    MergepoolException error = null;
                    if (!message.getAppMetadata().isEmpty()) {
                        streamedBatches.add(
                                new Batch(callNumber, message.getAppMetadata().toStringUtf8()));
                        error = streamErrors.poll();
                    }
                    if (error != null) {
                        responses.onError(GrpcErrors.toStatusException(error));
                    } else if (!message.hasFlightDescriptor()) {
                        responses.onNext(Flight.PutResult.getDefaultInstance());
                    }
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {
                    responses.onCompleted();
                }
            };
        }
    }
}
