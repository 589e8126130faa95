package io.mergepool.store;

import com.google.common.hash.Hashing;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.StoreLocation;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** The servers of one bucket, and the choice among them. Thread-safe. */
final class S3Endpoints implements AutoCloseable {
    private static final long HEALTH_CHECK_INTERVAL_MILLIS = 50;
    /** Below the time after which Amazon S3 closes an idle connection. */
    private static final Duration AMAZON_IDLE_TIMEOUT = Duration.ofSeconds(5);
    /** Keeps the connections of a burst for the next one, because a lost SYN delays a request by a second. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private static final ThreadFactory PROBE_THREADS =
            Thread.ofPlatform().name("store-probe").daemon().factory();

    private final List<S3Endpoint> endpoints = new ArrayList<>();
    private final SdkHttpClient httpClient;
    private final SlowServerDetector slowServers;
    private final ScheduledExecutorService healthChecker = Executors.newSingleThreadScheduledExecutor(PROBE_THREADS);

    /** @param maxRequestCount the most requests that the caller runs at once */
    S3Endpoints(StoreLocation location, Secrets secrets, TlsSettings tls, int maxRequestCount, StoreHealth health) {
        // Sorted, so that every client sends a key to the same server.
        List<URI> uris = location.getEndpointsList().stream()
                .map(S3Endpoints::parseEndpoint)
                .distinct()
                .sorted()
                .toList();
        httpClient = new S3HttpClient(
                tls,
                (maxRequestCount + 1) * Math.max(1, uris.size()),
                uris.isEmpty() ? AMAZON_IDLE_TIMEOUT : IDLE_TIMEOUT,
                health);
        if (uris.isEmpty()) {
            endpoints.add(
                    new S3Endpoint("Amazon S3", location.getBucket(), createBuilder(location, secrets), httpClient));
        }
        for (URI uri : uris) {
            S3ClientBuilder builder =
                    createBuilder(location, secrets).endpointOverride(uri).forcePathStyle(true);
            endpoints.add(new S3Endpoint(uri.toString(), location.getBucket(), builder, httpClient));
        }
        slowServers = new SlowServerDetector(endpoints.size(), System::nanoTime);

        var _ = healthChecker.scheduleWithFixedDelay(
                () -> endpoints.forEach(endpoint -> endpoint.checkHealth(endpoints, PROBE_THREADS)),
                HEALTH_CHECK_INTERVAL_MILLIS,
                HEALTH_CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /**
     * Returns the servers, healthiest first. Among equals a key always has the same order, so that a read reaches the
     * server that stored the body.
     *
     * @param inFlightCount the attempts of the same request that are in flight, whose servers come last
     * @param avoidsSlowServer whether a slow server comes after the other healthy ones
     */
    List<S3Endpoint> rankEndpoints(String key, int inFlightCount, boolean avoidsSlowServer) {
        int count = endpoints.size();
        int hash = Hashing.murmur3_32_fixed().hashInt(key.hashCode()).asInt();
        int firstIndex = Math.floorMod(hash, count);
        // Each entry is a server's rank times count, plus its distance from firstIndex.
        int[] entries = new int[count];
        int healthyCount = 0;
        for (int distance = 0; distance < count; distance++) {
            int index = getIndex(hash, firstIndex, distance);
            int rank = switch (endpoints.get(index).getHealth()) {
                case HEALTHY ->
                    (avoidsSlowServer && slowServers.isAvoided(index))
                                    || !endpoints.get(index).getSlowStart().acceptsRequest(hash)
                            ? 1
                            : 0;
                case REFUSING -> 2;
                case UNRESPONSIVE -> 3;
            };
            healthyCount += rank <= 1 ? 1 : 0;
            entries[distance] = rank * count + distance;
        }
        Arrays.sort(entries);
        List<S3Endpoint> ranked = new ArrayList<>(count);
        for (int entry : entries) {
            ranked.add(endpoints.get(getIndex(hash, firstIndex, entry % count)));
        }
        Collections.rotate(ranked.subList(0, healthyCount), -inFlightCount);
        return ranked;
    }

    /** Half of the keys count backwards, so that a failed server's load goes to both of its neighbours. */
    private int getIndex(int hash, int firstIndex, int distance) {
        return Math.floorMod(firstIndex + (Integer.bitCount(hash) % 2 == 0 ? distance : -distance), endpoints.size());
    }

    void recordConditionalWrite(S3Endpoint endpoint, long durationNanos) {
        slowServers.recordWrite(endpoints.indexOf(endpoint), durationNanos);
    }

    int getEndpointCount() {
        return endpoints.size();
    }

    private static S3ClientBuilder createBuilder(StoreLocation location, Secrets secrets) {
        S3ClientBuilder builder = S3Client.builder()
                .region(Region.of(location.getRegion()))
                .defaultsMode(DefaultsMode.STANDARD)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                // The SDK would retry on the same server, and would not retry a 409 or a failed response body.
                .overrideConfiguration(override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()));
        if (!secrets.s3AccessKey().isEmpty()) {
            builder.credentialsProvider(StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(secrets.s3AccessKey(), secrets.s3SecretKey())));
        }
        return builder;
    }

    private static URI parseEndpoint(String endpoint) {
        String message = "Expected http://HOST:PORT or https://HOST:PORT: --store-endpoint=" + endpoint;
        try {
            URI uri = new URI(endpoint);
            if (uri.getHost() == null || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
                throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, message);
            }
            return uri;
        } catch (URISyntaxException error) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, message, error);
        }
    }

    @Override
    public void close() {
        healthChecker.shutdownNow();
        endpoints.forEach(S3Endpoint::close);
        httpClient.close();
    }
}
