package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.TenantList;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantToken;
import io.mergepool.protocol.TenantUpdate;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenantChangesTest {
    /** Ignores token_hash, as a node of release 0.2.0 does. */
    private static final class EarlierAdminService extends AdminServiceGrpc.AdminServiceImplBase {
        @Override
        public void listTenants(Empty request, StreamObserver<TenantList> responses) {
            sendResponse(responses, TenantList.getDefaultInstance());
        }

        @Override
        public void createTenant(TenantUpdate request, StreamObserver<TenantToken> responses) {
            sendResponse(responses, TenantToken.newBuilder().setToken("created").build());
        }

        @Override
        public void rotateToken(TenantReference request, StreamObserver<TenantToken> responses) {
            sendResponse(responses, TenantToken.newBuilder().setToken("rotated").build());
        }

        private static <T> void sendResponse(StreamObserver<T> responses, T response) {
            responses.onNext(response);
            responses.onCompleted();
        }
    }

    @Test
    void returnsTokenThatNodeOfEarlierReleaseHasGenerated() throws IOException {
        Server server = GrpcServers.createBuilder(new ListenerOptions(), TlsSettings.DISABLED)
                .addService(new EarlierAdminService())
                .build()
                .start();
        try (MergepoolClient admin =
                MergepoolClient.connect(List.of("127.0.0.1:" + server.getPort()), "admin", TlsSettings.DISABLED)) {
            TenantChanges changes = new TenantChanges(admin);

            assertThat(changes.createTenant(TenantUpdate.getDefaultInstance())).isEqualTo("created");
            assertThat(changes.rotateToken("shop")).isEqualTo("rotated");
        } finally {
            server.shutdownNow();
        }
    }
}
