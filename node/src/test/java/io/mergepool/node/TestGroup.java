package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import io.mergepool.common.ThreadEventLoop;
import io.mergepool.common.TlsSettings;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.NodeReference;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.query.SqlLimits;
import io.mergepool.shard.wal.LogConfiguration;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.storage.cache.BlockCache;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.StoreHealth;
import io.mergepool.store.TransferClass;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Storage nodes on real sockets and one in-memory bucket, without a pool. Clients do not retry. */
final class TestGroup implements AutoCloseable {
    private record ProcessCache(BlockCache fileCache, CacheEraser eraser, LongSupplier retentionClock) {}

    final InMemoryObjectStore store = new InMemoryObjectStore();
    /** The nodes whose requests the store never answers. */
    final Set<String> disconnectedNodeNames = ConcurrentHashMap.newKeySet();

    /** The nodes whose requests the store denies, as with a 403. */
    final Set<String> deniedNodeNames = ConcurrentHashMap.newKeySet();

    /** The nodes that have called {@link FileCache#eraseClosedFiles}. */
    final Set<String> erasedCacheNodeNames = ConcurrentHashMap.newKeySet();

    /** Whether the store takes, like a full blob service, only replacements and small new objects that may use its reserve. */
    volatile boolean isStoreFull;

    int walPutsPerSecond = LogConfiguration.DEFAULT.putsPerSecond();

    /** Is added to the wall clock from which all nodes derive the time for retention. */
    volatile long retentionClockOffsetMillis;

    Supplier<MemoryManager> memoryFactory = MemoryManager::createUnlimited;

    /** Applies to the nodes that start later. */
    List<String> schedulerAddresses = List.of();

    SqlLimits sqlLimits = SqlLimits.createDefault();

    final Secrets secrets;
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final Map<StorageNode, ProcessCache> cachesByNode = new ConcurrentHashMap<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    private final AtomicReference<Runnable> statementRecordAction = new AtomicReference<>();
    private volatile StoreGate gate = new StoreGate(_ -> false, "", "");
    private Path directory;
    private MergepoolClient admin;

    TestGroup(Path directory) {
        this(directory, Secrets.generate());
    }

    TestGroup(Path directory, Secrets secrets) {
        this.directory = directory;
        this.secrets = secrets;
    }

    /** Returns an operator's client of the first node. */
    MergepoolClient getAdmin() {
        return admin;
    }

    /** Sets the parent of later nodes' caches, so that two running nodes can have one name. */
    void setCacheDirectory(Path cacheDirectory) {
        directory = cacheDirectory;
    }

    StorageNode startNode(String name) throws IOException {
        return startNode(name, new ListenerOptions(), 1_000_000);
    }

    StorageNode startNode(String name, ListenerOptions listener, long maxBacklogRowCount) throws IOException {
        StorageNode node = createNode(name, listener, maxBacklogRowCount);
        node.start(false);
        if (admin == null) {
            admin = connect(node, secrets.adminToken());
        }
        return node;
    }

    /** Starts the incarnation that follows the closed {@code previous} in one process. */
    StorageNode rejoinNode(String name, StorageNode previous) throws IOException {
        StorageNode node = createNode(name, new ListenerOptions(), 1_000_000, cachesByNode.get(previous));
        node.start(false);
        return node;
    }

    StorageNode createNode(String name, ListenerOptions listener, long maxBacklogRowCount) throws IOException {
        return createNode(name, listener, maxBacklogRowCount, createCache(name));
    }

    private ProcessCache createCache(String nodeName) {
        BlockCache fileCache = new BlockCache(store, directory.resolve(nodeName), 1 << 28, 1 << 30);
        resources.add(fileCache);
        ThreadEventLoop eraserLoop = new ThreadEventLoop("cache-eraser", fatalErrors::add);
        resources.add(eraserLoop);
        FileCache recordingCache = Reflection.newProxy(FileCache.class, (_, method, arguments) -> {
            if (method.getName().equals("eraseClosedFiles")) {
                erasedCacheNodeNames.add(nodeName);
            }
            return method.invoke(fileCache, arguments);
        });
        return new ProcessCache(
                fileCache,
                new CacheEraser(recordingCache, eraserLoop),
                RetentionClock.startClock(() -> System.currentTimeMillis() + retentionClockOffsetMillis));
    }

    private StorageNode createNode(String name, ListenerOptions listener, long maxBacklogRowCount, ProcessCache cache)
            throws IOException {
        NodeSettings settings = new NodeSettings(
                "default",
                name,
                listener,
                TlsSettings.DISABLED,
                secrets,
                StoreLocation.getDefaultInstance(),
                schedulerAddresses,
                new BacklogBound(maxBacklogRowCount, 1 << 28, 10_000),
                Duration.ofHours(1),
                walPutsPerSecond,
                sqlLimits,
                Optional.of(0));
        StorageNode node = new StorageNode(
                settings,
                interceptStore(name),
                cache.fileCache(),
                cache.eraser(),
                cache.retentionClock(),
                memoryFactory.get(),
                new SimpleMeterRegistry(),
                fatalErrors::add);
        node.getWarehouse().setCommitListener(header -> {
            CommitRecord record = header.getRecord();
            if (record.getOutcome().hasRowCount()
                    && !record.getTableName().isEmpty()
                    && !record.getRequest().hasTableId()) {
                Optional.ofNullable(statementRecordAction.getAndSet(null)).ifPresent(Runnable::run);
            }
        });
        resources.add(node);
        cachesByNode.put(node, cache);
        return node;
    }

    MergepoolClient connect(StorageNode node, String bearerToken) {
        MergepoolClient connection =
                MergepoolClient.connect(List.of(node.getAddress()), bearerToken, TlsSettings.DISABLED);
        resources.add(connection);
        return connection.withRetryTimeout(Duration.ZERO);
    }

    String createTenant(String name) {
        return admin.callAdmin(
                        AdminServiceGrpc.getCreateTenantMethod(),
                        TenantUpdate.newBuilder().setTenantName(name).build())
                .getToken();
    }

    void drainNode(String name) {
        admin.callAdmin(
                AdminServiceGrpc.getDrainNodeMethod(),
                NodeReference.newBuilder().setNodeName(name).build());
    }

    List<String> listKeys() {
        return store.list("").join().stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }

    void deleteKeys(Predicate<String> isDeleted) {
        store.delete(listKeys().stream().filter(isDeleted).toList()).join();
    }

    /** Runs {@code action} when the next statement has been evaluated, before its commit record is sent. */
    void runBeforeNextStatementRecord(Runnable action) {
        statementRecordAction.set(action);
    }

    /** Replaces the previous gate. */
    StoreGate holdRequests(String methodName, String keyPart) {
        return holdRequests(_ -> true, methodName, keyPart);
    }

    StoreGate holdRequests(Predicate<String> isSelectedNode, String methodName, String keyPart) {
        gate = new StoreGate(isSelectedNode, methodName, keyPart);
        return gate;
    }

    private ObjectStore interceptStore(String nodeName) {
        StoreHealth health = new StoreHealth();
        return Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getReturnType() == StoreHealth.class) {
                return health;
            }
            if ((deniedNodeNames.contains(nodeName) && method.getReturnType() == CompletableFuture.class)
                    || (isStoreFull && needsFreeSpace(method.getName(), arguments))) {
                return CompletableFuture.failedFuture(
                        new MergepoolException(ErrorCode.PERMISSION_DENIED, "AccessDenied"));
            }
            if (disconnectedNodeNames.contains(nodeName) && method.getReturnType() == CompletableFuture.class) {
                return new CompletableFuture<>();
            }
            StoreGate currentGate = gate;
            if (arguments != null && currentGate.isHolding(nodeName, method.getName(), arguments[0])) {
                return currentGate.delayRequest(() -> (CompletableFuture<?>) method.invoke(store, arguments));
            }
            return method.invoke(store, arguments);
        });
    }

    private static boolean needsFreeSpace(String methodName, Object[] arguments) {
        return (methodName.equals("put") || methodName.equals("putIfAbsent"))
                && (((ByteBuffer) arguments[1]).remaining() > TransferClass.MAX_CONTROL_BYTES
                        || Arrays.asList(arguments).contains(TransferClass.CRITICAL));
    }

    static void assertFails(ErrorCode expectedCode, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        MergepoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }

    @Override
    public void close() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
        assertThat(fatalErrors).isEmpty();
    }
}
