package io.mergepool.cli;

import io.mergepool.cli.load.FileStager;
import io.mergepool.cli.load.InputFiles;
import io.mergepool.cli.load.InputOptions;
import io.mergepool.cli.load.StagedRows;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ValueLimits;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "load",
        description = {
            "Loads CSV, JSON Lines or Parquet files into a table, as one commit.",
            "Checks all files before it sends a row. Of two rows with one key, the later one wins."
        })
final class LoadCommand implements Callable<Integer> {
    private static final String NO_ROWS_OUTCOME = "No rows were loaded.";
    private static final String UNKNOWN_OUTCOME = "The load may or may not be committed. Running it again is safe.";

    @Spec
    private CommandSpec spec;

    @Option(names = "--tenant", paramLabel = "NAME", description = "The tenant, in a local cluster.")
    private @Nullable String tenantName;

    @Option(names = "--table", required = true, paramLabel = "NAME", description = "An existing table.")
    private String tableName;

    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description =
                    "A file, a directory of files, or - for standard input. A text file may be compressed with gzip.")
    private List<Path> paths;

    @Option(
            names = "--producer-id",
            paramLabel = "ID",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description =
                    "With the same ID, a second run of unchanged files within 24 hours changes nothing if the first has loaded them. Default: a new one.")
    private @Nullable String producerId;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private InputOptions input;

    private volatile String interruptedOutcome = NO_ROWS_OUTCOME;

    @Override
    public Integer call() throws IOException {
        // A node may receive only ids that are derived from this one.
        if (producerId != null && (producerId.isEmpty() || producerId.length() > ValueLimits.MAX_PRODUCER_ID_LENGTH)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "--producer-id must have 1 to %d characters, but has %d"
                            .formatted(ValueLimits.MAX_PRODUCER_ID_LENGTH, producerId.length()));
        }
        long startNanos = System.nanoTime();
        long rowCount;
        long storedRowCount;
        Thread interruptReporter =
                new Thread(() -> spec.commandLine().getErr().println("\nInterrupted. " + interruptedOutcome));
        Runtime.getRuntime().addShutdownHook(interruptReporter);
        ProgressBar bar = new ProgressBar(spec.commandLine().getErr());
        BackpressureRetries retries = new BackpressureRetries(new RetryReporter(bar::printMessage));
        try (bar;
                MergepoolClient client = connection.connectAsTenant(tenantName).withRetryListener(retries)) {
            Schema schema = client.getTableSchema(tableName);
            List<Path> files = InputFiles.listFiles(paths, schema);
            try (StagedRows rows = stageFiles(client, schema, files, bar)) {
                rowCount = rows.getRowCount();
                LoadRequests requests = new LoadRequests(
                        client,
                        retries,
                        tableName,
                        rows,
                        sentRowCount -> showSentRows(bar, sentRowCount, rows.getRowCount()));
                storedRowCount = sendRows(new LoadSender(requests, paths, files));
            }
        } finally {
            Runtime.getRuntime().removeShutdownHook(interruptReporter);
        }
        PrintWriter output = spec.commandLine().getOut();
        if (storedRowCount == 0 && rowCount > 0) {
            output.printf(
                    "Stored nothing: an earlier run with this --producer-id has loaded these %d rows into %s. To store them again, pass another id%n",
                    rowCount, tableName);
        } else {
            output.printf(
                    "Loaded %d rows into %s in %.1f s%n",
                    storedRowCount, tableName, (System.nanoTime() - startNanos) / 1e9);
        }
        return 0;
    }

    private StagedRows stageFiles(MergepoolClient client, Schema schema, List<Path> files, ProgressBar bar)
            throws IOException {
        List<String> keyColumnNames = client.listKeyColumnNames(tableName);
        List<FileStager> stagers = IntStream.range(0, files.size())
                .mapToObj(index -> new FileStager(
                        input,
                        schema,
                        keyColumnNames,
                        fraction -> bar.showProgress(
                                (index + fraction) / files.size(),
                                "checking " + files.get(index).getFileName())))
                .toList();
        StagedRows rows = stagers.getFirst().stageFile(files.getFirst(), client.getAllocator());
        try {
            for (int index = 1; index < files.size(); index++) {
                stagers.get(index).appendFile(files.get(index), rows, client.getAllocator());
            }
            FileStager.checkSharedConventions(files, stagers);
            stagers.stream()
                    .flatMap(stager -> stager.listNotes().stream())
                    .distinct()
                    .forEach(bar::printMessage);
            return rows;
        } catch (IOException | RuntimeException error) {
            rows.close();
            throw error;
        }
    }

    private static void showSentRows(ProgressBar bar, long sentRowCount, long rowCount) {
        bar.showProgress(
                (double) sentRowCount / rowCount,
                sentRowCount == rowCount ? "committing" : "%d of %d rows sent".formatted(sentRowCount, rowCount));
    }

    private long sendRows(LoadSender sender) throws IOException {
        interruptedOutcome = UNKNOWN_OUTCOME;
        try {
            return sender.sendRows(producerId);
        } catch (MergepoolException error) {
            String outcome = error.getCode() == ErrorCode.UNAVAILABLE ? UNKNOWN_OUTCOME : NO_ROWS_OUTCOME;
            throw new MergepoolException(error.getCode(), error.getMessage() + ". " + outcome, error);
        }
    }
}
