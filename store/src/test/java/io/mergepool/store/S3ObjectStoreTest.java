package io.mergepool.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.StoreLocation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.profiles.ProfileFile;

/** The client against scripted servers that answer as Amazon S3 is documented to in its rare cases. */
@Timeout(60)
final class S3ObjectStoreTest {
    private record ReceivedRequest(String query, Headers headers, String body) {}

    private static final ByteBuffer BODY = ByteBuffer.wrap("body".getBytes(StandardCharsets.UTF_8));

    private static final String TEMPORARY_CREDENTIALS =
            "<Credentials><AccessKeyId>temporary-key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>"
                    + "<SessionToken>temporary-token</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration></Credentials>";

    private final Queue<HttpHandler> responses = new ConcurrentLinkedQueue<>();
    private final List<ReceivedRequest> requests = new CopyOnWriteArrayList<>();
    private final CountDownLatch testEnded = new CountDownLatch(1);
    private final List<HttpServer> servers = new ArrayList<>();
    private String scriptedEndpoint;
    private S3ObjectStore store;

    @BeforeEach
    void connectToScriptedServer() throws IOException {
        scriptedEndpoint = startServer(exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            requests.add(new ReceivedRequest(exchange.getRequestURI().getQuery(), exchange.getRequestHeaders(), body));
            responses.remove().handle(exchange);
        });
        store = createStore(List.of(scriptedEndpoint));
    }

    @AfterEach
    void stopServers() {
        testEnded.countDown();
        store.close();
        servers.forEach(server -> server.stop(0));
    }

    private String startServer(HttpHandler handler) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 200, "/", handler);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static S3ObjectStore createStore(List<String> endpoints) {
        StoreLocation location = new StoreOptions()
                .getLocation().toBuilder().addAllEndpoints(endpoints).build();
        return new S3ObjectStore(location, Secrets.generate(), TlsSettings.DISABLED, new SimpleMeterRegistry());
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().set("ETag", "\"etag\"");
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        }
    }

    private void addResponse(int status, String body) {
        responses.add(exchange -> sendResponse(exchange, status, body));
    }

    private void addError(int status, String code) {
        addResponse(status, "<Error><Code>" + code + "</Code><Message>scripted</Message></Error>");
    }

    @Test
    void sendsSecondTransmissionOfConditionalWriteToAnotherServer() throws IOException {
        List<Integer> ports = new CopyOnWriteArrayList<>();
        CountDownLatch arrivals = new CountDownLatch(2);
        HttpHandler handler = exchange -> {
            if (exchange.getRequestMethod().equals("PUT")) {
                ports.add(exchange.getLocalAddress().getPort());
                arrivals.countDown();
                Uninterruptibles.awaitUninterruptibly(arrivals);
            }
            sendResponse(exchange, 200, "");
        };
        try (S3ObjectStore replicated = createStore(List.of(startServer(handler), startServer(handler)))) {
            CompletableFuture<?> firstWrite = replicated.putIfAbsent("key", BODY);
            CompletableFuture.allOf(firstWrite, replicated.putIfAbsent("key", BODY))
                    .join();
        }

        assertThat(Set.copyOf(ports)).hasSize(2);
    }

    private static void assertFails(CompletableFuture<?> request, ErrorCode expectedCode) {
        assertThatThrownBy(request::join).matches(error -> MergepoolException.hasCode(error, expectedCode));
    }

    @Test
    void retriesConflictAndThrottlingWithSameConditionAndBody() {
        addError(409, "ConditionalRequestConflict");
        addError(503, "SlowDown");
        addError(400, "RequestTimeout");
        addResponse(200, "");

        assertThat(store.putIfAbsent("key", BODY).join()).contains("\"etag\"");
        assertThat(requests).hasSize(4).allSatisfy(request -> {
            assertThat(request.body()).isEqualTo("body");
            assertThat(request.headers().getFirst("If-None-Match")).isEqualTo("*");
            assertThat(request.headers().getFirst("x-amz-content-sha256")).isEqualTo("UNSIGNED-PAYLOAD");
            assertThat(request.headers().getFirst("Authorization")).contains("x-amz-checksum-crc32c");
        });
    }

    @Test
    void takesLostBodyForDamageAndNotForThrottling() throws IOException {
        String endpoint = startServer(exchange -> {
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().set("Content-Length", "4");
                exchange.getResponseHeaders().set("x-amz-checksum-crc32c", "AAAAAA==");
                sendResponse(exchange, 200, "");
            } else {
                sendResponse(exchange, 503, "<Error><Code>ObjectDamaged</Code></Error>");
            }
        });
        try (ThreadEventLoop loop = new ThreadEventLoop("store", Throwable::printStackTrace);
                S3ObjectStore damagedStore = createStore(List.of(endpoint));
                RetryingStore retryingStore = new RetryingStore(damagedStore, loop, new SplittableRandom(1))) {
            ObjectStore.StoredObject object = CompletableFuture.completedFuture("key")
                    .thenComposeAsync(retryingStore::getUnlessUnreadable, loop)
                    .join()
                    .orElseThrow();

            assertThat(object.body()).isEmpty();
            assertThat(RetryingStore.isUnreadable(object)).isFalse();
            assertThat(retryingStore.isThrottled()).isFalse();
        }
    }

    @Test
    void reportsTimeOfLatestResponse() {
        assertThat(store.getHealth().findStoreTime()).isEmpty();
        Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        addResponse(200, "");

        store.putIfAbsent("key", BODY).join();

        assertThat(store.getHealth().findStoreTime().orElseThrow()).isBetween(start, Instant.now());
    }

    @Test
    void retriesTransientErrorsWithStatusBelow500() {
        long startNanos = System.nanoTime();
        addError(400, "ThrottlingException");
        addError(400, "KMS.ThrottlingException");
        addError(400, "TokenRefreshRequired");
        addError(307, "TemporaryRedirect");
        addResponse(200, "");
        assertThat(store.putIfAbsent("key", BODY).join()).isPresent();
        assertThat(store.getHealth().isThrottled(startNanos)).isTrue();

        addResponse(400, "");
        addResponse(404, "");
        assertThat(store.getAttributes("key").join()).isEmpty();
    }

    @Test
    void failsOverFromServerWithWrongClock() throws IOException {
        String skewedEndpoint = startServer(
                exchange -> sendResponse(exchange, 403, "<Error><Code>RequestTimeTooSkewed</Code></Error>"));
        String healthyEndpoint = startServer(exchange -> sendResponse(exchange, 200, ""));

        try (S3ObjectStore replicatedStore = createStore(List.of(skewedEndpoint, healthyEndpoint))) {
            for (int index = 0; index < 20; index++) {
                assertThat(replicatedStore.putIfAbsent("key-" + index, BODY).join())
                        .contains("\"etag\"");
            }
        }
    }

    @Test
    void reportsRefusedReadOfQueryAsUnavailable() {
        StoreLocation location = new StoreOptions()
                .getLocation().toBuilder().addEndpoints(scriptedEndpoint).build();
        try (S3ObjectStore queryStore = S3ObjectStore.createForQueries(
                location, Secrets.generate(), TlsSettings.DISABLED, new SimpleMeterRegistry())) {
            addError(403, "AccessDenied");
            assertThatThrownBy(queryStore.getRange("key", 0, 4)::join)
                    .hasMessageContaining("AccessDenied")
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
            addError(404, "NoSuchBucket");
            assertFails(queryStore.getRange("key", 0, 4), ErrorCode.UNAVAILABLE);
            addError(404, "NoSuchKey");
            assertFails(queryStore.getRange("key", 0, 4), ErrorCode.NOT_FOUND);
            addError(416, "InvalidRange");
            assertFails(queryStore.getRange("key", 8, 4), ErrorCode.INVALID_ARGUMENT);
        }
    }

    @Test
    void reportsUnknownOutcomeWhenRejectionFollowsFailedAttempt() {
        addError(403, "AccessDenied");
        assertFails(store.putIfAbsent("key", BODY), ErrorCode.PERMISSION_DENIED);

        addError(500, "InternalError");
        addError(403, "AccessDenied");
        assertFails(store.putIfAbsent("key", BODY), ErrorCode.UNAVAILABLE);
    }

    @Test
    void doesNotMistakeMissingBucketForMissingKey() {
        addError(404, "NoSuchBucket");
        assertFails(store.get("key"), ErrorCode.INVALID_ARGUMENT);
        addError(404, "NoSuchBucket");
        assertFails(store.putIfMatch("key", BODY, "etag"), ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void retriesCorruptAndTruncatedBodies() {
        for (String body : List.of("bodY", "bo", "body")) {
            responses.add(exchange -> {
                exchange.getResponseHeaders()
                        .set("x-amz-checksum-crc32c", ObjectChecksums.formatHeader(ObjectChecksums.compute(BODY)));
                exchange.getResponseHeaders().set("ETag", "\"etag\"");
                exchange.sendResponseHeaders(200, BODY.remaining());
                exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
                exchange.getResponseBody().close();
            });
        }

        assertThat(store.get("key").join().orElseThrow().body()).asString().isEqualTo("body");
    }

    @Test
    void requestsNoMd5TrailerForRange() {
        addResponse(206, "od");

        assertThat(store.getRange("key", 1, 2).join()).asString().isEqualTo("od");
        assertThat(requests.getFirst().headers().getFirst("x-amz-te")).isNull();
    }

    @Test
    void continuesListingAfterEmptyPage() {
        addResponse(
                200,
                "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>");
        addResponse(
                200,
                "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>false</IsTruncated>"
                        + "<Contents><Key>a+b%2B</Key><Size>3</Size></Contents></ListBucketResult>");

        assertThat(store.list("a").join()).containsExactly(new ObjectStore.ObjectSummary("a b+", 3));
        assertThat(requests.getLast().query()).contains("continuation-token=next");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<ListBucketResult/>",
                "<html><body>OK</body></html>",
                "<ListBucketResult><IsTruncated>true</IsTruncated><Contents><Key>a</Key><Size>3</Size></Contents></ListBucketResult>"
            })
    void repeatsListingAfterIncompletePage(String body) {
        addResponse(200, body);
        addResponse(
                200,
                "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key><Size>3</Size></Contents></ListBucketResult>");

        assertThat(store.list("a").join()).containsExactly(new ObjectStore.ObjectSummary("a", 3));
    }

    @Test
    void repeatsOnlyFailedKeysOfBatchDelete() {
        addResponse(200, "<DeleteResult><Error><Key>second</Key><Code>InternalError</Code></Error></DeleteResult>");
        addResponse(200, "<DeleteResult/>");
        store.delete(List.of("first", "second")).join();
        assertThat(requests.getLast().body()).contains("second").doesNotContain("first");

        addResponse(200, "<DeleteResult><Error><Key>first</Key><Code>AccessDenied</Code></Error></DeleteResult>");
        assertFails(store.delete(List.of("first")), ErrorCode.PERMISSION_DENIED);
    }

    @Test
    void failsOverFromStoppedAndSilentServers() throws IOException {
        String stopped = startServer(HttpExchange::close);
        servers.getLast().stop(0);
        String silent = startServer(_ -> Uninterruptibles.awaitUninterruptibly(testEnded));
        String healthy = startServer(exchange -> sendResponse(exchange, 200, ""));
        // Larger than the socket buffers, so that the write blocks and no socket timeout could end it.
        ByteBuffer largeBody = ByteBuffer.allocate(16 << 20);

        try (S3ObjectStore failoverStore = createStore(List.of(stopped, silent, healthy))) {
            List<CompletableFuture<Optional<String>>> writes = IntStream.range(0, 9)
                    .mapToObj(index -> failoverStore.putIfAbsent("key" + index, largeBody))
                    .toList();
            assertThat(writes).allSatisfy(write -> assertThat(write.join()).isPresent());
        }
    }

    @Test
    void completesConditionalWriteWhileTransfersOccupyTheirThreads() throws IOException {
        String endpoint = startServer(exchange -> {
            if (!exchange.getRequestHeaders().containsKey("If-None-Match")) {
                Uninterruptibles.awaitUninterruptibly(testEnded);
            }
            sendResponse(exchange, 200, "");
        });
        try (S3ObjectStore busyStore = createStore(List.of(endpoint))) {
            List<CompletableFuture<Void>> transfers = IntStream.range(0, 300)
                    .mapToObj(index -> busyStore.put("file" + index, BODY))
                    .toList();

            assertThat(busyStore.putIfAbsent("wal", BODY).join()).isPresent();
            assertThat(transfers).noneMatch(CompletableFuture::isDone);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "sales, https://sales.s3.eu-west-1.amazonaws.com/",
        "sales--euw1-az1--x-s3, https://sales--euw1-az1--x-s3.s3express-euw1-az1.eu-west-1.amazonaws.com/"
    })
    void addressesAmazonS3ByVirtualHostOverTls(String bucket, String expectedUri) {
        StoreLocation location = StoreLocation.newBuilder()
                .setRegion("eu-west-1")
                .setBucket(bucket)
                .build();
        // No request is sent.
        try (S3Endpoints endpoints =
                new S3Endpoints(location, Secrets.generate(), TlsSettings.DISABLED, 1, new StoreHealth())) {
            assertThat(endpoints
                            .rankEndpoints("key", 0, false)
                            .getFirst()
                            .getObjectClient()
                            .getBucketUri())
                    .hasToString(expectedUri);
        }
    }

    @Test
    void repeatsUploadThatStallsOnSingleEndpoint() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        String endpoint = startServer(exchange -> {
            if (requestCount.incrementAndGet() == 1) {
                Uninterruptibles.awaitUninterruptibly(testEnded);
            }
            sendResponse(exchange, 200, "");
        });
        try (S3ObjectStore stalledStore = createStore(List.of(endpoint))) {
            stalledStore.put("file", ByteBuffer.allocate(16 << 20)).join();
        }

        assertThat(requestCount).hasValue(2);
    }

    @Test
    void computesChecksumOfObjectThatHasNone() {
        responses.add(exchange -> {
            exchange.getResponseHeaders().set("Content-Length", "4");
            sendResponse(exchange, 200, "");
        });
        addResponse(200, "body");

        assertThat(store.withoutRetries().getAttributes("key").join())
                .contains(new ObjectStore.ObjectAttributes(4, ObjectChecksums.compute(BODY), "\"etag\""));
    }

    @Test
    void signsRequestsToDirectoryBucketWithOneSession() {
        addResponse(200, "<CreateSessionResult>" + TEMPORARY_CREDENTIALS + "</CreateSessionResult>");
        addResponse(200, "");
        addResponse(200, "");
        StoreLocation location = new StoreOptions()
                .getLocation().toBuilder()
                        .setBucket("sales--use1-az4--x-s3")
                        .addEndpoints(scriptedEndpoint)
                        .build();

        try (S3ObjectStore express =
                new S3ObjectStore(location, Secrets.generate(), TlsSettings.DISABLED, new SimpleMeterRegistry())) {
            express.putIfAbsent("first", BODY).join();
            express.putIfAbsent("second", BODY).join();
        }

        assertThat(requests).hasSize(3);
        assertThat(requests.getFirst().query()).isEqualTo("session");
        assertThat(requests.getLast().headers().getFirst("x-amz-s3session-token"))
                .isEqualTo("temporary-token");
        assertThat(requests.getLast().headers().getFirst("Authorization"))
                .contains("Credential=temporary-key/", "/us-east-1/s3express/", "x-amz-s3session-token");
    }

    @Test
    void assumesRoleWithWebIdentity(@TempDir Path directory) throws IOException {
        addResponse(
                200,
                "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult>" + TEMPORARY_CREDENTIALS
                        + "</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>");
        System.setProperty("aws.endpointUrlSts", scriptedEndpoint);
        System.setProperty("aws.region", "us-east-1");
        // The member of the default chain that needs the sts module. The whole chain could contact a metadata service.
        try (WebIdentityTokenFileCredentialsProvider provider = WebIdentityTokenFileCredentialsProvider.builder()
                .roleArn("arn:aws:iam::123456789012:role/mergepool")
                .webIdentityTokenFile(Files.writeString(directory.resolve("token"), "identity-token"))
                .build()) {
            assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("temporary-key");
        } finally {
            System.clearProperty("aws.endpointUrlSts");
            System.clearProperty("aws.region");
        }
    }

    @Test
    void refreshesTokenAndGetsCredentialsOfSingleSignOnProfile() throws Exception {
        addResponse(200, "{\"accessToken\": \"new-token\", \"expiresIn\": 3600}");
        addResponse(200, """
                {"roleCredentials": {"accessKeyId": "temporary-key", "secretAccessKey": "secret",
                  "sessionToken": "temporary-token", "expiration": 4102444800000}}
                """);
        Path cacheDirectory = Files.createDirectories(Path.of("target/test-home/.aws/sso/cache"));
        byte[] sessionHash = MessageDigest.getInstance("SHA-1").digest("shop".getBytes(StandardCharsets.UTF_8));
        Files.writeString(cacheDirectory.resolve(HexFormat.of().formatHex(sessionHash) + ".json"), """
                {"accessToken": "old-token", "expiresAt": "2020-01-01T00:00:00Z", "refreshToken": "refresh-token",
                  "clientId": "client", "clientSecret": "secret", "registrationExpiresAt": "2100-01-01T00:00:00Z",
                  "region": "us-east-1", "startUrl": "%s"}
                """.formatted(
                        scriptedEndpoint));
        ProfileFile profiles = ProfileFile.builder()
                .type(ProfileFile.Type.CONFIGURATION)
                .content("""
                [profile warehouse]
                sso_session = shop
                sso_account_id = 123456789012
                sso_role_name = mergepool
                [sso-session shop]
                sso_region = us-east-1
                sso_start_url = %s
                """.formatted(scriptedEndpoint))
                .build();
        List<String> endpointProperties = List.of("aws.endpointUrlSso", "aws.endpointUrlSsoOidc");
        endpointProperties.forEach(name -> System.setProperty(name, scriptedEndpoint));
        try (ProfileCredentialsProvider provider = ProfileCredentialsProvider.builder()
                .profileFile(profiles)
                .profileName("warehouse")
                .build()) {
            assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("temporary-key");
        } finally {
            endpointProperties.forEach(System::clearProperty);
        }
        assertThat(requests.getLast().headers().getFirst("x-amz-sso_bearer_token"))
                .isEqualTo("new-token");
    }

    private static StoreLocation parseLocation(String... arguments) {
        return CommandLine.populateCommand(new StoreOptions(), arguments).getLocation();
    }

    @Test
    void signsKmsHeadersOfEveryWriteAndOmitsThemFromReads() {
        String keyId = "arn:aws:kms:us-east-1:123456789012:key/1234abcd";
        IntStream.range(0, 5).forEach(_ -> addResponse(200, "body"));
        StoreLocation location = parseLocation("--store-endpoint", scriptedEndpoint, "--store-kms-key-id", keyId);

        try (S3ObjectStore encrypted =
                new S3ObjectStore(location, Secrets.generate(), TlsSettings.DISABLED, new SimpleMeterRegistry())) {
            encrypted.put("key", BODY).join();
            encrypted.putIfAbsent("key", BODY).join();
            encrypted.putIfMatch("key", BODY, "etag").join();
            encrypted.get("key").join();
        }
        store.put("key", BODY).join();

        assertThat(requests.subList(0, 3)).extracting(ReceivedRequest::headers).allSatisfy(headers -> {
            assertThat(headers.getFirst("x-amz-server-side-encryption")).isEqualTo("aws:kms");
            assertThat(headers.getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
                    .isEqualTo(keyId);
            assertThat(headers.getFirst("Authorization"))
                    .contains("x-amz-server-side-encryption;x-amz-server-side-encryption-aws-kms-key-id");
        });
        assertThat(requests.subList(3, 5))
                .noneMatch(request -> request.headers().containsKey("x-amz-server-side-encryption"));
    }

    @Test
    void rejectsKmsKeyIdWithWhitespace() {
        assertThatThrownBy(() -> parseLocation("--store-kms-key-id", "alias/shop\n"))
                .hasMessageContaining("--store-kms-key-id=alias/shop");
    }

    @Test
    void rejectsEndpointWithoutScheme() {
        assertThatThrownBy(() -> createStore(List.of("127.0.0.1:9000")))
                .hasMessageContaining("--store-endpoint=127.0.0.1:9000");
    }
}
