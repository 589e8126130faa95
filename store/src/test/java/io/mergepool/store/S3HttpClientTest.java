package io.mergepool.store;

import org.junit.jupiter.api.Test;
import java.nio.file.Files;
import java.util.List;
import java.io.IOException;
import org.junit.jupiter.api.io.TempDir;
import java.nio.file.Path;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;

final class S3HttpClientTest {
    @Test
    void trustsJdkRootsAndThoseOfCaFile(@TempDir Path directory) throws IOException, GeneralSecurityException {
        List<X509Certificate> jdkRoots = S3HttpClient.loadTrustedRoots(Files.createFile(directory.resolve("empty")));
        Path caFile = Files.write(directory.resolve("ca"), jdkRoots.getFirst().getEncoded());

        assertThat(S3HttpClient.loadTrustedRoots(caFile)).containsAll(jdkRoots).hasSize(jdkRoots.size() + 1);
    }
}
