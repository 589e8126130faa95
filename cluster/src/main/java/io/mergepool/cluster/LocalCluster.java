package io.mergepool.cluster;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.cluster.ClusterLayout.Server;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.LoopbackPorts;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.PidFile;
import io.mergepool.common.PrivateFiles;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.TenantUpdate;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * A cluster of detached processes on loopback ports. All its state is in the data directory, so any process can open
 * it. The active scheduler starts and replaces the executors. Thread-safe.
 */
public final class LocalCluster {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

    private final ClusterDirectory directory;
    private final ClusterLayout layout;
    private final Secrets secrets;
    private volatile BiFunction<String, List<String>, List<String>> commandRewriter = (_, command) -> command;

    private LocalCluster(ClusterDirectory directory, ClusterLayout layout) {
        this.directory = directory;
        this.layout = layout;
        this.secrets = Secrets.load(directory.getSecretsFile());
    }

    public static boolean exists(Path dataDirectory) {
        return Files.exists(new ClusterDirectory(dataDirectory).getLayoutFile());
    }

    public static LocalCluster open(Path dataDirectory) throws IOException {
        if (!exists(dataDirectory)) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "No local cluster in --data-directory=%s; run 'mergepool cluster start'".formatted(dataDirectory));
        }
        ClusterDirectory directory = new ClusterDirectory(dataDirectory.toRealPath());
        return new LocalCluster(directory, ClusterLayout.load(directory.getLayoutFile()));
    }

    /**
     * Creates the data directory, secrets and ports, or gives an existing cluster a new configuration, which applies to
     * each process at its next start. Starts nothing.
     */
    public static LocalCluster configure(Path dataDirectory, ClusterConfiguration configuration) throws IOException {
        configuration.tls().checkFiles();
        if (!Files.isDirectory(dataDirectory)) {
            Files.createDirectories(dataDirectory);
            Files.setPosixFilePermissions(dataDirectory, PosixFilePermissions.fromString("rwx------"));
        }
        ClusterDirectory directory = new ClusterDirectory(dataDirectory.toRealPath());
        try (FileChannel _ = lockDirectory(directory)) {
            List<Server> existingServers = List.of();
            if (exists(dataDirectory)) {
                LocalCluster existingCluster = open(dataDirectory);
                existingCluster.checkTlsChange(configuration.tls());
                existingServers = existingCluster.layout.servers();
            }
            ClusterLayout layout = ClusterLayout.allocate(configuration, existingServers);
            if (existingServers.isEmpty() && !Files.exists(directory.getSecretsFile())) {
                Secrets.generate().save(directory.getSecretsFile());
            }
            Secrets.load(directory.getSecretsFile()).omitAdminToken().save(directory.getExecutorSecretsFile());
            layout.save(directory.getLayoutFile());
            return new LocalCluster(directory, layout);
        }
    }

    /** Commands and new processes would use {@code tls} to connect to processes that still have the old settings. */
    private void checkTlsChange(TlsSettings tls) {
        if (!tls.equals(getConfiguration().tls()) && listProcesses().stream().anyMatch(ProcessStatus::isRunning)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot change --tls-certificate, --tls-key or --tls-ca while the cluster is running;"
                            + " run 'mergepool cluster stop' first");
        }
    }

    /** Excludes other processes' configure, start and stop until the channel is closed. */
    private static FileChannel lockDirectory(ClusterDirectory directory) throws IOException {
        FileChannel channel =
                FileChannel.open(directory.getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /**
     * Changes the command line of each process that this object starts, given its name ("{name}" for the executors'
     * template). Fault tests use it to route connections through proxies.
     */
    public void setCommandRewriter(BiFunction<String, List<String>, List<String>> rewriter) {
        commandRewriter = rewriter;
    }

    /** Starts the processes that are not running and waits until all are ready. A failure leaves them running. */
    public void start() throws IOException, InterruptedException {
        checkPortsAreFree();
        // The other roles take their leases from the store at once.
        startRoles(List.of(Role.BLOB_SERVER));
        startRoles(List.of(Role.SCHEDULER, Role.STORAGE_NODE));
        new Readiness(this).awaitExecutors();
    }

    /** A copy of a data directory has the original's ports and secrets, so its processes would join the original's. */
    private synchronized void checkPortsAreFree() throws IOException {
        try (FileChannel _ = lockDirectory(directory)) {
            for (Server server : layout.servers()) {
                for (int port : server.listPorts()) {
                    if (!getProcess(server.name()).isRunning() && !LoopbackPorts.isPortFree(port)) {
                        throw new MergepoolException(
                                ErrorCode.UNAVAILABLE,
                                "Port %d of %s is already in use. If %s is a copy, stop the original cluster first"
                                        .formatted(port, server.name(), directory.root()));
                    }
                }
            }
        }
    }

    private void startRoles(List<Role> roles) throws IOException, InterruptedException {
        List<String> names = roles.stream()
                .flatMap(role -> layout.listServers(role).stream())
                .map(Server::name)
                .toList();
        Set<String> earlierNames = new HashSet<>();
        for (String name : names) {
            if (getProcess(name).isRunning()) {
                earlierNames.add(name);
            }
            startProcess(name);
        }
        // A process that was signalled before this call counts as running until it has released its memory and ports.
        new Readiness(this).awaitServers(names, earlierNames);
    }

    /** Starts the named process unless it is running, without waiting for it. Does nothing for an executor. */
    public synchronized void startProcess(String name) throws IOException {
        try (FileChannel _ = lockDirectory(directory)) {
            ProcessStatus process = getProcess(name);
            if (process.isRunning() || process.role() == Role.EXECUTOR) {
                return;
            }
            RoleCommands commands = new RoleCommands(directory, layout);
            if (process.role() == Role.SCHEDULER) {
                Files.createDirectories(directory.getExecutorDirectory());
                List<String> template =
                        commandRewriter.apply(RoleCommands.NAME_PLACEHOLDER, commands.createExecutorCommand());
                PrivateFiles.writeText(directory.getExecutorCommandFile(), String.join("\n", template) + "\n");
            }
            Files.createDirectories(process.dataDirectory());
            // Linux schedules each session as a group, and thread priorities would not apply between a role's
            // processes.
            boolean hasOwnSession = layout.configuration()
                    .getRoleSettings(process.role())
                    .cpuIndexes()
                    .isEmpty();
            Processes.startProcess(
                    commandRewriter.apply(
                            name, commands.createServerCommand(findServer(name).orElseThrow())),
                    hasOwnSession,
                    directory.root(),
                    process.logFile(),
                    directory.getPidFile(process.role(), name));
        }
    }

    /** Waits until the named server's /health passes. Throws if it exits first. */
    public void awaitReady(String name) throws InterruptedException {
        new Readiness(this).awaitServers(List.of(name), Set.of());
    }

    /** Stops every process gracefully: storage nodes first, so that they can flush, and blob servers last. */
    public synchronized void stop() throws IOException, InterruptedException {
        try (FileChannel _ = lockDirectory(directory)) {
            for (ProcessHandle process : findHandles(listProcesses())) {
                Processes.sendSignal(process, Signal.CONT);
            }
            for (Role role : Role.values()) {
                Processes.terminateAll(findHandles(listProcesses(role)), STOP_TIMEOUT);
            }
        }
    }

    /** Sends SIGKILL to every process and waits for the exits. */
    public synchronized void kill() throws InterruptedException {
        // The second pass covers an executor that a scheduler started during the first.
        for (int pass = 0; pass < 2; pass++) {
            List<ProcessHandle> processes = findHandles(listProcesses());
            processes.forEach(ProcessHandle::destroyForcibly);
            Processes.awaitExit(processes, STOP_TIMEOUT);
        }
    }

    /** Signals the named process if it is running. SIGKILL also waits for the exit. */
    public void signalProcess(String name, Signal signal) throws IOException, InterruptedException {
        for (ProcessHandle process : findHandles(List.of(getProcess(name)))) {
            Processes.sendSignal(process, signal);
            if (signal == Signal.KILL) {
                Processes.awaitExit(List.of(process), STOP_TIMEOUT);
            }
        }
    }

    /** Returns whether the named process exited within {@code timeout}. */
    public boolean awaitExit(String name, Duration timeout) throws InterruptedException {
        return Processes.awaitExit(findHandles(List.of(getProcess(name))), timeout);
    }

    private List<ProcessHandle> findHandles(List<ProcessStatus> processes) {
        return processes.stream()
                .flatMap(process -> PidFile.findProcess(directory.getPidFile(process.role(), process.name())).stream())
                .toList();
    }

    /** Returns every server, running or not, and the running executors. */
    public List<ProcessStatus> listProcesses() {
        List<ProcessStatus> processes = new ArrayList<>();
        for (Role role : Role.values()) {
            processes.addAll(listProcesses(role));
        }
        return processes;
    }

    public List<ProcessStatus> listProcesses(Role role) {
        if (role != Role.EXECUTOR) {
            return layout.listServers(role).stream()
                    .map(server -> getProcess(server.name()))
                    .toList();
        }
        return directory.listExecutorNames().stream()
                .map(this::getProcess)
                .filter(ProcessStatus::isRunning)
                .toList();
    }

    public ProcessStatus getProcess(String name) {
        Optional<Server> server = findServer(name);
        if (server.isEmpty() && !name.matches("executor-[0-9]+")) {
            throw new MergepoolException(ErrorCode.NOT_FOUND, "The local cluster has no process named " + name);
        }
        Role role = server.map(Server::role).orElse(Role.EXECUTOR);
        String urlPrefix = getConfiguration().tls().getHttpScheme() + "://" + ClusterLayout.HOST + ":";
        return new ProcessStatus(
                role,
                name,
                PidFile.findProcess(directory.getPidFile(role, name))
                        .map(ProcessHandle::pid)
                        .orElse(0L),
                directory.getDataDirectory(role, name),
                directory.getLogFile(role, name),
                server.map(Server::formatAddress).orElse(null),
                server.map(value -> urlPrefix + value.statusPort()).orElse(null));
    }

    private Optional<Server> findServer(String name) {
        return layout.servers().stream()
                .filter(server -> server.name().equals(name))
                .findFirst();
    }

    /** Returns the scheduler that holds the leader lease, if it responds. */
    public Optional<ProcessStatus> findActiveScheduler() {
        return new Readiness(this).findActiveScheduler();
    }

    /** Returns the active scheduler's dashboard, without the admin token. */
    public String getDashboardUrl() {
        ProcessStatus scheduler = findActiveScheduler()
                .orElseGet(() -> listProcesses(Role.SCHEDULER).getFirst());
        return Objects.requireNonNull(scheduler.statusUrl()) + "/dashboard";
    }

    /** Returns HOST:PORT of each server of {@code role}, running or not. */
    public List<String> listAddresses(Role role) {
        return layout.listServers(role).stream().map(Server::formatAddress).toList();
    }

    /** Returns the URI of each storage node's PostgreSQL listener, those of running nodes first. */
    public List<String> listPostgresUris() {
        return layout.listServers(Role.STORAGE_NODE).stream()
                .filter(server -> server.postgresPort() != 0)
                .sorted(Comparator.comparing(
                        server -> !getProcess(server.name()).isRunning()))
                .map(server -> "postgresql://" + ClusterLayout.HOST + ":" + server.postgresPort() + "/mergepool")
                .toList();
    }

    /** Returns the URL of each blob server's S3 API. */
    public List<String> listStoreEndpoints() {
        return new RoleCommands(directory, layout).listStoreEndpoints();
    }

    /** Returns a new client of the storage nodes. */
    public MergepoolClient connect(String token) {
        return MergepoolClient.connect(
                listAddresses(Role.STORAGE_NODE), token, getConfiguration().tls());
    }

    /** Returns a new client of the schedulers with the admin token, for the methods of PoolAdminService. */
    public MergepoolClient connectToPool() {
        return MergepoolClient.connect(
                listAddresses(Role.SCHEDULER),
                secrets.adminToken(),
                getConfiguration().tls());
    }

    /** Creates a tenant with the default policy, and stores and returns its token. */
    public String createTenant(String tenantName) throws IOException {
        try (MergepoolClient client = connect(secrets.adminToken())) {
            TenantUpdate update =
                    TenantUpdate.newBuilder().setTenantName(tenantName).build();
            String token = new TenantChanges(client).createTenant(update);
            saveTenantToken(tenantName, token);
            return token;
        }
    }

    /** Stores a token for the commands that take --tenant. The cluster itself keeps only its hash. */
    public void saveTenantToken(String tenantName, String token) throws IOException {
        PrivateFiles.writeText(directory.getTokenFile(tenantName), token + "\n");
    }

    public void deleteTenantToken(String tenantName) throws IOException {
        Files.deleteIfExists(directory.getTokenFile(tenantName));
    }

    public String loadTenantToken(String tenantName) {
        Path file = directory.getTokenFile(tenantName);
        if (!Files.exists(file)) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "No token for --tenant=%s in %s; run 'mergepool tenant create' or 'mergepool tenant rotate-token'"
                            .formatted(tenantName, directory.root()));
        }
        return PrivateFiles.readText(file).strip();
    }

    public ClusterConfiguration getConfiguration() {
        return layout.configuration();
    }

    public Path getDataDirectory() {
        return directory.root();
    }

    public Secrets getSecrets() {
        return secrets;
    }
}
