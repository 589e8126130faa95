package io.mergepool.scheduler;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.MergepoolException;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import io.mergepool.scheduler.records.PoolRecords;
import io.mergepool.scheduler.relay.Relay;
import io.mergepool.scheduler.relay.RelayLink;
import io.mergepool.scheduler.session.PeerConnector;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the current term's {@link Scheduler} or, on a standby, the link to the active scheduler. Thread-safe. */
public final class SchedulerHost {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchedulerHost.class);

    private final String name;
    private final EventLoop loop;
    private final SchedulerConfig config;
    private final ExecutorProvider provider;
    private final GrpcChannels channelFactory;
    private volatile @Nullable Scheduler scheduler;
    private volatile String dashboardUrl = "";
    private volatile Runnable readinessListener = () -> {};
    private volatile Consumer<String> leaderExitListener = _ -> {};
    private volatile Consumer<Optional<PoolRecords.Term>> termListener = _ -> {};
    private volatile Supplier<Optional<String>> storeFailureSupplier = Optional::empty;
    /** Confined to the event loop. */
    private @Nullable RelayLink relayLink;

    SchedulerHost(
            String name,
            EventLoop loop,
            SchedulerConfig config,
            ExecutorProvider provider,
            GrpcChannels channelFactory) {
        this.channelFactory = channelFactory;
        this.name = name;
        this.loop = loop;
        this.config = config;
        this.provider = provider;
    }

    public String getName() {
        return name;
    }

    public EventLoop getLoop() {
        return loop;
    }

    /** Sets the task that runs on the event loop when a term starts or a relay becomes ready. */
    void setReadinessListener(Runnable listener) {
        readinessListener = listener;
    }

    void setLeaderExitListener(Consumer<String> listener) {
        leaderExitListener = listener;
    }

    void setTermListener(Consumer<Optional<PoolRecords.Term>> listener) {
        termListener = listener;
    }

    void setStoreFailureSupplier(Supplier<Optional<String>> supplier) {
        storeFailureSupplier = supplier;
    }

    String getDashboardUrl() {
        return dashboardUrl;
    }

    void setDashboardUrl(String url) {
        dashboardUrl = url;
    }

    /** Returns the active scheduler's dashboard URL on a standby that has reached it. Must run on the event loop. */
    public Optional<String> findLeaderDashboardUrl() {
        return Optional.ofNullable(relayLink).map(RelayLink::findReadyRelay).map(Relay::getPeerDashboardUrl);
    }

    public boolean isActive() {
        return scheduler != null;
    }

    /** Starts a term with empty state, or ends the current one. */
    void setActive(boolean shouldBeActive) {
        loop.execute(() -> {
            Scheduler current = scheduler;
            if (shouldBeActive && current == null) {
                closeRelayLink();
                Scheduler newScheduler = new Scheduler(loop, config, provider);
                newScheduler.start();
                scheduler = newScheduler;
                termListener.accept(Optional.of(newScheduler));
                LOGGER.info("Scheduler {} is active", name);
                readinessListener.run();
            } else if (!shouldBeActive && current != null) {
                scheduler = null;
                current.close();
                termListener.accept(Optional.empty());
                LOGGER.info("Scheduler {} is the standby", name);
            }
        });
    }

    /** While this scheduler is a standby, relays its peers to {@code address}. An empty address ends the relay. */
    void setLeaderAddress(String address) {
        loop.execute(() -> {
            if (relayLink != null && !relayLink.getAddress().equals(address)) {
                closeRelayLink();
            }
            if (relayLink == null && !address.isEmpty() && !isActive()) {
                LOGGER.info("Scheduler {} relays to {}", name, address);
                relayLink = new RelayLink(
                        loop,
                        channelFactory,
                        address,
                        dashboardUrl,
                        readinessListener,
                        () -> leaderExitListener.accept(address));
                relayLink.maintainRelay();
            }
        });
    }

    /** Returns the term, or else a ready relay, or else null. Must run on the event loop. */
    @Nullable
    PeerConnector findConnector() {
        if (relayLink == null) {
            return scheduler;
        }
        Relay relay = relayLink.findReadyRelay();
        if (relay == null) {
            relayLink.recordUnservedPeer();
        }
        return relay;
    }

    @Nullable
    Scheduler findScheduler() {
        return scheduler;
    }

    /** Runs {@code action} on the event loop. The future fails with UNAVAILABLE on the standby. */
    public <T> CompletableFuture<T> callScheduler(Function<Scheduler, T> action) {
        return CompletableFuture.supplyAsync(() -> action.apply(getScheduler()), loop);
    }

    /**
     * Returns the active scheduler.
     *
     * @throws MergepoolException UNAVAILABLE on the standby
     */
    public Scheduler getScheduler() {
        Scheduler current = scheduler;
        if (current == null) {
            throw createStandbyError(ErrorCode.UNAVAILABLE);
        }
        return current;
    }

    /** Says why this scheduler is not active, unless it reaches one that is. Must run on the event loop. */
    MergepoolException createStandbyError(ErrorCode code) {
        Relay relay = relayLink == null ? null : relayLink.findReadyRelay();
        if (relay != null && !relay.isLate()) {
            return new MergepoolException(code, "Scheduler " + name + " is the standby");
        }
        String cause = storeFailureSupplier
                .get()
                .map(failure -> "The election needs the object store, which fails: " + failure)
                .orElse(
                        relayLink == null
                                ? "It is waiting for the leadership lease in the object store"
                                : "The holder of the leadership lease does not answer at " + relayLink.getAddress());
        return new MergepoolException(
                code, "No scheduler is active, as far as the standby %s can tell. %s".formatted(name, cause));
    }

    private void closeRelayLink() {
        if (relayLink != null) {
            relayLink.close();
            relayLink = null;
        }
    }
}
