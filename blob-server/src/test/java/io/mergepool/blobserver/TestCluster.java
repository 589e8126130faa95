package io.mergepool.blobserver;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.blobserver.disk.BodyFiles;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.LoopbackPorts;
import io.mergepool.common.Secrets;
import io.mergepool.common.StoreLatency;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.S3ObjectStore;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Blob servers in this process, on loopback ports that stay the same across restarts. */
final class TestCluster implements AutoCloseable {
    static final Secrets SECRETS = Secrets.generate();
    static final String BUCKET = "mergepool";

    /** Short enough for repair, expiry and snapshots to occur within a test. */
    static final BlobServerConfig.Timing TIMING = new BlobServerConfig.Timing(
            Duration.ofMillis(350),
            Duration.ofSeconds(30),
            Duration.ofHours(1),
            Duration.ofMillis(100),
            Duration.ofHours(1),
            50);

    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;
    private final List<Integer> ports;
    private final Map<String, HostAndPort> peerAddresses = new HashMap<>();
    private final Map<Integer, BlobServer> servers = new ConcurrentHashMap<>();
    private final Map<Integer, MeterRegistry> registries = new ConcurrentHashMap<>();
    private final List<S3ObjectStore> clients = new ArrayList<>();
    private final MeterRegistry clientRegistry = new SimpleMeterRegistry();
    private final List<DroppingProxy> proxies = new ArrayList<>();
    private final Set<Integer> isolatedIndexes = ConcurrentHashMap.newKeySet();
    final Map<Integer, BodyFiles.FileOpener> fileOpenersByIndex = new HashMap<>();
    BlobServerConfig.Timing timing = TIMING;
    BlobServerConfig.SpaceLimits spaceLimits = new BlobServerConfig.SpaceLimits(Long.MAX_VALUE, 0);
    long cacheBytes = 4 << 20;
    int replicaCount;
    boolean isRecoveryGateDisabled;

    TestCluster(Path directory, int serverCount) {
        this.directory = directory;
        this.replicaCount = Math.min(3, serverCount);
        List<Integer> freePorts = findFreePorts(2 * serverCount);
        this.ports = freePorts.subList(0, serverCount);
        for (int index = 0; index < serverCount && serverCount > 1; index++) {
            peerAddresses.put(getName(index), HostAndPort.fromParts("127.0.0.1", freePorts.get(serverCount + index)));
        }
    }

    static List<Integer> findFreePorts(int count) {
        return Stream.generate(() -> LoopbackPorts.allocatePort(Set.of()))
                .limit(count)
                .toList();
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("Timed out waiting until " + description);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    static String getName(int index) {
        return "blob-" + index;
    }

    Path getDataDirectory(int index) {
        return directory.resolve(getName(index));
    }

    int getPort(int index) {
        return ports.get(index);
    }

    /** Drops all traffic between the server and its peers. Clients still reach it. */
    void isolateServer(int index) {
        isolatedIndexes.add(index);
    }

    void healNetwork() {
        isolatedIndexes.clear();
    }

    /** Makes the replication address of the stopped server {@code index} lead to the same server of {@code other}. */
    DroppingProxy redirectPeer(int index, TestCluster other) throws IOException {
        DroppingProxy proxy = new DroppingProxy(
                peerAddresses.get(getName(index)).getPort(),
                other.peerAddresses.get(getName(index)).getPort(),
                () -> false);
        proxies.add(proxy);
        return proxy;
    }

    /** Returns the addresses with which server {@code index} reaches each peer through a proxy. */
    private Map<String, HostAndPort> createProxiedAddresses(int index) throws IOException {
        Map<String, HostAndPort> addresses = new HashMap<>(peerAddresses);
        for (int peerIndex :
                IntStream.range(0, ports.size()).filter(other -> other != index).toArray()) {
            DroppingProxy proxy = new DroppingProxy(
                    0,
                    peerAddresses.get(getName(peerIndex)).getPort(),
                    () -> isolatedIndexes.contains(index) || isolatedIndexes.contains(peerIndex));
            proxies.add(proxy);
            addresses.put(getName(peerIndex), HostAndPort.fromParts("127.0.0.1", proxy.getPort()));
        }
        return addresses;
    }

    /** Starts every server that is not running and waits until all are ready. */
    TestCluster startAll() throws IOException {
        for (int index = 0; index < ports.size(); index++) {
            if (!servers.containsKey(index)) {
                startServer(index);
            }
        }
        waitUntilReady();
        return this;
    }

    void waitUntilReady() {
        waitUntil(
                "the running servers are ready", () -> servers.values().stream().allMatch(BlobServer::isReady));
    }

    void startServer(int index) throws IOException {
        Map<String, HostAndPort> addresses = createProxiedAddresses(index);
        ListenerOptions listener =
                CommandLine.populateCommand(new ListenerOptions(), "--port", Integer.toString(ports.get(index)));
        BlobServerConfig config = new BlobServerConfig(
                getName(index),
                getDataDirectory(index),
                BUCKET,
                addresses,
                replicaCount,
                StoreLatency.NONE,
                spaceLimits,
                cacheBytes,
                timing,
                isRecoveryGateDisabled);
        MeterRegistry registry = new SimpleMeterRegistry();
        servers.put(
                index,
                new BlobServer(
                        config,
                        listener,
                        SECRETS,
                        TlsSettings.DISABLED,
                        registry,
                        fileOpenersByIndex.getOrDefault(index, FileChannel::open)));
        registries.put(index, registry);
    }

    void stopServer(int index) throws IOException {
        servers.remove(index).close();
    }

    void stopAll() throws IOException {
        for (int index : List.copyOf(servers.keySet())) {
            stopServer(index);
        }
    }

    void deleteDisk(int index) throws IOException {
        MoreFiles.deleteRecursively(getDataDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path).toString()));
            }
        }
    }

    List<Path> listFiles(int index, String subdirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(getDataDirectory(index).resolve(subdirectory))) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    List<Path> listBodyFiles(int index) throws IOException {
        return listFiles(index, "bodies").stream()
                .filter(file -> !file.endsWith("volume-marker"))
                .toList();
    }

    /** Adds log entries until the server's file names meet {@code condition}: only an entry publishes a snapshot. */
    void waitForRaftFiles(int index, ObjectStore store, Predicate<Stream<String>> condition) {
        File[] groups = getDataDirectory(index).resolve("raft").toFile().listFiles(File::isDirectory);
        waitUntil("the Raft files are as expected", () -> {
            store.list("any").join();
            return condition.test(Stream.of("current", "sm")
                    .flatMap(name -> Stream.of(new File(groups[0], name).list())));
        });
    }

    boolean isReady(int index) {
        return servers.get(index).isReady();
    }

    CompletableFuture<String> getFailure(int index) {
        return servers.get(index).getFailure();
    }

    Optional<Integer> findLeader() {
        return servers.entrySet().stream()
                .filter(entry -> entry.getValue().isLeader())
                .map(Map.Entry::getKey)
                .findAny();
    }

    int waitForLeader() {
        AtomicReference<Optional<Integer>> leader = new AtomicReference<>();
        waitUntil(
                "there is a leader",
                () -> leader.updateAndGet(_ -> findLeader()).isPresent());
        return leader.get().orElseThrow();
    }

    long getMetric(int index, String name, String... tags) {
        return (long) registries
                .get(index)
                .get("mergepool.blob." + name)
                .tags(tags)
                .meter()
                .measure()
                .iterator()
                .next()
                .getValue();
    }

    long sumMetric(String name) {
        return servers.keySet().stream()
                .mapToLong(index -> getMetric(index, name))
                .sum();
    }

    long getClientRetryCount() {
        return (long)
                clientRegistry.get("mergepool.store.retries").functionCounter().count();
    }

    String getEndpoint(int index) {
        return "http://127.0.0.1:" + ports.get(index);
    }

    S3ObjectStore createClient() {
        return createClient(
                Duration.ofSeconds(30), IntStream.range(0, ports.size()).toArray());
    }

    S3ObjectStore createClient(Duration retryTimeout, int... serverIndexes) {
        S3ObjectStore client = createClient(
                Arrays.stream(serverIndexes).mapToObj(this::getEndpoint).toList(), retryTimeout, clientRegistry);
        clients.add(client);
        return client;
    }

    static S3ObjectStore createClient(List<String> endpoints, Duration retryTimeout, MeterRegistry registry) {
        StoreLocation location = StoreLocation.newBuilder()
                .addAllEndpoints(endpoints)
                .setRegion("us-east-1")
                .setBucket(BUCKET)
                .build();
        return new S3ObjectStore(location, SECRETS, TlsSettings.DISABLED, registry, retryTimeout);
    }

    @Override
    public void close() throws IOException {
        clients.forEach(S3ObjectStore::close);
        stopAll();
        for (DroppingProxy proxy : proxies) {
            proxy.close();
        }
    }
}
