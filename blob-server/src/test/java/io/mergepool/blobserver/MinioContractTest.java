package io.mergepool.blobserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.testsupport.SlowTest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** Checks the S3 client against an independent server. Needs {@code minio} on the PATH, as bin/test arranges. */
@EnabledIf("isMinioInstalled")
@SlowTest
final class MinioContractTest extends ObjectStoreContract {
    private Process minio;
    private S3ObjectStore store;

    static boolean isMinioInstalled() {
        return Splitter.on(File.pathSeparator)
                .splitToStream(System.getenv("PATH"))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "minio")));
    }

    @BeforeAll
    void startMinio(@TempDir Path directory) throws IOException {
        Files.createDirectories(directory.resolve("data").resolve(TestCluster.BUCKET));
        List<Integer> ports = TestCluster.findFreePorts(2);
        String address = "127.0.0.1:" + ports.getFirst();
        ProcessBuilder builder = new ProcessBuilder(
                        "minio",
                        "server",
                        "--quiet",
                        "--certs-dir",
                        "certificates",
                        "--address",
                        address,
                        "--console-address",
                        "127.0.0.1:" + ports.getLast(),
                        "data")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER", TestCluster.SECRETS.s3AccessKey(),
                        "MINIO_ROOT_PASSWORD", TestCluster.SECRETS.s3SecretKey(),
                        "MINIO_UPDATE", "off",
                        "MINIO_BROWSER", "off",
                        "MINIO_CI_CD", "on"));
        minio = builder.start();
        store = TestCluster.createClient(
                List.of("http://" + address), Duration.ofSeconds(30), new SimpleMeterRegistry());
        TestCluster.waitUntil(
                "MinIO lists the bucket",
                () -> store.list("").handle((_, error) -> error == null).join());
    }

    @AfterAll
    void stopMinio() throws InterruptedException {
        if (minio != null) {
            minio.destroyForcibly().waitFor();
            store.close();
        }
    }

    @Override
    ObjectStore getStore() {
        return store;
    }

    /** MinIO 2025-01-20 deviates from S3: it ignores If-Match on a missing key. This test notices if that changes. */
    @Test
    @Override
    void failsIfMatchOnMissingKey() {
        assertThat(putIfMatchAfterDelete()).isPresent();
    }
}
