package io.mergepool.cli;

import com.google.common.base.Utf8;
import io.mergepool.client.MergepoolClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "sql", description = "Runs SQL from the argument or standard input, or opens a shell.")
final class SqlCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--tenant", paramLabel = "NAME", description = "The tenant, in a local cluster.")
    private @Nullable String tenantName;

    @Option(
            names = "--producer-id",
            paramLabel = "ID",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description =
                    "With the same ID, a second run within 24 hours only completes the first. Default: a new one.")
    private String producerId = UUID.randomUUID().toString();

    @Option(names = "--batch-number", paramLabel = "N", description = "The number of the first statement.")
    private long batchNumber = 1;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private FormatOption format;

    @Parameters(
            arity = "0..1",
            paramLabel = "STATEMENT",
            description = "Statements separated by semicolons. The first error ends the command.")
    private @Nullable String script;

    @Override
    public Integer call() throws IOException {
        // The JVM decodes an invalid byte of an argument as U+FFFD.
        if (script != null && script.contains("\uFFFD") && !isCommandLineValidUtf8()) {
            throw new IOException("STATEMENT is not valid UTF-8 at character %d. No statement has run"
                    .formatted(script.indexOf('\uFFFD') + 1));
        }
        PrintWriter output = spec.commandLine().getOut();
        PrintWriter errors = spec.commandLine().getErr();
        try (MergepoolClient client =
                connection.connectAsTenant(tenantName).withRetryListener(new RetryReporter(errors::println))) {
            StatementRunner runner =
                    new StatementRunner(client, output, errors, producerId, new AtomicLong(batchNumber));
            if (script != null) {
                runner.runScript(new StringReader(script), format.getFormat());
            } else if (ProgressBar.isInteractive()) {
                new SqlShell(runner, errors, format.getFormat()).readStatements();
            } else {
                BufferedReader input =
                        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8.newDecoder()));
                runner.runScript(input, format.getFormat());
            }
        } catch (CharacterCodingException _) {
            throw new IOException(
                    "Standard input is not valid UTF-8. The statements whose results are printed have run");
        }
        return 0;
    }

    /** Returns false also if the operating system does not expose the arguments' bytes. */
    private static boolean isCommandLineValidUtf8() throws IOException {
        Path commandLineFile = Path.of("/proc/self/cmdline");
        return Files.isReadable(commandLineFile) && Utf8.isWellFormed(Files.readAllBytes(commandLineFile));
    }
}
