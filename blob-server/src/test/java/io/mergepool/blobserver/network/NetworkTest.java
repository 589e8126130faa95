package io.mergepool.blobserver.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.mergepool.common.TlsSettings;
import io.netty.channel.ChannelFuture;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class NetworkTest {
    @Test
    void eventLoopRunsDuringHostLookup() throws Exception {
        CompletableFuture<String> requestedHost = new CompletableFuture<>();
        CompletableFuture<InetAddress[]> addresses = new CompletableFuture<>();
        try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Network network = new Network(TlsSettings.DISABLED, 10, host -> {
                    requestedHost.complete(host);
                    return addresses.join();
                })) {
            ChannelFuture connecting =
                    network.connect(HostAndPort.fromParts("localhost", listener.getLocalPort()), false, _ -> {});
            try {
                assertThat(requestedHost.get(30, TimeUnit.SECONDS)).isEqualTo("localhost");
                assertThat(connecting
                                .channel()
                                .eventLoop()
                                .submit(connecting::isDone)
                                .get(30, TimeUnit.SECONDS))
                        .isFalse();
            } finally {
                addresses.complete(new InetAddress[] {listener.getInetAddress()});
            }

            assertThat(connecting.await().isSuccess()).isTrue();
        }
    }
}
