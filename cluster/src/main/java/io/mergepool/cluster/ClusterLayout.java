package io.mergepool.cluster;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.LoopbackPorts;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The content of cluster.json: the configuration, and the ports of every process other than the executors. */
record ClusterLayout(ClusterConfiguration configuration, List<Server> servers) {
    static final String HOST = "127.0.0.1";

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
            .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

    /** {@code replicationPort} is 0 except for a blob server, and {@code postgresPort} except for a storage node. */
    record Server(Role role, String name, int port, int statusPort, int replicationPort, int postgresPort) {
        String formatAddress() {
            return HOST + ":" + port;
        }

        List<Integer> listPorts() {
            return Stream.of(port, statusPort, replicationPort, postgresPort)
                    .filter(value -> value != 0)
                    .toList();
        }
    }

    static ClusterLayout load(Path file) throws IOException {
        return MAPPER.readValue(file.toFile(), ClusterLayout.class);
    }

    void save(Path file) throws IOException {
        PrivateFiles.writeText(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    }

    /** Returns a layout that keeps {@code existingServers} and has free ports for the others that it needs. */
    static ClusterLayout allocate(ClusterConfiguration configuration, List<Server> existingServers) {
        List<Server> servers = new ArrayList<>(existingServers);
        Set<Integer> usedPorts = new HashSet<>();
        servers.forEach(server -> usedPorts.addAll(server.listPorts()));
        for (Role role : List.of(Role.BLOB_SERVER, Role.SCHEDULER, Role.STORAGE_NODE)) {
            int existingCount = new ClusterLayout(configuration, existingServers)
                    .listServers(role)
                    .size();
            int count = configuration.getProcessCount(role);
            if (count < existingCount || (role != Role.STORAGE_NODE && existingCount != 0 && count != existingCount)) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Cannot change the %s count of an existing local cluster from %d to %d"
                                .formatted(role.getName(), existingCount, count));
            }
            for (int number = existingCount + 1; number <= count; number++) {
                servers.add(new Server(
                        role,
                        role.createProcessName(number),
                        allocatePort(usedPorts),
                        allocatePort(usedPorts),
                        role == Role.BLOB_SERVER ? allocatePort(usedPorts) : 0,
                        0));
            }
        }
        // A layout of release 0.3.0 lacks this port too.
        servers.replaceAll(server -> server.role() == Role.STORAGE_NODE && server.postgresPort() == 0
                ? new Server(
                        server.role(), server.name(), server.port(), server.statusPort(), 0, allocatePort(usedPorts))
                : server);
        return new ClusterLayout(configuration, List.copyOf(servers));
    }

    List<Server> listServers(Role role) {
        return servers.stream().filter(server -> server.role() == role).toList();
    }

    private static int allocatePort(Set<Integer> usedPorts) {
        int port = LoopbackPorts.allocatePort(usedPorts);
        usedPorts.add(port);
        return port;
    }
}
