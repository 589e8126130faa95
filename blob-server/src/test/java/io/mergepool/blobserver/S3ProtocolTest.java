package io.mergepool.blobserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import io.mergepool.blobserver.disk.Chunks;
import io.mergepool.blobserver.disk.DataDirectory;
import io.mergepool.blobserver.network.TransferBudget;
import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A single server against the SDK with its default settings, and against bad requests and flags. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
@SlowTest
final class S3ProtocolTest {
    private static final String BUCKET = TestCluster.BUCKET;

    private TestCluster cluster;
    private S3Client client;

    @BeforeAll
    void startServer(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1).startAll();
        client = createClient(TestCluster.SECRETS.s3AccessKey(), TestCluster.SECRETS.s3SecretKey());
    }

    @AfterAll
    void stopServer() throws IOException {
        client.close();
        cluster.close();
    }

    private S3Client createClient(String accessKey, String secretKey) {
        return createClient(cluster, accessKey, secretKey);
    }

    private static S3Client createClient(TestCluster cluster, String accessKey, String secretKey) {
        return S3Client.builder()
                .endpointOverride(URI.create(cluster.getEndpoint(0)))
                .region(Region.EU_WEST_1)
                .forcePathStyle(true)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)))
                .overrideConfiguration(override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build();
    }

    private static void assertErrorCode(String expectedCode, Runnable request) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        S3Exception.class,
                        error -> assertThat(error.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
    }

    private byte[] readRange(String key, String range) {
        return client.getObjectAsBytes(
                        request -> request.bucket(BUCKET).key(key).range(range))
                .asByteArray();
    }

    private String exchangeText(String request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(0))) {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, CRC32", "300000, CRC32", "300000, CRC32C", "300000, SHA1", "9000000, SHA256"})
    void acceptsSignedChunksWithTrailingChecksum(int length, String algorithm) {
        byte[] bytes = ObjectStoreContract.createBytes(length);
        client.putObject(
                request ->
                        request.bucket(BUCKET).key("chunked").checksumAlgorithm(ChecksumAlgorithm.fromValue(algorithm)),
                RequestBody.fromBytes(bytes));

        assertThat(Arrays.mismatch(readRange("chunked", null), bytes)).isEqualTo(-1);
        client.deleteObject(request -> request.bucket(BUCKET).key("chunked"));
        assertErrorCode("NoSuchKey", () -> readRange("chunked", null));
    }

    @Test
    void countsAbortedUploadsUntilTheirChunksAreWritten(@TempDir Path directory) throws IOException {
        CompletableFuture<Boolean> diskRecovery = new CompletableFuture<>();
        FakeDisk disk = new FakeDisk();
        try (TestCluster slowCluster = new TestCluster(directory, 1)) {
            slowCluster.fileOpenersByIndex.put(0, disk);
            slowCluster.startAll();
            ObjectStore store = slowCluster.createClient(Duration.ofSeconds(60), 0);
            store.put("first", ObjectStoreContract.encodeText("value")).join();
            disk.writeListener = diskRecovery::join;
            try (S3Client slowClient =
                    createClient(slowCluster, TestCluster.SECRETS.s3AccessKey(), TestCluster.SECRETS.s3SecretKey())) {
                assertThat(Stream.generate(() -> abortUpload(slowCluster, slowClient))
                                .limit(2L * TransferBudget.TOTAL_BYTES / Chunks.MAX_CHUNK_BYTES)
                                .anyMatch(error -> error instanceof S3Exception refusal
                                        && refusal.awsErrorDetails().errorCode().equals("SlowDown")))
                        .isTrue();
            } finally {
                diskRecovery.complete(true);
            }
            store.put("last", ByteBuffer.allocate(16 << 20)).join();
        }
    }

    /** The body ends within its second chunk, once the server has read the first: a reset discards unread bytes. */
    private static Throwable abortUpload(TestCluster cluster, S3Client client) {
        LongSupplier receivedBytes = () -> cluster.getMetric(0, "bytes", "direction", "write");
        long expectedBytes = receivedBytes.getAsLong() + 7L * Chunks.MAX_CHUNK_BYTES / 4;
        InputStream body = new ByteArrayInputStream(new byte[2 * Chunks.MAX_CHUNK_BYTES - 1]) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) {
                if (available() == 0) {
                    TestCluster.waitUntil("the server reads a chunk", () -> receivedBytes.getAsLong() >= expectedBytes);
                }
                return super.read(buffer, offset, length);
            }
        };
        return catchThrowable(() -> client.putObject(
                request -> request.bucket(BUCKET).key("aborted"), RequestBody.fromInputStream(body, 64 << 20)));
    }

    @Test
    void servesOpenAndSuffixRanges() {
        client.putObject(request -> request.bucket(BUCKET).key("range"), RequestBody.fromString("abcdef"));

        assertThat(readRange("range", "bytes=4-")).asString().isEqualTo("ef");
        assertThat(readRange("range", "bytes=-3")).asString().isEqualTo("def");
        assertThat(readRange("range", "bytes=4-99")).asString().isEqualTo("ef");
        assertThat(readRange("range", "bytes=4-1")).asString().isEqualTo("abcdef");
        assertErrorCode("InvalidRange", () -> readRange("range", "bytes=6-"));
    }

    @Test
    void listsAfterKeyWithPageLimit() {
        List.of("a", "b", "c")
                .forEach(name ->
                        client.putObject(request -> request.bucket(BUCKET).key("list/" + name), RequestBody.empty()));

        ListObjectsV2Response page = client.listObjectsV2(request ->
                request.bucket(BUCKET).prefix("list/").startAfter("list/a").maxKeys(1));
        assertThat(page.contents()).extracting(S3Object::key).containsExactly("list/b");
        assertThat(page.isTruncated()).isTrue();
    }

    @Test
    void rejectsWrongCredentials() throws IOException {
        try (S3Client wrongSecret = createClient(TestCluster.SECRETS.s3AccessKey(), "wrong");
                S3Client wrongAccessKey = createClient("wrong", TestCluster.SECRETS.s3SecretKey())) {
            assertErrorCode(
                    "SignatureDoesNotMatch",
                    () -> wrongSecret.putObject(
                            request -> request.bucket(BUCKET).key("denied"), RequestBody.fromString("x")));
            assertErrorCode(
                    "InvalidAccessKeyId", () -> wrongAccessKey.listObjectsV2(request -> request.bucket(BUCKET)));
        }
        assertThat(exchangeText("GET /mergepool/key HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 403");
        assertErrorCode("NoSuchKey", () -> readRange("denied", null));
    }

    @Test
    void closesConnectionAfterUnauthenticatedRequest() throws IOException {
        String request = "GET /mergepool/key HTTP/1.1\r\n";

        assertThat(exchangeText((request + "\r\n").repeat(5) + request + "Connection: close\r\n\r\n"))
                .containsOnlyOnce("HTTP/1.1 403");
    }

    @Test
    void rejectsMalformedRequests() throws IOException {
        assertThat(exchangeText("not HTTP\r\n\r\n")).startsWith("HTTP/1.1 400");
        assertThat(exchangeText("GET /mergepool/%zz HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .contains("InvalidURI");
        assertThat(exchangeText("GET /mergepool/key HTTP/1.1\r\nLong: " + "x".repeat(17_000) + "\r\n\r\n"))
                .startsWith("HTTP/1.1 400");
        assertErrorCode("KeyTooLongError", () -> readRange("é".repeat(513), null));
        assertErrorCode("NoSuchBucket", () -> client.listObjectsV2(request -> request.bucket("other")));
    }

    @Test
    void storesNothingWhenChecksumDiffers() {
        assertErrorCode(
                "BadDigest",
                () -> client.putObject(
                        request -> request.bucket(BUCKET).key("damaged").checksumCRC32C("AAAAAA=="),
                        RequestBody.fromBytes(new byte[3_000_000])));
        assertErrorCode("NoSuchKey", () -> readRange("damaged", null));
    }

    @Test
    void refusesUnsupportedOperationsInsteadOfMisreadingThem() {
        assertErrorCode(
                "NotImplemented",
                () -> client.uploadPart(
                        request ->
                                request.bucket(BUCKET).key("part").uploadId("1").partNumber(1),
                        RequestBody.fromString("x")));
        assertErrorCode(
                "NotImplemented",
                () -> client.copyObject(request -> request.sourceBucket(BUCKET)
                        .sourceKey("a")
                        .destinationBucket(BUCKET)
                        .destinationKey("b")));
        assertErrorCode(
                "NotImplemented",
                () -> client.listObjectsV2(request -> request.bucket(BUCKET).delimiter("/")));
        assertErrorCode(
                "NotImplemented",
                () -> client.putObject(
                        request -> request.bucket(BUCKET)
                                .key("encrypted")
                                .serverSideEncryption("aws:kms")
                                .ssekmsKeyId("alias/shop"),
                        RequestBody.fromString("x")));
    }

    @Test
    void refusesBodiesOfSingleServerWithoutRaftState(@TempDir Path directory) throws IOException {
        try (TestCluster singleCluster = new TestCluster(directory, 1).startAll()) {
            singleCluster
                    .createClient()
                    .put("key", ByteBuffer.allocate(300_000))
                    .join();
            singleCluster.stopAll();
            Path raftDirectory = singleCluster.getDataDirectory(0).resolve("raft");
            Path volume = Files.move(raftDirectory, directory.resolve("volume"));

            assertThatThrownBy(() -> singleCluster.startServer(0)).hasMessageContaining("the only index of the bodies");

            Files.delete(raftDirectory);
            Files.move(volume, raftDirectory);
            singleCluster.startAll();
        }
    }

    @Test
    void refusesDataDirectoryOfRunningOrOtherServer(@TempDir Path directory) throws IOException {
        assertThatThrownBy(() -> DataDirectory.open(parseFlags(cluster.getDataDirectory(0), "")))
                .hasMessageContaining("Another server uses");
        DataDirectory.open(parseFlags(directory, "")).close();
        assertThatThrownBy(() -> DataDirectory.open(parseFlags(directory, "--peer a=127.0.0.1:1 --peer b=127.0.0.1:2")))
                .hasMessageContaining("servers=a,b");
    }

    @ParameterizedTest
    @CsvSource({
        "--store-latency 20, needs --enable-fault-injection",
        "--replica-count 2, --replica-count=2",
        "--peer b=127.0.0.1:1, Expected a --peer for this server",
        "--peer a=127.0.0.1, Expected NAME=HOST:PORT"
    })
    void rejectsInvalidFlags(String flags, String expectedMessage) {
        assertThatThrownBy(() -> parseFlags(Path.of("unused"), flags)).hasMessageContaining(expectedMessage);
    }

    private static BlobServerConfig parseFlags(Path dataDirectory, String flags) {
        List<String> arguments =
                new ArrayList<>(List.of("--name=a", "--secrets-file=unused", "--data-directory=" + dataDirectory));
        arguments.addAll(Splitter.on(' ').omitEmptyStrings().splitToList(flags));
        return CommandLine.populateCommand(new BlobServerCommand(), arguments.toArray(String[]::new))
                .createConfig();
    }
}
