package io.mergepool.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.testsupport.SlowTest;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@SlowTest
final class PartitionProxyTest {
    @Test
    @Timeout(60)
    void holdsOneDirectionUntilThePartitionEnds() throws Exception {
        ProcessStatus self = new ProcessStatus(
                Role.EXECUTOR, "sender", ProcessHandle.current().pid(), Path.of(""), Path.of(""), null, null);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddresses.forString(PartitionProxy.SERVER_HOST));
                PartitionProxy proxy = new PartitionProxy(() -> List.of(self))) {
            proxy.forwardPort("receiver", listener.getLocalPort());
            try (Socket client =
                            new Socket(InetAddresses.forString(PartitionProxy.PROXY_HOST), listener.getLocalPort());
                    Socket server = listener.accept()) {
                proxy.runPartitioned(
                        (sender, receiver) -> sender.equals("sender") && receiver.equals("receiver"), () -> {
                            client.getOutputStream().write(1);
                            server.getOutputStream().write(2);
                            assertThat(client.getInputStream().read()).isEqualTo(2);
                            while (proxy.getHeldTransferCount() == 0) {
                                Thread.sleep(10);
                            }
                            assertThat(server.getInputStream().available()).isZero();
                        });

                assertThat(server.getInputStream().read()).isEqualTo(1);
            }
        }
    }
}
