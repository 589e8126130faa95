package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.DURATION;

import io.mergepool.client.MergepoolClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class ConnectionOptionsTest {
    @Test
    void tenantWaitsForAnyQueryTimeoutOfNode(@TempDir Path directory) throws IOException {
        // Only its owner can read such a file.
        Path tokenFile = Files.writeString(Files.createTempFile(directory, "token", ""), "token");
        ConnectionOptions options = CommandLine.populateCommand(
                new ConnectionOptions(), "--address=127.0.0.1:1", "--token-file=" + tokenFile);

        try (MergepoolClient client = options.connectAsTenant(null)) {
            assertThat(client)
                    .extracting("responseTimeout", DURATION)
                    .isGreaterThan(Duration.ofSeconds(Integer.MAX_VALUE));
        }
    }
}
