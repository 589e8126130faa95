package io.mergepool.bench.run;

import io.mergepool.bench.workload.Workload;
import io.mergepool.cluster.ClusterConfiguration;
import io.mergepool.cluster.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Option;

/** The options of the local cluster that a benchmark starts. */
public final class LocalClusterOptions {
    @Option(
            names = "--work-directory",
            paramLabel = "DIRECTORY",
            description = "Where each run creates its cluster's data directory. Default: ${DEFAULT-VALUE}.")
    private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keep-data", description = "Keep the data directory, with its logs, after the run.")
    private boolean keepsData;

    @Option(
            names = "--role-argument",
            paramLabel = "ROLE=ARGUMENT",
            description = "Append an argument to every process of a role. Repeatable.")
    private List<String> roleArguments = new ArrayList<>();

    @Option(
            names = "--role-jvm-option",
            paramLabel = "ROLE=OPTION",
            description = "Append a JVM option to every process of a role, for example to profile it. Repeatable.")
    private List<String> roleJvmOptions = new ArrayList<>();

    public BenchCluster configureCluster(Workload workload, UnaryOperator<ClusterConfiguration.Builder> customizer)
            throws IOException {
        return BenchCluster.configureLocal(
                workload, workDirectory, keepsData, builder -> customizer.apply(addRoleOptions(builder)));
    }

    /** Configures a cluster that no workload describes. */
    public BenchCluster configureCluster(ClusterConfiguration.Builder builder) throws IOException {
        return BenchCluster.configureLocal(addRoleOptions(builder).build(), Optional.empty(), workDirectory, keepsData);
    }

    private ClusterConfiguration.Builder addRoleOptions(ClusterConfiguration.Builder builder) {
        visitEntries(
                roleArguments, (role, value) -> builder.updateRole(role, settings -> settings.addArguments(value)));
        visitEntries(
                roleJvmOptions, (role, value) -> builder.updateRole(role, settings -> settings.addJvmOptions(value)));
        return builder;
    }

    private static void visitEntries(List<String> entries, BiConsumer<Role, String> visitor) {
        for (String entry : entries) {
            int separator = entry.indexOf('=');
            if (separator < 0) {
                throw new IllegalArgumentException("Expected ROLE=VALUE: " + entry);
            }
            visitor.accept(Role.parseName(entry.substring(0, separator)), entry.substring(separator + 1));
        }
    }
}
