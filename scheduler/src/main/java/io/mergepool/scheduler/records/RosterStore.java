package io.mergepool.scheduler.records;

import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ExpectedNodes;
import io.mergepool.scheduler.session.NodeRoster;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the previous term's nodes into one term's {@link NodeRoster}, and stores that after each change. The first write
 * fences the previous term, which sees all its nodes disconnect if it resumes after a pause. Event loop only.
 */
final class RosterStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(RosterStore.class);
    private static final String KEY = "scheduler/nodes";
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Longer than a replaced scheduler takes to end its term. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final RetryingStore store;
    private final EventLoop loop;
    private final NodeRoster roster;
    private final BooleanSupplier isTermCurrent;
    private final String termId = UUID.randomUUID().toString();
    private @Nullable String etag;
    private long storedVersion = -1;

    RosterStore(RetryingStore store, EventLoop loop, NodeRoster roster, BooleanSupplier isTermCurrent) {
        this.store = store;
        this.loop = loop;
        this.roster = roster;
        this.isTermCurrent = isTermCurrent;
    }

    void start() {
        var _ = store.getUnlessUnreadable(KEY).thenAccept(object -> {
            etag = object.map(StoredObject::etag).orElse(null);
            roster.inheritNodes(decodeNodes(object).getNodesList());
            storeChanges();
        });
    }

    private void storeChanges() {
        if (!isTermCurrent.getAsBoolean()) {
            return;
        }
        long version = roster.getVersion();
        if (version == storedVersion) {
            loop.schedule(CHECK_INTERVAL, this::storeChanges);
            return;
        }
        ExpectedNodes nodes = ExpectedNodes.newBuilder()
                .addAllNodes(roster.listNodes())
                .setTermId(termId)
                .setVersion(version)
                .build();
        var _ = store.writeUnlessRefused(KEY, StoredMessages.encodeMessage(KEY, nodes), etag, TransferClass.MAINTENANCE)
                .thenAccept(outcome -> {
                    outcome.ifPresent(result ->
                            etag = result.current().map(StoredObject::etag).orElse(null));
                    boolean isApplied = outcome.isPresent() && outcome.get().isApplied();
                    storedVersion = isApplied ? version : -1;
                    loop.schedule(isApplied ? CHECK_INTERVAL : RETRY_DELAY, this::storeChanges);
                });
    }

    /** The object only feeds a warning, so a damaged one is replaced. */
    private static ExpectedNodes decodeNodes(Optional<StoredObject> object) {
        try {
            return object.map(stored -> StoredMessages.decodeMessage(KEY, stored.body(), ExpectedNodes.parser()))
                    .orElse(ExpectedNodes.getDefaultInstance());
        } catch (MergepoolException error) {
            LOGGER.warn("Replacing the unreadable list of expected nodes: {}", error.getMessage());
            return ExpectedNodes.getDefaultInstance();
        }
    }
}
