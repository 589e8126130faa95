package io.mergepool.cli;

import com.google.common.base.CharMatcher;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryStatus;
import io.mergepool.protocol.StatementProgress;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "query",
        description = "Lists and cancels the running queries of a node group. A tenant's token sees only its own.")
final class QueryCommand {
    @Spec
    private CommandSpec spec;

    @Command(
            name = "list",
            description = "Lists running queries, with their CPU time and memory summed over the nodes.")
    void listQueries(
            @Option(names = "--tenant", paramLabel = "NAME", description = "Only this tenant's queries.") @Nullable
                    String tenantName,
            @Mixin ConnectionOptions connection,
            @Mixin FormatOption format)
            throws IOException {
        QuerySelection selection = QuerySelection.newBuilder()
                .setTenantName(Objects.requireNonNullElse(tenantName, ""))
                .build();
        format.printRows(
                List.of("query_id", "tenant", "elapsed_ms", "cpu_ms", "memory_bytes", "nodes", "progress", "sql"),
                connection
                        .callNodes(AdminServiceGrpc.getSelectQueriesMethod(), selection)
                        .getQueriesList(),
                query -> List.of(
                        HexFormat.of().toHexDigits(query.getQueryId()),
                        query.getTenantName(),
                        query.getElapsedMillis(),
                        query.getCpuMillis(),
                        query.getMemoryBytes(),
                        query.getNodeCount(),
                        query.hasProgress() ? formatProgress(query.getProgress()) : "-",
                        CharMatcher.javaIsoControl().replaceFrom(query.getSql(), ' ')));
    }

    private static String formatProgress(StatementProgress progress) {
        return "%s,rows=%d"
                .formatted(
                        progress.getIsCommitting() ? "committing" : "evaluation=" + progress.getEvaluationCount(),
                        progress.getRowCount());
    }

    @Command(name = "cancel", description = "Stops a query on all nodes. Its client gets an error.")
    void cancelQuery(
            @Parameters(paramLabel = "QUERY_ID", description = "From 'query list'.") String queryId,
            @Mixin ConnectionOptions connection)
            throws IOException {
        if (!queryId.matches("\\p{XDigit}{16}")) {
            throw new ParameterException(
                    spec.subcommands().get("cancel"), "Expected 16 hexadecimal digits: QUERY_ID=" + queryId);
        }
        QuerySelection selection = QuerySelection.newBuilder()
                .setQueryId(HexFormat.fromHexDigitsToLong(queryId))
                .setCancels(true)
                .build();
        QueryStatus status =
                connection.callNodes(AdminServiceGrpc.getSelectQueriesMethod(), selection).getQueriesList().stream()
                        .findAny()
                        .orElseThrow(() ->
                                new MergepoolException(ErrorCode.NOT_FOUND, "No running query has the id " + queryId));
        switch (status.getCancelOutcome()) {
            case CANCEL_STOPPED -> {}
            case CANCEL_TOO_LATE ->
                throw new MergepoolException(
                        ErrorCode.NOT_FOUND,
                        "The statement %s has succeeded before it could be cancelled".formatted(queryId));
            case CANCEL_UNCONFIRMED, UNRECOGNIZED ->
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "The cancellation of %s is not confirmed, so its changes may be committed. Its client gets the outcome"
                                .formatted(queryId));
        }
    }
}
