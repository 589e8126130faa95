package io.mergepool.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.CatalogPart;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.IndexCheckpoint;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.LogCheckpoint;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.ShardLogState;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ShardHostConfiguration;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.wal.SlotCodec;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.storage.ShardTable;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.StoredMessages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows every change to the bucket and checks the invariants of manifests, installs and deletions. */
final class BucketChecker implements SimulatedBucket.Listener {
    private static final class ShardHistory {
        Manifest manifest = Manifest.getDefaultInstance();
        /** The copy that never compacts: a replay of every delta file that entered the manifest. */
        final Map<Long, TestTable.Row> rows = new TreeMap<>();

        /** What the next bulk commit changes in rows. */
        final List<Map.Entry<Long, Optional<TestTable.Row>>> expectedBulkChanges = new ArrayList<>();

        String tenantName = "";
    }

    private record SlotDrops(String key, ListMultimap<ShardId, PartitionRange> ranges) {}

    private static final Pattern SLOT_KEY = Pattern.compile("/wal/\\D*(\\d+)/(?:slots|copies)/(.*)");

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedBucket bucket;
    private final String leasePrefix = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME);
    private final Map<String, ShardHistory> historiesByKey = new TreeMap<>();
    private final Set<String> liveNames = new HashSet<>();
    private final Set<String> retiredNames = new HashSet<>();
    /** For each open bulk commit, by the prefix of its staged files. */
    private final Map<String, String> coordinatorIdsByPrefix = new TreeMap<>();

    private final Set<String> revokedNodeIds = new HashSet<>();
    /** The earliest simulated time at which an observer may consider each stored lease expired. */
    private final Map<String, Long> expiryNanosByNodeId = new HashMap<>();

    /** The DROP_PARTITIONS entries of each stored slot, by stream and slot. Of several terms, the highest counts. */
    private final Map<Integer, NavigableMap<Long, SlotDrops>> dropsByStream = new TreeMap<>();

    private int installCount;
    private boolean allowsEarlyDrops;
    private @Nullable BiConsumer<Manifest, Map<Long, TestTable.Row>> bulkCommitChecker;

    BucketChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.bucket = cluster.bucket;
    }

    Manifest getManifest(ShardId shard) {
        ShardHistory history = historiesByKey.get(BucketLayout.getManifestKey(shard));
        return history == null ? Manifest.getDefaultInstance() : history.manifest;
    }

    /** Unlike the manifest, this has the name after a drop too. */
    String getTenantName(ShardId shard) {
        return historiesByKey.getOrDefault(BucketLayout.getManifestKey(shard), new ShardHistory()).tenantName;
    }

    private boolean hasBeenLive(String name) {
        return liveNames.contains(name) || retiredNames.contains(name);
    }

    /** A release does not wait for an install that is being prepared. That may then fail to read its outputs, and is ignored. */
    boolean isAbandonedOutput(String name, List<JobStatus> readerJobs) {
        return name.endsWith(".parquet")
                && readerJobs.stream()
                        .noneMatch(job -> name.contains("/" + job.getJob().getJobId() + "/"))
                && !hasBeenLive(name)
                && historiesByKey.values().stream()
                        .map(history -> history.manifest)
                        .anyMatch(manifest -> {
                            String prefix = BucketLayout.getFilePrefix(manifest.getShard());
                            return name.startsWith(prefix)
                                    && BucketLayout.parseEpoch(prefix, name) < manifest.getEpoch();
                        });
    }

    void expectBulkChanges(ShardId shard, List<Map.Entry<Long, Optional<TestTable.Row>>> changes) {
        historiesByKey
                .computeIfAbsent(BucketLayout.getManifestKey(shard), _ -> new ShardHistory())
                .expectedBulkChanges
                .addAll(changes);
    }

    /** Leaves the check of the manifest and its rows after each bulk commit to {@code checker}. */
    void setBulkCommitChecker(BiConsumer<Manifest, Map<Long, TestTable.Row>> checker) {
        bulkCommitChecker = checker;
    }

    /** Call it before the store refuses a flush. A manifest may then lack the rows of the drops that are logged after its position. */
    void allowEarlyDrops() {
        allowsEarlyDrops = true;
    }

    /** The files stay pinned until {@link #unpinStagedFiles}, or until the lease of {@code coordinatorId} is revoked. */
    void pinStagedFiles(String prefix, String coordinatorId) {
        coordinatorIdsByPrefix.put(prefix, coordinatorId);
    }

    void unpinStagedFiles(String prefix) {
        coordinatorIdsByPrefix.remove(prefix);
    }

    boolean isRevoked(String nodeId) {
        return revokedNodeIds.contains(nodeId);
    }

    void checkLeases() {
        for (SimulatedNode node : cluster.getNodes()) {
            String nodeId = node.host.getNodeId();
            simulator.checkInvariant(
                    !node.process.isAlive()
                            || !node.host.isLeaseValid()
                            || simulator.loop.getNanoTime() <= expiryNanosByNodeId.getOrDefault(nodeId, 0L),
                    Invariant.NO_EXPIRED_LEASE_TRUSTED,
                    () -> nodeId);
        }
    }

    int getInstallCount() {
        return installCount;
    }

    @Override
    public void handleWrite(String key, byte[] body) {
        recordLoggedDrops(key, body);
        if (key.contains("/archives/")) {
            simulator.recordEvent("sections archived", "");
        }
        if (key.endsWith("/manifest")) {
            Manifest manifest = StoredMessages.decodeMessage(key, body, Manifest.parser());
            if (!cluster.manifestDamage.isOutdatedWrite(manifest)) {
                checkManifest(historiesByKey.computeIfAbsent(key, _ -> new ShardHistory()), manifest);
            }
        } else if (key.startsWith(leasePrefix)) {
            String nodeId = key.substring(leasePrefix.length());
            simulator.checkInvariant(
                    !isRevoked(nodeId), Invariant.REVOCATION_IS_FINAL, () -> key + " was written again");
            LeaseRecord lease = StoredMessages.decodeMessage(key, body, LeaseRecord.parser());
            long waitNanos = ShardHostConfiguration.DEFAULT_LEASE
                    .margin()
                    .plusMillis(lease.getTimeoutMillis())
                    .toNanos();
            expiryNanosByNodeId.put(
                    nodeId, simulator.loop.getNanoTime() + (long) (waitNanos / (1 + SimulatedProcess.MAX_CLOCK_DRIFT)));
            if (lease.getIsRevoked()) {
                revokedNodeIds.add(nodeId);
            }
        }
    }

    private void recordLoggedDrops(String key, byte[] body) {
        Matcher matcher = SLOT_KEY.matcher(key);
        if (!matcher.find() || body.length == StoredMessages.FENCE_BYTES) {
            return;
        }
        SlotDrops drops = new SlotDrops(matcher.group(2), ArrayListMultimap.create());
        for (LogSection section : SlotCodec.decodeSlot(key, body).getSectionsList()) {
            section.getEntriesList().stream()
                    .filter(entry -> entry.getKind() == LogEntry.Kind.DROP_PARTITIONS)
                    .forEach(entry -> drops.ranges().put(section.getShard(), entry.getPartitions()));
        }
        dropsByStream
                .computeIfAbsent(Integer.parseInt(matcher.group(1)), _ -> new TreeMap<>())
                .merge(BucketLayout.parseSlot(key), drops, BinaryOperator.maxBy(Comparator.comparing(SlotDrops::key)));
    }

    private boolean containsId(PartitionRange range, long id) {
        ScalarValue day = Values.createScalar(id / TestTable.IDS_PER_DAY);
        return range.equals(PartitionRange.getDefaultInstance())
                || new PartitionRanges(cluster.table.schema()).computeOverlap(range, day, day)
                        == PartitionRanges.Overlap.ALL;
    }

    private List<PartitionRange> listLoggedDrops(ShardId shard, int streamIndex, long startSlot, long endSlot) {
        return dropsByStream.getOrDefault(streamIndex, new TreeMap<>()).subMap(startSlot, endSlot).values().stream()
                .flatMap(drops -> drops.ranges().get(shard).stream())
                .toList();
    }

    private List<PartitionRange> listEarlyDrops(Manifest manifest) {
        ShardLogState log = manifest.getLog();
        return allowsEarlyDrops
                ? listLoggedDrops(manifest.getShard(), log.getStreamIndex(), log.getNextSlot(), Long.MAX_VALUE).stream()
                        .filter(range -> !range.equals(PartitionRange.getDefaultInstance()))
                        .toList()
                : List.of();
    }

    /** Applies the drops in the slots that {@code manifest} covers first to the earlier flushes' rows. Returns their ranges. */
    private List<PartitionRange> applyFlushedDrops(ShardHistory history, Manifest manifest) {
        ShardLogState previous = history.manifest.getLog();
        long endSlot = manifest.getLog().getNextSlot();
        List<PartitionRange> ranges = listLoggedDrops(
                manifest.getShard(), previous.getStreamIndex(), Math.min(previous.getNextSlot(), endSlot), endSlot);
        ranges.forEach(range -> history.rows.keySet().removeIf(id -> containsId(range, id)));
        return ranges;
    }

    /** Returns whether {@code ranges} and the partition tombstones of {@code file} cover all its rows, and there is a range. */
    private boolean hasOnlyDroppedRows(Manifest manifest, FileMetadata file, List<PartitionRange> ranges) {
        if (ranges.isEmpty()) {
            return false;
        }
        List<PartitionRange> allRanges = new ArrayList<>(ranges);
        file.getDroppedPartitionsList().forEach(drop -> allRanges.add(drop.getPartitions()));
        return bucket.readObject(file.getName())
                .map(body -> file.getKind() == FileKind.DELTA
                        ? DeltaFile.read(body).blocks()
                        : List.of(BaseFiles.read(body, TableSchema.fromMessage(manifest.getSchema()))
                                .rows()))
                .filter(blocks -> blocks.stream()
                        .allMatch(block -> IntStream.range(0, block.rowCount())
                                .allMatch(rowIndex ->
                                        allRanges.stream().anyMatch(range -> containsRow(range, block, rowIndex)))))
                .isPresent();
    }

    /** A tombstone in a base file has only its key, which the id may not be part of. */
    private boolean containsRow(PartitionRange range, RowBatch rows, int rowIndex) {
        TableSchema schema = cluster.table.schema();
        return range.equals(PartitionRange.getDefaultInstance())
                || new PartitionRanges(schema)
                        .containsRow(
                                range,
                                rows.columns().get(schema.partitionColumnIndex().orElseThrow()),
                                rowIndex);
    }

    private void applyDeltaFile(ShardHistory history, FileMetadata file, byte[] body, long flushedSequence) {
        List<Map.Entry<Long, Optional<TestTable.Row>>> changes = DeltaFile.read(body).blocks().stream()
                .flatMap(block -> TestTable.listChanges(block).stream())
                .toList();
        for (int index = 0; index < changes.size(); index++) {
            long sequence = file.getMinSequence() + index;
            long id = changes.get(index).getKey();
            if (sequence > flushedSequence
                    && file.getDroppedPartitionsList().stream()
                            .noneMatch(drop ->
                                    sequence <= drop.getMaxSequence() && containsId(drop.getPartitions(), id))) {
                TestTable.applyChanges(history.rows, List.of(changes.get(index)));
            }
        }
    }

    private void checkManifest(ShardHistory history, Manifest manifest) {
        if (history.tenantName.isEmpty()) {
            history.tenantName = manifest.getTenantName();
        }
        List<PartitionRange> droppedRanges = new ArrayList<>(applyFlushedDrops(history, manifest));
        droppedRanges.addAll(listEarlyDrops(manifest));
        boolean hasDrop = !droppedRanges.isEmpty();
        List<FileMetadata> removed = new ArrayList<>(history.manifest.getFilesList());
        removed.removeAll(manifest.getFilesList());
        List<FileMetadata> added = new ArrayList<>(manifest.getFilesList());
        added.removeAll(history.manifest.getFilesList());
        if (hasDrop) {
            Set<String> markedNames = Sets.intersection(KeyRanges.getNames(removed), KeyRanges.getNames(added));
            removed.removeIf(file -> markedNames.contains(file.getName()));
            added.removeIf(file -> markedNames.contains(file.getName()));
        }
        long flushedSequence = history.manifest.getFlushedSequence();
        long previousEpoch = history.manifest.getEpoch();
        Set<String> bulkNames = KeyRanges.getNames(history.manifest.getBulk().getSortedFilesList());
        bulkNames.addAll(KeyRanges.getNames(history.manifest.getBulk().getRepeatedFilesList()));
        LedgerStates.listRunNames(history.manifest.getLedger()).forEach(liveNames::remove);
        for (String name : LedgerStates.listRunNames(manifest.getLedger())) {
            liveNames.add(name);
            simulator.checkInvariant(
                    bucket.readObject(name).isPresent(),
                    Invariant.NO_LIVE_FILE_DELETED,
                    () -> name + " is live but missing");
        }
        boolean hasNewVisibility = !manifest.getVisibility().equals(history.manifest.getVisibility());
        liveNames.remove(history.manifest.getVisibility().getName());
        liveNames.add(manifest.getVisibility().getName());

        if (history.manifest.hasLog()
                && history.manifest.getLog().getGeneration()
                        != manifest.getLog().getGeneration()) {
            simulator.recordEvent("stream changed", "");
        }
        boolean endsBulkOverlap =
                history.manifest.hasBulkOverlap() && !manifest.hasBulkOverlap() && !manifest.getIsDropped();
        history.manifest = manifest;
        for (FileMetadata file : removed) {
            liveNames.remove(file.getName());
            retiredNames.add(file.getName());
        }
        for (FileMetadata file : added) {
            liveNames.add(file.getName());
            simulator.checkInvariant(
                    !retiredNames.contains(file.getName()),
                    Invariant.AT_MOST_ONE_INSTALL_PER_INPUT,
                    () -> file.getName() + " entered the manifest a second time");
            Optional<byte[]> body = bucket.readObject(file.getName());
            simulator.checkInvariant(
                    body.isPresent(), Invariant.NO_LIVE_FILE_DELETED, () -> file.getName() + " is live but missing");
            if (body.isEmpty()) {
                return;
            }
            if (file.getKind() == FileKind.DELTA) {
                applyDeltaFile(history, file, body.get(), flushedSequence);
            }
        }
        if (!manifest.getIsDropped() && (hasDrop || hasNewVisibility || !added.isEmpty() || !removed.isEmpty())) {
            // A flush may copy the rows of delta files into its own. checkFiles compares the rows.
            removed.removeIf(file -> file.getKind() == FileKind.DELTA
                    && added.stream()
                            .anyMatch(other -> other.getKind() == FileKind.DELTA
                                    && other.getMinSequence() <= file.getMinSequence()));
            if (added.removeIf(file -> bulkNames.contains(file.getName()))) {
                TestTable.applyChanges(history.rows, history.expectedBulkChanges);
                history.expectedBulkChanges.clear();
                simulator.recordEvent("bulk commit applied", "");
                if (bulkCommitChecker != null) {
                    history.rows.clear();
                    history.rows.putAll(readFiles(manifest, FileMetadata.getDefaultInstance()));
                    bulkCommitChecker.accept(manifest, new TreeMap<>(history.rows));
                }
            }
            installCount += cluster.attemptChecker.checkInstalls(
                    previousEpoch, removed, added, file -> hasOnlyDroppedRows(manifest, file, droppedRanges));
            checkFiles(history, FileMetadata.getDefaultInstance());
            if (manifest.hasVisibility()) {
                checkFiles(history, manifest.getVisibility());
            }
        }
        if (endsBulkOverlap) {
            simulator.recordEvent("bulk overlap flushed", "");
            if (bulkCommitChecker != null) {
                bulkCommitChecker.accept(manifest, new TreeMap<>(history.rows));
            }
        }
    }

    /** Bitmaps can hide a wrongly dropped tombstone until the next restart, so this restarts after every swap. */
    private void checkFiles(ShardHistory history, FileMetadata visibility) {
        Map<Long, TestTable.Row> rows = readFiles(history.manifest, visibility);
        List<PartitionRange> earlyDrops = listEarlyDrops(history.manifest);
        MapDifference<Long, TestTable.Row> difference = Maps.difference(history.rows, rows);
        if (!difference.entriesOnlyOnLeft().isEmpty()) {
            simulator.recordEvent("partition dropped before its flush", "");
        }
        simulator.checkInvariant(
                difference.entriesOnlyOnRight().isEmpty()
                        && difference.entriesDiffering().isEmpty()
                        && difference.entriesOnlyOnLeft().keySet().stream()
                                .allMatch(id -> earlyDrops.stream().anyMatch(range -> containsId(range, id))),
                Invariant.FILES_EQUAL_REFERENCE,
                () -> "manifest version %d: %s".formatted(history.manifest.getVersion(), difference));
    }

    private Map<Long, TestTable.Row> readFiles(Manifest manifest, FileMetadata visibility) {
        try (ShardTable table = ShardTable.open(
                TableSchema.fromMessage(manifest.getSchema()),
                manifest.getFilesList(),
                visibility,
                new BucketFileCache(bucket, _ -> {}))) {
            return TestTable.readRows(simulator, table.acquireSnapshot());
        }
    }

    @Override
    public void handleDelete(String key) {
        simulator.checkInvariant(!liveNames.contains(key), Invariant.NO_LIVE_FILE_DELETED, () -> key);
        if (SimulatedCluster.isStagedFile(key)) {
            coordinatorIdsByPrefix.forEach((prefix, coordinatorId) -> simulator.checkInvariant(
                    !key.startsWith(prefix) || isRevoked(coordinatorId),
                    Invariant.NO_PINNED_FILE_DELETED,
                    () -> key + " belongs to an open bulk commit of " + coordinatorId));
            return;
        }
        for (SimulatedNode node : cluster.getNodes()) {
            simulator.checkInvariant(
                    !node.isReading(key),
                    Invariant.NO_PINNED_FILE_DELETED,
                    () -> key + " is read by " + node.host.getNodeId());
        }
        for (SimulatedExecutor executor : cluster.getExecutors()) {
            simulator.checkInvariant(
                    !executor.isReading(key),
                    Invariant.NO_PINNED_FILE_DELETED,
                    () -> key + " is read by " + executor.process.getName());
        }
    }

    /** An idle log stream keeps its record, one checkpoint without rows, and the index and catalog parts that this names. */
    private boolean isStreamState(String key) {
        boolean isRecord = key.matches(".*/leader(\\.copy)?");
        if (!key.contains("/wal/") || key.contains("/archives/") || isRecord) {
            return isRecord;
        }
        String recordKey = key.replaceFirst("/(slots|copies|index|catalog)/.*", "/leader");
        Optional<byte[]> record =
                bucket.readObject(recordKey).filter(body -> !StoredMessages.isDamaged(recordKey, body));
        if (record.isEmpty()) {
            // No leader has replaced the damaged record yet.
            return false;
        }
        long startSlot = StoredMessages.decodeMessage(recordKey, record.get(), StreamRecord.parser())
                .getStartSlot();
        if (key.contains("/index/") || key.contains("/catalog/")) {
            return bucket.listKeys(key.replaceFirst("/(index|catalog)/.*", "/slots/")).stream()
                    .filter(slotKey -> BucketLayout.parseSlot(slotKey) == startSlot)
                    .anyMatch(slotKey -> listCheckpointObjects(slotKey).contains(key.replaceFirst("\\.copy$", "")));
        }
        return key.endsWith(HexFormat.of().toHexDigits(startSlot))
                && SlotCodec.decodeSlot(key, bucket.readObject(key).orElseThrow())
                                .getSectionsCount()
                        == 0;
    }

    private List<String> listCheckpointObjects(String slotKey) {
        LogCheckpoint checkpoint = SlotCodec.decodeSlot(
                        slotKey, bucket.readObject(slotKey).orElseThrow())
                .getCheckpoint();
        return Stream.concat(
                        listIndexNames(checkpoint.getIndexName()).stream(),
                        checkpoint.getCatalog().getPartsList().stream().map(CatalogPart::getKey))
                .toList();
    }

    private List<String> listIndexNames(String name) {
        // The object is gone if a later checkpoint of the log is committed.
        return bucket.readObject(name).isEmpty()
                ? List.of()
                : Stream.concat(
                                Stream.of(name),
                                LedgerStates.listRunNames(StoredMessages.decodeMessage(
                                                name, bucket.readObject(name).orElseThrow(), IndexCheckpoint.parser()))
                                        .stream())
                        .toList();
    }

    /** Returns the objects other than live files, manifests, their version records, leases, fences and the last upload probe. */
    List<String> listGarbage() {
        return bucket.getContents().list("").join().stream()
                .filter(object -> !(object.key().contains("/wal/") && object.sizeBytes() == StoredMessages.FENCE_BYTES))
                .map(ObjectSummary::key)
                .filter(key -> !historiesByKey.containsKey(key.replaceFirst("/version$", "/manifest")))
                .filter(key -> !isStreamState(key))
                .filter(key -> !key.equals(BucketLayout.getUploadProbeKey(SimulatedCluster.GROUP_NAME)))
                .filter(key -> !liveNames.contains(key) && !key.startsWith(leasePrefix))
                .toList();
    }
}
