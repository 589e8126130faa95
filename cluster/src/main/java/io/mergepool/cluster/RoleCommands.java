package io.mergepool.cluster;

import com.google.common.base.Joiner;
import io.mergepool.cluster.ClusterLayout.Server;
import io.mergepool.common.TlsSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the command line of each process of a local cluster. */
record RoleCommands(ClusterDirectory directory, ClusterLayout layout) {
    /** The scheduler replaces this with the name of each executor that it starts. */
    static final String NAME_PLACEHOLDER = "{name}";

    private static final String MAIN_CLASS = "io.mergepool.cli.Main";

    List<String> createServerCommand(Server server) {
        ClusterConfiguration configuration = layout.configuration();
        List<String> command = createCommonCommand(server.role(), server.name());
        addOption(command, "--port", server.port());
        addOption(command, "--status-port", server.statusPort());
        Path dataDirectory = directory.getDataDirectory(server.role(), server.name());
        switch (server.role()) {
            case STORAGE_NODE -> {
                addUnlessZero(command, "--postgres-port", server.postgresPort());
                addOption(command, "--data-directory", dataDirectory);
                addUnlessZero(command, "--max-backlog-rows", configuration.maxBacklogRows());
                addSchedulers(command);
                addStoreEndpoints(command);
            }
            case SCHEDULER -> {
                addOption(command, "--min-executors", configuration.minExecutorCount());
                addOption(command, "--max-executors", configuration.maxExecutorCount());
                addOption(command, "--slots-per-executor", configuration.slotsPerExecutor());
                addOption(command, "--executor-command-file", directory.getExecutorCommandFile());
                addOption(command, "--executor-directory", directory.getExecutorDirectory());
                addStoreEndpoints(command);
            }
            case BLOB_SERVER -> {
                addOption(command, "--data-directory", dataDirectory);
                addUnlessZero(command, "--replica-count", configuration.replicaCount());
                addOption(command, "--store-latency", configuration.getStoreLatency());

                for (Server peer : layout.listServers(Role.BLOB_SERVER)) {
                    addOption(command, "--peer", peer.name() + "=" + ClusterLayout.HOST + ":" + peer.replicationPort());
                }
            }
            case EXECUTOR ->
                throw new IllegalArgumentException("An executor has no fixed ports: name=" + server.name());
        }
        command.addAll(configuration.getRoleSettings(server.role()).arguments());
        return command;
    }

    List<String> createExecutorCommand() {
        List<String> command = createCommonCommand(Role.EXECUTOR, NAME_PLACEHOLDER);
        addOption(command, "--slots", layout.configuration().slotsPerExecutor());
        if (layout.configuration().isShortLived()) {
            addOption(command, "--warmup-millis", 0);
        }
        addSchedulers(command);
        command.addAll(layout.configuration().getRoleSettings(Role.EXECUTOR).arguments());
        return command;
    }

    List<String> listStoreEndpoints() {
        return layout.listServers(Role.BLOB_SERVER).stream()
                .map(server -> layout.configuration().tls().getHttpScheme() + "://" + server.formatAddress())
                .toList();
    }

    private List<String> createCommonCommand(Role role, String name) {
        ClusterConfiguration configuration = layout.configuration();
        List<String> command = new ArrayList<>();
        List<Integer> cpuIndexes = configuration.getRoleSettings(role).cpuIndexes();
        if (!cpuIndexes.isEmpty()) {
            command.addAll(List.of("taskset", "-c", Joiner.on(',').join(cpuIndexes)));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmOptions.createOptions(configuration, role));
        command.addAll(List.of(MAIN_CLASS, role.getCommandName(), "--name", name));
        addOption(
                command,
                "--secrets-file",
                role == Role.EXECUTOR ? directory.getExecutorSecretsFile() : directory.getSecretsFile());
        TlsSettings tls = configuration.tls();
        addOption(command, "--tls-certificate", tls.certificateFile());
        addOption(command, "--tls-key", tls.keyFile());
        addOption(command, "--tls-ca", tls.caFile());
        if (configuration.isFaultInjectionEnabled()) {
            command.add("--enable-fault-injection");
        }
        return command;
    }

    private void addSchedulers(List<String> command) {
        layout.listServers(Role.SCHEDULER).forEach(server -> addOption(command, "--scheduler", server.formatAddress()));
    }

    private void addStoreEndpoints(List<String> command) {
        listStoreEndpoints().forEach(endpoint -> addOption(command, "--store-endpoint", endpoint));
    }

    private static void addUnlessZero(List<String> command, String flag, long value) {
        addOption(command, flag, value == 0 ? null : value);
    }

    private static void addOption(List<String> command, String flag, @Nullable Object value) {
        if (value != null) {
            command.addAll(List.of(flag, value.toString()));
        }
    }
}
