package io.mergepool.blobserver;

import io.mergepool.store.ObjectStore;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
final class BlobServiceContractTest extends ObjectStoreContract {
    private TestCluster cluster;
    private ObjectStore store;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 3).startAll();
        store = cluster.createClient();
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Override
    ObjectStore getStore() {
        return store;
    }

    @Override
    long getRetransmissionCount() {
        return cluster.getClientRetryCount();
    }
}
