package io.mergepool.client;

import com.google.common.base.Throwables;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.VerificationRequest;
import io.mergepool.protocol.VerificationResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Verifies a table with one call per shard, so that no timeout limits its size. Each owner has one call at a time. */
final class TableVerifier {
    /** Covers the reads of a shard's files, and the hour that a node waits for the shard's owner. */
    private static final Duration SHARD_TIMEOUT = Duration.ofHours(2);

    private static final Executor EXECUTOR = Thread::startVirtualThread;

    private final MergepoolClient client;
    private final TableReference table;

    TableVerifier(MergepoolClient client, TableReference table) {
        this.client = client;
        this.table = table;
    }

    VerificationResult verifyShards() {
        List<CompletableFuture<VerificationResult>> results = new ArrayList<>();
        Map<String, CompletableFuture<?>> lastResultsByOwner = new HashMap<>();
        for (ManifestSummary manifest : client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table)
                .getManifestsList()) {
            CompletableFuture<VerificationResult> result = lastResultsByOwner
                    .getOrDefault(manifest.getOwnerName(), CompletableFuture.completedFuture(null))
                    .thenApplyAsync(_ -> verifyShard(manifest.getShardIndex()), EXECUTOR);
            lastResultsByOwner.put(manifest.getOwnerName(), result);
            results.add(result);
        }
        try {
            return results.stream()
                    .map(CompletableFuture::join)
                    .reduce(VerificationResult.getDefaultInstance(), TableVerifier::addResults);
        } catch (CompletionException e) {
            results.forEach(result -> result.cancel(false));
            Throwables.throwIfUnchecked(e.getCause() == null ? e : e.getCause());
            throw e;
        }
    }

    private VerificationResult verifyShard(int shardIndex) {
        return client.withResponseTimeout(SHARD_TIMEOUT)
                .callAdmin(
                        AdminServiceGrpc.getVerifyShardMethod(),
                        VerificationRequest.newBuilder()
                                .setTable(table)
                                .setShardIndex(shardIndex)
                                .build());
    }

    private static VerificationResult addResults(VerificationResult first, VerificationResult second) {
        return first.toBuilder()
                .setFileCount(first.getFileCount() + second.getFileCount())
                .setSizeBytes(first.getSizeBytes() + second.getSizeBytes())
                .addAllProblems(second.getProblemsList())
                .build();
    }
}
