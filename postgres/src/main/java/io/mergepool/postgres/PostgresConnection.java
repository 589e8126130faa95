package io.mergepool.postgres;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.MergepoolException;
import io.mergepool.frontend.statement.SqlServices;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.postgres.session.Cancellation;
import io.mergepool.postgres.session.PostgresSession;
import io.mergepool.postgres.wire.FrontendMessage;
import io.mergepool.postgres.wire.MessageDecoder;
import io.mergepool.postgres.wire.MessageWriter;
import io.mergepool.postgres.wire.PostgresException;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.TenantAccess;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One client's socket. The network thread decodes messages and queues a task for each. One of the tenant's request threads runs
 * the tasks in order, and is released when the queue is empty.
 */
final class PostgresConnection extends ChannelInboundHandlerAdapter {
    private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration THREAD_RETRY_INTERVAL = Duration.ofMillis(200);
    private static final long MAX_QUEUED_BYTES = 1 << 20;

    /** The memory manager ends no connection whose messages, prepared statements and parameters take less. */
    private static final long MIN_CANCELLABLE_BYTES = 256 << 10;

    /** How long a client that does not read may delay the release of cancelled memory. */
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

    private record Task(Runnable action, long reservedBytes) {}

    private final PostgresServer.Environment environment;
    private final ConnectionRegistry registry;
    private final Channel channel;
    private final Duration idleTimeout;
    private final MessageDecoder decoder = new MessageDecoder();
    private final StartupHandshake handshake;
    private final DisconnectionProbe probe;
    private final Cancellation cancellation;

    /** Its monitor also guards the next three fields. */
    private final Queue<Task> tasks = new ArrayDeque<>();

    private long queuedBytes;
    private boolean isRunning;
    private boolean isDisconnected;
    private @Nullable ScheduledFuture<?> timeoutCheck;
    private volatile String tenantName = MemoryManager.NO_TENANT;
    private volatile boolean hasPassword;
    private volatile boolean isClosing;
    private volatile boolean isWaitingForClient;
    private volatile long lastActivityNanos = System.nanoTime();
    private volatile @Nullable TenantAccess tenantAccess;
    private volatile @Nullable PostgresSession session;
    private volatile @Nullable MemoryReservation connectionMemory;

    /** The queued tasks that release cancelled memory. */
    private final AtomicInteger pendingReleaseCount = new AtomicInteger();

    /** Whether the session's last chunk has ended inside a message. For the thread that runs the tasks. */
    private boolean isMessageOpen;

    /** Like {@link #isMessageOpen}, in the order of the event loop's writes. */
    private boolean isSocketInsideMessage;

    PostgresConnection(
            PostgresServer.Environment environment,
            ConnectionRegistry registry,
            @Nullable SslContext tls,
            Channel channel) {
        this.environment = environment;
        this.registry = registry;
        this.channel = channel;
        this.probe = new DisconnectionProbe(channel);
        this.cancellation = new Cancellation(probe);
        this.idleTimeout = environment.services().limits().idleTimeout();
        this.handshake = new StartupHandshake(channel, tls, registry, decoder);
    }

    static MessageWriter createNonBlockingWriter(Channel channel) {
        return new MessageWriter((chunk, _) -> {
            var _ = channel.writeAndFlush(chunk);
        });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        registry.addConnection(this);
        timeoutCheck = channel.eventLoop()
                .schedule(this::checkTimeout, AUTHENTICATION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ByteBuf input = (ByteBuf) bytes;
        try {
            while (input.isReadable() && !isClosing && channel.isOpen()) {
                readMessage(input);
            }
            lastActivityNanos = System.nanoTime();
        } catch (RuntimeException error) {
            closeWithError(error);
        } finally {
            input.release();
        }
        startTasks();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        probe.recordRead();
    }

    private void readMessage(ByteBuf input) {
        PostgresSession currentSession = session;
        if (currentSession != null) {
            decoder.finishAuthentication(requireNonNull(connectionMemory));
        } else if (hasPassword) {
            throw SqlState.PROTOCOL_VIOLATION.createError("A message arrived before authentication had completed");
        }
        FrontendMessage message = decoder.readMessage(input);
        if (message == null) {
            return;
        }
        if (currentSession != null) {
            addTask(
                    message.getType() == 'X' ? this::closeChannel : () -> currentSession.handleMessage(message),
                    MessageDecoder.getReservedBytes(message.getSizeBytes()));
            return;
        }
        String token = handshake.handleMessage(message, input.isReadable());
        if (token != null) {
            hasPassword = true;
            tenantName = environment.callers().findCallerName(token).orElse(MemoryManager.NO_TENANT);
            addTask(() -> startSession(token), 0);
        }
    }

    private void startSession(String token) {
        SqlServices services = environment.services();
        TenantAccess access = services.warehouse().authenticateTenant(token);
        tenantAccess = access;
        tenantName = access.getTenantName();
        long cancellationKey = registry.admitConnection(this, tenantName);
        MemoryReservation memory = services.memory().createReservation(tenantName, MemoryUse.INGEST);
        connectionMemory = memory;
        memory.setMinCancellableBytes(MIN_CANCELLABLE_BYTES);
        memory.setCancellationHandler(error -> scheduleRelease(error, () -> closeWithError(error)));
        PostgresSession newSession = new PostgresSession(
                services,
                access,
                handshake.getParameters(),
                new MessageWriter(this::sendChunk),
                cancellation,
                channel.eventLoop(),
                memory,
                error -> scheduleRelease(error, requireNonNull(session)::releaseCancelledMemory));
        session = newSession;
        newSession.writeGreeting(cancellationKey);
        channel.eventLoop().execute(this::checkTimeout);
    }

    /** Cancels the running request with {@code error}, and runs {@code release} after it. Does not block. */
    private void scheduleRelease(MergepoolException error, Runnable release) {
        cancellation.cancelRequest(error);
        channel.eventLoop().execute(() -> {
            if (channel.isActive()) {
                pendingReleaseCount.incrementAndGet();
                addTask(
                        () -> {
                            release.run();
                            pendingReleaseCount.decrementAndGet();
                        },
                        0);
                startTasks();
                scheduleReleaseCheck();
            }
        });
    }

    private void scheduleReleaseCheck() {
        var _ = channel.eventLoop().schedule(this::checkRelease, RELEASE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void checkRelease() {
        if (pendingReleaseCount.get() == 0 || !channel.isActive()) {
            return;
        }
        if (isWaitingForClient) {
            closeChannel();
        } else {
            scheduleReleaseCheck();
        }
    }

    private void addTask(Runnable action, long reservedBytes) {
        synchronized (tasks) {
            tasks.add(new Task(action, reservedBytes));
            queuedBytes += reservedBytes;
            if (queuedBytes > MAX_QUEUED_BYTES) {
                channel.config().setAutoRead(false);
            }
        }
    }

    private void startTasks() {
        synchronized (tasks) {
            if (isRunning || tasks.isEmpty()) {
                return;
            }
            isRunning = true;
        }
        requestThread();
    }

    private void requestThread() {
        if (!isClosing
                && pendingReleaseCount.get() == 0
                && environment.threads().isAtLimit(tenantName)) {
            var _ = channel.eventLoop()
                    .schedule(this::requestThread, THREAD_RETRY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        } else {
            environment.threads().getTenantExecutor(tenantName).execute(this::runTasks);
        }
    }

    private void runTasks() {
        for (Task task = pollTask(); task != null; task = pollTask()) {
            try {
                if (!isClosing) {
                    task.action().run();
                }
                // The next transaction of a busy client would start before any poll, until the grace period ends inside
                // one.
                PostgresSession currentSession = session;
                if (registry.isDraining() && currentSession != null && currentSession.isIdle()) {
                    closeForShutdown();
                }
                if (task.reservedBytes() > 0) {
                    requireNonNull(connectionMemory).releaseBytes(task.reservedBytes());
                }
            } catch (RuntimeException | StackOverflowError error) {
                closeWithError(error);
            }
        }
    }

    private @Nullable Task pollTask() {
        synchronized (tasks) {
            Task task = tasks.poll();
            if (task != null) {
                queuedBytes -= task.reservedBytes();
                if (queuedBytes <= MAX_QUEUED_BYTES / 2 && !isClosing) {
                    channel.config().setAutoRead(true);
                }
                return task;
            }
            lastActivityNanos = System.nanoTime();
            isRunning = false;
            if (!isDisconnected) {
                return null;
            }
        }
        releaseResources();
        return null;
    }

    /** Blocks while the client's socket is full. */
    private void sendChunk(ByteBuf chunk, boolean endsMessage) {
        if (isClosing) {
            chunk.release();
            return;
        }
        long sizeBytes = chunk.capacity();
        if (!endsMessage) {
            setMessageOpen(true);
        }
        ChannelFuture write = channel.writeAndFlush(chunk);
        setMessageOpen(!endsMessage);
        if (channel.isWritable()) {
            return;
        }
        try (MemoryReservation memory =
                environment.services().memory().createReservation(tenantName, MemoryUse.NETWORK)) {
            memory.reserveBytes(sizeBytes);
            isWaitingForClient = true;
            if (!write.awaitUninterruptibly(idleTimeout.toMillis()) || !write.isSuccess()) {
                closeChannel();
            }
        } catch (MergepoolException error) {
            closeWithError(error);
        } finally {
            isWaitingForClient = false;
        }
    }

    private void setMessageOpen(boolean isOpen) {
        if (isMessageOpen != isOpen) {
            isMessageOpen = isOpen;
            channel.eventLoop().execute(() -> isSocketInsideMessage = isOpen);
        }
    }

    private void checkTimeout() {
        requireNonNull(timeoutCheck).cancel(false);
        if (session == null) {
            closeWithError(SqlState.QUERY_CANCELED.createError(
                    "Authentication did not complete within %d s".formatted(AUTHENTICATION_TIMEOUT.toSeconds())));
            return;
        }
        long idleNanos;
        synchronized (tasks) {
            idleNanos = isRunning || isIdle() ? 0 : System.nanoTime() - lastActivityNanos;
        }
        if (idleNanos >= idleTimeout.toNanos()) {
            closeWithError(SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT.createError(
                    "The client left a transaction or request idle for %d s".formatted(idleTimeout.toSeconds())));
        } else if (!isClosing) {
            timeoutCheck = channel.eventLoop()
                    .schedule(this::checkTimeout, idleTimeout.toNanos() - idleNanos, TimeUnit.NANOSECONDS);
        }
    }

    private boolean isIdle() {
        PostgresSession currentSession = session;
        synchronized (tasks) {
            return currentSession == null || (!isRunning && currentSession.isIdle() && !decoder.hasPartialMessage());
        }
    }

    void closeIfIdle() {
        channel.eventLoop().execute(() -> {
            if (isIdle()) {
                closeForShutdown();
            }
        });
    }

    private void closeForShutdown() {
        closeWithError(SqlState.ADMIN_SHUTDOWN.createError("The storage node is stopping; connect to another one"));
    }

    /** The error follows the current message's response, because a commit that is in flight may still succeed. */
    void closeIfRevoked() {
        try {
            Optional.ofNullable(tenantAccess).ifPresent(TenantAccess::checkToken);
        } catch (MergepoolException error) {
            channel.eventLoop().execute(() -> {
                if (channel.isActive()) {
                    addTask(() -> closeWithError(error), 0);
                    startTasks();
                }
            });
        }
    }

    void cancelRequest() {
        cancellation.cancelRequest(SqlState.QUERY_CANCELED.createError("The client cancelled the statement"));
    }

    /** A client would take {@code error} for the outcome of a running request, so that ends as a lost connection does. */
    void evictConnection(Throwable error) {
        channel.eventLoop().execute(() -> {
            boolean hasRunningRequest;
            synchronized (tasks) {
                hasRunningRequest = isRunning;
            }
            if (hasRunningRequest) {
                closeChannel();
            } else {
                closeWithError(error);
            }
        });
    }

    void closeWithError(Throwable error) {
        if (!isClosing) {
            isClosing = true;
            // A write on the event loop would overtake the responses that a request thread has queued there.
            channel.eventLoop().execute(() -> {
                // Inside a message, the client would take the error for the rest of a value.
                if (!isSocketInsideMessage) {
                    MessageWriter writer = createNonBlockingWriter(channel);
                    writer.writeError(PostgresException.fromError(error), true);
                    writer.flushMessages();
                }
                closeChannel();
            });
        }
    }

    private void closeChannel() {
        isClosing = true;
        cancellation.cancelConnection(SqlState.QUERY_CANCELED.createError("The connection is closed"));
        var _ = channel.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        closeChannel();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeChannel();
        requireNonNull(timeoutCheck).cancel(false);
        synchronized (tasks) {
            isDisconnected = true;
            if (isRunning) {
                return;
            }
        }
        releaseResources();
    }

    /** Runs once, when the socket is closed and no task is left. Does not block. */
    private void releaseResources() {
        registry.removeConnection(this);
        Optional.ofNullable(session).ifPresent(PostgresSession::close);
        Optional.ofNullable(connectionMemory).ifPresent(MemoryReservation::close);
    }
}
