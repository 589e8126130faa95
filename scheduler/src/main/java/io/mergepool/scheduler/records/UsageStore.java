package io.mergepool.scheduler.records;

import io.mergepool.protocol.PoolUsage;
import io.mergepool.protocol.TenantUsage;
import io.mergepool.protocol.UsageQuery;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one object for each hour and scheduler process, with that process's totals. No other process writes it, so a repeated or late
 * request counts nothing twice. Event loop only.
 */
final class UsageStore {
    private static final int HOURS_PER_DAY = 24;

    private static final class Hour {
        final UsageTotals totals = new UsageTotals();
        final String key;

        @Nullable
        String etag;

        boolean isDirty;

        Hour(long epochHour) {
            key = "%s%02d/%s"
                    .formatted(getDayPrefix(epochHour / HOURS_PER_DAY), epochHour % HOURS_PER_DAY, UUID.randomUUID());
        }
    }

    private final RetryingStore store;
    private final NavigableMap<Long, Hour> hours = new TreeMap<>();
    private CompletableFuture<Void> lastFlush = CompletableFuture.completedFuture(null);

    UsageStore(RetryingStore store) {
        this.store = store;
    }

    private static String getDayPrefix(long epochDay) {
        return "scheduler/usage/" + LocalDate.ofEpochDay(epochDay) + "/";
    }

    void addUsage(PoolUsage usage) {
        for (TenantUsage tenant : usage.getTenantsList()) {
            Hour hour = hours.computeIfAbsent(tenant.getEpochHour(), Hour::new);
            hour.totals.addUsage(tenant);
            hour.isDirty = true;
        }
    }

    /** Completes when all usage that was added before the call is durable. */
    CompletableFuture<Void> flushUsage() {
        lastFlush = lastFlush.thenCompose(_ -> {
            // If the clock steps back into a removed hour, that hour gets another object.
            hours.values()
                    .removeIf(hour ->
                            !hour.isDirty && !hour.equals(hours.lastEntry().getValue()));
            return CompletableFuture.allOf(hours.values().stream()
                    .filter(hour -> hour.isDirty)
                    .map(this::writeHour)
                    .toArray(CompletableFuture<?>[]::new));
        });
        return lastFlush;
    }

    private CompletableFuture<Void> writeHour(Hour hour) {
        hour.isDirty = false;
        return store.writeConditionally(
                        hour.key, StoredMessages.encodeMessage(hour.key, hour.totals.toMessage()), hour.etag)
                .thenCompose(result -> {
                    hour.etag = result.current().map(StoredObject::etag).orElse(null);
                    return result.isApplied() ? CompletableFuture.completedFuture(null) : writeHour(hour);
                });
    }

    /** Fails with CORRUPT_DATA, naming the object, if one is damaged. */
    CompletableFuture<PoolUsage> readUsage(UsageQuery query) {
        return store.list(getDayPrefix(query.getEpochDay())).thenCompose(objects -> {
            UsageTotals totals = new UsageTotals();
            List<CompletableFuture<Void>> reads = new ArrayList<>();
            objects.forEach(summary -> reads.add(store.get(summary.key(), PoolRecords.READ_RETRY_TIMEOUT)
                    .thenAccept(object -> object.stream()
                            .map(stored ->
                                    StoredMessages.decodeMessage(summary.key(), stored.body(), PoolUsage.parser()))
                            .flatMap(usage -> usage.getTenantsList().stream())
                            .filter(usage -> query.getTenantName().isEmpty()
                                    || usage.getTenantName().equals(query.getTenantName()))
                            .forEach(totals::addUsage))));
            return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> totals.toMessage());
        });
    }
}
