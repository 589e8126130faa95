package io.mergepool.shard.ledger;

import com.google.common.hash.Hashing;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.IndexCheckpoint;
import io.mergepool.protocol.LedgerEntries;
import io.mergepool.protocol.LedgerState;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.RequestExpiry;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.UnfinishedMutation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Pure functions on the stored state of a {@link RequestLedger}. */
public final class LedgerStates {
    private static final int EXPIRY_STEPS_PER_RETENTION = 25;

    private LedgerStates() {}

    /** Returns the precision of the inline requests' expiry times. */
    static long computeExpiryStepMillis(Duration retention) {
        return Math.max(1, retention.toMillis() / EXPIRY_STEPS_PER_RETENTION);
    }

    public static long hashProducerId(String producerId) {
        return Hashing.sha256().hashString(producerId, StandardCharsets.UTF_8).asLong();
    }

    /** Returns the form in which {@code requestId} is logged. */
    public static ProducerState createRequest(RequestId requestId) {
        return CommitRecords.toProducerState(
                CommitRecords.createIdentity(requestId).build());
    }

    /** Returns the manifest's ledger, with the producers that format version 1 stored. */
    public static LedgerState fromManifest(Manifest manifest) {
        return addRequests(manifest.getLedger(), manifest.getProducersList());
    }

    public static Manifest setLedger(Manifest manifest, LedgerState state) {
        return manifest.toBuilder()
                .setLedger(state)
                .clearProducers()
                .clearExpiredProducerHashes()
                .build();
    }

    /** Returns {@code state} after {@code requests}, which are in log order. Replaying a suffix of the log changes no verdict. */
    public static LedgerState addRequests(LedgerState state, List<ProducerState> requests) {
        if (requests.isEmpty()) {
            return state;
        }
        LedgerState.Builder result = state.toBuilder();
        LedgerEntries.Builder completeRequests = state.getRequests().toBuilder();
        SequencedMap<Long, Long> producers = toMap(state.getProducers());
        Map<Long, UnfinishedMutation> unfinishedMutations = new LinkedHashMap<>();
        state.getUnfinishedMutationsList()
                .forEach(mutation ->
                        unfinishedMutations.put(mutation.getLastPart().getRequestHash(), mutation));
        Map<Long, ProducerState> version1Producers = new LinkedHashMap<>();
        state.getVersion1ProducersList()
                .forEach(producer -> version1Producers.put(producer.getProducerHash(), producer));
        for (ProducerState request : requests) {
            producers.putLast(
                    request.getProducerHash(),
                    Math.max(
                            request.getBatchNumber(),
                            producers.getOrDefault(request.getProducerHash(), LedgerRuns.ABSENT)));
            if (!request.hasRequestHash()) {
                version1Producers.put(request.getProducerHash(), request);
            } else if (request.getResumeKey().isEmpty()) {
                unfinishedMutations.remove(request.getRequestHash());
                completeRequests
                        .addKeys(request.getRequestHash())
                        .addValues(RequestOutcome.fromState(request).toLedgerValue());
            } else {
                unfinishedMutations.put(
                        request.getRequestHash(),
                        UnfinishedMutation.newBuilder().setLastPart(request).build());
            }
        }
        return result.setRequests(completeRequests)
                .setProducers(toEntries(producers.entrySet()))
                .clearUnfinishedMutations()
                .addAllUnfinishedMutations(unfinishedMutations.values())
                .clearVersion1Producers()
                .addAllVersion1Producers(version1Producers.values())
                .build();
    }

    /** Advances the clock to {@code nowMillis}, removes what has expired, and starts the retention of what has no expiry time yet. */
    static LedgerState removeExpiredEntries(LedgerState state, long nowMillis, Duration retention) {
        long expiryMillis = nowMillis + retention.toMillis();
        LedgerState.Builder result = state.toBuilder()
                .clearRequestRuns()
                .setClockMillis(nowMillis)
                .clearProducerRuns()
                .clearUnfinishedMutations();
        state.getRequestRunsList().stream()
                .filter(run -> run.getExpiryMillis() > nowMillis)
                .forEach(result::addRequestRuns);
        state.getProducerRunsList().stream()
                .filter(run -> run.getExpiryMillis() > nowMillis)
                .forEach(result::addProducerRuns);
        for (UnfinishedMutation mutation : state.getUnfinishedMutationsList()) {
            if (!mutation.hasExpiryMillis()) {
                result.addUnfinishedMutations(mutation.toBuilder().setExpiryMillis(expiryMillis));
            } else if (mutation.getExpiryMillis() > nowMillis) {
                result.addUnfinishedMutations(mutation);
            }
        }
        if (state.getVersion1ProducersCount() > 0 && !state.hasVersion1ExpiryMillis()) {
            result.setVersion1ExpiryMillis(expiryMillis);
        } else if (state.getVersion1ExpiryMillis() <= nowMillis) {
            result.clearVersion1Producers().clearVersion1ExpiryMillis();
        }
        long stepMillis = computeExpiryStepMillis(retention);
        removeExpiredRequests(result, Math.ceilDiv(expiryMillis, stepMillis) * stepMillis);
        return result.build();
    }

    /** @param newExpiryMillis for the inline requests that have none */
    private static void removeExpiredRequests(LedgerState.Builder state, long newExpiryMillis) {
        LedgerEntries requests = state.getRequests();
        List<RequestExpiry> expiries = state.getRequestExpiriesList();
        state.clearRequestExpiries();
        int expiredCount = 0;
        int keptCount = 0;
        for (RequestExpiry expiry : expiries) {
            if (expiry.getExpiryMillis() <= state.getClockMillis()) {
                expiredCount += expiry.getRequestCount();
            } else if (expiry.getExpiryMillis() < newExpiryMillis) {
                keptCount += expiry.getRequestCount();
                state.addRequestExpiries(expiry);
            }
        }
        int endIndex = requests.getKeysCount();
        if (expiredCount + keptCount < endIndex) {
            state.addRequestExpiries(RequestExpiry.newBuilder()
                    .setRequestCount(endIndex - expiredCount - keptCount)
                    .setExpiryMillis(newExpiryMillis));
        }
        if (expiredCount > 0) {
            state.setRequests(LedgerEntries.newBuilder()
                    .addAllKeys(requests.getKeysList().subList(expiredCount, endIndex))
                    .addAllValues(requests.getValuesList().subList(expiredCount, endIndex)));
        }
    }

    /** Returns whether the passing of time can remove an entry of {@code state}. */
    static boolean hasExpiringEntries(LedgerState state) {
        return state.getRequests().getKeysCount()
                        + state.getRequestRunsCount()
                        + state.getProducerRunsCount()
                        + state.getUnfinishedMutationsCount()
                        + state.getVersion1ProducersCount()
                > 0;
    }

    /** Returns the keys of the objects that {@code state} refers to. */
    public static List<String> listRunNames(LedgerState state) {
        return listRunFiles(state).stream().map(FileMetadata::getName).toList();
    }

    public static List<String> listRunNames(IndexCheckpoint checkpoint) {
        return checkpoint.getLedgersList().stream()
                .flatMap(ledger -> listRunNames(ledger.getState()).stream())
                .toList();
    }

    public static List<FileMetadata> listRunFiles(LedgerState state) {
        return Stream.concat(state.getRequestRunsList().stream(), state.getProducerRunsList().stream())
                .map(run -> FileMetadata.newBuilder()
                        .setName(run.getName())
                        .setSizeBytes(run.getBlockEndOffsetsList().getLast())
                        .setChecksum(run.getChecksum())
                        .build())
                .toList();
    }

    static SequencedMap<Long, Long> toMap(LedgerEntries entries) {
        SequencedMap<Long, Long> values = new LinkedHashMap<>();
        for (int index = 0; index < entries.getKeysCount(); index++) {
            values.put(entries.getKeys(index), entries.getValues(index));
        }
        return values;
    }

    static LedgerEntries toEntries(Collection<Map.Entry<Long, Long>> values) {
        LedgerEntries.Builder entries = LedgerEntries.newBuilder();
        values.forEach(entry -> entries.addKeys(entry.getKey()).addValues(entry.getValue()));
        return entries.build();
    }
}
