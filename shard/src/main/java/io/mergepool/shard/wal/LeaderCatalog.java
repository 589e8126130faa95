package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CatalogChange;
import io.mergepool.protocol.CatalogCheckpoint;
import io.mergepool.protocol.CatalogDelta;
import io.mergepool.protocol.CatalogPart;
import io.mergepool.protocol.LogSlot;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.ledger.LedgerStore;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.StoredMessages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A stream's catalogs at its leader, and their checkpoints. A log checkpoint names immutable parts, whose sizes decrease
 * geometrically, and holds the changes after the last one. See journal/catalog-in-the-log.md. Leader loop only.
 */
final class LeaderCatalog {
    private static final String PART_DIRECTORY = "catalog/";
    private static final Pattern PART_KEY = Pattern.compile("/catalog/\\p{XDigit}{16}-\\p{XDigit}{16}(\\.copy)?$");

    /** A full store accepts a log checkpoint only if it is small. */
    private static final int MAX_RECENT_DELTA_BYTES = 512;

    private static final int PART_SIZE_RATIO = 4;

    private final LeaderTerm term;
    private final String prefix;
    private final LedgerStore store;
    /** The catalogs after the changes in uncommitted slots, oldest first. */
    private final Deque<StreamCatalog> uncommittedCatalogs = new ArrayDeque<>();

    private StreamCatalog committedCatalog = StreamCatalog.EMPTY;
    /** Those that the next log checkpoint names. */
    private List<CatalogPart> parts = List.of();
    /** Those that the last sealed log checkpoint names. */
    private List<CatalogPart> sealedParts = List.of();
    /** Those that the last committed log checkpoint names. */
    private List<CatalogPart> committedParts = List.of();

    private long objectCount;
    private boolean isWritingPart;

    LeaderCatalog(LeaderTerm term) {
        this.term = term;
        this.prefix = term.getStream().prefix() + PART_DIRECTORY;
        this.store = new LedgerStore(
                term.host,
                term.store,
                term::executeOnLoop,
                () -> formatKey(objectCount++),
                SafetyRule.CATALOG_PARTS_HAVE_COPIES.isEnforced());
    }

    /** Keys sort in the order of their creation. */
    private String formatKey(long objectNumber) {
        return prefix + HexFormat.of().toHexDigits(term.number) + "-"
                + HexFormat.of().toHexDigits(objectNumber);
    }

    /** @param lastSlots the end of the log, without a catalog change before its last checkpoint */
    CompletableFuture<Void> recoverCatalog(Collection<LogSlot> lastSlots) {
        CatalogCheckpoint checkpoint = lastSlots.stream()
                .filter(LogSlot::hasCheckpoint)
                .map(slot -> slot.getCheckpoint().getCatalog())
                .findFirst()
                .orElse(CatalogCheckpoint.getDefaultInstance());
        parts = checkpoint.getPartsList();
        sealedParts = parts;
        committedParts = parts;
        List<CompletableFuture<CatalogDelta>> reads = parts.stream()
                .map(part -> store.readObject(part.getKey(), body -> decodePart(part, body)))
                .toList();
        return HostContext.combineFutures(reads).thenRun(() -> {
            reads.forEach(read -> committedCatalog = committedCatalog.applyDelta(read.join()));
            committedCatalog = committedCatalog.applyDelta(checkpoint.getRecentDelta());
            lastSlots.stream()
                    .filter(slot -> !slot.hasCheckpoint() && SafetyRule.NEW_LEADER_REPLAYS_CATALOG_CHANGES.isEnforced())
                    .flatMap(slot -> slot.getCatalogChangesList().stream())
                    .forEach(change -> committedCatalog = committedCatalog.applyChange(change));
        });
    }

    /** The envelope of format version 4 does not name its key. */
    private static CatalogDelta decodePart(CatalogPart part, byte[] body) {
        CatalogDelta delta = StoredMessages.decodeMessage(part.getKey(), body, CatalogDelta.parser());
        if (delta.getEndVersion() != part.getEndVersion()) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Object %s has end_version=%d, expected %d"
                            .formatted(part.getKey(), delta.getEndVersion(), part.getEndVersion()));
        }
        return delta;
    }

    Stream<CopiedObject> listCommittedParts() {
        return committedParts.stream()
                .map(part -> new CopiedObject(
                        store.listKeys(part.getKey()), body -> isIntactPart(part, body), UnaryOperator.identity()));
    }

    private static boolean isIntactPart(CatalogPart part, byte[] body) {
        try {
            var _ = decodePart(part, body);
            return true;
        } catch (MergepoolException _) {
            return false;
        }
    }

    StreamCatalog getCommittedCatalog() {
        return committedCatalog;
    }

    /** Includes the changes in uncommitted slots. */
    StreamCatalog getLatestCatalog() {
        return uncommittedCatalogs.isEmpty() ? committedCatalog : uncommittedCatalogs.getLast();
    }

    void addChange(CatalogChange change) {
        uncommittedCatalogs.add(getLatestCatalog().applyChange(change));
    }

    boolean hasUnsealedPart() {
        return getEndVersion(parts) > getEndVersion(sealedParts);
    }

    CatalogCheckpoint createCheckpoint() {
        return CatalogCheckpoint.newBuilder()
                .addAllParts(parts)
                .setRecentDelta(getLatestCatalog().createDelta(getEndVersion(parts)))
                .build();
    }

    void recordSealedCheckpoint() {
        sealedParts = parts;
    }

    private static long getEndVersion(List<CatalogPart> parts) {
        return parts.isEmpty() ? 0 : parts.getLast().getEndVersion();
    }

    /** Every later leader recovers from the checkpoint of {@code slot}, if it has one, or from a later one. */
    void handleCommittedSlot(LogSlot slot) {
        slot.getCatalogChangesList().forEach(_ -> committedCatalog = uncommittedCatalogs.removeFirst());
        if (slot.hasCheckpoint()) {
            List<CatalogPart> namedParts = slot.getCheckpoint().getCatalog().getPartsList();
            deleteReplacedParts(namedParts);
            committedParts = namedParts;
        }
    }

    private void deleteReplacedParts(List<CatalogPart> namedParts) {
        List<String> keys = listKeys(committedParts.stream().filter(part -> !namedParts.contains(part)));
        if (!keys.isEmpty()) {
            term.handleResult(term.store.delete(keys), _ -> {});
        }
    }

    private List<String> listKeys(Stream<CatalogPart> selectedParts) {
        return selectedParts
                .flatMap(part -> store.listKeys(part.getKey()).stream())
                .toList();
    }

    /** Moves the recent changes into a part. After the deletion of a tenant, that part replaces all others, which erases its catalog. */
    void writePartIfDue() {
        long endVersion = getEndVersion(parts);
        if (isWritingPart
                || endVersion > getEndVersion(committedParts)
                || term.findRefusal().isPresent()) {
            return;
        }
        boolean hasDeletion = committedCatalog.hasDeletionAfter(endVersion);
        CatalogDelta delta = committedCatalog.createDelta(endVersion);
        if (!hasDeletion && delta.getSerializedSize() <= MAX_RECENT_DELTA_BYTES) {
            return;
        }
        List<CatalogPart> keptParts = new ArrayList<>(parts);
        while (!keptParts.isEmpty()
                && (hasDeletion || keptParts.getLast().getSizeBytes() / PART_SIZE_RATIO < delta.getSerializedSize())) {
            keptParts.removeLast();
            delta = committedCatalog.createDelta(getEndVersion(keptParts));
        }
        writePart(keptParts, delta);
    }

    private void writePart(List<CatalogPart> keptParts, CatalogDelta delta) {
        isWritingPart = true;
        CatalogPart part = CatalogPart.newBuilder()
                .setKey(store.createObjectName())
                .setEndVersion(delta.getEndVersion())
                .setSizeBytes(delta.getSerializedSize())
                .build();
        term.handleResult(
                store.computeInBackground(() -> StoredMessages.encodeMessage(part.getKey(), delta))
                        .thenCompose(body -> store.writeObject(part.getKey(), body)),
                _ -> {
                    isWritingPart = false;
                    parts = Stream.concat(keptParts.stream(), Stream.of(part)).toList();
                });
    }

    /** Deletes the parts that earlier leaders left behind, and that delayed requests created again. */
    CompletableFuture<Void> sweepParts() {
        List<String> liveKeys = listKeys(Stream.concat(parts.stream(), committedParts.stream()));
        String endKey = formatKey(isWritingPart ? objectCount - 1 : objectCount);
        return term.store
                .list(prefix)
                .thenCompose(objects -> term.store.delete(objects.stream()
                        .map(ObjectSummary::key)
                        .filter(key -> PART_KEY.matcher(key).find()
                                && !liveKeys.contains(key)
                                && (key.compareTo(endKey) < 0
                                        || SafetyRule.CATALOG_SWEEP_SKIPS_LATER_PARTS.isRemoved()))
                        .toList()));
    }
}
