package io.mergepool.scheduler;

import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.Secrets;
import io.mergepool.common.StatusServer;
import io.mergepool.common.TlsSettings;
import io.mergepool.scheduler.autoscale.ExecutorProvider;
import io.mergepool.scheduler.dashboard.DashboardHandler;
import io.mergepool.scheduler.dashboard.PoolMonitor;
import io.mergepool.scheduler.records.PoolRecords;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A scheduler's gRPC listener. It starts as the standby. Thread-safe. */
public final class SchedulerServer implements AutoCloseable {
    private final SchedulerHost host;
    private final Server server;

    private SchedulerServer(SchedulerHost host, Server server) {
        this.host = host;
        this.server = server;
    }

    /** Binds the address that {@code builder} has, with its transport settings. */
    public static SchedulerServer start(
            String name,
            EventLoop loop,
            SchedulerConfig config,
            ExecutorProvider provider,
            ServerBuilder<?> builder,
            TlsSettings tls,
            Secrets secrets)
            throws IOException {
        SchedulerHost host =
                new SchedulerHost(name, loop, config, provider, new GrpcChannels(tls, secrets.clusterSecret()));
        GrpcPoolService poolService = new GrpcPoolService(host);
        host.setReadinessListener(poolService::startWaitingStreams);
        // The handlers only enqueue tasks on the event loop, so they run on the transport threads.
        Server server = builder.directExecutor()
                .addService(GrpcServers.requireToken(poolService, secrets::acceptsClusterSecret))
                .addService(GrpcServers.requireToken(new GrpcPoolAdminService(host), secrets::acceptsAdminToken))
                .build()
                .start();
        return new SchedulerServer(host, server);
    }

    public int getPort() {
        return server.getPort();
    }

    public void setActive(boolean isActive) {
        host.setActive(isActive);
    }

    /** Returns the number of jobs assigned in the current term, or 0 on a standby. */
    long getAssignmentCount() {
        Scheduler scheduler = host.findScheduler();
        return scheduler == null ? 0 : scheduler.getAssignmentCount();
    }

    /** While this scheduler is a standby, relays its peers to {@code address}. An empty address ends the relay. */
    public void setLeaderAddress(String address) {
        host.setLeaderAddress(address);
    }

    /** {@code listener} receives the address of the scheduler that this standby relayed to, once that has stopped listening. */
    void setLeaderExitListener(Consumer<String> listener) {
        host.setLeaderExitListener(listener);
    }

    /** {@code listener} runs on the event loop when a term starts or ends. */
    void setTermListener(Consumer<Optional<PoolRecords.Term>> listener) {
        host.setTermListener(listener);
    }

    /** {@code supplier} returns why requests to the object store fail, if they do. It must be thread-safe. */
    void setStoreFailureSupplier(Supplier<Optional<String>> supplier) {
        host.setStoreFailureSupplier(supplier);
    }

    /** Registers the metrics and the dashboard. */
    public void publishStatus(StatusServer statusServer, String dashboardUrl, Secrets secrets) {
        host.setDashboardUrl(dashboardUrl);
        PoolMonitor monitor = new PoolMonitor(host, statusServer.getRegistry());
        monitor.start();
        statusServer.addHandler("/dashboard", new DashboardHandler(host, monitor, secrets));
    }

    @Override
    public void close() {
        host.setActive(false);
        host.setLeaderAddress("");
        server.shutdownNow();
    }
}
