package io.mergepool.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DnsCacheTest {
    /** Runs in a JVM of its own, because a JVM reads the TTL once. */
    static final class Lookups {
        private Lookups() {}

        public static void main(String[] arguments) throws Exception {
            DnsCache.shortenTtl();
            for (String address : arguments) {
                Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), address + " peer.test\n");
                System.out.println(InetAddress.getByName("peer.test").getHostAddress());
                Thread.sleep(1100);
            }
        }
    }

    @Test
    void resolvesNameAgainAfterOneSecond(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                        "--class-path=" + System.getProperty("java.class.path"),
                        Lookups.class.getName(),
                        "127.0.0.2",
                        "127.0.0.3")
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("127.0.0.2", "127.0.0.3");
    }
}
