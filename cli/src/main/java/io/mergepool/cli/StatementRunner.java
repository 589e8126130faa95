package io.mergepool.cli;

import io.mergepool.cli.StatementSplitter.Statement;
import io.mergepool.client.MergepoolClient;
import io.mergepool.client.QueryResult;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.sql.parse.SqlTokenizer;
import io.mergepool.sql.parse.Token;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.arrow.vector.types.pojo.Field;

/** Runs SQL statements under consecutive batch numbers and streams their results to the output. */
record StatementRunner(
        MergepoolClient client, PrintWriter output, PrintWriter errors, String producerId, AtomicLong nextBatchNumber) {
    /** The errors that the later changes of a script can cause in its query. */
    private static final Set<ErrorCode> RERUN_ERROR_CODES =
            Set.of(ErrorCode.NOT_FOUND, ErrorCode.INVALID_ARGUMENT, ErrorCode.QUERY_LIMIT_EXCEEDED);

    /**
     * Runs the statements in {@code script} in order and stops at the first error. The exception is a query whose next change is
     * committed under its batch number, because an earlier run has then passed the query.
     */
    void runScript(Reader script, OutputFormat format) throws IOException {
        ScriptReader statements = new ScriptReader(script);
        for (Statement statement = statements.readStatement();
                statement != null;
                statement = statements.readStatement()) {
            try {
                runStatement(statement, format);
            } catch (MergepoolException error) {
                if (!RERUN_ERROR_CODES.contains(error.getCode())
                        || !isQuery(statement)
                        || !isNextChangeCommitted(statements)) {
                    throw error;
                }
                errors.println("Skipping the query on line %d, because an earlier run has made later changes: %s"
                        .formatted(statement.lineNumber(), error.getMessage()));
            }
        }
    }

    /** Reads no further than the producer's last batch number, so a first run does not wait for input. */
    private boolean isNextChangeCommitted(ScriptReader statements) throws IOException {
        long firstBatchNumber = nextBatchNumber.get();
        long lastBatchNumber = client.findLastBatchNumber(producerId).orElse(-1);
        for (int index = 0; firstBatchNumber + index <= lastBatchNumber; index++) {
            Statement statement = statements.peekStatement(index);
            if (statement == null) {
                return false;
            }
            if (!isQuery(statement)) {
                return client.isStatementCommitted(producerId, firstBatchNumber + index, statement.sql());
            }
        }
        return false;
    }

    /** Ignores the keywords in quotes and comments. */
    private static boolean isQuery(Statement statement) {
        SqlTokenizer tokenizer = new SqlTokenizer(statement.sql());
        for (Token token = tokenizer.readAnyToken(); token.kind() != Token.Kind.END; token = tokenizer.readAnyToken()) {
            if (token.kind() == Token.Kind.INVALID
                    || (token.kind() == Token.Kind.WORD && MergepoolClient.mayWrite(token.text()))) {
                return false;
            }
        }
        return true;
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
