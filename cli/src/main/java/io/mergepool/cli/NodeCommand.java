package io.mergepool.cli;

import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.NodeReference;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Lists and drains the storage nodes of a group.")
final class NodeCommand {
    @Command(name = "list", description = "Shows each reachable node's shards and backlog.")
    void listNodes(@Mixin ConnectionOptions connection, @Mixin FormatOption format) throws IOException {
        format.printRows(
                List.of(
                        "node",
                        "address",
                        "is_draining",
                        "shards",
                        "backlog_rows",
                        "max_backlog_rows",
                        "refused_writes",
                        "installed_jobs",
                        "is_backlog_stale",
                        "max_unfetched_rows"),
                connection
                        .callNodes(AdminServiceGrpc.getGetGroupStatusMethod(), Empty.getDefaultInstance())
                        .getNodesList(),
                node -> List.of(
                        node.getNodeName(),
                        node.getAddress(),
                        node.getIsDraining(),
                        node.getOwnedShardCount(),
                        node.getBacklogRowCount(),
                        node.getMaxBacklogRowCount(),
                        node.getRefusedWriteCount(),
                        node.getInstalledJobCount(),
                        node.getIsBacklogStale(),
                        node.getMaxUnfetchedRowCount()));
    }

    @Command(
            name = "drain",
            description =
                    "Moves a node's shards to the others and returns when it owns none. A restart ends the drain.")
    void drainNode(
            @Parameters(paramLabel = "NAME", description = "From 'node list'.") String nodeName,
            @Mixin ConnectionOptions connection)
            throws IOException {
        connection.callNodes(
                AdminServiceGrpc.getDrainNodeMethod(),
                NodeReference.newBuilder().setNodeName(nodeName).build());
    }
}
