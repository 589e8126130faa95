package io.mergepool.node;

import com.google.common.hash.Hashing;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.RetryingStore;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Identifies a bucket to the pool. Its name does not, because two stores can have buckets of one name. */
record DeploymentIdLoader(RetryingStore store, String bucketName) {
    /** Creates the id's object if it is missing. Any content is valid, and {@code bucketName} distinguishes a copy of it. */
    CompletableFuture<String> loadId() {
        String key = BucketLayout.getDeploymentIdKey();
        return store.get(key)
                .thenCompose(object -> object.isPresent()
                        ? CompletableFuture.completedFuture(bucketName + "/"
                                + Hashing.farmHashFingerprint64()
                                        .hashBytes(object.get().body()))
                        : store.writeConditionally(
                                        key, UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8), null)
                                .thenCompose(_ -> loadId()));
    }
}
