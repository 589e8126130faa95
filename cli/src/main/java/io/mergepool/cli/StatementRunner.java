package io.mergepool.cli;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.QueryResult;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.pojo.Field;

/** Runs SQL statements under consecutive batch numbers and streams their results to the output. */
record StatementRunner(MergepoolClient client, PrintWriter output, String producerId, AtomicLong nextBatchNumber) {
    private static final Pattern UPDATE_KEYWORD =
            Pattern.compile("\\b(INSERT|UPDATE|DELETE|TRUNCATE|ALTER)\\b", Pattern.CASE_INSENSITIVE);

    /** Runs the statements in {@code lines} in order and stops at the first error. */
    void runScript(Iterator<String> lines, OutputFormat format) throws IOException {
        StatementSplitter splitter = new StatementSplitter();
        while (lines.hasNext()) {
            for (String statement : splitter.addLine(lines.next())) {
                runStatement(statement, format);
            }
        }
        for (String statement : splitter.takeRemainder()) {
            runStatement(statement, format);
        }
    }

    /** Returns the number of rows printed. */
    long runStatement(String statement, OutputFormat format) throws IOException {
        try (QueryResult result = startStatement(statement)) {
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
        }
    }

    private QueryResult startStatement(String statement) {
        long batchNumber = nextBatchNumber.getAndIncrement();
        try {
            return client.queryWithId(producerId, batchNumber, statement);
        } catch (MergepoolException error) {
            if (!error.getCode().isRetriable()
                    || !UPDATE_KEYWORD.matcher(statement).find()) {
                throw error;
            }
            throw new MergepoolException(
                    error.getCode(),
                    "%s. The statement may be partly applied; to complete it, repeat it with --producer-id %s --batch-number %d"
                            .formatted(error.getMessage(), producerId, batchNumber),
                    error);
        }
    }

    private void checkOutput() throws IOException {
        if (output.checkError()) {
            throw new IOException("Cannot write to standard output: the pipe is closed or the disk is full");
        }
    }
}
