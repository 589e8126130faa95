package io.mergepool.cli;

import io.mergepool.cli.StatementSplitter.Statement;
import io.mergepool.client.MergepoolClient;
import io.mergepool.client.QueryResult;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.arrow.vector.types.pojo.Field;

/** Runs SQL statements under consecutive batch numbers and streams their results to the output. */
record StatementRunner(MergepoolClient client, PrintWriter output, String producerId, AtomicLong nextBatchNumber) {
    private static final int READ_BUFFER_LENGTH = 8192;

    /** Runs the statements in {@code script} in order and stops at the first error. */
    void runScript(Reader script, OutputFormat format) throws IOException {
        StatementSplitter splitter = new StatementSplitter();
        char[] buffer = new char[READ_BUFFER_LENGTH];
        for (int length = script.read(buffer); length >= 0; length = script.read(buffer)) {
            for (Statement statement : splitter.addText(new String(buffer, 0, length))) {
                runStatement(statement, format);
            }
        }
        Optional<Statement> remainder = splitter.takeRemainder();
        if (remainder.isPresent()) {
            runStatement(remainder.get(), format);
        }
    }

    /** Returns the number of rows printed. */
    long runStatement(Statement statement, OutputFormat format) throws IOException {
        long batchNumber = nextBatchNumber.getAndIncrement();
        try (QueryResult result = client.queryWithId(producerId, batchNumber, statement.sql())) {
            RowWriter writer = format.createWriter(
                    output,
                    result.getRoot().getSchema().getFields().stream()
                            .map(Field::getName)
                            .toList());
            long rowCount = 0;
            while (result.loadNextBatch()) {
                for (int rowIndex = 0; rowIndex < result.getRoot().getRowCount(); rowIndex++) {
                    writer.writeRow(result.getRow(rowIndex));
                }
                rowCount += result.getRoot().getRowCount();
                checkOutput();
            }
            writer.finishOutput();
            checkOutput();
            return rowCount;
        } catch (MergepoolException error) {
            if (!error.getCode().isRetriable() || !MergepoolClient.mayWrite(statement.sql())) {
                throw error;
            }
            throw new MergepoolException(
                    error.getCode(),
                    "%s. The statement that starts on line %d may have been applied; to apply it exactly once, repeat its exact text with --producer-id %s --batch-number %d"
                            .formatted(error.getMessage(), statement.lineNumber(), producerId, batchNumber),
                    error);
        }
    }

    private void checkOutput() throws IOException {
        if (output.checkError()) {
            throw new IOException("Cannot write to standard output: the pipe is closed or the disk is full");
        }
    }
}
