package io.mergepool.postgres;

import io.mergepool.postgres.wire.PostgresException;
import io.mergepool.postgres.wire.SqlState;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/** Bounds the connections of a listener, and finds them by their cancellation keys. Thread-safe. */
final class ConnectionRegistry {
    private static final int MAX_UNAUTHENTICATED_COUNT = 1024;

    private final int maxConnectionCount;
    private final SecureRandom random = new SecureRandom();
    private final SequencedSet<PostgresConnection> unauthenticatedConnections = new LinkedHashSet<>();
    private final Map<String, SequencedSet<PostgresConnection>> connectionsByTenantName = new HashMap<>();
    private final Map<PostgresConnection, Admission> admissions = new HashMap<>();
    private final Map<Long, PostgresConnection> connectionsByKey = new HashMap<>();

    private volatile boolean isDraining;

    private record Admission(String tenantName, long cancellationKey) {}

    ConnectionRegistry(int maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
    }

    void startDraining() {
        isDraining = true;
    }

    /** Returns whether a connection must close as soon as it is idle. */
    boolean isDraining() {
        return isDraining;
    }

    synchronized void addConnection(PostgresConnection connection) {
        unauthenticatedConnections.add(connection);
        if (unauthenticatedConnections.size() > MAX_UNAUTHENTICATED_COUNT) {
            unauthenticatedConnections
                    .removeFirst()
                    .closeWithError(SqlState.TOO_MANY_CONNECTIONS.createError(
                            "More than %d connections are waiting for authentication"
                                    .formatted(MAX_UNAUTHENTICATED_COUNT)));
        }
    }

    /** Returns the cancellation key. At the limit, the connection replaces one of a tenant that has at least two more. */
    synchronized long admitConnection(PostgresConnection connection, String tenantName) {
        if (admissions.size() >= maxConnectionCount) {
            SequencedSet<PostgresConnection> largest =
                    Collections.max(connectionsByTenantName.values(), Comparator.comparingInt(Set::size));
            PostgresException error = SqlState.TOO_MANY_CONNECTIONS.createError(
                    "The server is at its limit of --max-connections=" + maxConnectionCount);
            if (largest.size()
                    <= connectionsByTenantName
                                    .getOrDefault(tenantName, new LinkedHashSet<>())
                                    .size()
                            + 1) {
                throw error;
            }
            PostgresConnection replaced = largest.getLast();
            removeConnection(replaced);
            replaced.evictConnection(error);
        }
        // Clients expect a positive process id.
        long key = random.nextLong() & Long.MAX_VALUE;
        unauthenticatedConnections.remove(connection);
        connectionsByTenantName
                .computeIfAbsent(tenantName, _ -> new LinkedHashSet<>())
                .add(connection);
        admissions.put(connection, new Admission(tenantName, key));
        connectionsByKey.put(key, connection);
        return key;
    }

    synchronized void removeConnection(PostgresConnection connection) {
        unauthenticatedConnections.remove(connection);
        Admission admission = admissions.remove(connection);
        if (admission != null) {
            connectionsByKey.remove(admission.cancellationKey());
            connectionsByTenantName.computeIfPresent(
                    admission.tenantName(),
                    (_, connections) -> connections.remove(connection) && connections.isEmpty() ? null : connections);
        }
    }

    synchronized Optional<PostgresConnection> findConnection(long cancellationKey) {
        return Optional.ofNullable(connectionsByKey.get(cancellationKey));
    }

    synchronized List<PostgresConnection> listConnections() {
        return Stream.concat(unauthenticatedConnections.stream(), admissions.keySet().stream())
                .toList();
    }
}
