package io.mergepool.store;

import io.mergepool.common.SlowStart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * One server, its SDK client and its health. A slow request triggers a probe, and a probe that times out aborts the
 * server's requests before their own deadlines, so that other servers take them. Thread-safe.
 */
final class S3Endpoint implements AutoCloseable {
    /** In order of preference. A server that refuses requests costs less to try than one that does not respond. */
    enum Health {
        HEALTHY,
        REFUSING,
        UNRESPONSIVE
    }

    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(350);

    private final String name;
    private final String bucket;
    private final S3Client client;
    private final S3ObjectClient objectClient;
    private final Map<Thread, Transmission> transmissions = new ConcurrentHashMap<>();
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private final SlowStart slowStart = new SlowStart(System::nanoTime);
    private volatile Health health = Health.HEALTHY;
    private volatile long lastContactNanos = System.nanoTime();

    S3Endpoint(String name, String bucket, S3ClientBuilder builder, SdkHttpClient httpClient) {
        this.name = name;
        this.bucket = bucket;
        SdkHttpClient trackingClient = new TrackingHttpClient(httpClient);
        this.client = builder.httpClient(trackingClient).build();
        this.objectClient = new S3ObjectClient(
                client,
                trackingClient,
                bucket,
                () -> Objects.requireNonNull(transmissions.get(Thread.currentThread()))
                        .recordProgress());
    }

    String getName() {
        return name;
    }

    S3Client getClient() {
        return client;
    }

    S3ObjectClient getObjectClient() {
        return objectClient;
    }

    SlowStart getSlowStart() {
        return slowStart;
    }

    Health getHealth() {
        return health;
    }

    /** Runs {@code request}, which must read the whole response, on the calling thread. */
    <T> T execute(Function<S3Endpoint, T> request) {
        try {
            T result = request.apply(this);
            recordContact(Health.HEALTHY);
            return result;
        } catch (S3Exception error) {
            recordContact(error.statusCode() >= 500 ? Health.REFUSING : Health.HEALTHY);
            throw error;
        } catch (RuntimeException error) {
            if (health == Health.HEALTHY) {
                health = Health.REFUSING;
            }
            slowStart.recordFailure();
            Transmission transmission = transmissions.get(Thread.currentThread());
            String abortCause = transmission == null ? null : transmission.getAbortCause();
            throw abortCause == null ? error : new UncheckedIOException(abortCause, new IOException(error));
        } finally {
            transmissions.remove(Thread.currentThread());
        }
    }

    /** Aborts the requests that are past their deadlines, and starts a probe if the server is unhealthy or silent. */
    void checkHealth(List<S3Endpoint> allEndpoints, ThreadFactory threadFactory) {
        long nowNanos = System.nanoTime();
        transmissions.values().forEach(transmission -> transmission.checkDeadline(nowNanos));
        if (allEndpoints.size() == 1 || nowNanos - lastContactNanos < PROBE_INTERVAL.toNanos()) {
            return;
        }
        boolean hasSlowRequest = transmissions.values().stream()
                .anyMatch(transmission -> nowNanos - transmission.getStartNanos() > PROBE_INTERVAL.toNanos());
        if ((hasSlowRequest || health != Health.HEALTHY) && isProbing.compareAndSet(false, true)) {
            threadFactory.newThread(() -> probeServer(allEndpoints)).start();
        }
    }

    /** Returns false if the server is unresponsive, or has requests and has answered none since {@code startNanos}. */
    private boolean canTakeOver(long startNanos) {
        return health != Health.UNRESPONSIVE && (transmissions.isEmpty() || lastContactNanos - startNanos >= 0);
    }

    private void probeServer(List<S3Endpoint> allEndpoints) {
        long startNanos = System.nanoTime();
        try {
            execute(_ -> client.headBucket(request -> request.bucket(bucket)
                    .overrideConfiguration(override -> override.apiCallAttemptTimeout(PROBE_TIMEOUT))));
        } catch (SdkException error) {
            boolean isTimedOut = System.nanoTime() - startNanos >= PROBE_TIMEOUT.toNanos();
            if (isTimedOut && lastContactNanos - startNanos < 0) {
                // If all servers are silent, they or this process are overloaded, and repeated requests would add to
                // that.
                if (allEndpoints.stream().anyMatch(other -> !other.equals(this) && other.canTakeOver(startNanos))) {
                    health = Health.UNRESPONSIVE;
                    transmissions
                            .values()
                            .forEach(transmission -> transmission.abortRequest("The server does not answer a probe"));
                }
            } else if (!(error instanceof S3Exception)) {
                recordContact(Health.REFUSING);
            }
        } finally {
            isProbing.set(false);
        }
    }

    private void recordContact(Health observedHealth) {
        lastContactNanos = System.nanoTime();
        if (observedHealth == Health.HEALTHY) {
            slowStart.recordSuccess();
        } else {
            slowStart.recordFailure();
        }
        health = observedHealth;
    }

    @Override
    public void close() {
        client.close();
    }

    private final class TrackingHttpClient implements SdkHttpClient {
        private final SdkHttpClient delegate;

        TrackingHttpClient(SdkHttpClient delegate) {
            this.delegate = delegate;
        }

        @Override
        public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
            ExecutableHttpRequest prepared = delegate.prepareRequest(request);
            boolean isMultiKey = request.httpRequest().numRawQueryParameters() > 0;
            transmissions.put(Thread.currentThread(), new Transmission(prepared, isMultiKey));
            return prepared;
        }

        @Override
        public void close() {
            // The endpoints share the delegate, and S3Endpoints closes it.
        }
    }
}
