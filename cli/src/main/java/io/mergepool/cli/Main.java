package io.mergepool.cli;

import com.google.common.collect.ImmutableMap;
import io.mergepool.common.DnsCache;
import io.mergepool.common.MergepoolException;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** The entry point of bin/mergepool and of every process of a local cluster. */
@Command(
        name = "mergepool",
        description = "A multi-tenant analytics warehouse whose merges run in a shared pool.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class)
public final class Main {
    private static final Set<String> ROLE_COMMANDS = Set.of("storage-node", "scheduler", "executor", "blob-server");

    // Class names, so that a command loads and inspects no other command's classes.
    private static final Map<String, String> COMMAND_CLASSES = ImmutableMap.<String, String>builder()
            .put("demo", "io.mergepool.bench.run.DemoCommand")
            .put("cluster", "io.mergepool.cli.ClusterCommand")
            .put("tenant", "io.mergepool.cli.TenantCommand")
            .put("sql", "io.mergepool.cli.SqlCommand")
            .put("load", "io.mergepool.cli.LoadCommand")
            .put("compact", "io.mergepool.cli.CompactCommand")
            .put("table", "io.mergepool.cli.TableCommand")
            .put("job", "io.mergepool.cli.JobCommand")
            .put("query", "io.mergepool.cli.QueryCommand")
            .put("node", "io.mergepool.cli.NodeCommand")
            .put("pool", "io.mergepool.cli.PoolCommand")
            .put("secrets", "io.mergepool.cli.SecretsCommand")
            .put("storage-node", "io.mergepool.node.StorageNodeCommand")
            .put("scheduler", "io.mergepool.scheduler.SchedulerCommand")
            .put("executor", "io.mergepool.executor.ExecutorCommand")
            .put("blob-server", "io.mergepool.blobserver.BlobServerCommand")
            .put("bench", "io.mergepool.bench.BenchCommand")
            .buildOrThrow();

    private Main() {}

    public static void main(String[] arguments) {
        DnsCache.shortenTtl();
        // Unlike System.out, these streams report a closed pipe and ignore the locale's character set.
        System.exit(runCommand(createWriter(FileDescriptor.out), createWriter(FileDescriptor.err), arguments));
    }

    /** Returns the exit code: 0 for success, 1 for a failure, 2 for wrong usage. */
    static int runCommand(PrintWriter output, PrintWriter errors, String... arguments) {
        String commandName = arguments.length == 0 ? "" : arguments[0];
        CommandLine commandLine = createCommandLine(commandName)
                .setOut(output)
                .setErr(errors)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((error, _) -> reportUsageError(error))
                .setExecutionExceptionHandler(
                        (error, _, _) -> reportFailure(errors, error, ROLE_COMMANDS.contains(commandName)));
        try {
            CommandLine subcommand = commandLine.getSubcommands().get(commandName);
            if (subcommand == null || !ROLE_COMMANDS.contains(commandName)) {
                return commandLine.execute(arguments.length == 0 ? new String[] {"--help"} : arguments);
            }
            return commandLine.execute(
                    ConfigurationFile.expandArguments(subcommand.getCommandSpec(), List.of(arguments))
                            .toArray(String[]::new));
        } catch (MergepoolException error) {
            return reportFailure(errors, error, false);
        } finally {
            output.flush();
            errors.flush();
        }
    }

    /** Returns the command tree with only {@code commandName}, or with every command if that is not one. */
    static CommandLine createCommandLine(String commandName) {
        CommandLine commandLine = new CommandLine(new Main());
        COMMAND_CLASSES.forEach((name, className) -> {
            if (name.equals(commandName) || !COMMAND_CLASSES.containsKey(commandName)) {
                CommandLine subcommand = new CommandLine(loadClass(className));
                if (ROLE_COMMANDS.contains(name)) {
                    subcommand.getCommandSpec().addOption(ConfigurationFile.createOption());
                }
                addHelpOptions(subcommand);
                commandLine.addSubcommand(name, subcommand);
            }
        });
        return commandLine;
    }

    private static Class<?> loadClass(String className) {
        try {
            return Class.forName(className);
        } catch (ClassNotFoundException error) {
            throw new IllegalStateException("The class path lacks the command " + className, error);
        }
    }

    private static void addHelpOptions(CommandLine commandLine) {
        if (commandLine.getCommandSpec().findOption("--help") == null) {
            commandLine
                    .getCommandSpec()
                    .addOption(OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .description("Show this help message and exit.")
                            .build());
        }
        commandLine.getCommandSpec().usageMessage().width(110).longOptionsMaxWidth(32);
        commandLine.getSubcommands().values().forEach(Main::addHelpOptions);
    }

    private static int reportUsageError(ParameterException error) {
        CommandLine commandLine = error.getCommandLine();
        commandLine
                .getErr()
                .printf(
                        "mergepool: %s (see '%s --help')%n",
                        error.getMessage(), commandLine.getCommandSpec().qualifiedName());
        return CommandLine.ExitCode.USAGE;
    }

    /** Prints the cause on one line, after a stack trace for MERGEPOOL_DEBUG or a defect in a role. */
    private static int reportFailure(PrintWriter errors, Exception error, boolean isRole) {
        boolean isExpected = error instanceof MergepoolException
                || error instanceof IOException
                || error instanceof UncheckedIOException
                || error instanceof IllegalArgumentException;
        if (System.getenv("MERGEPOOL_DEBUG") != null || (isRole && !isExpected)) {
            error.printStackTrace(errors);
        }
        errors.println("mergepool: " + describeError(error).replaceAll("\\s*\\R\\s*", " "));
        return CommandLine.ExitCode.SOFTWARE;
    }

    private static String describeError(Throwable error) {
        // The message of a FileSystemException can be a bare path.
        String message = error.getMessage() == null || error instanceof FileSystemException
                ? error.toString()
                : error.getMessage();
        Throwable cause = error.getCause();
        if (cause == null
                || error instanceof MergepoolException
                || message.contains(String.valueOf(cause.getMessage()))) {
            return message;
        }
        return message + ": " + describeError(cause);
    }

    private static PrintWriter createWriter(FileDescriptor descriptor) {
        return new PrintWriter(
                new BufferedWriter(
                        new OutputStreamWriter(new FileOutputStream(descriptor), StandardCharsets.UTF_8), 1 << 16),
                true);
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = Main.class.getPackage().getImplementationVersion();
            return new String[] {"mergepool " + Objects.requireNonNullElse(version, "(development build)")};
        }
    }
}
