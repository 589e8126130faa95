package io.mergepool.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class S3HttpClientTest {
    @Test
    void trustsJdkRootsAndThoseOfCaFile(@TempDir Path directory) throws IOException, GeneralSecurityException {
        List<X509Certificate> jdkRoots = S3HttpClient.loadTrustedRoots(Files.createFile(directory.resolve("empty")));
        Path caFile = Files.write(directory.resolve("ca"), jdkRoots.getFirst().getEncoded());

        assertThat(S3HttpClient.loadTrustedRoots(caFile)).containsAll(jdkRoots).hasSize(jdkRoots.size() + 1);
    }
}
