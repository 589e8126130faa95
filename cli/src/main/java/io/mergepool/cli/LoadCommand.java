package io.mergepool.cli;

import io.mergepool.cli.load.FileStager;
import io.mergepool.cli.load.InputOptions;
import io.mergepool.cli.load.StagedRows;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ValueLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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
            "Loads a CSV, JSON Lines or Parquet file into a table.",
            "Checks the whole file before it sends a row. Of two rows with one key, the later one wins."
        })
final class LoadCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--tenant", paramLabel = "NAME", description = "The tenant, in a local cluster.")
    private @Nullable String tenantName;

    @Option(names = "--table", required = true, paramLabel = "NAME", description = "An existing table.")
    private String tableName;

    @Parameters(
            paramLabel = "FILE",
            description = "The file, or - for standard input. A text file may be compressed with gzip.")
    private Path file;

    @Option(
            names = "--producer-id",
            paramLabel = "ID",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description =
                    "With the same ID, a second run of an unchanged file within 24 hours skips the rows that the first loaded. Default: a new one.")
    private @Nullable String producerId;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private InputOptions input;

    private volatile String partialOutcome = "No rows were loaded.";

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
        Thread interruptReporter =
                new Thread(() -> spec.commandLine().getErr().println("\nInterrupted. " + partialOutcome));
        Runtime.getRuntime().addShutdownHook(interruptReporter);
        ProgressBar bar = new ProgressBar(spec.commandLine().getErr());
        BackpressureRetries retries = new BackpressureRetries(new RetryReporter(bar::printMessage));
        try (bar;
                MergepoolClient client = connection.connectAsTenant(tenantName).withRetryListener(retries)) {
            FileStager stager = new FileStager(
                    input,
                    client.getTableSchema(tableName),
                    client.listKeyColumnNames(tableName),
                    fraction -> bar.showProgress(fraction, "checking the file"));
            try (StagedRows rows = stager.stageFile(file, client.getAllocator())) {
                stager.listNotes().forEach(bar::printMessage);
                sendRows(new BatchSender(client, retries, tableName, rows, producerId), rows, bar);
                rowCount = rows.getRowCount();
            }
        } finally {
            Runtime.getRuntime().removeShutdownHook(interruptReporter);
        }
        spec.commandLine()
                .getOut()
                .printf(
                        "Loaded %d rows into %s in %.1f s%n",
                        rowCount, tableName, (System.nanoTime() - startNanos) / 1e9);
        return 0;
    }

    /** Sends one batch at a time, so that the rows apply in the file's order and a failure leaves a known prefix. */
    private void sendRows(BatchSender sender, StagedRows rows, ProgressBar bar) throws IOException {
        long sentRowCount = 0;
        while (sender.loadNextBatch()) {
            int batchRowCount = rows.getBatch().getRowCount();
            partialOutcome =
                    "The first %d of %d rows were loaded, and some of the next %d may have been. Loading the file again is safe."
                            .formatted(sentRowCount, rows.getRowCount(), batchRowCount);
            sendBatch(sender);
            sentRowCount += batchRowCount;
            bar.showProgress(
                    (double) sentRowCount / rows.getRowCount(),
                    "%d of %d rows loaded".formatted(sentRowCount, rows.getRowCount()));
        }
    }

    private void sendBatch(BatchSender sender) {
        try {
            sender.sendBatch();
        } catch (MergepoolException error) {
            throw new MergepoolException(error.getCode(), error.getMessage() + ". " + partialOutcome, error);
        }
    }
}
