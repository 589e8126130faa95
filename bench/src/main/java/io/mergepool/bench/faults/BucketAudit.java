package io.mergepool.bench.faults;

import com.google.common.collect.Streams;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.mergepool.bench.run.Failures;
import io.mergepool.bench.run.RunContext;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.IndexCheckpoint;
import io.mergepool.protocol.LedgerRun;
import io.mergepool.protocol.LogCheckpoint;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantLedger;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.S3ObjectStore;
import io.mergepool.store.StoreOptions;
import io.mergepool.store.StoredMessages;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that a drained cluster's bucket holds intact live files, metadata and fences, and nothing else. */
public final class BucketAudit {
    private static final double COLLECTION_TIMEOUT_SECONDS = 90;

    private BucketAudit() {}

    /** Returns a new client of the bucket. */
    public static S3ObjectStore openBucket(LocalCluster cluster) {
        StoreLocation location = new StoreOptions()
                .getLocation().toBuilder()
                        .addAllEndpoints(cluster.listStoreEndpoints())
                        .build();
        return new S3ObjectStore(
                location, cluster.getSecrets(), cluster.getConfiguration().tls(), new SimpleMeterRegistry());
    }

    static void auditBucket(RunContext context, LocalCluster cluster) throws InterruptedException {
        double deadlineSeconds = context.clock().getSeconds() + COLLECTION_TIMEOUT_SECONDS;
        try (S3ObjectStore store = openBucket(cluster)) {
            List<String> garbage = listGarbage(context, store);
            while (!garbage.isEmpty() && context.clock().getSeconds() < deadlineSeconds) {
                context.sleepFor(1);
                garbage = listGarbage(context, store);
            }
            if (!garbage.isEmpty()) {
                context.failures()
                        .addFailure(
                                Failures.Kind.BUCKET_AUDIT,
                                "garbage",
                                "%d objects were not collected within %.0f s of the drain, such as %s"
                                        .formatted(
                                                garbage.size(),
                                                COLLECTION_TIMEOUT_SECONDS,
                                                garbage.stream().limit(5).toList()));
            }
        }
        for (TableReference table : context.generator().listTables()) {
            context.cluster()
                    .getAdminClient()
                    .verifyTable(table)
                    .getProblemsList()
                    .forEach(problem -> context.failures().addFailure(Failures.Kind.BUCKET_AUDIT, problem, problem));
        }
    }

    private static List<String> listGarbage(RunContext context, ObjectStore store) {
        MergepoolClient client = context.cluster().getAdminClient();
        Set<String> liveNames = context.generator().listTables().stream()
                .flatMap(table ->
                        client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table).getManifestsList().stream())
                .flatMap(manifest -> Streams.concat(
                        manifest.getFilesList().stream().map(FileMetadata::getName),
                        Stream.of(manifest.getVisibility().getName()),
                        manifest.getLedgerRunsList().stream().map(FileMetadata::getName)))
                .collect(Collectors.toSet());
        return store.list("").join().stream()
                .filter(object -> object.key().contains("/wal/")
                        ? object.sizeBytes() != StoredMessages.FENCE_BYTES && !isStreamState(store, object.key())
                        : object.key().contains("/files/") && !liveNames.contains(object.key()))
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }

    /** An idle log stream keeps its record, one checkpoint without rows in the record's start slot and its copy, its index and its catalog parts. */
    private static boolean isStreamState(ObjectStore store, String key) {
        if (key.contains("/index/")) {
            return listIndexNames(store, key.substring(0, key.lastIndexOf("index/")))
                    .contains(key.replaceFirst("\\.copy$", ""));
        }
        if (key.contains("/catalog/")) {
            return readFirstCheckpoint(store, key.substring(0, key.lastIndexOf("catalog/")))
                    .flatMap(checkpoint -> checkpoint.getCatalog().getPartsList().stream())
                    .anyMatch(part -> part.getKey().equals(key.replaceFirst("\\.copy$", "")));
        }
        String recordKey = key.replaceFirst("/(slots|copies)/[^/]*$", "/leader");
        if (recordKey.equals(key)) {
            return key.matches(".*/leader(\\.copy)?");
        }
        boolean isStartSlot = readMessage(store, recordKey, StreamRecord.parser())
                .filter(stream -> key.endsWith(HexFormat.of().toHexDigits(stream.getStartSlot())))
                .isPresent();
        return isStartSlot
                && readMessage(store, key.replaceFirst("/copies/(?=[^/]*$)", "/slots/"), LogSlot.parser())
                        .map(slot -> slot.getSectionsCount() + slot.getSectionRangesCount() == 0)
                        .orElse(true);
    }

    private static Stream<LogCheckpoint> readFirstCheckpoint(ObjectStore store, String streamPrefix) {
        return store.list(streamPrefix + "slots/").join().stream()
                .filter(slot -> slot.sizeBytes() != StoredMessages.FENCE_BYTES)
                .limit(1)
                .flatMap(slot -> readMessage(store, slot.key(), LogSlot.parser()).stream())
                .map(LogSlot::getCheckpoint);
    }

    /** Returns the index checkpoint that the first slot of a stream names, and its runs. */
    private static Set<String> listIndexNames(ObjectStore store, String streamPrefix) {
        return readFirstCheckpoint(store, streamPrefix)
                .map(LogCheckpoint::getIndexName)
                .filter(name -> !name.isEmpty())
                .flatMap(name -> Stream.concat(
                        Stream.of(name),
                        readMessage(store, name, IndexCheckpoint.parser()).stream()
                                .flatMap(checkpoint -> checkpoint.getLedgersList().stream())
                                .map(TenantLedger::getState)
                                .flatMap(state -> Stream.concat(
                                        state.getRequestRunsList().stream(), state.getProducerRunsList().stream()))
                                .map(LedgerRun::getName)))
                .collect(Collectors.toSet());
    }

    private static <T extends MessageLite> Optional<T> readMessage(ObjectStore store, String key, Parser<T> parser) {
        return store.get(key).join().map(object -> StoredMessages.decodeMessage(key, object.body(), parser));
    }
}
