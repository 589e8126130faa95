package io.mergepool.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergepool.cluster.ClusterConfiguration;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "cluster", description = "Starts, shows and stops a cluster of local processes.")
final class ClusterCommand {
    @Spec
    private CommandSpec spec;

    static final class DirectoryOption {
        @Option(
                names = "--data-directory",
                required = true,
                paramLabel = "DIRECTORY",
                description = "Holds the cluster's data, secrets and logs.")
        private Path dataDirectory;
    }

    @Command(
            name = "start",
            description = {
                "Starts every process that is not running and waits until all are ready.",
                "An existing cluster keeps the settings that are not given."
            })
    void startCluster(@Mixin DirectoryOption directory, @Mixin ClusterOptions options)
            throws IOException, InterruptedException {
        boolean isNew = !LocalCluster.exists(directory.dataDirectory);
        ClusterConfiguration previousConfiguration = isNew
                ? ClusterConfiguration.createBuilder().build()
                : LocalCluster.open(directory.dataDirectory).getConfiguration();
        ClusterConfiguration configuration = options.applyTo(previousConfiguration);
        LocalCluster cluster = LocalCluster.configure(directory.dataDirectory, configuration);
        boolean wasRunning = cluster.listProcesses().stream().anyMatch(ProcessStatus::isRunning);
        if (wasRunning && !configuration.equals(previousConfiguration)) {
            spec.commandLine().getErr().println("Running processes keep their settings until 'cluster stop'.");
        }
        try {
            cluster.start();
        } catch (IOException | RuntimeException error) {
            if (!wasRunning) {
                cluster.kill();
            }
            throw error;
        }
        printSummary(cluster, false);
    }

    @Command(name = "status", description = "Shows the addresses and processes.")
    void showStatus(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--json",
                            description =
                                    "Print JSON, with the running processes only. Its dashboard_url has the admin token.")
                    boolean isJson,
            @Option(names = "--show-token", description = "Add the admin token to the dashboard's URL.")
                    boolean showsToken)
            throws IOException {
        LocalCluster cluster = LocalCluster.open(directory.dataDirectory);
        PrintWriter output = spec.commandLine().getOut();
        if (isJson) {
            output.println(createStatusJson(cluster).toPrettyString());
            return;
        }
        printSummary(cluster, showsToken);
        OutputFormat.TABLE.writeAll(
                output,
                List.of("role", "name", "pid", "address", "status_url"),
                cluster.listProcesses(),
                process -> Arrays.asList(
                        process.role().getName(),
                        process.name(),
                        process.isRunning() ? process.pid() : "stopped",
                        Objects.requireNonNullElse(process.address(), ""),
                        Objects.requireNonNullElse(process.statusUrl(), "")));
    }

    @Command(name = "stop", description = "Stops every process. The data stays.")
    void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
        LocalCluster.open(directory.dataDirectory).stop();
    }

    private void printSummary(LocalCluster cluster, boolean showsToken) {
        PrintWriter output = spec.commandLine().getOut();
        output.println("Flight SQL: " + String.join(" ", listFlightSqlUris(cluster)));
        output.println("PostgreSQL: " + String.join(" ", cluster.listPostgresUris()));
        output.println("Dashboard:  "
                + (showsToken
                        ? createDashboardUrl(cluster)
                        : cluster.getDashboardUrl() + " ('cluster status --show-token' adds the admin token)"));
        output.println("Logs:       " + cluster.getDataDirectory().resolve("logs"));
    }

    private static ObjectNode createStatusJson(LocalCluster cluster) {
        ObjectNode status = new ObjectMapper().createObjectNode();
        listFlightSqlUris(cluster).forEach(status.putArray("flight_sql_uris")::add);
        cluster.listPostgresUris().forEach(status.putArray("postgres_uris")::add);
        status.put("dashboard_url", createDashboardUrl(cluster));
        ArrayNode processes = status.putArray("processes");
        cluster.listProcesses().stream()
                .filter(ProcessStatus::isRunning)
                .forEach(process -> processes
                        .addObject()
                        .put("role", process.role().getName())
                        .put("name", process.name())
                        .put("pid", process.pid())
                        .put("data_directory", process.dataDirectory().toString())
                        .put("log_file", process.logFile().toString())
                        .put("address", process.address())
                        .put("status_url", process.statusUrl()));
        return status;
    }

    /** Lists the running nodes first, since many clients take only one address. */
    private static List<String> listFlightSqlUris(LocalCluster cluster) {
        String scheme = cluster.getConfiguration().tls().isEnabled() ? "grpc+tls://" : "grpc://";
        return cluster.listProcesses(Role.STORAGE_NODE).stream()
                .sorted(Comparator.comparing(process -> !process.isRunning()))
                .map(process -> scheme + process.address())
                .toList();
    }

    /** The token is in the fragment, which a browser sends to no server. */
    private static String createDashboardUrl(LocalCluster cluster) {
        return cluster.getDashboardUrl() + "#token=" + cluster.getSecrets().adminToken();
    }
}
