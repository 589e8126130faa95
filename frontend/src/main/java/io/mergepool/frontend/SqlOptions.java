package io.mergepool.frontend;

import io.mergepool.query.SqlLimits;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The storage node's flags for {@link SqlLimits}. */
public final class SqlOptions {
    private static final SqlLimits DEFAULTS = SqlLimits.createDefault();

    @Option(
            names = "--query-memory-bytes",
            paramLabel = "BYTES",
            description = "The memory limit of one statement. Default: a third of the heap limit.")
    private long queryMemoryBytes = DEFAULTS.queryMemoryBytes();

    @Option(
            names = "--query-timeout-seconds",
            paramLabel = "SECONDS",
            description = "The execution time limit of one statement. Default: ${DEFAULT-VALUE}.")
    private long queryTimeoutSeconds = DEFAULTS.queryTimeout().toSeconds();

    @Option(
            names = "--stream-idle-timeout-seconds",
            paramLabel = "SECONDS",
            description =
                    "End a result or ingest stream that its client leaves idle this long. Default: ${DEFAULT-VALUE}.")
    private long idleTimeoutSeconds = DEFAULTS.idleTimeout().toSeconds();

    public SqlLimits getLimits() {
        return new SqlLimits(
                queryMemoryBytes, Duration.ofSeconds(queryTimeoutSeconds), Duration.ofSeconds(idleTimeoutSeconds));
    }
}
