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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.arrow.vector.types.pojo.Field;

/** Runs SQL statements under consecutive batch numbers and streams their results to the output. */
record StatementRunner(
        MergepoolClient client, PrintWriter output, PrintWriter errors, String producerId, AtomicLong nextBatchNumber) {
    private static final int READ_BUFFER_LENGTH = 8192;

    /** The errors of a query that does not fit the schema. */
    private static final Set<ErrorCode> SCHEMA_ERROR_CODES = Set.of(ErrorCode.NOT_FOUND, ErrorCode.INVALID_ARGUMENT);

    /** @param lastBatchNumber that of the producer's last change, which is above the query's */
    private record SkippedQuery(MergepoolException error, long lastBatchNumber) {}

    /**
     * Runs the statements in {@code script} in order and stops at the first error. It skips a query that does not fit the schema only in a rerun, in which
     * every later change up to the producer's last is committed already. No new change runs until that is known.
     */
    void runScript(Reader script, OutputFormat format) throws IOException {
        StatementSplitter splitter = new StatementSplitter();
        char[] buffer = new char[READ_BUFFER_LENGTH];
        Optional<SkippedQuery> unconfirmedSkip = Optional.empty();
        for (int length = 0; length >= 0; ) {
            length = script.read(buffer);
            for (Statement statement : length >= 0
                    ? splitter.addText(new String(buffer, 0, length))
                    : splitter.takeRemainder().stream().toList()) {
                Optional<SkippedQuery> earlierSkip = unconfirmedSkip.filter(skip -> !confirmsRerun(statement, skip));
                Optional<SkippedQuery> newSkip = runOrSkipStatement(statement, format);
                unconfirmedSkip = earlierSkip.or(() -> newSkip);
            }
        }
        if (unconfirmedSkip.isPresent()) {
            throw unconfirmedSkip.get().error();
        }
    }

    /** Returns whether {@code statement} is the producer's last change. Throws the query's error if it is a new change. */
    private boolean confirmsRerun(Statement statement, SkippedQuery skip) {
        if (isQuery(statement)) {
            return false;
        }
        if (!client.isStatementCommitted(producerId, nextBatchNumber.get(), statement.sql())) {
            throw skip.error();
        }
        return nextBatchNumber.get() == skip.lastBatchNumber();
    }

    private Optional<SkippedQuery> runOrSkipStatement(Statement statement, OutputFormat format) throws IOException {
        long batchNumber = nextBatchNumber.get();
        try {
            runStatement(statement, format);
            return Optional.empty();
        } catch (MergepoolException error) {
            long lastBatchNumber = SCHEMA_ERROR_CODES.contains(error.getCode()) && isQuery(statement)
                    ? client.findLastBatchNumber(producerId).orElse(-1)
                    : -1;
            if (lastBatchNumber <= batchNumber || canPlanQuery(statement)) {
                throw error;
            }
            errors.println("Skipping the query on line %d if an earlier run has made the later changes: %s"
                    .formatted(statement.lineNumber(), error.getMessage()));
            return Optional.of(new SkippedQuery(error, lastBatchNumber));
        }
    }

    /** Such a query has failed on its rows, as a script's check does, so it is never skipped. */
    private boolean canPlanQuery(Statement query) {
        try {
            var _ = client.queryRows("EXPLAIN " + query.sql());
            return true;
        } catch (MergepoolException error) {
            if (!SCHEMA_ERROR_CODES.contains(error.getCode())) {
                throw error;
            }
            return false;
        }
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
